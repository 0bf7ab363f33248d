//! Compactions: the registry's word on which entries of the catalogue a relay can do without.
//!
//! A relay keeps only hashes for those *gaps*, so positions, roots and proofs stay as they are. The
//! hashes cannot show that a gap hides no live name and no retire. Only the signatures say so.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::catalogue::sworn::Sworn;
use crate::catalogue::{Cosignatures, Page, Signers};
use crate::hash::Domain;
use crate::merkle::{self, Tree};
use crate::{Hash, Invalid, Member, PublicKey, Record, Seating, Signed, codec};

const GAP: Domain = Domain::new("ridgeline/1 catalogue gap");

/// The most gaps in one reply. The rest of a compaction's are asked for in further pages.
pub const REPLY_GAPS_MAX: usize = 1 << 18;

/// Consecutive positions of the catalogue.
pub type Gap = Range<u64>;

/// What a replica signs. In a catalogue of `size` entries or more, no entry in a gap is the latest
/// binding or hold of a name that is live or held. And wherever an entry outside the gaps is overtaken, its name's latest is
/// outside them too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Statement {
    era: u64,
    size: u64,
    gaps: u64,
    root: Hash,
}

impl Statement {
    /// That these are the gaps of the catalogue of `size` entries.
    pub fn new(era: u64, size: u64, gaps: &[Gap]) -> Self {
        Self { era, size, gaps: gaps.len() as u64, root: tree(gaps).root() }
    }
}

impl Record for Statement {
    const DOMAIN: &'static str = "ridgeline/1 compaction";
}

/// A compaction as it is sent and stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedCompaction {
    sworn: Sworn<Statement>,
    gaps: Vec<Gap>,
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "codec::tail")]
    cosignatures: Option<Cosignatures>,
}

impl SignedCompaction {
    /// Signs these gaps of the catalogue of `size` entries, as `replica`.
    pub fn sign(
        (key, replica): (&crate::SecretKey, Signed<Member>),
        era: u64,
        size: u64,
        gaps: Vec<Gap>,
    ) -> Self {
        let statement = key.sign(&Statement::new(era, size, &gaps));
        Self { sworn: Sworn { statement, replica }, gaps, cosignatures: None }
    }

    /// The same with these signatures of other seats, or with none for a peer that knows of no seats.
    pub fn with(self, cosignatures: Option<Cosignatures>) -> Self {
        Self { cosignatures, ..self }
    }

    /// The size and the gaps, for one who has checked them before.
    pub fn peek_unverified(&self) -> (u64, &[Gap]) {
        (self.sworn.statement.peek_unverified().map_or(u64::MAX, |it| it.size), &self.gaps)
    }

    /// The same with only the gaps that fit a reply.
    pub fn first_page(&self) -> Self {
        Self {
            sworn: self.sworn.clone(),
            gaps: self.page_from(0).to_vec(),
            cosignatures: self.cosignatures.clone(),
        }
    }

    /// The gaps of a reply that leaves out the first `skipped`.
    pub fn page_from(&self, skipped: usize) -> &[Gap] {
        let rest = self.gaps.get(skipped..).unwrap_or_default();
        &rest[..rest.len().min(REPLY_GAPS_MAX)]
    }

    /// How many gaps it has when it is whole, and who says so.
    pub fn gap_count(&self, anchor: &PublicKey) -> Result<(u64, Signers), Invalid> {
        let (statement, signers) = self.sworn.check(anchor, self.cosignatures.as_ref())?;
        Ok((statement.gaps, signers))
    }

    /// Adds the next page of gaps.
    pub fn add_page(&mut self, gaps: &[Gap]) {
        self.gaps.reserve_exact(gaps.len());
        self.gaps.extend_from_slice(gaps);
    }

    /// Checks that its signers signed exactly these gaps. The caller must see whether they suffice.
    pub fn check(self, anchor: &PublicKey) -> Result<Compaction, Invalid> {
        let (statement, signers) = self.sworn.check(anchor, self.cosignatures.as_ref())?;
        if !are_ordered(&self.gaps, 0..statement.size) {
            return Err(Invalid::Malformed);
        }
        let tree = tree(&self.gaps);
        if (self.gaps.len() as u64, tree.root()) != (statement.gaps, statement.root) {
            return Err(Invalid::BadPath);
        }
        Ok(Compaction { signed: self, statement, signers, tree })
    }
}

/// A compaction whose signatures have been checked.
#[derive(Debug)]
pub struct Compaction {
    signed: SignedCompaction,
    statement: Statement,
    signers: Signers,
    tree: Tree,
}

impl Compaction {
    /// The era of its catalogue.
    pub fn era(&self) -> u64 {
        self.statement.era
    }

    /// A catalogue with these gaps gives right answers only once it has this many entries.
    pub fn size(&self) -> u64 {
        self.statement.size
    }

    /// In order. An entry follows each.
    pub fn gaps(&self) -> &[Gap] {
        &self.signed.gaps
    }

    /// The number of entries in the gaps.
    pub fn dropped(&self) -> u64 {
        self.gaps().iter().map(|gap| gap.end - gap.start).sum()
    }

    /// Who signed it.
    pub fn signers(&self) -> &Signers {
        &self.signers
    }

    /// To be sent or stored.
    pub fn signed(&self) -> &SignedCompaction {
        &self.signed
    }

    /// Proves that `position` is in a gap, if it is.
    pub fn prove(&self, position: u64) -> Option<GapProof> {
        let index = self.gaps().partition_point(|gap| gap.end <= position);
        let gap = self.gaps().get(index).filter(|gap| gap.contains(&position))?.clone();
        let (sworn, path) = (self.signed.sworn.clone(), self.tree.path(index).collect());
        let cosignatures = self.signed.cosignatures.clone();
        Some(GapProof { sworn, gap, index: index as u64, path, cosignatures })
    }
}

/// Shows a player that a binding is overtaken, when the entry that overtook it is gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GapProof {
    sworn: Sworn<Statement>,
    gap: Gap,
    index: u64,
    path: Vec<Hash>,
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "codec::tail")]
    cosignatures: Option<Cosignatures>,
}

impl GapProof {
    /// The same for an asker that knows of no seats.
    pub fn without_cosignatures(self) -> Self {
        Self { cosignatures: None, ..self }
    }

    /// Checks that `position` is in a gap of the catalogue of `era`. Gives the size from which that
    /// holds: in a smaller catalogue the entry may still be its name's latest.
    pub fn check(
        &self,
        anchor: &PublicKey,
        seating: Option<&Seating>,
        era: u64,
        position: u64,
    ) -> Result<u64, Invalid> {
        let (statement, signers) = self.sworn.check(anchor, self.cosignatures.as_ref())?;
        if !signers.suffice(seating) {
            return Err(Invalid::WrongSigner);
        }
        if statement.era != era || !self.gap.contains(&position) {
            return Err(Invalid::Malformed);
        }
        let path = self.path.iter().copied();
        merkle::check_path(leaf(&self.gap), self.index, statement.gaps, path, &statement.root)?;
        Ok(statement.size)
    }
}

/// A page of a catalogue with gaps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SparsePage {
    /// The entries outside the gaps.
    pub page: Page,
    /// The hashes of the gaps' [`subtrees`], in order.
    pub subtrees: Vec<Hash>,
}

/// The largest complete subtrees that make up a gap, each as its level and its first position.
pub fn subtrees(gap: &Gap) -> impl Iterator<Item = (u32, u64)> + use<> {
    let mut rest = gap.clone();
    std::iter::from_fn(move || {
        let level = rest.end.checked_sub(rest.start)?.checked_ilog2()?;
        let (level, first) = (level.min(rest.start.trailing_zeros()), rest.start);
        rest.start += 1 << level;
        Some((level, first))
    })
}

/// Whether the gaps are in order and `within`, none is empty, and an entry follows each.
pub fn are_ordered(gaps: &[Gap], within: Range<u64>) -> bool {
    let next = |free: u64, gap: &Gap| {
        (free <= gap.start && gap.start < gap.end && gap.end < within.end).then(|| gap.end + 1)
    };
    gaps.iter().try_fold(within.start, next).is_some()
}

fn leaf(gap: &Gap) -> Hash {
    GAP.hash(&codec::encode(gap))
}

fn tree(gaps: &[Gap]) -> Tree {
    Tree::new(gaps.iter().map(leaf).collect())
}
