//! Asking all witnesses at once: for their words, or to hold something.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ridgeline_control::{Link, LinkError, within};
use ridgeline_proof::limits::UNLOGGED_REVOCATIONS_MAX;
use ridgeline_proof::{
    Bulletin, Certificate, Hash, KeyRow, Places, Revocation, Seating, Signed, Tables, Word,
};
use ridgeline_registry_client::Witnessed;
use tokio::time::timeout;

use crate::Witness;
use crate::calls::Answer;
use crate::head::{Position, State};
use crate::limits::{UNLOGGED_BY_KEY_MAX, UNLOGGED_BY_OPERATOR_MAX, WORDS_WAIT_MAX};
use crate::message::{Acknowledged, Want};

/// A state that has all that was acknowledged before some nonces were drawn.
#[derive(Clone, Debug)]
pub struct Attested {
    /// It has those nonces.
    pub bulletin: Bulletin,
    /// Exactly its tables.
    pub tables: Tables,
    /// The proof.
    pub certificate: Certificate,
}

/// What came of asking the witnesses to hold something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Spread {
    /// No lease can be had without it any more.
    Acknowledged,
    /// Enough of them answer, but some have yet to copy or store it. Ask again.
    UnderWay,
    /// Too few of them answer and count.
    #[default]
    TooFew,
}

/// What an origin must have before it holds a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keeping {
    /// The tables and the catalogue. Rules before level 4 give origins no more.
    State,
    /// Those, and its copy of the log up to that state.
    StateAndLog,
}

impl Witness {
    /// Gathers enough words for these nonces, if it can.
    pub async fn attest(&self, nonces: Hash) -> Option<Attested> {
        let attempts = async {
            loop {
                let asked = self.seating_to_ask()?;
                let attested = self.gather_words(&asked, nonces).await;
                // The answers may have told of other witnesses.
                if attested.is_some() || self.seating_to_ask()? == asked {
                    return attested;
                }
            }
        };
        timeout(WORDS_WAIT_MAX, attempts).await.ok()?
    }

    fn seating_to_ask(&self) -> Option<ridgeline_proof::SignedSeating> {
        let memory = self.memory.lock();
        memory.kept().head.as_ref().map(|head| head.seating()).or(memory.seating()).cloned()
    }

    async fn gather_words(&self, seating: &Seating, nonces: Hash) -> Option<Attested> {
        let want_of = |place| Some(Want::Word(nonces)).filter(|_| place < seating.panel().size());
        let mut answers = self.ask_all(seating, want_of, None);
        let mut states = BTreeMap::<Position, State>::new();
        let mut words = Vec::<(Position, Word)>::new();
        loop {
            let (_, answer) = answers.next().await?;
            let Some(Answer { reply, state }) = answer else { continue };
            let Some((position, word)) = reply.news.holdings.position.zip(reply.word) else {
                continue;
            };
            let held = self.memory.lock().held();
            let earliest = held.as_ref().map(|held| held.head.position()).unwrap_or_default();
            let known = state.into_iter().chain(held);
            states.extend(known.map(|state| (state.head.position(), state)));
            // A word for a state that its witness cannot show is of no use.
            let Some((_, state)) = states.range(position.max(earliest)..).next() else { continue };
            let bulletin = Bulletin { nonces, ..state.head.bulletin };
            let is_proved = word.revoked.iter().all(|key| self.is_revoked(*key));
            if is_proved && word.vouches_for(state.head.seating(), &bulletin) {
                words.push((state.head.position(), word));
            }
            let mut candidates = states.range(earliest..).map(|(_, state)| state);
            if let Some(attested) = candidates.find_map(|state| self.certify(state, &words, nonces))
            {
                return Some(attested);
            }
        }
    }

    /// Each of the `words` has been checked against the state at its position.
    fn certify(&self, state: &State, words: &[(Position, Word)], nonces: Hash) -> Option<Attested> {
        let position = state.head.position();
        let covered = Position { sequence: 0, ..position }..=position;
        let words = words.iter().filter(|(position, _)| covered.contains(position));
        let words = BTreeMap::from_iter(words.map(|(_, word)| (usize::from(word.place), word)));
        let rule = self.memory.lock().rule(state.head.seating());
        if !rule.gives_lease(words.keys().copied().collect()) {
            return None;
        }
        let mut certificate = Certificate {
            endorsements: state.head.endorsements.clone(),
            words: words.into_values().cloned().collect(),
            revocations: Vec::new(),
            earlier_nonces: None,
        };
        let known = self.memory.lock().kept().revocations.clone();
        for key in BTreeSet::from_iter(certificate.revoked_keys()) {
            if !state.tables.is_revoked(key) {
                certificate.revocations.push(known.get(&key)?.revocation.clone()?);
            }
        }
        if certificate.revocations.len() > UNLOGGED_REVOCATIONS_MAX {
            return None;
        }
        let bulletin = Bulletin { nonces, ..state.head.bulletin };
        Some(Attested { bulletin, tables: state.tables.clone(), certificate })
    }

    /// Asks the witnesses once to hold a state, whose endorsements the caller has checked.
    pub async fn spread(&self, state: &State, keeping: Keeping) -> Spread {
        self.learn(state.clone());
        let head = &state.head;
        let latest = self.latest().map(|latest| latest.head);
        if latest.is_none_or(|latest| !latest.continues(head)) {
            return Spread::TooFew;
        }
        let Bulletin { era, catalogue, .. } = head.bulletin;
        let want = match keeping {
            Keeping::State => Want::State(head.position(), catalogue.size),
            Keeping::StateAndLog => Want::Logged(head.position(), catalogue.size),
        };
        let spread = self.ask_to_hold(head.seating(), want, Some(state)).await;
        if spread == Spread::Acknowledged {
            let seating = head.seating().rank();
            let acknowledged = Acknowledged { seating, era, catalogue_size: catalogue.size };
            self.update(|memory| memory.acknowledge(self.me.key, acknowledged));
        }
        spread
    }

    /// Asks the witnesses to hold a revoked key's row, whose signatures the caller has checked. It waits
    /// for no entry of the catalogue.
    pub async fn spread_revocation(&self, row: &KeyRow) -> Spread {
        self.update(|memory| memory.revoke([row]));
        // A thief can repeat a revocation at will, so each key has one poll at a time, and none once it is done.
        let turn = self.revocations_taken.lock().entry(row.id).or_default().clone();
        let mut last = turn.lock().await;
        // The first may only learn the stamps.
        for _ in 0..2 {
            if *last != Spread::Acknowledged
                && let Some(latest) = self.latest()
            {
                let want = Want::Revocation(row.id);
                *last = self.ask_to_hold(latest.head.seating(), want, Some(&latest)).await;
            }
            if *last != Spread::UnderWay {
                break;
            }
        }
        *last
    }

    async fn ask_to_hold(&self, seating: &Seating, want: Want, state: Option<&State>) -> Spread {
        let rule = self.memory.lock().rule(seating);
        let revocations = self.memory.lock().revocations_digest();
        let stamps = {
            let contacts = self.contacts.lock();
            let stamp = |key| Some(contacts.get(key)?.report?.0.stamp);
            Vec::from_iter(seating.witnesses_and_departed().map(|witness| stamp(&witness.key)))
        };
        // One that has left hears of that from any call, and has only to give up its revocations.
        let want_of = |place| match place < rule.panel.size() {
            true => Some(want),
            false if rule.concerns(place) => Some(Want::News),
            false => None,
        };
        let mut answers = self.ask_all(seating, want_of, state);
        let [mut counting, mut holding, mut steady] = [Places::default(); 3];
        while let Some((place, answer)) = answers.next().await {
            let Some(Answer { reply, .. }) = answer else { continue };
            if !reply.report.can_help(&rule, place) {
                continue;
            }
            // A revocation that was acknowledged under an earlier seating must be safe under this one.
            if !rule.is_settled() {
                if self.memory.lock().revocations_digest() != revocations {
                    return Spread::UnderWay;
                }
                if place < rule.panel.size() && reply.news.holdings.revocations != Some(revocations)
                {
                    continue;
                }
            }
            counting.insert(place);
            if reply.holds || place >= rule.panel.size() {
                holding.insert(place);
                if stamps[place] == Some(reply.report.stamp) {
                    steady.insert(place);
                }
            }
            if rule.acknowledges(steady) {
                return Spread::Acknowledged;
            }
            if rule.acknowledges(holding) {
                // Their stamps are known now, and the rest may be slow to answer.
                return Spread::UnderWay;
            }
        }
        if rule.acknowledges(counting) { Spread::UnderWay } else { Spread::TooFew }
    }

    /// Asks each witness for what is wanted of its place, if anything is.
    fn ask_all<'a>(
        &'a self,
        seating: &Seating,
        want_of: impl Fn(usize) -> Option<Want>,
        state: Option<&State>,
    ) -> FuturesUnordered<impl Future<Output = (usize, Option<Answer>)> + 'a> {
        let answers = FuturesUnordered::new();
        for (place, witness) in seating.witnesses_and_departed().enumerate() {
            let Some(want) = want_of(place) else { continue };
            let answer = self.ask(witness, want, state);
            answers.push(async move { (place, answer.await) });
        }
        answers
    }

    /// Takes one revocation from whoever has a credential, and says what became of it.
    pub async fn serve_revocation(&self, mut link: Link) -> Result<(), LinkError> {
        let signed = within(WORDS_WAIT_MAX, link.recv()).await?;
        let mut outcome = Witnessed::Refused;
        if let Some(row) = self.vet_revocation(signed) {
            outcome = match self.spread_revocation(&row).await {
                Spread::Acknowledged => Witnessed::Acknowledged,
                Spread::UnderWay | Spread::TooFew => Witnessed::Held,
            };
        }
        within(WORDS_WAIT_MAX, link.send(&outcome)).await
    }

    fn vet_revocation(&self, signed: Signed<Revocation>) -> Option<KeyRow> {
        let anchor = self.identity.anchor();
        let key = signed.peek_unverified().ok()?.key;
        let row = self.latest()?.tables.keys.get(&key)?.clone();
        if !row.is_ended_by(&signed, anchor) {
            return None;
        }
        let most = match signed.open(anchor) {
            Ok(_) => UNLOGGED_BY_OPERATOR_MAX,
            Err(_) => UNLOGGED_BY_KEY_MAX,
        };
        let row = KeyRow { revocation: Some(signed), ..row };
        self.update(|memory| {
            if memory.unlogged().count() < most {
                memory.revoke([&row]);
            }
        });
        Some(row).filter(|_| self.is_revoked(key))
    }
}
