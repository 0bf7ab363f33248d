//! Refuses a publish that its names and lengths alone show to be hopeless, before any file is read.

use ridgeline_proof::limits::FILE_BYTES_MAX;
use ridgeline_proof::{Kind, Name, random_bytes};
use ridgeline_registry_client::{Declaration, NameState, Outlook, Query, Refusal, Usage};

use crate::{Error, Publisher};

/// What is known of a publish from a listing.
#[derive(Clone, Debug)]
pub struct Intent {
    /// The name of the file or the release.
    pub name: Name,
    /// Which it is.
    pub kind: Kind,
    /// The name and length of the one file, or of each of the release's files that gets a name.
    pub files: Vec<(Name, u64)>,
    /// The channel that is then to point to `name`.
    pub channel: Option<Name>,
    /// Whether that channel may go from a release to a file or the other way, or from public to secret.
    pub allow_kind_change: bool,
}

impl Publisher {
    /// Fails as the publish, or the channel's move after it, is bound to fail. Given a statement, it
    /// first checks that, so that a forgotten secret sends the registry no name of a file. The outlook has
    /// the state of the intent's own name.
    pub async fn foresee(&self, intent: &Intent) -> Result<Outlook, Error> {
        let Intent { name, kind, files, channel, allow_kind_change } = intent;
        if let Some((name, length)) = files.iter().find(|(_, length)| *length > FILE_BYTES_MAX) {
            return Err(Error::TooLarge { name: name.clone(), length: *length });
        }
        let mut checks = Vec::new();
        if let Some(statement) = &self.terms.statement {
            let declared = Declaration { channel: channel.clone(), ..statement.into() };
            checks.push(Query::CheckSecrecy { declared, allow_kind_change: *allow_kind_change });
        }
        let release = (*kind == Kind::Release).then_some(name);
        let mut names: Vec<_> =
            release.into_iter().chain(files.iter().map(|it| &it.0)).cloned().collect();
        if let Some(channel) = channel {
            if names.contains(channel) {
                return Err(Refusal::ChannelClash(channel.clone()).into());
            }
            checks.push(Query::CheckChannel {
                channel: channel.clone(),
                release: name.clone(),
                kind: *kind,
                allow_kind_change: *allow_kind_change,
            });
        }
        self.call_ahead(name);
        if names.len() == 1 {
            checks.push(Query::CheckNames(names.clone()));
        } else {
            let outlook = self.outlook(std::mem::take(&mut checks), &names[..1]).await?;
            let is_used = !matches!(outlook.states[..], [NameState::Unknown]);
            if is_used && self.may_have_forgotten_a_secret(channel).await? {
                names.truncate(1);
            }
            self.registry().check_names(&names).await?;
        }
        let mut outlook = self.outlook(checks, &names).await?;
        let own = Vec::from_iter(outlook.states.first().cloned());
        let added = additions(intent, std::mem::replace(&mut outlook.states, own))?;

        let publisher = self.label().clone();
        let quota = self.quota(&outlook.tables)?;
        outlook.balance.check_room(&quota, added)?;
        // Origins store bytes that are already there only once, but the build itself must fit.
        if !added.fits(quota.live) {
            return Err(Refusal::OverQuota { publisher, wanted: added, quota: quota.live }.into());
        }
        Ok(outlook)
    }

    /// A used name passes the check of secrecy, as a rerun must. So this asks about one that is made up.
    async fn may_have_forgotten_a_secret(&self, channel: &Option<Name>) -> Result<bool, Error> {
        let Some(statement) = &self.terms.statement else { return Ok(false) };
        // It is beside the real one, where a key for one folder may ask.
        let folder = statement.name.as_str().trim_end_matches(|letter| letter != '/');
        let unused = format!("{folder}{}", hex::encode(random_bytes::<8>()));
        let Ok(name) = unused.parse() else { return Ok(true) };
        let declared = Declaration { name, channel: channel.clone(), ..statement.into() };
        match self.registry().check_secrecy(&declared, true).await.map_err(Error::from) {
            Err(error) if error.refusal().is_some() => Ok(true),
            checked => checked.map(|()| false),
        }
    }
}

/// What the names that are not live add up to. `states` are the release's, if any, and the files'.
fn additions(intent: &Intent, states: Vec<NameState>) -> Result<Usage, Refusal> {
    let is_published = matches!(states.first(), Some(NameState::Bound(_)));
    let release = (intent.kind == Kind::Release).then_some((Kind::Release, None));
    let files = intent.files.iter().map(|(_, length)| (Kind::File, Some(*length)));
    let mut added = Usage::default();
    for ((kind, length), state) in release.into_iter().chain(files).zip(states) {
        match state {
            NameState::Bound(old) | NameState::Retired(old)
                if old.kind != kind || length.is_some_and(|length| length != old.length) =>
            {
                return Err(Refusal::Conflict(old.name));
            }
            NameState::Bound(_) => {}
            // The release that has the name lacks this file, so it is another release.
            NameState::Unknown if is_published => {
                return Err(Refusal::Conflict(intent.name.clone()));
            }
            _ => added = added + Usage { names: 1, bytes: length.unwrap_or(0) },
        }
    }
    Ok(added)
}
