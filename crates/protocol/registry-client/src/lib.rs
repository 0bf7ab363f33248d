//! The messages of `Purpose::Registry` links, and a client that finds the leader and sends them.
//!
//! The client signs its changes, so that no replica can make one up. If it is given a seating, it takes
//! only a quorum's word that a change is done, and on all that a command plans from.
//! Every change carries an id that the registry remembers, so a retry never applies it twice.

mod acts;
mod channel_state;
mod channels;
mod claim;
mod client;
mod confirmation;
mod dials;
mod facts;
mod fence;
pub mod limits;
mod message;
mod mirrors;
mod order;
mod outlook;
mod quota;
mod reading;
mod records;
mod refusal;
mod retention;
mod secrecy;
mod succession;
mod transport;
mod upkeep;
mod witnesses;

pub use acts::{actor, date};
pub use channel_state::{StateChange, StateSighting};
pub use channels::{CHOICE_LOG_ENDING, Sighting, chosen_channel};
pub use client::RegistryClient;
pub use confirmation::{Confirmation, Finding, Question};
pub use facts::{Committed, Event, Fact, Topic};
pub use fence::Fenced;
pub use limits::commit_batches;
pub use message::{
    Answer, Change, ChangeId, Commit, Deletion, Expiry, Known, Life, Listing, Log, Move, NameState,
    Part, Query, Reply, Request, Span, Survey, Total, UploadClaim, dates_log, starts_log,
};
pub use mirrors::{MirrorBook, MirrorEntry, is_all_paid};
pub use order::{Moment, Order, SignedOrder};
pub use outlook::Outlook;
pub use quota::{Balance, Quota, Usage};
pub use reading::{Backing, End, Reading, ReadingNonce};
pub use records::{
    ChannelStart, Form, Members, Membership, Placements, PublishId, PublishRecord, Run, Secrecy,
    Statement, Terms,
};
pub use refusal::{Error, Refusal};
pub use retention::{AddOnlyGrant, Ages, FullGrant, Restrictions};
pub use secrecy::Declaration;
pub use succession::KeyStanding;
pub use witnesses::{Witnessed, tell_witness};
