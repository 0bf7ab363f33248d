//! Making sure that a publish of many commits will not be refused halfway.

use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::{Binding, FileId, Hash, Name, UploadId, codec};

use crate::{Change, Error, NameState, Refusal, RegistryClient, UploadClaim, Usage};

impl RegistryClient {
    /// Reserves the folder of `bindings` and their share of the quota for `upload`, and checks that
    /// every one of them can be committed. From then on only a revocation, an abort or a minute's
    /// silence can get one of its commits refused.
    pub async fn claim(&self, upload: UploadId, bindings: &[Binding]) -> Result<(), Error> {
        self.claim_within(upload, bindings, None).await
    }

    /// Like [`RegistryClient::claim`], within a [bound on bytes](Change::ClaimWithin). A registry
    /// that is not upgraded yet leaves those to the origins.
    pub async fn claim_within(
        &self,
        upload: UploadId,
        bindings: &[Binding],
        lengths_max: Option<u64>,
    ) -> Result<(), Error> {
        let names: Vec<_> = bindings.iter().map(|binding| binding.name.clone()).collect();
        let files: Vec<_> = bindings.iter().map(FileId::of).collect();
        let claim = UploadClaim {
            upload,
            folder: common_folder(&names).to_owned(),
            content: Hash::of(&codec::encode(&files)),
            names: names.len() as u64,
            added: self.check_free(&names, bindings).await?,
            history_bytes: bindings.iter().map(history_bytes).sum(),
        };
        let change = match lengths_max {
            Some(lengths_max) => Change::ClaimWithin(claim, lengths_max),
            None => Change::Claim(claim),
        };
        self.change(change).await?;
        // A rival may have got in since the first look.
        let checked = self.check_free(&names, bindings).await;
        if matches!(checked, Err(Error::Refused(_))) {
            // If this fails too, the claim lapses.
            let _ = self.abort(upload).await;
        }
        checked.map(drop)
    }

    /// Checks the names, and returns what those that are not live add up to.
    async fn check_free(&self, names: &[Name], bindings: &[Binding]) -> Result<Usage, Error> {
        let (checked, states) =
            tokio::join!(biased; self.check_names(names), self.look_up_to_bind(names));
        checked?;
        let mut added = Usage::default();
        for (ours, state) in bindings.iter().zip(states?) {
            match state {
                NameState::Bound(theirs) | NameState::Retired(theirs)
                    if !theirs.same_content(ours) =>
                {
                    return Err(Refusal::Conflict(theirs.name).into());
                }
                NameState::Bound(_) => {}
                _ => added = added + Usage::of(ours),
            }
        }
        Ok(added)
    }
}

/// The most that a binding adds to the catalogue: its own entry, and one that says it was retired.
fn history_bytes(binding: &Binding) -> u64 {
    let by = Act { key: Some(binding.key), unix_seconds: u64::MAX };
    let entries = (Entry::Bind(binding.clone()), Entry::Revive { name: binding.name.clone(), by });
    codec::encode(&entries).len() as u64
}

/// The longest path that each name is, or is under.
fn common_folder(names: &[Name]) -> &str {
    let mut folder = names.first().map_or("", Name::as_str);
    for name in names {
        while !name.is_within(folder) {
            folder = folder.rsplit_once('/').map_or("", |(parent, _)| parent);
        }
    }
    folder
}
