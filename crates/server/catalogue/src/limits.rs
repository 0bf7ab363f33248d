//! Bounds on the catalogue.

/// The index keeps positions in 40 bits. An append past this fails.
pub const ENTRIES_MAX: u64 = (1 << 40) - 1;

/// A page ends with the entry that takes it to this size, or at the catalogue's head.
pub const PAGE_BYTES: usize = 1 << 20;

/// Checked nodes of the tree that are kept for proofs, which share their upper ones. When full, the
/// coldest go.
pub(crate) const PROOF_NODES: usize = 4096;

/// Slots read at a time.
pub(crate) const SLOTS_PER_READ: u64 = 4096;

/// Opening must read each entry since the last checkpoint that withdraws a name or signs it again.
/// Fewer of those than this are not worth a new checkpoint.
pub(crate) const REREADS_MIN: usize = 4096;

/// Nor are fewer than one for every so many names, since loading those takes about as long.
pub(crate) const NAMES_PER_REREAD: usize = 64;

/// The most gaps in one page, so that its request fits a short frame.
pub const PAGE_GAPS_MAX: usize = 256;

/// A gap's hashes take more room than fewer entries than this, so those stay if they do no harm.
pub(crate) const GAP_ENTRIES_MIN: u64 = 16;

/// Fewer entries than this are not worth a compaction.
pub const COMPACTION_ENTRIES_MIN: u64 = 512;

/// A pack ends with the entry that takes it to this size. Reading one entry unpacks them all.
pub(crate) const PACK_BYTES: usize = 32 << 10;

/// Packs that are kept unpacked. When full, the coldest go.
pub(crate) const PACKS_CACHED: usize = 64;

/// The lowest nodes that are stored for packed entries, which so takes a byte for each.
pub(crate) const PACKED_LEVEL: u32 = 6;

/// Fewer entries than this are not worth packing yet.
pub(crate) const PACKED_ENTRIES_MIN: u64 = 1024;

/// One answer on withdrawals covers this many reads of up to a page. The asker comes back for more.
pub const WITHDRAWALS_READS_MAX: usize = 16;

/// It ends with the read that takes it to this many names, so that a slow path soon delivers it.
pub(crate) const WITHDRAWALS_NAMES: usize = 4096;

/// For the same reason, an answer on bindings ends with the one that takes it to this many bytes.
pub(crate) const BINDINGS_BYTES: usize = 32 << 10;

/// One step of a scan passes at least so many entries, since each step costs its caller a change of threads.
pub const SCAN_STEP_ENTRIES_MIN: u64 = 1024;
