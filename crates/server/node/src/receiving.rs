//! Whether the host has room to receive a flood, for the log and for `status`.

use std::fs;
use std::path::Path;

use ridgeline_metrics::host::{has, lacks};

use crate::limits::{RECEIVE_CORES_MIN, RECEIVE_QUEUES_SPREAD};

const ROOM: &str = "room to receive a flood";

/// Looks at the interfaces that a node with this many workers filters on.
pub fn check(interfaces: &[String], workers: usize) {
    match interfaces.iter().find_map(|name| remedy(Path::new("/"), name, workers)) {
        Some(remedy) => lacks(ROOM, remedy),
        None => has(ROOM),
    }
}

/// Only a card is judged: a veth, a bridge or a bond receives on whichever core hands it a packet.
fn remedy(root: &Path, interface: &str, workers: usize) -> Option<String> {
    let card = root.join("sys/class/net").join(interface);
    fs::symlink_metadata(card.join("device")).ok()?;
    let queues = fs::read_dir(card.join("queues")).ok()?.flatten();
    let queues = queues.filter(|it| it.file_name().to_string_lossy().starts_with("rx-")).count();
    // The kernel receives on any of the machine's cores, whichever the node is confined to.
    let times = fs::read_to_string(root.join("proc/stat")).ok()?;
    let cores = times.lines().filter(|it| it.starts_with("cpu") && !it.starts_with("cpu ")).count();
    let spare = cores.saturating_sub(workers);
    if spare < RECEIVE_CORES_MIN {
        return Some(format!(
            "that takes {RECEIVE_CORES_MIN} cores beside the workers, and it has {spare}. Add cores, \
             or lower serve.workers"
        ));
    }
    let fits = (RECEIVE_CORES_MIN..=spare).contains(&queues) || queues >= RECEIVE_QUEUES_SPREAD;
    (!fits).then(|| {
        format!(
            "{interface} should have a receive queue for each of the {spare} cores beside the \
             workers, and has {queues}. Try `ethtool -L {interface} combined {spare}`, which some \
             drivers allow only while the node is stopped"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn remedy_on(cores: usize, workers: usize, queues: usize, is_card: bool) -> Option<String> {
        let root = tempfile::tempdir().unwrap();
        let folders =
            (0..queues).flat_map(|n| [format!("queues/rx-{n}"), format!("queues/tx-{n}")]);
        for folder in folders.chain(is_card.then(|| "device".to_owned())) {
            fs::create_dir_all(root.path().join("sys/class/net/eth0").join(folder)).unwrap();
        }
        let times = String::from_iter((0..cores).map(|core| format!("cpu{core} 1 2\n")));
        fs::create_dir(root.path().join("proc")).unwrap();
        fs::write(root.path().join("proc/stat"), format!("cpu  1 2\n{times}intr 9\n")).unwrap();
        remedy(root.path(), "eth0", workers)
    }

    #[test]
    fn a_card_needs_two_queues_on_cores_that_no_worker_needs() {
        for (cores, workers, queues) in [(4, 2, 2), (8, 5, 2), (8, 5, 3), (32, 24, 32)] {
            assert_eq!(remedy_on(cores, workers, queues, true), None);
        }
        for queues in [1, 4] {
            assert!(remedy_on(4, 2, queues, true).unwrap().contains("ethtool -L eth0 combined 2"));
        }
        assert!(remedy_on(4, 3, 2, true).unwrap().contains("lower serve.workers"));
        assert_eq!(remedy_on(2, 2, 1, false), None);
    }
}
