//! Reading channels, alone or several as of one moment.

use futures_util::future::try_join_all;
use ridgeline_proof::{ChannelRow, Hash, Name, RowProof, Time, codec};

use crate::choice::{Claim, Want};
use crate::effort::Effort;
use crate::inquiry::{Question, lease_clock};
use crate::{Client, Error};

/// What one channel was found to point to.
struct Reading {
    release: Option<Name>,
    /// Each edge that spoke of it, and the table that it spoke of. There is at least one.
    words: Vec<(usize, Hash)>,
}

impl Client {
    /// The release that a channel points to, as of some moment after the call began.
    pub async fn channel(&self, channel: &Name) -> Result<Name, Error> {
        self.channel_with(&mut Effort::new(&self.0), channel).await
    }

    /// Reads a channel as [`Client::open_optional`] opens a name.
    pub async fn channel_optional(&self, channel: &Name) -> Result<Name, Error> {
        let effort = &mut Effort::new(&self.0);
        effort.denial = Claim::HarmlessDenial;
        self.channel_with(effort, channel).await
    }

    /// What those of these channels that exist point to, all as of one moment after the call began.
    pub async fn channels<const N: usize>(
        &self,
        channels: [&Name; N],
    ) -> Result<[Option<Name>; N], Error> {
        // Some are likely to be absent, which takes a second edge's word.
        Effort::new(&self.0).link().await?;
        self.0.edges.ready_a_witness(Time::now());
        let mut earlier = None;
        loop {
            let called = lease_clock();
            let read = |channel| self.read(channel, called, Want::Record(None));
            let readings = try_join_all(channels.map(read)).await?;
            let releases = std::array::from_fn(|index| readings[index].release.clone());
            // Live streams can keep the table changing. What two readings agree on held between them.
            if earlier.as_ref() == Some(&releases)
                || self.are_of_one_moment(&channels, &readings, called).await?
            {
                return Ok(releases);
            }
            earlier = Some(releases);
        }
    }

    /// A witness may have confirmed a denial in a later table. One of the two edges is honest, so it is
    /// enough that the channels which exist are the same in both.
    async fn are_of_one_moment(
        &self,
        channels: &[&Name],
        readings: &[Reading],
        called: Time,
    ) -> Result<bool, Error> {
        let mut words = readings.iter().flat_map(|reading| &reading.words);
        let Some(&(_, first)) = words.next() else { return Ok(true) };
        let Some(&(witness, _)) = words.rfind(|(_, table)| *table != first) else {
            return Ok(true);
        };
        if readings.iter().any(|reading| reading.words[0].1 != first) {
            return Ok(false);
        }
        let existing = |index: &usize| readings[*index].release.is_some();
        let is_same = |index: usize| async move {
            let again = self.read(channels[index], called, Want::RecordFrom(witness)).await?;
            Ok::<_, Error>(again.release == readings[index].release)
        };
        let checks = Vec::from_iter((0..channels.len()).filter(existing).map(is_same));
        Ok(!try_join_all(checks).await?.contains(&false))
    }

    /// Readings that were `called` together share a bulletin, unless an edge needs its own.
    async fn read(&self, channel: &Name, called: Time, want: Want) -> Result<Reading, Error> {
        let effort = &mut Effort::new(&self.0);
        (effort.called, effort.want) = (called, want);
        let release = match Box::pin(self.channel_with(effort, channel)).await {
            Err(Error::NotFound(_)) => None,
            found => Some(found?),
        };
        Ok(Reading { release, words: std::mem::take(&mut effort.channel_words) })
    }

    async fn channel_with(&self, effort: &mut Effort<'_>, channel: &Name) -> Result<Name, Error> {
        let found = effort.inquire(Question::Channel(channel), effort.called, |bytes, bulletin| {
            let proof: RowProof<ChannelRow> = codec::decode(bytes)?;
            Ok(proof.check(&channel.id(), &bulletin.bulletin().tables.channels)?.release)
        });
        let found = found.await.inspect(|target| self.0.heat.note_channel_target(target));
        self.0.timesheet.lock().note_answer(Time::now());
        self.0.learn_edges().finish().await;
        found
    }
}
