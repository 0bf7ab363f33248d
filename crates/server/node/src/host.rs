//! What the machine or its cgroup gives a node, and the settings that fit that.

use std::fs;
use std::num::NonZeroU32;
use std::path::Path;

use ridgeline_frontend::limits::{CONNECTION_BYTES, CONNECTIONS_MAX, WORKERS_MAX};
use ridgeline_proof::Role;
use ridgeline_relay::limits::SHRUNK_PARTS;

use crate::limits::{CONNECTIONS_MIN, CONNECTIONS_WANTED, RECEIVE_CORES_WANTED};

/// Cards that a hypervisor makes up. The speed that they report is no limit.
const EMULATED_CARDS: [&str; 6] = ["virtio_net", "vmxnet3", "hv_netvsc", "vif", "e1000", "e1000e"];

/// What the disk cache leaves of a large disk by default: ten times a catalogue of 50 million names.
const DISK_SPARE_BYTES: u64 = 200 << 30;

/// What this process may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Host {
    /// Its processors.
    pub cores: usize,
    /// The machine's memory, or its container's.
    pub memory_bytes: u64,
    /// The size of the data folder's file system.
    pub disk_bytes: u64,
    /// What its network cards can send, if they say.
    pub uplink_mbit: Option<NonZeroU32>,
}

impl Host {
    /// Looks at this machine. What cannot be read is taken to be small.
    pub fn probe(data_dir: &Path) -> Self {
        let (root, space) = (Path::new("/"), ridgeline_durable::space(data_dir));
        Self {
            cores: cores(),
            memory_bytes: memory_bytes(root).unwrap_or(2 << 30),
            disk_bytes: space.map_or(8 << 30, |space| space.total.min(1 << 50)),
            uplink_mbit: uplink_mbit(root),
        }
    }

    /// The same host later on. Its disk is not asked again, since that may hang.
    pub fn probe_again(self, cores: usize) -> Self {
        let root = Path::new("/");
        let memory_bytes = memory_bytes(root).unwrap_or(self.memory_bytes);
        Self { cores, memory_bytes, uplink_mbit: uplink_mbit(root), ..self }
    }

    /// A quarter of the cores is left for the kernel to receive on, and no fewer than a flood keeps busy,
    /// up to half.
    pub fn workers(&self) -> usize {
        let for_a_flood = self.cores.div_ceil(2).min(RECEIVE_CORES_WANTED);
        (self.cores - self.cores.div_ceil(4).max(for_a_flood)).clamp(1, WORKERS_MAX)
    }

    /// Half, since sockets and the catalogue need memory too. An origin reads through the page cache,
    /// and needs little of its own.
    pub fn memory_mib(&self, role: Role) -> u64 {
        (self.memory_bytes >> 20) / if role == Role::Origin { 8 } else { 2 }
    }

    /// What an edge's cache and its connections share. The rest is for the catalogue and the kernel.
    pub fn shared_bytes(&self, cache_mib: u64) -> u64 {
        (self.memory_bytes / 8 * 7).max(cache_mib.saturating_mul(1 << 20))
    }

    /// As many as fit, should each be a download that has stalled.
    pub fn connections(&self, cache_mib: u64) -> usize {
        let (shared, cache) = (self.shared_bytes(cache_mib), cache_mib.saturating_mul(1 << 20));
        let beside = |cache: u64| ((shared - cache) / CONNECTION_BYTES) as usize;
        let wanted = beside(cache / SHRUNK_PARTS as u64).min(CONNECTIONS_WANTED);
        beside(cache).max(wanted).clamp(CONNECTIONS_MIN, CONNECTIONS_MAX)
    }

    /// Half of a small disk, so that others can live on it too, and of a large one all but
    /// `DISK_SPARE_BYTES`.
    pub fn disk_mib(&self) -> u64 {
        (self.disk_bytes - DISK_SPARE_BYTES.min(self.disk_bytes / 2)) >> 20
    }
}

/// Those that the calling thread may use, or fewer under a quota.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn number(path: &Path) -> Option<u64> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// The machine's memory, or the lowest limit of this process's cgroup and those above it.
fn memory_bytes(root: &Path) -> Option<u64> {
    let listing = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let total = listing.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    let mut least = total.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10;
    for line in fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default().lines() {
        let (tree, limits, own) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", own] => ("sys/fs/cgroup", &["memory.max", "memory.high"][..], own),
            [_, "memory", own] => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..], own),
            _ => continue,
        };
        for group in Path::new(own.trim_start_matches('/')).ancestors() {
            let limit = |name: &&str| number(&root.join(tree).join(group).join(name));
            least = limits.iter().filter_map(limit).fold(least, u64::min);
        }
    }
    Some(least)
}

/// The sum over this network namespace's cards that are up. Too low a figure would throttle the node,
/// so there is none unless every card gives a true one.
fn uplink_mbit(root: &Path) -> Option<NonZeroU32> {
    let (listing, mut sum) = (fs::read_to_string(root.join("proc/self/net/dev")).ok()?, 0);
    for (name, _) in listing.lines().filter_map(|line| line.split_once(':')) {
        let card = root.join("sys/class/net").join(name.trim());
        let Ok(driver) = fs::read_link(card.join("device/driver")) else { continue };
        if EMULATED_CARDS.iter().any(|emulated| driver.ends_with(emulated)) {
            return None;
        }
        if number(&card.join("carrier")) == Some(1) {
            sum += number(&card.join("speed"))?;
        }
    }
    NonZeroU32::new(sum.try_into().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(root: &Path, files: &[(&str, &str)]) {
        for (path, text) in files {
            fs::create_dir_all(root.join(path).with_file_name("")).unwrap();
            fs::write(root.join(path), text).unwrap();
        }
    }

    #[test]
    fn the_disk_cache_takes_half_of_a_small_disk_and_nearly_all_of_a_large_one() {
        let gib = |gib: u64| {
            let host =
                Host { cores: 4, memory_bytes: 4 << 30, disk_bytes: gib << 30, uplink_mbit: None };
            host.disk_mib() >> 10
        };
        assert_eq!([8, 400, 1000, 10_000].map(gib), [4, 200, 800, 9800]);
    }

    #[test]
    fn the_lowest_limit_on_memory_counts() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path();
        write(root, &[("proc/meminfo", "MemTotal:       16384 kB\nMemFree: 1 kB\n")]);
        assert_eq!(memory_bytes(root), Some(16 << 20));
        let nested = [
            ("proc/self/cgroup", "0::/slice/node\n"),
            ("sys/fs/cgroup/slice/node/memory.max", "max\n"),
            ("sys/fs/cgroup/slice/memory.max", "9000\n"),
        ];
        write(root, &nested);
        assert_eq!(memory_bytes(root), Some(9000));
        let container = [
            ("proc/self/cgroup", "3:cpu:/\n4:memory:/docker/1\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "7000\n"),
        ];
        write(root, &container);
        assert_eq!(memory_bytes(root), Some(7000));
    }

    #[test]
    fn the_uplink_is_known_only_if_every_card_is_real_and_gives_its_speed() {
        let uplink = |cards: &[(&str, &str, &str)]| {
            let (root, mut listing) = (tempfile::tempdir().unwrap(), "  lo: 1\n".to_owned());
            for (number, (driver, carrier, speed)) in cards.iter().enumerate() {
                let card = root.path().join(format!("sys/class/net/eth{number}"));
                write(&card, &[("carrier", carrier), ("speed", speed), ("device/class", "")]);
                std::os::unix::fs::symlink(driver, card.join("device/driver")).unwrap();
                listing += &format!("eth{number}: 1\n");
            }
            write(root.path(), &[("proc/self/net/dev", &listing)]);
            uplink_mbit(root.path()).map(u32::from)
        };
        let real = ("../mlx5_core", "1", "25000");
        assert_eq!(uplink(&[real, real, ("../igb", "0", "-1")]), Some(50_000));
        assert_eq!(uplink(&[real, ("../ena", "1", "-1")]), None);
        assert_eq!([uplink(&[("../vmxnet3", "1", "10000")]), uplink(&[])], [None; 2]);
    }

    #[test]
    fn connections_fit_the_memory_and_a_large_cache_keeps_no_crowd_out() {
        let connections = |(gib, cache_mib): (u64, u64)| {
            let host = Host { cores: 4, memory_bytes: gib << 30, disk_bytes: 0, uplink_mbit: None };
            host.connections(cache_mib)
        };
        let hosts = [(0, 16), (1, 512), (4, 2048), (16, 14_336), (16, 8192), (32, 16_384)];
        let expected = [CONNECTIONS_MIN, 3072, 12_288, 12_288, 24_576, CONNECTIONS_MAX];
        assert_eq!(hosts.map(connections), expected);
    }

    #[test]
    fn cores_are_left_for_receiving() {
        let host = |cores| Host { cores, memory_bytes: 0, disk_bytes: 0, uplink_mbit: None };
        assert_eq!(
            [1, 2, 4, 6, 8, 16, 128].map(|cores| host(cores).workers()),
            [1, 1, 2, 3, 5, 12, 32]
        );
    }
}
