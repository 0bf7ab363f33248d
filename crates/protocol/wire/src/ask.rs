//! The questions of the data path, and the ways to refuse them.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, Hash, Invalid, KeyId, NameId, Signature};

use crate::Voucher;

/// The longest record.
pub const RECORD_BYTES_MAX: usize = SEGMENT_BYTES;

/// The length of every page of a binding but the last, which is shorter and may be empty.
pub const BINDING_PAGE_BYTES: usize = RECORD_BYTES_MAX;

/// The rows in every page of the table of members but the last. The longest ones fit a record.
pub const MEMBERS_PER_PAGE: usize = 16;

/// The names in every page of [`Ask::Withdrawn`] but the last.
pub const WITHDRAWN_PER_PAGE: usize = 2000;

/// How long an edge lists a name there.
pub const WITHDRAWN_LISTED_FOR: Duration = Duration::from_secs(30);

/// How long an [`Ask::Demand`] counts at most.
pub const DEMAND_COUNTED_FOR: Duration = Duration::from_secs(12);

/// The runs in a stripe: 16 MiB. Players of level 1 ask the same edges for all of one stripe of a
/// file, and other edges for the next, so an edge fetches nothing past a stripe's end unasked.
pub const STRIPE_RUNS: u32 = 16;

/// Consecutive segments within one run. It may be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Span {
    first: u32,
    count: u8,
}

impl Span {
    /// The segments of `indexes` that are in the same run as the first.
    pub fn starting(indexes: Range<u32>) -> Self {
        let room = RUN_SEGMENTS - indexes.start % RUN_SEGMENTS;
        Self { first: indexes.start, count: indexes.len().min(room as usize) as u8 }
    }

    /// Cuts `indexes` where runs end.
    pub fn cover(mut indexes: Range<u32>) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let span = Self::starting(indexes.clone());
            indexes.start = span.indexes().end;
            (span.count > 0).then_some(span)
        })
    }

    /// The run's number in its file.
    pub fn run(self) -> u32 {
        self.first / RUN_SEGMENTS
    }

    /// The segments' indexes in their file.
    pub fn indexes(self) -> Range<u32> {
        self.first..self.first.saturating_add(self.count.into())
    }

    /// What is left of it in a file of `segments` segments. `None` if it starts past the end.
    pub fn within(self, segments: u32) -> Option<Self> {
        (self.first < segments)
            .then(|| Self::starting(self.first..self.indexes().end.min(segments)))
    }

    pub(crate) fn decode(from: &mut impl Buf) -> Result<Self, Invalid> {
        let first = u32::from_be_bytes(take(from)?);
        let [count] = take(from)?;
        let span = Self::starting(first..first.saturating_add(count.into()));
        if span.count == count { Ok(span) } else { Err(Invalid::Malformed) }
    }
}

/// Stands for all that the proof of one run depends on: the file, its key, and the run's place in its
/// trees. Two bindings of a name that have the same tag for a run have the same proof of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BindingTag(pub [u8; 16]);

impl BindingTag {
    /// The tag of run `run` of `file`.
    pub fn of(file: &BoundFile, run: u32) -> Self {
        let mut facts = [&file.file_id().0[..], &file.key.0].concat();
        for stretch in file.stretches(run) {
            facts.extend(stretch.tree.root.0);
            facts.extend(stretch.leaves.start.to_be_bytes());
        }
        Self(*Hash::of(&facts).0.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// A question. Records in answers are encoded with `ridgeline_proof::codec`.
///
/// A player first gets a bulletin, then names that bulletin's table root or catalogue size in what
/// it asks. That is also what makes a negative answer final: it holds as of that bulletin, so the
/// relay keeps no state for it and a false name starts no round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ask {
    /// The proof of a run, and then the payloads of some of its segments, as far as the file goes.
    /// A refusal is never final, since the asker holds the binding already.
    Run {
        /// The file.
        name: NameId,
        /// The segments. With none, the answer is the proof alone.
        span: Span,
    },
    /// One page of the encoded `EntryProof` for a name's latest binding.
    Binding {
        /// The file.
        name: NameId,
        /// The catalogue's size in the asker's bulletin. A relay that has fewer entries answers
        /// [`Refusal::Busy`]; one whose entry for the name is later answers [`Refusal::Stale`].
        catalogue_size: u64,
        /// See [`BINDING_PAGE_BYTES`].
        page: u16,
    },
    /// [`Ask::Binding`], but a name that is withdrawn is answered with the entry that withdrew it.
    /// A relay of level 0 takes it for that ask.
    Entry {
        /// The file.
        name: NameId,
        /// As for a binding.
        catalogue_size: u64,
        /// As for a binding.
        page: u16,
    },
    /// An `Attestation` of this nonce, sent when the relay's next round ends.
    Bulletin {
        /// Freshly drawn.
        nonce: Hash,
    },
    /// The marked form of [`Ask::Bulletin`], whose answer may hold a `LocalBulletin`.
    LocalBulletin {
        /// Freshly drawn.
        nonce: Hash,
    },
    /// A `RowProof<KeyRow>`, for a revoked key too.
    Key {
        /// The key.
        key: KeyId,
        /// The key table's root in the asker's bulletin.
        table: Hash,
    },
    /// A `RowProof<ChannelRow>`.
    Channel {
        /// The channel.
        channel: NameId,
        /// The channel table's root in the asker's bulletin.
        table: Hash,
    },
    /// One page of the table of members, as `TableChanges<Member>`. Past the end it is empty. From
    /// level 1 on, the latest changes come first.
    Members {
        /// The table's root in the asker's bulletin.
        table: Hash,
        /// See [`MEMBERS_PER_PAGE`].
        page: u16,
    },
    /// A `GapProof`, which shows that another relay's binding is overtaken. Only for a relay of level
    /// 1, after it has called the name unknown.
    Gap {
        /// The binding's place in the catalogue.
        position: u64,
    },
    /// [`Ask::Run`], from a child that says which binding it has. A parent with another answers
    /// [`Refusal::Stale`], so a proof that does not fit is a forgery. From level 2.
    RunOf {
        /// The file.
        name: NameId,
        /// As for a run.
        span: Span,
        /// The child's binding.
        binding: BindingTag,
    },
    /// A player's notice that it has finished downloading a release, for `usage`. The answer is an
    /// empty record. From level 2.
    Downloaded {
        /// The release.
        release: NameId,
    },
    /// Like [`Ask::Bulletin`], and the answer ends with the seats' certificate if the overlay has
    /// seats. Only for a relay of level 2.
    Certified {
        /// Freshly drawn.
        nonce: Hash,
        /// Whether a `LocalBulletin` will do.
        may_be_local: bool,
    },
    /// Like [`Ask::Gap`], and the answer ends with the other seats' signatures. Only for a relay of
    /// level 2.
    CertifiedGap {
        /// The binding's place in the catalogue.
        position: u64,
    },
    /// Shows that the asker has the key of the ticket in its hello. The answer is an empty record. Only
    /// for a relay that has given a challenge.
    Prove(TicketProof),
    /// A public key that the relay has drawn for this session, to put in [`Ask::Prove`], and the byte 1. The
    /// session then gets paid content only for asks that have a [`Voucher`].
    StrictChallenge,
    /// [`Ask::Run`], for a relay that has given that answer.
    VouchedRun {
        /// The file.
        name: NameId,
        /// As for a run.
        span: Span,
        /// Made with the key that the challenge and the ticket's key agree.
        voucher: Voucher,
    },
    /// A `RowProof<PublicAccount>`, from which a cache learns which names need a ticket. An account that has no
    /// salt is given as a `RowProof<Publisher>`.
    PublicAccount {
        /// Any key of the publisher.
        key: KeyId,
        /// The root of the table of publishers in the asker's bulletin.
        table: Hash,
    },
    /// A `Vec<ShortId>` of the names that the edge has lately seen withdrawn. It proves nothing, and only
    /// tells a cache which of its names to look up.
    Withdrawn {
        /// See [`WITHDRAWN_PER_PAGE`].
        page: u8,
    },
    /// One byte: how many other sessions have asked this edge the same within [`DEMAND_COUNTED_FOR`], or at
    /// least within half of it. It proves nothing, and only tells a player that content is hot. From level 3.
    Demand {
        /// Any name, published or not.
        name: NameId,
    },
}

/// A ticket holder's answer to a challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TicketProof {
    /// For a cache: what the challenge's key may fetch in the holder's name. `None` for an edge.
    pub loan: Option<Loan>,
    /// The holder's signature over the challenge and the loan.
    pub signature: Signature,
}

/// The part of a ticket that its holder lends to a cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Loan {
    /// The place of one folder in the ticket's `names`.
    pub folder: u16,
    /// When it ends, in seconds since 1970. Never 0.
    pub until: u64,
}

impl Ask {
    /// The kind of [`Ask::Gap`]. Like all from here on, it has a length before its fields.
    const GAP: u8 = 6;
    const RUN_OF: u8 = 7;
    const DOWNLOADED: u8 = 8;
    const CERTIFIED: u8 = 9;
    const CERTIFIED_GAP: u8 = 10;
    const CHALLENGE: u8 = 11;
    const PROVE: u8 = 12;
    const ACCOUNT: u8 = 13;
    const VOUCHED_RUN: u8 = 14;
    const WITHDRAWN: u8 = 15;
    const DEMAND: u8 = 16;

    /// The first kind that this build does not know.
    pub(crate) const KINDS: u8 = 17;

    /// The longest encoding.
    pub const ENCODED_BYTES_MAX: usize = 80;

    /// The file, the segments and the binding that the asker expects, if it is an ask for a run.
    pub fn as_run(&self) -> Option<(NameId, Span, Option<BindingTag>)> {
        match *self {
            Self::Run { name, span } | Self::VouchedRun { name, span, .. } => {
                Some((name, span, None))
            }
            Self::RunOf { name, span, binding } => Some((name, span, Some(binding))),
            _ => None,
        }
    }

    /// Its voucher, if it has one.
    pub fn voucher(&self) -> Option<Voucher> {
        if let Self::VouchedRun { voucher, .. } = self { Some(*voucher) } else { None }
    }

    /// Whether it follows a mark, without which a relay of level 2 would give its kind an older meaning.
    pub(crate) fn is_marked(&self) -> bool {
        matches!(
            self,
            Self::Entry { .. }
                | Self::LocalBulletin { .. }
                | Self::StrictChallenge
                | Self::PublicAccount { .. }
        )
    }

    /// What the ask means after a mark.
    pub(crate) fn marked(self) -> Self {
        match self {
            Self::Binding { name, catalogue_size, page } => {
                Self::Entry { name, catalogue_size, page }
            }
            Self::Bulletin { nonce } => Self::LocalBulletin { nonce },
            other => other,
        }
    }

    /// Appends the encoding: a kind, then the fields in order, with numbers big-endian.
    pub fn encode(&self, to: &mut impl BufMut) {
        let mut put = |kind: u8, fields: &[&[u8]]| {
            to.put_u8(kind);
            fields.iter().for_each(|field| to.put_slice(field));
        };
        match self {
            Self::Run { name, span } => {
                put(0, &[&name.0, &span.first.to_be_bytes(), &[span.count]])
            }
            Self::Binding { name, catalogue_size, page }
            | Self::Entry { name, catalogue_size, page } => {
                put(1, &[&name.0, &catalogue_size.to_be_bytes(), &page.to_be_bytes()]);
            }
            Self::Bulletin { nonce } | Self::LocalBulletin { nonce } => put(2, &[&nonce.0]),
            Self::Key { key, table } => put(3, &[&key.0, &table.0]),
            Self::Channel { channel, table } => put(4, &[&channel.0, &table.0]),
            Self::Members { table, page } => put(5, &[&table.0, &page.to_be_bytes()]),
            Self::Gap { position } => put(Self::GAP, &[&[8], &position.to_be_bytes()]),
            Self::CertifiedGap { position } => {
                put(Self::CERTIFIED_GAP, &[&[8], &position.to_be_bytes()])
            }
            Self::RunOf { name, span, binding } => {
                let first = span.first.to_be_bytes();
                put(Self::RUN_OF, &[&[53], &name.0, &first, &[span.count], &binding.0]);
            }
            Self::VouchedRun { name, span, voucher } => {
                let first = span.first.to_be_bytes();
                put(Self::VOUCHED_RUN, &[&[53], &name.0, &first, &[span.count], &voucher.0]);
            }
            Self::StrictChallenge => put(Self::CHALLENGE, &[&[0]]),
            Self::Prove(TicketProof { loan, signature }) => {
                let Loan { folder, until } = loan.unwrap_or(Loan { folder: 0, until: 0 });
                put(
                    Self::PROVE,
                    &[&[74], &folder.to_be_bytes(), &until.to_be_bytes(), &signature.0],
                );
            }
            Self::PublicAccount { key, table } => put(Self::ACCOUNT, &[&[48], &key.0, &table.0]),
            Self::Withdrawn { page } => put(Self::WITHDRAWN, &[&[1, *page]]),
            Self::Demand { name } => put(Self::DEMAND, &[&[32], &name.0]),
            Self::Downloaded { release } => put(Self::DOWNLOADED, &[&[32], &release.0]),
            Self::Certified { nonce, may_be_local } => {
                put(Self::CERTIFIED, &[&[33], &nonce.0, &[u8::from(*may_be_local)]]);
            }
        }
    }

    /// Takes one ask off the front of `from`.
    pub fn decode(from: &mut impl Buf) -> Result<Self, Invalid> {
        Ok(match take(from)? {
            [0] => Self::Run { name: NameId(take(from)?), span: Span::decode(from)? },
            [1] => Self::Binding {
                name: NameId(take(from)?),
                catalogue_size: u64::from_be_bytes(take(from)?),
                page: u16::from_be_bytes(take(from)?),
            },
            [2] => Self::Bulletin { nonce: Hash(take(from)?) },
            [3] => Self::Key { key: KeyId(take(from)?), table: Hash(take(from)?) },
            [4] => Self::Channel { channel: NameId(take(from)?), table: Hash(take(from)?) },
            [5] => {
                Self::Members { table: Hash(take(from)?), page: u16::from_be_bytes(take(from)?) }
            }
            [Self::GAP] if take(from)? == [8] => {
                Self::Gap { position: u64::from_be_bytes(take(from)?) }
            }
            [Self::CERTIFIED_GAP] if take(from)? == [8] => {
                Self::CertifiedGap { position: u64::from_be_bytes(take(from)?) }
            }
            [Self::RUN_OF] if take(from)? == [53] => Self::RunOf {
                name: NameId(take(from)?),
                span: Span::decode(from)?,
                binding: BindingTag(take(from)?),
            },
            [Self::VOUCHED_RUN] if take(from)? == [53] => Self::VouchedRun {
                name: NameId(take(from)?),
                span: Span::decode(from)?,
                voucher: Voucher(take(from)?),
            },
            [Self::CHALLENGE] if take(from)? == [0] => Self::StrictChallenge,
            [Self::PROVE] if take(from)? == [74] => {
                let folder = u16::from_be_bytes(take(from)?);
                let loan = match u64::from_be_bytes(take(from)?) {
                    0 if folder == 0 => None,
                    0 => return Err(Invalid::Malformed),
                    until => Some(Loan { folder, until }),
                };
                Self::Prove(TicketProof { loan, signature: Signature(take(from)?) })
            }
            [Self::ACCOUNT] if take(from)? == [48] => {
                Self::PublicAccount { key: KeyId(take(from)?), table: Hash(take(from)?) }
            }
            [Self::WITHDRAWN] if take(from)? == [1] => {
                Self::Withdrawn { page: u8::from_be_bytes(take(from)?) }
            }
            [Self::DEMAND] if take(from)? == [32] => Self::Demand { name: NameId(take(from)?) },
            [Self::DOWNLOADED] if take(from)? == [32] => {
                Self::Downloaded { release: NameId(take(from)?) }
            }
            [Self::CERTIFIED] if take(from)? == [33] => {
                let nonce = Hash(take(from)?);
                let [local @ (0 | 1)] = take(from)? else { return Err(Invalid::Malformed) };
                Self::Certified { nonce, may_be_local: local == 1 }
            }
            _ => return Err(Invalid::Malformed),
        })
    }
}

/// Takes `N` bytes off the front of `from`.
pub(crate) fn take<const N: usize>(from: &mut impl Buf) -> Result<[u8; N], Invalid> {
    let mut bytes = [0; N];
    from.try_copy_to_slice(&mut bytes).map_err(|_| Invalid::Malformed)?;
    Ok(bytes)
}

/// Why an ask gets no data. Refusals are unsigned, so a dishonest relay can invent them.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    strum::FromRepr,
    strum::IntoStaticStr,
    strum::EnumIter,
)]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum Refusal {
    /// No such name, key or channel, or the name is retired.
    #[error("not found")]
    NotFound = 1,
    /// The name's key is revoked.
    #[error("the key is revoked")]
    Revoked = 2,
    /// The file has no such segment, or the binding no such page.
    #[error("past the end")]
    PastEnd = 3,
    /// The asker's bulletin is too old to prove the answer against: get a new one and ask again. To a
    /// child, it means that one of the two has yet to hear of the name's latest binding.
    #[error("the bulletin is out of date")]
    Stale = 4,
    /// A table is full or the relay is catching up: ask again shortly.
    #[error("the relay is busy")]
    Busy = 5,
    /// The relay has no lease, or no parent delivered: ask another relay.
    #[error("the relay is out of touch with the registry, or with the origins")]
    Unavailable = 6,
    /// The name needs a ticket, and this session has not shown and proved one that covers it.
    #[error("it needs a ticket")]
    NotEntitled = 7,
}

/// An encoded record, or why there is none.
pub type Reply = Result<Bytes, Refusal>;
