//! Replicas in one process, with real sockets and disks.

mod access;
mod added_files;
mod budgets;
mod channels;
mod confirmations;
mod cosigning;
mod dials;
mod faults;
mod group;
mod holds;
mod names;
mod odd_requests;
mod old_voters;
mod overtaken;
mod owners;
mod records;
mod recovery;
mod retention;
mod rot;
mod rounds;
mod secrecy;
mod staging;
#[cfg(feature = "testing")]
mod stolen_leader;
mod versions;
mod vetting;
