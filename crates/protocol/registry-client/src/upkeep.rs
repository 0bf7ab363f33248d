//! The client's methods for holds, surveys, dry runs and origins.

use std::ops::Range;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Label, Name, Rank, Seats, SignedSeating, UploadId};

use crate::limits::{NAMES_MAX, PURGED_NAMES_MAX, QUESTIONS_MAX, name_batches};
use crate::{
    Answer, Balance, Change, Error, Expiry, Known, Log, Query, Question, RegistryClient, Span,
    Survey, Total,
};

fn purge_batches(names: &[Name]) -> impl Iterator<Item = &[Name]> {
    Vec::from_iter(names.chunks(PURGED_NAMES_MAX).flat_map(name_batches)).into_iter()
}

async fn visit_pages<F: Future<Output = Result<Survey, Error>>>(
    read_after: impl Fn(Option<Name>) -> F,
    mut visit: impl FnMut(Known),
) -> Result<(), Error> {
    let mut after = None;
    loop {
        let page = read_after(after).await?;
        page.names.into_iter().for_each(&mut visit);
        after = page.next;
        if after.is_none() {
            return Ok(());
        }
    }
}

impl RegistryClient {
    /// Makes held names live again, in order, each under the key that had signed it. Live names are
    /// skipped.
    pub async fn restore(&self, names: &[Name]) -> Result<(), Error> {
        self.in_batches(name_batches(names), Change::Restore).await
    }

    /// Withdraws live or held names with no hold. Operator only.
    pub async fn purge(&self, names: &[Name]) -> Result<(), Error> {
        self.in_batches(purge_batches(names), Change::Purge).await
    }

    /// Purges names that only revoked keys have signed, and lets them be bound to other content.
    /// Operator only. Relays may serve the old content for a while after a revocation, so first wait
    /// out [`ridgeline_proof::limits::REVOCATION_WINDOW`].
    pub async fn free(&self, names: &[Name]) -> Result<(), Error> {
        self.in_batches(purge_batches(names), Change::Free).await
    }

    /// Has the names under `folder` retired once they have been live for `after`, or never.
    pub async fn set_expiry(&self, folder: Name, after: Option<Duration>) -> Result<(), Error> {
        self.change(Change::SetExpiry(folder, after.map(|it| it.as_secs()))).await
    }

    /// The expiries of the folder `path`, such as `/studio`, and of those under it.
    pub async fn expiries(&self, path: &str) -> Result<Vec<(Name, Expiry)>, Error> {
        match self.query(Query::Expiries { prefix: format!("{path}/") }).await? {
            Answer::Expiries(expiries) => Ok(expiries),
            _ => Err(Error::Unexpected),
        }
    }

    /// Ends the holds at these catalogue positions. Those already ended or undone are skipped.
    /// Origins only.
    pub async fn end_holds(&self, positions: &[u64]) -> Result<(), Error> {
        self.in_batches(positions.chunks(NAMES_MAX), Change::EndHolds).await
    }

    /// Whether delivery waits for the operator, after a rewind.
    pub async fn holds_back_delivery(&self) -> Result<bool, Error> {
        match self.query(Query::AwaitedOrigins).await? {
            Answer::AwaitedOrigins(nodes) => Ok(!nodes.is_empty()),
            _ => Err(Error::Unexpected),
        }
    }

    /// Ends that wait in this era. A core ends only the wait for itself.
    pub async fn settle_era(&self, era: u64) -> Result<(), Error> {
        self.change(Change::SettleEra(era)).await
    }

    /// Aborts uploads of one publisher. Origins only.
    pub async fn abort_all(&self, publisher: &Label, uploads: &[UploadId]) -> Result<(), Error> {
        self.in_batches(uploads.chunks(NAMES_MAX), |batch| {
            Change::AbortAll(publisher.clone(), batch)
        })
        .await
    }

    /// Voids this origin's earlier receipts, and returns the incarnation for its new ones.
    pub async fn incarnate(&self) -> Result<u64, Error> {
        match self.query(Query::Incarnation).await? {
            Answer::Incarnation(last) => {
                self.change(Change::Incarnate(last)).await.map(|()| last + 1)
            }
            _ => Err(Error::Unexpected),
        }
    }

    /// All that counts against a publisher's quota.
    pub async fn balance(&self, publisher: Label) -> Result<Balance, Error> {
        match self.query(Query::Balance(publisher)).await? {
            Answer::Balance(balance) => Ok(balance),
            _ => Err(Error::Unexpected),
        }
    }

    /// Fails as a commit of these names would because of a channel or of the key's folder.
    pub async fn check_names(&self, names: &[Name]) -> Result<(), Error> {
        let mut checks = Vec::new();
        for batch in name_batches(names) {
            checks.push(self.query(Query::CheckNames(batch.to_vec())));
        }
        stream::iter(checks)
            .buffered(QUESTIONS_MAX)
            .try_for_each(|_| std::future::ready(Ok(())))
            .await
    }

    /// What the replica that answers knows to have been served since a time, in seconds since 1970.
    pub async fn served(&self, publisher: Option<Label>, since: u64) -> Result<Vec<Total>, Error> {
        match self.query(Query::Served { publisher, since }).await? {
            Answer::Served(totals) => Ok(totals),
            _ => Err(Error::Unexpected),
        }
    }

    /// Gives the registry its next seats. They take over once enough of them vote.
    pub async fn offer_seating(&self, seating: SignedSeating) -> Result<(), Error> {
        self.change(Change::OfferSeating(seating)).await
    }

    /// The seating that is in force, and any that waits. Their signatures are not checked.
    pub async fn seats(&self) -> Result<Seats, Error> {
        Ok(self.seats_and_settled().await?.0)
    }

    /// Succeeds once most seats know that a change has been acknowledged under this seating or a later one.
    pub async fn check_settled(&self, seating: Rank) -> Result<(), Error> {
        self.query(Query::CheckSettled(seating)).await.map(drop)
    }

    /// Like [`RegistryClient::seats`], with the latest seating under which one replica says that a change
    /// has been acknowledged.
    pub async fn seats_and_settled(&self) -> Result<(Seats, Rank), Error> {
        match self.query(Query::Seats).await? {
            Answer::Seats(seats, settled) => Ok((seats, settled)),
            _ => Err(Error::Unexpected),
        }
    }

    /// The origins that have started at least once.
    pub async fn started_origins(&self) -> Result<Vec<Label>, Error> {
        match self.query(Query::StartedOrigins).await? {
            Answer::StartedOrigins(origins) => Ok(origins),
            _ => Err(Error::Unexpected),
        }
    }

    /// The replicas whose votes the registry may need.
    pub async fn voters(&self) -> Result<Vec<Label>, Error> {
        match self.query(Query::Voters).await? {
            Answer::Voters(voters) => Ok(voters),
            _ => Err(Error::Unexpected),
        }
    }

    /// What a name stands for, also if it is retired.
    pub async fn known(&self, name: &Name) -> Result<Option<Known>, Error> {
        let attempt = || async {
            let query = Query::Survey { span: Span::One(name.clone()), after: None };
            let Some(known) = self.survey_page(query).await?.names.pop() else {
                return Ok(Some(None));
            };
            let life = Some((&known.binding, known.life));
            let is_true = self.confirms_readings()
                || self.confirms(Question::Life(name.clone()), &life).await?;
            Ok(is_true.then_some(Some(known)))
        };
        self.until_confirmed(attempt).await
    }

    /// Visits the names of `span` in byte order, retired ones included.
    pub async fn survey(&self, span: Span, visit: impl FnMut(Known)) -> Result<(), Error> {
        let span = &span;
        let read = |after| async move {
            if self.seating.is_none() || self.confirms_readings() {
                return self.survey_page(Query::Survey { span: span.clone(), after }).await;
            }
            self.until_confirmed(|| self.confirmed_page(span, &after)).await
        };
        visit_pages(read, visit).await
    }

    /// Like [`RegistryClient::survey`], for the names as they were just before the catalogue entry at
    /// the end of `entries`. It may leave out those that were gone before the one at their start.
    pub async fn survey_between(
        &self,
        entries: Range<u64>,
        span: Span,
        visit: impl FnMut(Known),
    ) -> Result<(), Error> {
        let query =
            |after| Query::SurveyBetween { entries: entries.clone(), span: span.clone(), after };
        visit_pages(|after| self.survey_page(query(after)), visit).await
    }

    pub(crate) async fn survey_page(&self, query: Query) -> Result<Survey, Error> {
        match self.query(query).await? {
            Answer::Survey(page) => Ok(page),
            _ => Err(Error::Unexpected),
        }
    }

    /// Visits a log's entries for `span` with their positions: by name, and then oldest first. It
    /// leaves out those before the position `since`.
    pub async fn log(
        &self,
        log: Log,
        span: Span,
        since: u64,
        visit: impl FnMut(u64, Entry),
    ) -> Result<(), Error> {
        self.log_after(log, span, since, None, visit).await
    }

    pub(crate) async fn log_after(
        &self,
        log: Log,
        span: Span,
        since: u64,
        mut after: Option<(Name, u64)>,
        mut visit: impl FnMut(u64, Entry),
    ) -> Result<(), Error> {
        loop {
            let Answer::Log(page) =
                self.query(Query::LogSince { since, log, span: span.clone(), after }).await?
            else {
                return Err(Error::Unexpected);
            };
            let Some((position, last)) = page.last() else { return Ok(()) };
            after = Some((Log::of(last).ok_or(Error::Unexpected)?.1.clone(), *position));
            // The seats confirm no earlier ones.
            for (position, entry) in page.into_iter().filter(|(position, _)| *position >= since) {
                visit(position, entry);
            }
        }
    }

    pub(crate) async fn in_batches<'a, T: Clone + 'a>(
        &self,
        batches: impl Iterator<Item = &'a [T]>,
        change: impl Fn(Vec<T>) -> Change,
    ) -> Result<(), Error> {
        for batch in batches {
            self.change(change(batch.to_vec())).await?;
        }
        Ok(())
    }
}
