//! How the rules of level 1 date bindings. From level 2 on, the record of a publish has its time.
//!
//! The dates are the log of a channel that never exists: a name was bound at the time of the last
//! entry before it.

use ridgeline_proof::Label;
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_registry_client::dates_log;

use super::{Draft, Failure};

impl Draft<'_> {
    /// Dates the entries that follow, unless the publisher's last date is this very second.
    pub(super) fn date(&mut self, publisher: &Label) -> Result<(), Failure> {
        let log = dates_log(publisher);
        let last = self.names.last_moves(&log, 1)?.pop();
        if last.is_none_or(|(_, last)| last.by.unix_seconds != self.by.unix_seconds) {
            // It is no part of the allowance, which live video would use up for good.
            let date = ChannelMove { channel: log, from: None, to: None, by: self.by };
            self.entries.push(Entry::Channel(date));
        }
        Ok(())
    }
}
