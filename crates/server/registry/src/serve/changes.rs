//! A client's change, on its way from the leader's checks into the log.

use std::collections::BTreeSet;
use std::sync::Arc;

use ridgeline_control::Peer;
use ridgeline_durable::blocking;
use ridgeline_proof::limits::CHANNELS_MAX;
use ridgeline_proof::{ChannelRow, Kind, Label, Name};
use ridgeline_registry_client::limits::{BINDINGS_BYTES_MAX, FOLDERS_PER_NAME, NAMES_MAX, folders};
use ridgeline_registry_client::{Change, ChangeId, Refusal, SignedOrder};

use super::checks::Stopwatch;
use super::lines::Place;
use super::requests::{Asker, Desk, Unanswered};
use super::room::Demand;
use super::secrecy::{may_bind_secret, names_of};
use crate::limits::{CHANGE_COST_NAMES, MOVE_COST_NAMES, OVERTAKING_ENTRIES_MAX};
use crate::raft::ahead::{Holders, is_long, make_way};
use crate::raft::pace::{self, Flow, Turn, take_turn};
use crate::state::rules::add_only;
use crate::state::rules::overtaken::{Stake, vet_files};
use crate::state::rules::parts::may_intrude;
use crate::state::rules::vetting::{self, Search};
use crate::state::{Action, Encoded, Proposal, Step};

impl Desk {
    #[tracing::instrument(level = "debug", skip_all, fields(id = u128::from_be_bytes(id.0)), ret)]
    pub(super) async fn change(
        self: &Arc<Self>,
        asker: &Asker,
        id: ChangeId,
        change: Change,
    ) -> Result<(), Unanswered> {
        // A client that tires of waiting sends its change again, which must not double the work.
        let _first_copy = asker.wait(self.copies.alone(id.0)).await?;
        let ledger = self.node.state.ledger();
        if ledger.has_done(id) || asker.mark.is_some_and(|mark| ledger.has_done(mark)) {
            return Ok(());
        }
        let is_purge = matches!(change, Change::Purge(_) | Change::Free(_));
        let must_sign = ledger.needs_orders() || is_purge && ledger.purges_need_orders();
        if must_sign && change.needs_order() && asker.order.is_none() {
            return Err(Refusal::Unsigned.into());
        }
        let Some(names) = names_in(&change) else {
            let proposal = self.checker(asker, &ledger).change(id, change)?;
            let _in_line = self.vet_account(asker, &proposal.action).await?;
            return match proposal.action {
                // Anyone may repeat a revocation, so a thief could otherwise fill the log.
                Action::Revoke(key, _) if ledger.tables.is_revoked(key) => Ok(()),
                _ => Ok(self
                    .node
                    .propose(&ledger, for_log(&proposal, asker.order.as_deref()))
                    .await??),
            };
        };
        let receipts = change.commit().map_or(&[][..], |commit| &commit.receipts);
        let since = self.stopwatch.size_before(receipts);
        let issued_ms = Stopwatch::issued_ms(receipts);
        // A commit that is staged is paced when it is bound.
        if let Some(commit) = change.commit().filter(|_| !matches!(change, Change::Stage(..)))
            && let Peer::Publisher(key) = &asker.peer
        {
            let count = commit.bindings.len();
            let work = self.node.state.time_to_apply(count);
            asker.wait(self.backlog.pace(key.publisher(), count, work)).await?;
        }
        let is_commit = change.commit().is_some() || matches!(change, Change::SignAgain(_));
        let kind = if is_commit { pace::Kind::Commit } else { pace::Kind::Other };
        let names = match change {
            Change::PublishVersion(..) => {
                names + MOVE_COST_NAMES * ledger.tables.channels.rows().count() / CHANNELS_MAX
            }
            _ => names,
        };
        let (desk, asking, seen) = (self.clone(), asker.clone(), ledger.clone());
        let check = move || {
            let demand = Demand::of(&seen, &asking.peer, &change);
            desk.checker(&asking, &seen).change(id, change).map(|proposal| (proposal, demand))
        };
        let (mut proposal, demand) = blocking(check).await?;
        if let Some(demand) = &demand {
            proposal.lengths_max = self.lengths_max(demand).await?;
        }
        let order = asker.order.clone();
        let (early, mut proposal) =
            blocking(move || (for_log(&proposal, order.as_deref()), proposal)).await;
        let turn =
            asker.wait(take_turn(&self.node, Flow { key: proposal.key, kind }, &early)).await?;
        drop(early);
        let _in_line = self.vet_all(asker, &mut proposal, since).await?;
        self.vet_deltas(&proposal.action, issued_ms).await?;
        let order = asker.order.clone();
        let change = blocking(move || for_log(&proposal, order.as_deref())).await;
        // A binding of many trees weighs as much as the names that would fill its bytes.
        let names = names.max(change.len() * NAMES_MAX / BINDINGS_BYTES_MAX);
        let cost = (CHANGE_COST_NAMES + names).min(NAMES_MAX);
        let _in_log = asker.wait(self.backlog.enter(asker.publisher(), cost)).await?;
        let _room = match matches!(turn, Turn::SentAhead) && is_long(&change) {
            true => None,
            false => asker.wait(make_way(&self.node, &change, Holders::Majority)).await?,
        };
        Ok(self.node.propose(&ledger, change).await??)
    }

    /// Makes the refusals that only a leader makes, as [`Desk::vet`] does.
    pub(super) async fn vet_all(
        &self,
        asker: &Asker,
        proposal: &mut Proposal,
        since: Option<u64>,
    ) -> Result<Vec<Place>, Unanswered> {
        let places = self.vet(asker, proposal, since).await?;
        self.vet_secrecy(&proposal.action).await?;
        self.vet_parts(proposal).await?;
        Ok(places)
    }

    /// Makes the refusals of [`vetting`]. They hold for as long as the places that it returns. A
    /// commit gives the size of the catalogue `since` which its sender may have missed a retire.
    async fn vet(
        &self,
        asker: &Asker,
        Proposal { key, action, .. }: &mut Proposal,
        since: Option<u64>,
    ) -> Result<Vec<Place>, Unanswered> {
        let Action::Dated(_, step) = action else { return Ok(Vec::new()) };
        let (key, lines) = (*key, &self.node.publishers);
        let binds_secret = may_bind_secret(step);
        let sets_rollout = matches!(step, Step::SetChannelState(_));
        let version = match step {
            Step::PublishVersion(_, terms) => terms.statement.clone(),
            _ => None,
        };
        let (row, is_forced) = match step {
            Step::SetChannelState(it) => {
                let release = it.state.target.clone();
                (ChannelRow { channel: it.channel.clone(), release }, it.allow_kind_change)
            }
            Step::MoveChannel { row, allow_kind_change } => (row.clone(), *allow_kind_change),
            Step::MoveChannelFrom(it) => {
                let row = ChannelRow { channel: it.channel.clone(), release: it.release.clone() };
                (row, it.allow_kind_change)
            }
            Step::Commit(stored)
            | Step::Publish(stored, _)
            | Step::Stage(stored, ..)
            | Step::PublishVersion(stored, _)
            | Step::SignAgain(stored) => {
                let mut stake = since.and_then(|since| Stake::of(stored, since));
                if let Some(Stake::Files(releases, since)) = &mut stake {
                    *since = self.catch_up(releases, *since).await?;
                }
                let wanted = names_of(stored);
                let ledger = self.node.state.ledger();
                let adds_part = may_intrude(&ledger, key, &wanted);
                let may_adopt = add_only::is_open(&ledger, &stored.bindings);
                let place = match binds_secret || adds_part || may_adopt {
                    true => asker.wait(lines.alone(stored.publisher.clone())).await?,
                    false => asker.wait(lines.beside_others(stored.publisher.clone())).await?,
                };
                while let Some(left) = stake {
                    stake = self.read(move |it, names| left.vet(it, names)).await?;
                }
                self.read(move |it, names| {
                    vetting::vet_signing(it, names, &wanted)?;
                    vetting::vet_former_channels(it, names, &wanted)?;
                    version.iter().try_for_each(|next| vetting::vet_version(it, names, key, next))
                })
                .await?;
                return Ok(vec![place]);
            }
            Step::Hold(wanted) | Step::Purge(wanted) | Step::Free(wanted) => {
                let (wanted, mut places) = (wanted.clone(), Vec::new());
                for publisher in BTreeSet::<Label>::from_iter(wanted.iter().map(Name::publisher)) {
                    places.push(asker.wait(lines.alone(publisher)).await?);
                }
                self.read(move |it, names| vetting::vet_withdrawal(it, names, &wanted)).await?;
                return Ok(places);
            }
            Step::Restore(wanted) => {
                let (wanted, mut places) = (wanted.clone(), Vec::new());
                // A commit beside it could put a name under a secret release that comes back.
                for publisher in BTreeSet::<Label>::from_iter(wanted.iter().map(Name::publisher)) {
                    places.push(asker.wait(lines.alone(publisher)).await?);
                }
                self.read(move |it, names| vetting::vet_restore(it, names, &wanted)).await?;
                return Ok(places);
            }
            Step::SetExpiry(folder, None) => {
                let folder = folder.clone();
                self.read(move |it, _| Ok(vetting::vet_expiry_removal(it, key, &folder)?)).await?;
                return Ok(Vec::new());
            }
            Step::EndHolds(positions) => {
                let (all, group) =
                    (positions.clone(), asker.peer.member().and_then(|it| it.group.clone()));
                *positions = self
                    .read(move |it, names| Ok(vetting::holds_of(it, names, group.as_ref(), &all)?))
                    .await?;
                return Ok(Vec::new());
            }
            _ => return Ok(Vec::new()),
        };
        let search = self.search_under(&row).await?;
        let places = self.places_for_move(asker, &row, sets_rollout).await?;
        self.read(move |ledger, names| {
            if !sets_rollout {
                vetting::vet_rollout(ledger, names, &row, is_forced)?;
            }
            vetting::vet_move(ledger, names, key, &row, &search)
        })
        .await?;
        Ok(places)
    }

    async fn places_for_move(
        &self,
        asker: &Asker,
        row: &ChannelRow,
        sets_rollout: bool,
    ) -> Result<Vec<Place>, Unanswered> {
        let lines = &self.node.publishers;
        if !sets_rollout {
            let own = asker.wait(self.channels.alone(row.channel.clone())).await?;
            let shared = asker.wait(lines.beside_others(row.channel.publisher())).await?;
            let row = row.clone();
            if self.read(move |it, names| Ok(vetting::is_between_files(it, names, &row)?)).await? {
                return Ok(vec![own, shared]);
            }
        }
        Ok(vec![asker.wait(lines.alone(row.channel.publisher())).await?])
    }

    /// If many entries have come `since`, vets the files of `releases` up to the present, which it
    /// returns. That may take long, so the publisher's other changes do not wait for it.
    async fn catch_up(&self, releases: &BTreeSet<Name>, since: u64) -> Result<u64, Unanswered> {
        let size = self.node.state.ledger().catalogue.size;
        if size.saturating_sub(since) <= OVERTAKING_ENTRIES_MAX {
            return Ok(since);
        }
        for release in releases {
            let mut next = Some(None);
            while let Some(after) = next {
                let release = release.clone();
                let page =
                    self.read(move |_, names| vet_files(names, &release, since, after.as_ref()));
                next = page.await?.map(Some);
            }
        }
        Ok(size)
    }

    /// It may take long, so other work comes between its pages.
    pub(super) async fn search_under(&self, row: &ChannelRow) -> Result<Search, Unanswered> {
        let mut search = Search::begin(&self.node.state.ledger(), row);
        while !search.is_over() {
            search = self.read(move |ledger, names| Ok(search.go_on(ledger, names)?)).await?;
        }
        Ok(search)
    }
}

/// A change that was signed is logged so, and each replica works out the proposal for itself.
fn for_log(proposal: &Proposal, order: Option<&SignedOrder>) -> Encoded {
    let Some(order) = order else { return Encoded::new(proposal) };
    let unix_seconds = if let Action::Dated(date, _) = proposal.action { date } else { 0 };
    let action = Action::Ordered(unix_seconds, order.clone());
    Encoded::new(&Proposal { action, ..*proposal })
}

/// How many names a change is about. `None` for the operator's records and an origin's start, which
/// are small and urgent, and wait behind nothing unless they make a folder paid.
pub(super) fn names_in(change: &Change) -> Option<usize> {
    Some(match change {
        Change::SetPublisher(_)
        | Change::SetMember(_)
        | Change::OfferSeating(_)
        | Change::Grant(_)
        | Change::GrantAddOnly(_)
        | Change::GrantFull(_)
        | Change::Revoke(_)
        | Change::Mirror(_)
        | Change::SettleEra(_)
        | Change::Incarnate(_) => return None,
        // Like a move, it may need a search of a folder.
        Change::Commit(commit) | Change::Publish(commit, _) | Change::Stage(commit, ..)
            if commit.bindings.iter().any(|it| it.kind == Kind::Release) =>
        {
            commit.bindings.len().max(MOVE_COST_NAMES)
        }
        Change::Commit(commit)
        | Change::Publish(commit, _)
        | Change::Stage(commit, ..)
        | Change::PublishVersion(commit, _)
        | Change::SignAgain(commit) => commit.bindings.len(),
        Change::Retire(names)
        | Change::Restore(names)
        | Change::Purge(names)
        | Change::Free(names)
        | Change::DeleteChannels(names) => {
            // Every folder of a name is looked up.
            names.len().max(names.iter().map(folders).sum::<usize>() / FOLDERS_PER_NAME)
        }
        Change::Begin(..) | Change::Fence(..) | Change::Ordered(_) => 1,
        Change::DeleteChannelsIf(deletion) => deletion.channels.len(),
        Change::ListFiles { names, .. } | Change::Bar(names) => names.len(),
        Change::EndHolds(positions) => positions.len(),
        Change::AbortAll(_, uploads) => uploads.len(),
        Change::Replace(keys) => keys.len(),
        Change::Abort(_)
        | Change::Claim(_)
        | Change::ClaimWithin(..)
        | Change::KeepChannel(_)
        | Change::SetExpiry(..) => 1,
        Change::MoveChannel { .. }
        | Change::RepurposeChannel { .. }
        | Change::SetChannelState(_)
        | Change::MoveChannelFrom(_) => MOVE_COST_NAMES,
    })
}
