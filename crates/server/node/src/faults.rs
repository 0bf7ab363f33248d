//! Faults that leave a node in service, such as a data folder that is full or read-only.

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;

use ridgeline_durable::space;
use ridgeline_metrics::endpoint::Health;

use crate::limits::{DISK_WATCHED_EVERY, free_bytes_min};

/// Adds a fault that alone is no reason to send a node's work elsewhere.
pub fn with_fault(health: Health, fault: Option<String>) -> Health {
    let Some(fault) = fault else { return health };
    match health {
        Health::Healthy => Health::Degraded(fault),
        Health::Degraded(why) => Health::Degraded(format!("{fault}; {why}")),
        Health::Drained => Health::Unhealthy(format!("drained; {fault}")),
        Health::Unhealthy(why) => Health::Unhealthy(format!("{why}; {fault}")),
    }
}

/// It has a thread of its own, since a disk that hangs must not hang `/healthz`.
pub struct DiskWatch(Mutex<Option<String>>);

impl DiskWatch {
    pub fn start(folder: &Path) -> io::Result<Arc<Self>> {
        let watch = Arc::new(Self(fault(folder).into()));
        let (weak, folder) = (Arc::downgrade(&watch), folder.to_owned());
        thread::Builder::new().name("disk-watch".into()).spawn(move || {
            while let Some(watch) = weak.upgrade() {
                let found = fault(&folder);
                *watch.0.lock().expect("nothing panics while it is held") = found;
                thread::sleep(DISK_WATCHED_EVERY);
            }
        })?;
        Ok(watch)
    }

    pub fn fault(&self) -> Option<String> {
        self.0.lock().expect("nothing panics while it is held").clone()
    }
}

fn fault(folder: &Path) -> Option<String> {
    match space(folder) {
        Ok(space) => (space.free < free_bytes_min(space.total)).then(|| "its disk is full".into()),
        Err(error) => Some(format!("it cannot write to its data folder: {error}")),
    }
}
