//! The promises, as checks against the true time and the true state.

use ridgeline_proof::limits::REVOCATION_WINDOW;
use ridgeline_proof::{KeyId, NameId};
use ridgeline_wire::{Refusal, Span};

use crate::content::{Given, Waiter};
use crate::limits::SETTLED;
use crate::registry::CAST;
use crate::relay::{Deed, Relay};
use crate::world::{Verdict, World};

fn require(holds: bool, node: usize, broken: &str) -> Verdict {
    holds.then_some(()).ok_or_else(|| format!("{} {broken}", CAST.members[node].id))
}

impl World<'_> {
    pub fn judge(&mut self, node: usize, deed: Deed) -> Verdict {
        match deed {
            Deed::Round { succeeded } => {
                let view = self.relays[node].rounds.lease.view();
                let is_true = view.is_none_or(|view| self.registry.has_had(&view.bulletin));
                require(is_true, node, "broke Seats: it follows a state that never was")?;
                self.count(if succeeded { "round" } else { "round failed" })
            }
            Deed::Stored(id, segment) | Deed::Answered(Waiter::Child(..), id, Ok(segment)) => {
                self.judge_segment(node, id, &segment)?;
            }
            Deed::Answered(Waiter::Child(..), _, Err(_)) => {}
            Deed::Answered(Waiter::Player(number), id, answer) => {
                let outcome = answer.as_ref().map_or_else(Into::into, |_| "segment");
                let publisher = CAST.publisher_of(&id);
                self.count(outcome);
                self.trace(|| format!("edge-{node}: {outcome}, studio-{publisher}"));
                let ask = self.asks.remove(&number);
                require(ask.is_some(), node, "answered one ask twice")?;
                match answer {
                    Ok(segment) => self.judge_segment(node, id, &segment)?,
                    Err(refusal) => {
                        let is_settled = ask.is_some_and(|ask| ask.at >= SETTLED);
                        self.judge_refusal(node, publisher, refusal, is_settled)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn judge_segment(&self, node: usize, name: NameId, given: &Given) -> Verdict {
        let mut editions = CAST.editions[CAST.publisher_of(&name)].iter();
        let is_true = editions
            .any(|it| it.give(Span::starting(given.indexes.clone())).frames(1) == given.frames(1));
        require(is_true, node, "broke P1: it took or gave a forged segment")?;
        let is_dead = self.dead_keys().any(|key| key == given.key);
        require(!is_dead, node, "broke P4: it took or gave a segment under a revoked key")
    }

    fn judge_refusal(
        &self,
        node: usize,
        publisher: usize,
        refusal: Refusal,
        is_settled: bool,
    ) -> Verdict {
        let is_revoked = |sequence| {
            self.registry.is_revoked(self.registry.edition(publisher, sequence).file.key)
        };
        let is_false =
            refusal == Refusal::NotFound || (refusal == Refusal::Revoked && !is_revoked(0));
        require(!is_false, node, "broke P6: it passed on a parent's false refusal")?;
        let is_right = refusal == Refusal::Revoked && is_revoked(u64::MAX);
        require(is_right || !is_settled, node, "refused a valid name after every fault had ended")
    }

    /// What the relay would do if it were asked now. That goes for a paused one too.
    pub fn inspect(&self, relay: &Relay) -> Verdict {
        let (node, lease, clock) = (relay.process.node, &relay.rounds.lease, relay.machine.clock);
        let now = clock.read(self.network.now);
        if let Some(view) = lease.view() {
            let is_fresh =
                view.bulletin.sequence >= self.registry.sequence_at(clock.when(view.drawn));
            require(is_fresh, node, "broke P6: its state is older than its nonce")?;
        }
        for key in self.dead_keys() {
            require(
                lease.permits().granted(now, key).is_err(),
                node,
                "broke P4: it accepts a revoked key",
            )?;
            let serves = lease.permits().leased(now);
            require(
                !serves || !holds(relay, key),
                node,
                "broke P4: it serves before it has purged",
            )?;
        }
        Ok(())
    }

    pub fn require_every_answer(&self) -> Verdict {
        self.asks.values().try_for_each(|ask| {
            let broken = format!("never answered the ask of {:.3} s", ask.at.as_secs_f64());
            require(false, ask.edge, &broken)
        })
    }

    fn dead_keys(&self) -> impl Iterator<Item = KeyId> {
        let revocations = self.registry.revocations.iter();
        revocations
            .filter(|(_, at)| *at + REVOCATION_WINDOW <= self.network.now)
            .map(|(key, _)| *key)
    }
}

fn holds(relay: &Relay, key: KeyId) -> bool {
    relay.machine.disk.runs.keys().any(|(stored, ..)| *stored == key)
        || relay.content.cache.runs().iter().any(|run| run.file().key == key)
}
