//! What every role has in common.

use std::io;
use std::net::TcpListener;
use std::time::Duration;

use ridgeline_metrics::endpoint::Health;
use ridgeline_registry::Replica;

/// What a role runs.
pub trait Job: Send + Sync {
    /// How much of its work it can do at the moment.
    fn health(&self) -> Health;

    /// Why it has stopped for good, if it has.
    fn failure(&self) -> Option<String> {
        None
    }

    /// Reads again the files that may change while it runs.
    fn reload(&self) {}

    /// Looks at its host again, of which it may now use so many `cores`.
    fn follow_host(&self, _cores: usize) {}

    /// Why a successor would serve less than it does, if that is so at the moment.
    fn objection_to_successor(&self) -> Option<&'static str> {
        None
    }

    /// Stops writing to the data folder, and gives copies of the sockets that it listens on. `None`
    /// if it must stop before another process can start.
    fn make_way(&self) -> io::Result<Option<Vec<TcpListener>>> {
        Ok(None)
    }

    /// Blocks until it has stopped.
    fn stop(&self, drain: Duration);
}

impl Job for Replica {
    fn health(&self) -> Health {
        self.health().into()
    }

    fn failure(&self) -> Option<String> {
        self.failure()
    }

    fn stop(&self, _: Duration) {
        self.stop();
    }
}
