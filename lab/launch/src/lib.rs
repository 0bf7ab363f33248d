//! `ridgeline lab launch`: a channel moves, and a crowd of real launchers takes the patch from real
//! nodes over capped links. It says when they finished, beside the least time that the links allow,
//! and where the rest went. See journal/a-launch-as-a-command.md.
//!
//! ```text
//! what is run     options -> shape -> game, cast -> roofline   pure, and alike on every machine
//! what runs it    child, net, team, gauge -> site -> nodes, nginx, mirror, studio, players, faults -> steps -> machine
//! what it found   record -> table                              pure
//! ```
//!
//! Every node and player has a network namespace of its own, from which it reaches only the others.
//! Nothing outside those is changed, and all ends with this process, however that ends.

mod cast;
mod child;
mod faults;
mod game;
mod gauge;
mod limits;
mod machine;
mod mirror;
mod net;
mod nginx;
mod nodes;
mod options;
mod players;
mod record;
mod roofline;
mod shape;
mod site;
mod steps;
mod studio;
mod table;
mod team;

pub use machine::run;
pub use options::Args;
pub use table::Table;
