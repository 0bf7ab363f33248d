//! The record of a publish, and the client's methods that write and read it.

use std::collections::HashSet;

use ridgeline_proof::{Binding, Hash, KeyId, Kind, Label, Name, UploadId, codec};
use serde::{Deserialize, Serialize};

use crate::limits::{DELTA_BASES_MAX, NAMES_MAX, QUESTION_BYTES, name_batches};
use crate::{Answer, Change, Commit, Error, Known, Query, RegistryClient, Span};

/// Tells one publish from another. A rerun is another publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublishId(pub [u8; 16]);

impl PublishId {
    /// The publisher chooses the upload's id. The key is part of this one, so that no other key can
    /// add to the record.
    pub fn new(upload: UploadId, key: KeyId) -> Self {
        let hash = Hash::of(&codec::encode(&(upload, key)));
        Self(std::array::from_fn(|at| hash.0[at]))
    }
}

/// Who can read what was published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Secrecy {
    /// Anyone.
    Public,
    /// Those who have the secret.
    Secret,
}

/// What was published. To relays, a secret file is a release too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    /// One file.
    File,
    /// A folder.
    Release,
}

/// What goes with a commit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    /// `None` for a publish of loose files.
    pub statement: Option<Statement>,
    /// Tells apart the machines that use one key. It is the publisher's own word.
    pub machine: Option<u64>,
    /// Whether it may bring back names that are retired, or that the operator has purged.
    pub may_revive_purged: bool,
}

impl Terms {
    /// The first of the `retired` names among `bindings` that these terms may not bring back. The files
    /// of a release may have expired while it was uploaded, and it needs them, so they do not count.
    pub fn first_revived<'a>(&self, bindings: &[Binding], retired: &'a [Name]) -> Option<&'a Name> {
        let releases = bindings.iter().filter(|binding| binding.kind == Kind::Release);
        let stated = self.statement.as_ref().map(|statement| &statement.name);
        let owners: HashSet<_> = releases.map(|release| &release.name).chain(stated).collect();
        let is_owned = |name: &Name| name.folders().any(|folder| owners.contains(&folder));
        retired.iter().find(|name| !self.may_revive_purged && !is_owned(name))
    }
}

/// What a publisher says of a publish, in each of its commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The release or the file. Every name of the publish is this, or is under it.
    pub name: Name,
    /// Which of the two it is.
    pub form: Form,
    /// Who can read it.
    pub secrecy: Secrecy,
    /// Whether the publisher means it to be public even if it follows something secret.
    pub is_confirmed_public: bool,
    /// The game that it is a build of.
    pub game: Option<Label>,
    /// The releases that its deltas are from.
    #[serde(deserialize_with = "codec::at_most::<DELTA_BASES_MAX, _, _>")]
    pub delta_bases: Vec<Name>,
    /// The channel that it is for.
    pub channel: Option<ChannelStart>,
    /// Whether it is a version of a live playlist. That channel then does not keep it from expiring,
    /// and is deleted with it.
    pub is_live: bool,
}

impl Statement {
    /// That of a public publish with no game, delta or channel.
    pub fn new(name: Name, form: Form) -> Self {
        Self {
            name,
            form,
            secrecy: Secrecy::Public,
            is_confirmed_public: false,
            game: None,
            delta_bases: Vec::new(),
            channel: None,
            is_live: false,
        }
    }
}

/// A channel as it was when a publish began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelStart {
    /// The channel.
    pub channel: Name,
    /// What it pointed to, if it existed.
    pub target: Option<Name>,
    /// The catalogue position of its last move.
    pub last_move: Option<u64>,
}

/// A trace that one run of a publish has left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The size of the catalogue then.
    pub catalogue_size: u64,
    /// The channel that it was for, if it said so.
    pub start: Option<ChannelStart>,
}

/// The publish that first bound a name to its content. Signing the name again, retiring it and
/// bringing it back do not change this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishRecord {
    /// Names with the same id were bound by one publish. Before version 0.4, one publish could leave
    /// several ids.
    pub id: PublishId,
    /// The key that made it.
    pub key: KeyId,
    /// What the leader's clock showed at the name's commit. Versions 0.1 and 0.2 kept no time.
    pub unix_seconds: Option<u64>,
    /// The catalogue position of the name's first binding.
    pub position: u64,
    /// See [`Terms::machine`].
    pub machine: Option<u64>,
    /// As stated, or else as the names of the release show.
    pub secrecy: Secrecy,
    /// `None` if the publisher said nothing, as those before version 0.4 do. The registry has then
    /// derived the rest of the record.
    pub statement: Option<Statement>,
    /// The keys that have signed the name since, oldest first.
    pub later_keys: Vec<KeyId>,
}

/// What a name under a release has to do with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Membership {
    /// A publish of the release bound it as one of its files.
    Own,
    /// It is in the release's folder `.ridgeline`: a block, a delta or the like.
    Part,
    /// The release lists it as a file, but a publish of something else bound it.
    Listed,
    /// The release may need it, but nothing shows that a publish of the release bound it. It must
    /// not be deleted on the release's account alone.
    InDoubt,
    /// A publish of the release that never finished bound it, and the release does not need it.
    Leftover,
    /// It only has a name under the release's.
    Neighbour,
}

impl Membership {
    /// Whether the release may be incomplete without the name.
    pub fn may_be_needed(self) -> bool {
        !matches!(self, Self::Leftover | Self::Neighbour)
    }
}

/// One page of the names under a release, in byte order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Members {
    /// A page may be empty and still not the last.
    pub names: Vec<(Known, Membership)>,
    /// What to pass as `after` for the next page. `None` on the last.
    pub next: Option<Name>,
}

/// One page of live and held names, in byte order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Placements {
    /// Each name has the releases above it, nearest first, each by the length of its name. A page
    /// may be empty and still not the last.
    pub names: Vec<(Known, Vec<(usize, Membership)>)>,
    /// What to pass as `after` for the next page. `None` on the last.
    pub next: Option<Name>,
}

impl RegistryClient {
    /// Like [`RegistryClient::commit`], with terms for the record.
    pub async fn publish(&self, commit: Commit, terms: Terms) -> Result<(), Error> {
        self.change(Change::Publish(commit, terms)).await
    }

    /// Stages one commit of an upload that has a [claim](Self::claim). After the last, either the registry
    /// has bound them all, or it has met a refusal and retired them again.
    pub async fn stage(
        &self,
        commit: Commit,
        terms: Terms,
        part: crate::Part,
    ) -> Result<(), Error> {
        self.change(Change::Stage(commit, terms, part)).await
    }

    /// See [`Change::PublishVersion`].
    pub async fn publish_version(&self, commit: Commit, terms: Terms) -> Result<(), Error> {
        self.change(Change::PublishVersion(commit, terms)).await
    }

    /// Records that a release needs these names, which are bound already. It must come before the
    /// commit that binds the release, in the same upload.
    pub async fn list_files(
        &self,
        upload: UploadId,
        statement: &Statement,
        names: &[Name],
    ) -> Result<(), Error> {
        let change = |names| Change::ListFiles { upload, statement: statement.clone(), names };
        self.in_batches(name_batches(names), change).await
    }

    /// Records that a publish of `name` has begun, and where its channel was.
    pub async fn begin(&self, name: &Name, start: ChannelStart) -> Result<(), Error> {
        self.change(Change::Begin(name.clone(), start)).await
    }

    /// The first runs of the publish of `name`, finished or not. A thief's whose name has been freed
    /// are left out.
    pub async fn earlier_runs(&self, name: &Name) -> Result<Vec<Run>, Error> {
        match self.query(Query::EarlierRuns(name.clone())).await? {
            Answer::Runs(runs) => Ok(runs),
            _ => Err(Error::Unexpected),
        }
    }

    /// Fails with [`crate::Refusal::Purged`] if the operator has purged one of these names.
    pub async fn check_unpurged(&self, names: &[Name]) -> Result<(), Error> {
        for batch in name_batches(names) {
            self.query(Query::CheckUnpurged(batch.to_vec())).await?;
        }
        Ok(())
    }

    /// The record of each of any number of names, retired or not. `None` for one that was never
    /// bound, or has been freed.
    pub async fn records(&self, names: &[Name]) -> Result<Vec<Option<PublishRecord>>, Error> {
        let mut records = Vec::with_capacity(names.len());
        let longest = names.iter().map(|name| name.as_str().len()).max().unwrap_or(1);
        let most = QUESTION_BYTES.div_ceil(longest).min(NAMES_MAX);
        while let Some(batch) = names[records.len()..].chunks(most).next() {
            match self.query(Query::Records(batch.to_vec())).await? {
                Answer::Records(more) if (1..=batch.len()).contains(&more.len()) => {
                    records.extend(more);
                }
                _ => return Err(Error::Unexpected),
            }
        }
        Ok(records)
    }

    /// The same for one name.
    pub async fn record(&self, name: &Name) -> Result<Option<PublishRecord>, Error> {
        Ok(self.records(std::slice::from_ref(name)).await?.pop().flatten())
    }

    /// Visits the names under `release` in byte order, retired ones included, each with what it has
    /// to do with the release. If the release was never bound, what its publishes left is
    /// [`Membership::Leftover`].
    pub async fn members(
        &self,
        release: &Name,
        mut visit: impl FnMut(Known, Membership),
    ) -> Result<(), Error> {
        let mut after = None;
        loop {
            let query = Query::Members { release: release.clone(), after };
            let Answer::Members(page) = self.query(query).await? else {
                return Err(Error::Unexpected);
            };
            for (known, membership) in page.names {
                visit(known, membership);
            }
            after = page.next;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// Visits the live and held names of `span` in byte order. With each come the releases above it,
    /// nearest first, and what it has to do with them.
    pub async fn placements(
        &self,
        span: Span,
        mut visit: impl FnMut(Known, Vec<(Name, Membership)>),
    ) -> Result<(), Error> {
        let mut after = None;
        loop {
            let query = Query::Placements { span: span.clone(), after };
            let Answer::Placements(page) = self.query(query).await? else {
                return Err(Error::Unexpected);
            };
            for (known, above) in page.names {
                let mut releases = Vec::new();
                for (length, membership) in above {
                    let release = known.binding.name.as_str().get(..length);
                    let release = release.and_then(|text| text.parse().ok());
                    releases.push((release.ok_or(Error::Unexpected)?, membership));
                }
                visit(known, releases);
            }
            after = page.next;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// The deltas from `base` that its publisher's releases have ever had, oldest first. This goes
    /// by the names that were bound, whatever their publishers stated.
    pub async fn deltas_from(&self, base: &Name) -> Result<Vec<Name>, Error> {
        let mut deltas = Vec::new();
        let mut after = None;
        loop {
            let query = Query::DeltasFrom { base: base.clone(), after };
            let Answer::Deltas(page) = self.query(query).await? else {
                return Err(Error::Unexpected);
            };
            let Some((position, _)) = page.last() else { return Ok(deltas) };
            after = Some(*position);
            deltas.extend(page.into_iter().map(|(_, name)| name));
        }
    }
}
