//! A relay that is behind fetches the latest bindings of the names in use, ahead of its pages.
//!
//! So it can prove them to players, and its downloads follow a name that is signed again. A parent's
//! proof shows only that a binding is in the catalogue. That the name is still live is shown by the
//! [withdrawals](crate::withdrawals).

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::{EntryProof, Head};
use ridgeline_proof::{BoundFile, Member, NameId, Role, codec};
use ridgeline_wire::follow::{BINDINGS_MAX, BindingsReply, BindingsRequest, CatalogueRequest};

use crate::View;
use crate::children::pass_on;
use crate::follower::Shared;
use crate::limits::{
    BORROW_PAUSE, BORROWED_BYTES_MAX, BORROWED_HEADS_MAX, BORROWED_WANTED_MAX, WITHDRAWALS_PAUSE,
};
use crate::upstream::Caller;

/// In place of a catalogue's size: that of the latest bulletin.
const LATEST: u64 = u64::MAX;

/// A binding that a parent has proved.
#[derive(Clone, Debug)]
pub struct Borrowed {
    /// Where its entry is in the catalogue.
    pub position: u64,
    /// The binding.
    pub file: Arc<BoundFile>,
    /// The encoded [`EntryProof`].
    pub proof: Bytes,
}

/// What a relay has borrowed, and what it has yet to.
#[derive(Debug, Default)]
pub(crate) struct Loans {
    /// Those of the latest bulletins, oldest first.
    heads: VecDeque<Head>,
    /// The size to prove against, largest first, and the name. Each has the position of its known binding.
    wanted: BTreeMap<(Reverse<u64>, NameId), u64>,
    /// By the size that each is proved against. Each name's latest is also under [`LATEST`].
    kept: HashMap<(NameId, u64), Borrowed>,
    bytes: usize,
}

impl Loans {
    pub fn heard(&mut self, head: Head) {
        if !self.heads.contains(&head) {
            let is_full = self.heads.len() >= BORROWED_HEADS_MAX;
            self.heads.pop_front_if(|_| is_full);
            self.heads.push_back(head);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    /// The name's binding as proved against a catalogue of `size` entries, or else its latest.
    pub fn get(&self, name: NameId, size: Option<u64>) -> Option<Borrowed> {
        self.kept.get(&(name, size.unwrap_or(LATEST))).cloned()
    }

    pub fn want(&mut self, (name, known): (NameId, u64), size: Option<u64>) {
        let size = size.unwrap_or(LATEST);
        if self.head(size).is_some_and(|head| !self.kept.contains_key(&(name, head.size))) {
            self.wanted.insert((Reverse(size), name), known);
        }
        if self.wanted.len() > BORROWED_WANTED_MAX {
            self.wanted.pop_last();
        }
    }

    pub fn clear(&mut self) {
        (self.wanted, self.kept, self.bytes) = Default::default();
    }

    fn head(&self, size: u64) -> Option<Head> {
        let fitting = self.heads.iter().filter(|head| size == LATEST || head.size == size);
        fitting.max_by_key(|head| head.size).copied()
    }

    /// Takes the names to ask for next. Whoever is not answered will want its name again.
    fn take_wanted(&mut self) -> Option<(Head, Vec<(NameId, u64)>)> {
        let (&(first, _), mut names) = (self.wanted.keys().next()?, Vec::new());
        while names.len() < BINDINGS_MAX
            && let Some(next) = self.wanted.first_entry().filter(|it| it.key().0 == first)
        {
            names.push((next.key().1, next.remove()));
        }
        Some((self.head(first.0)?, names))
    }

    fn keep(&mut self, head: Head, borrowed: Borrowed) {
        if !self.heads.contains(&head) {
            return;
        }
        if self.bytes > BORROWED_BYTES_MAX {
            self.clear();
        }
        let name = borrowed.file.name_id();
        self.bytes += 2 * (borrowed.proof.len() + size_of::<BoundFile>());
        if self.get(name, None).is_none_or(|latest| latest.position < borrowed.position) {
            self.kept.insert((name, LATEST), borrowed.clone());
        }
        self.kept.insert((name, head.size), borrowed);
    }
}

/// Never returns.
pub(crate) async fn borrow(shared: &Shared) {
    if shared.me.role == Role::Origin {
        return std::future::pending().await;
    }
    let mut caller = Caller::default();
    let mut pause = BORROW_PAUSE;
    loop {
        let view = shared.until_behind(&mut caller, pause).await;
        pause = BORROW_PAUSE;
        if fetch(shared, &mut caller, &view).await.is_none() {
            caller.move_on(1);
            pause = WITHDRAWALS_PAUSE;
        }
    }
}

/// `None` if the parent fails to give a single one of the names that are wanted.
async fn fetch(shared: &Shared, caller: &mut Caller, view: &View) -> Option<()> {
    let Some((head, names)) = shared.names.completeness.lock().loans.take_wanted() else {
        return Some(());
    };
    let request = BindingsRequest { size: head.size, names: names.clone() };
    let BindingsReply(proofs) =
        caller.ask(&shared.upstream, &CatalogueRequest::Bindings(request)).await?;
    let check = move |((name, _), proof): ((NameId, u64), Option<EntryProof>)| {
        let proof = proof?;
        let file = Arc::new(proof.check(&name, &head).ok()?);
        Some(Borrowed { position: proof.position, file, proof: codec::encode(&proof).into() })
    };
    let proven = names.into_iter().zip(proofs).filter_map(check);
    let proven = blocking(move || Vec::from_iter(proven)).await;
    // The lock keeps a bulletin of a new era from coming between.
    let rounds = shared.rounds.lock();
    if proven.is_empty() || rounds.lease.view()?.bulletin.era != view.bulletin.era {
        return None;
    }
    shared
        .names
        .update_completeness(|it| proven.into_iter().for_each(|one| it.loans.keep(head, one)));
    Some(())
}

/// A core's answer. One that is behind too asks its own parent, since `child` checks the reply itself.
pub(crate) async fn lend(
    shared: &Shared,
    child: &Member,
    request: BindingsRequest,
) -> BindingsReply {
    if shared.names.applied() < request.size {
        return pass_on(shared, child, CatalogueRequest::Bindings(request)).await;
    }
    let catalogue = shared.names.catalogue.current();
    BindingsReply(blocking(move || catalogue.prove_bindings(&request.names, request.size)).await)
}
