//! One call between witnesses, from both sides. Each side takes the other's news.

use std::sync::Arc;

use futures_util::future::Either;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use ridgeline_control::{Link, LinkError};
use ridgeline_durable::blocking;
use ridgeline_proof::{Invalid, PublicKey, Role, Seat, Tables};
use tokio::time::{Instant, timeout};

use crate::Witness;
use crate::head::{Head, State};
use crate::limits::{CALL_STALL_MAX, CALLS_MAX, HOLD_WAIT_MAX};
use crate::line::Line;
use crate::memory::Length;
use crate::message::{Holdings, News, Reply, Report, Request, Rows, Want};

/// What is known of another witness.
#[derive(Default)]
pub(crate) struct Contact {
    /// For short replies, and for those that may be long. No round waits behind the latter.
    lines: [Option<Line>; 2],
    pub holdings: Option<Holdings>,
    /// Its last report, and when that came.
    pub report: Option<(Report, Instant)>,
    /// Whether the last call has failed.
    pub is_silent: bool,
}

/// A reply whose news has been taken.
pub(crate) struct Answer {
    pub reply: Reply,
    /// The state that it brought.
    pub state: Option<State>,
}

impl Witness {
    /// Answers another witness's link until it ends.
    pub async fn serve(&self, link: Link) -> Result<(), LinkError> {
        let peer = link.peer().member().cloned();
        let peer = peer.filter(|peer| matches!(peer.role, Role::Registry | Role::Origin));
        let peer = peer.ok_or(LinkError::Stranger)?;
        let (mut reader, mut writer) = link.split();
        let mut answers = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(answer) = answers.next() => {
                    let stall = 4 * CALL_STALL_MAX;
                    writer.meter().while_moving(stall, writer.send(&answer)).await?;
                }
                call = reader.recv::<(u64, Request)>(), if answers.len() < CALLS_MAX => {
                    let (number, mut request) = call?;
                    // Another origin has only some recent state, which must not pass for a witness's memory.
                    let is_named = |head: &Head| head.seating().witness_place(&peer.key).is_some();
                    request.news.head.take_if(|head| peer.role == Role::Origin && !is_named(head));
                    if self.latest().is_some_and(|state| !state.admits(&peer)) {
                        return Err(LinkError::Stranger);
                    }
                    answers.push(async move { (number, self.answer(peer.key, request).await) });
                }
            }
        }
    }

    async fn answer(&self, asker: PublicKey, request: Request) -> Reply {
        let Request { news, recovering, want } = request;
        // A replica has the log itself.
        let want = match want {
            Want::Logged(position, size) if self.me.role == Role::Registry => {
                Want::State(position, size)
            }
            want => want,
        };
        let theirs = news.holdings;
        if let Err(error) = self.take_news(asker, news).await {
            tracing::debug!("a witness has sent false news: {error}");
        }
        if matches!(want, Want::State(..) | Want::Logged(..) | Want::Revocation(_)) {
            let holds = self.until(|memory| Some(()).filter(|()| memory.holds(want)));
            let _ = timeout(HOLD_WAIT_MAX, holds).await;
        }
        let mut memory = self.memory.lock();
        let mut length = Length::Short;
        let mut word = None;
        match want {
            Want::News => length = Length::Any,
            Want::Word(nonces) => word = memory.word(self.identity.secret(), nonces),
            Want::State(..) | Want::Logged(..) | Want::Revocation(_) => {}
        }
        if let Some(life) = recovering {
            memory.help(asker, life);
        }
        self.metrics.words.inc_by(word.is_some().into());
        let news = memory.news(Some(&theirs), length);
        Reply { news, report: memory.report(), word, holds: memory.holds(want) }
    }

    /// Asks a witness, which may be this one. It is told of `state`, or else of what this one holds.
    /// The request leaves at once, whether or not its answer is awaited.
    pub(crate) fn ask<'a>(
        &'a self,
        witness: &Seat,
        want: Want,
        state: Option<&State>,
    ) -> impl Future<Output = Option<Answer>> + use<'a> {
        let theirs = self.contacts.lock().get(&witness.key).and_then(|contact| contact.holdings);
        let request = {
            let memory = self.memory.lock();
            let news = match state {
                Some(State { head, tables }) => {
                    memory.news_of(Some((head, Some(tables))), theirs.as_ref(), Length::Short)
                }
                None => memory.news(theirs.as_ref(), Length::Short),
            };
            // Only such replies make it count again.
            let recovering = memory.recovering().filter(|_| want == Want::News);
            Request { news, recovering, want }
        };
        let key = witness.key;
        let call = match key == self.me.key {
            true => Either::Left(self.answer(key, request).map(Some)),
            false => Either::Right(self.send(witness, request).map(Result::ok)),
        };
        async move { self.take_reply(key, call.await).await }
    }

    async fn take_reply(&self, from: PublicKey, reply: Option<Reply>) -> Option<Answer> {
        {
            let mut contacts = self.contacts.lock();
            let contact = contacts.entry(from).or_default();
            contact.is_silent = reply.is_none();
            contact.report = Some((reply.as_ref()?.report, Instant::now()));
        }
        let mut reply = reply?;
        let bare = News { holdings: reply.news.holdings, ..News::default() };
        let news = std::mem::replace(&mut reply.news, bare);
        let state = self.take_news(from, news).await.ok()?;
        Some(Answer { reply, state })
    }

    fn send(&self, witness: &Seat, request: Request) -> tokio::sync::oneshot::Receiver<Reply> {
        let latest = self.latest();
        let mut contacts = self.contacts.lock();
        let lines = &mut contacts.entry(witness.key).or_default().lines;
        let line = &mut lines[usize::from(request.want == Want::News)];
        line.take_if(|line| line.has_ended());
        let open = || {
            let row = latest.as_ref().and_then(|state| state.tables.members.get(&witness.id));
            let row = row.filter(|row| row.key == witness.key);
            let address = row.map(|row| row.addresses.control_for(&self.me.addresses));
            Line::open(self.identity.clone(), address.unwrap_or(witness.address), witness.key)
        };
        line.get_or_insert_with(open).call(request)
    }

    /// Gives the state of its head, if that is no earlier than the one held and its tables are at hand.
    async fn take_news(&self, from: PublicKey, news: News) -> Result<Option<State>, Invalid> {
        let News { holdings, head, rows, mut revocations, acknowledged } = news;
        let anchor = *self.identity.anchor();
        if let Some(contact) = self.contacts.lock().get_mut(&from) {
            contact.holdings = Some(holdings);
        }
        let known = self.memory.lock().kept().revocations.clone();
        revocations.retain(|row| !known.contains_key(&row.id));
        drop(known);
        if !revocations.is_empty() {
            revocations.sort_by_key(|row| row.id);
            revocations.dedup_by_key(|row| row.id);
            let check = move || {
                for row in &revocations {
                    row.open(&anchor)?;
                    row.proved_revocation(&anchor).ok_or(Invalid::BadSignature)?;
                }
                Ok(revocations)
            };
            let proved = blocking(check).await?;
            self.update(|memory| memory.revoke(&proved));
        }
        let mut state = None;
        if let Some(head) = head {
            state = self.take_head(head, rows).await?;
        }
        if self.memory.lock().acknowledged() < acknowledged {
            self.update(|memory| memory.acknowledge(from, acknowledged));
        }
        Ok(state)
    }

    async fn take_head(
        &self,
        head: Arc<Head>,
        rows: Option<Rows>,
    ) -> Result<Option<State>, Invalid> {
        let base = {
            let memory = self.memory.lock();
            let base = memory.latest_up_to(head.position());
            if !memory.lacks(&head) {
                return Ok(base.filter(|known| known.head.bulletin == head.bulletin));
            }
            base
        };
        let anchor = *self.identity.anchor();
        let checked = head.clone();
        let check = move || {
            checked.endorsements.check(&anchor, &checked.bulletin)?;
            let (base, rows) = match rows {
                None => return Ok(None),
                Some(Rows::All(rows)) => (Tables::default(), rows),
                Some(Rows::Changed(rows)) => {
                    (base.map(|base| base.tables).unwrap_or_default(), rows)
                }
            };
            Ok(Some(base.apply(rows, &checked.bulletin.tables)))
        };
        if head.bulletin.nonces != ridgeline_proof::Hash::ZERO {
            return Err(Invalid::Malformed);
        }
        let tables = blocking(check).await?;
        let has_failed = matches!(tables, Some(Err(_)));
        let tables = tables.and_then(Result::ok);
        self.update(|memory| {
            memory.wants_all_rows |= has_failed && memory.lacks(&head);
            memory.take(head.clone(), tables.clone());
        });
        if tables.is_none() {
            self.is_behind.notify_one();
        }
        Ok(tables.map(|tables| State { head, tables }))
    }
}
