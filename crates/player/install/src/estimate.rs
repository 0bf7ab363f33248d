//! What an update costs a player, worked out with no install.

use std::path::PathBuf;
use std::sync::Arc;

use ridgeline_proof::Name;
use ridgeline_release::{Manifest, Places, Secret, placed};

use crate::error::Error;
use crate::fetch::Fetcher;
use crate::kept::{Base, Kept};
use crate::plan::Plan;
use crate::release::Release;
use crate::stage::Gaps;
use crate::wanted::Wanted;

/// What a player with an intact install downloads for an update.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// About how many bytes.
    pub bytes: u64,
    /// Whether a delta, or a chain of them, leads there.
    pub has_delta: bool,
}

impl Release {
    /// Plans the update from this release to `name`, as a player would.
    pub async fn estimate_update(
        &self,
        name: &Name,
        secret: Option<&Secret>,
    ) -> Result<Estimate, Error> {
        let installed = Base { name: self.name().clone(), encoded: self.encoded().to_vec() };
        let kept = Arc::new(Kept { installed: Some(installed), ..Kept::default() });
        let fetcher = Fetcher::new(self.fetcher.client().clone(), Default::default());
        let file = fetcher.open(name).await?;
        let next = Release::fetch(fetcher.clone(), file, secret, &kept).await?;
        let gaps = gaps_between(self.manifest(), next.manifest());
        let plan =
            Plan::make(&next, &kept, &[], &gaps, &std::env::temp_dir().join("unused")).await?;
        let has_delta = next.delta.is_some() || !plan.pieces.is_empty();
        Ok(Estimate { bytes: fetcher.spent() + plan.cost, has_delta })
    }
}

fn gaps_between(old: &Manifest, new: &Manifest) -> Gaps {
    let local = Places::new(old.files().map(|(_, it)| (PathBuf::new(), placed(&it.chunks))));
    let lacking = new.files().map(|(_, content)| {
        (PathBuf::new(), placed(&content.chunks).filter(|(_, chunk)| !local.has(chunk)))
    });
    let wanted = Wanted::new(Places::new(lacking));
    let first = new.slots().find(|slot| !local.has(&slot.chunk)).map(|slot| slot.entry);
    Gaps { wanted, local, first, room: 0, fetched_per_missing: 0.0 }
}
