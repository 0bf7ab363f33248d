//! What players and relays ask each other, and how it is framed. No sockets and no clocks.
//!
//! Every exchange on the data path is one [`Ask`] and its answer, in the [`frame`]s of a TCP
//! connection or in [`datagram`]s. The asker trusts no answer until `ridgeline_proof` has verified it.

mod advice;
mod ask;
mod asker;
pub mod datagram;
pub mod discovery;
pub mod follow;
pub mod frame;
pub mod mirror;
mod path;
pub mod served;
mod voucher;

pub use advice::Advice;
pub use ask::{
    Ask, BINDING_PAGE_BYTES, BindingTag, DEMAND_COUNTED_FOR, Loan, MEMBERS_PER_PAGE,
    RECORD_BYTES_MAX, Refusal, Reply, STRIPE_RUNS, Span, TicketProof, WITHDRAWN_LISTED_FOR,
    WITHDRAWN_PER_PAGE,
};
pub use asker::{Answer, Priority, Waiter};
pub use path::{ASK_PATH, PROOF_HEADER, SEAL_HEADER, Splitter, TICKET_HEADER, level_query};
pub use voucher::Voucher;
