//! Limits that are part of the protocol. Each other crate keeps its own in a `limits` module.

use std::time::Duration;

/// The payload of every segment but a file's last. Sixteen BLAKE3 chunks fill the widest SIMD unit.
pub const SEGMENT_BYTES: usize = 16 * 1024;

/// The leaves of a full tree: one signature covers 16 MiB.
pub const TREE_LEAVES_MAX: u32 = 1024;

/// The longest hash path in a tree.
pub const TREE_DEPTH_MAX: usize = TREE_LEAVES_MAX.ilog2() as usize;

/// The segments in every run of a file but its last. A run is asked for, proved and cached as one.
pub const RUN_SEGMENTS: u32 = 64;

/// The payload of a whole run: 1 MiB.
pub const RUN_BYTES: usize = RUN_SEGMENTS as usize * SEGMENT_BYTES;

/// A proof's fixed fields: root and key id.
pub const PROOF_HEADER_BYTES: usize = 32 + 16;

/// The longest proof of a run: its payload hashes, and a path on either side of them.
pub const PROOF_BYTES_MAX: usize =
    PROOF_HEADER_BYTES + 32 * (RUN_SEGMENTS as usize + 2 * TREE_DEPTH_MAX);

/// The largest file. Its binding lists 16,385 roots.
pub const FILE_BYTES_MAX: u64 = 256 << 30;

/// The largest encoded catalogue entry: the binding of the largest file.
pub const ENTRY_BYTES_MAX: usize = 2 << 20;

/// More entries than a page of the catalogue can hold: 1 MiB of the shortest.
pub const PAGE_ENTRIES_MAX: usize = 1 << 18;

/// The longest name, in bytes.
pub const NAME_BYTES_MAX: usize = 1024;

/// The longest publisher name, node id, region or origin group, in bytes.
pub const LABEL_BYTES_MAX: usize = 64;

/// The most steps from a nonce to the signed root: three levels of trees, with room to spare.
pub const NONCE_PATH_STEPS_MAX: usize = 64;

/// Keys ever granted, revoked ones included. The registry refuses a grant past it.
pub const KEYS_MAX: usize = 16_384;

/// Channels in the overlay. The registry refuses a new channel past it.
pub const CHANNELS_MAX: usize = 16_384;

/// The most rows of the tables that go with a round at once: 128 KiB at worst. More wait their turn,
/// since any member can ask for all of them.
pub const FEW_ROWS_MAX: usize = 64;

/// Deleted channels that the table remembers. A relay that has missed more fetches it whole.
pub const DELETIONS_KEPT: usize = 2048;

/// The addresses that a node may call from, besides those that it listens on.
pub const OUTGOING_ADDRESSES_MAX: usize = 8;

/// Nodes ever admitted, expelled ones included. The registry refuses a new id past it.
pub const MEMBERS_MAX: usize = 32_768;

/// The active replicas in a seating, and as many drained ones.
pub const SEATS_MAX: usize = 32;

/// The witnesses that a seating lists as having left. Past it, the operator must declare some stopped.
pub const DEPARTED_MAX: usize = 32;

/// The earlier panels that a seating lists. A replacement can add two.
pub const FORMER_PANELS_MAX: usize = 4 * DEPARTED_MAX;

/// The origins that are witnesses beside the seats: enough to give a lease that one of them cannot falsify.
pub const WITNESS_ORIGINS_MAX: usize = LEASE_WITNESSES_MAX + 1;

/// The honest words that a lease needs, unless witnesses are few. So a change can be acknowledged with
/// any two down.
pub const LEASE_WITNESSES_MAX: usize = 3;

/// The most witnesses in one of several origin groups, so that changes go on while it is down.
pub const WITNESSES_OF_A_GROUP: usize = LEASE_WITNESSES_MAX - 1;

/// The revocations that a bulletin can carry beside its tables, within a record of 16 KiB. A witness
/// that knows of more gives no word until the registry has logged them.
pub const UNLOGGED_REVOCATIONS_MAX: usize = 80;

/// Publishers in the overlay. The registry refuses a new one past it.
pub const PUBLISHERS_MAX: usize = 4096;

/// The longest encoding of one publisher's paywall and spread folders. The registry refuses a longer one.
pub const PAYWALL_BYTES_MAX: usize = 12 << 10;

/// The same for all publishers together, so that the tables still fit one frame.
pub const PAYWALLS_BYTES_MAX: usize = 2 << 20;

/// The mirrors in force. The registry refuses a new one past it.
pub const MIRRORS_MAX: usize = 16;

/// The addresses that a mirror may be known by.
pub const MIRROR_ADDRESSES_MAX: usize = 16;

/// The longest URL of a mirror.
pub const MIRROR_URL_BYTES_MAX: usize = 255;

/// The longest encoding of the mirrors in force, so that they and their hash path fit a record of 16 KiB.
pub const MIRRORS_BYTES_MAX: usize = 12 << 10;

/// How long a bulletin is trusted, counted from the drawing of the nonce in it.
pub const LEASE: Duration = Duration::from_secs(8);

/// The oldest that a local bulletin's state may be. Its age comes out of the [`LEASE`].
pub const LOCAL_AGE_MAX: Duration = Duration::from_secs(2);

/// Promise P4: how long after a revocation a relay may still use the key.
pub const REVOCATION_WINDOW: Duration = Duration::from_secs(10);

/// Promise P6: how long after a channel move a request may still get the earlier release.
pub const CHANNEL_WINDOW: Duration = Duration::from_secs(2);

// A clock that runs 1% slow must still leave a second for sends that are under way.
const _: () = assert!(LEASE.as_millis() * 101 / 100 + 1000 <= REVOCATION_WINDOW.as_millis());
const _: () = {
    let trees = FILE_BYTES_MAX / (SEGMENT_BYTES as u64 * TREE_LEAVES_MAX as u64) + 1;
    // A root, a count of leaves and a signature, with their lengths.
    let signed_root_bytes = 104;
    assert!(trees as usize * signed_root_bytes + 2 * NAME_BYTES_MAX <= ENTRY_BYTES_MAX);
};
