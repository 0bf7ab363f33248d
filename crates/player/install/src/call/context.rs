//! What every step of one call has at hand.

use std::sync::Arc;

use ridgeline_client::File;
use ridgeline_proof::Name;
use ridgeline_release::Secret;

use crate::base::error::Error;
use crate::base::progress::Watcher;
use crate::base::threads::blocking;
use crate::call::options::{Mode, Options, Trust};
use crate::call::rollout::Draw;
use crate::plan::lenders::Lenders;
use crate::record::kept::Kept;
use crate::record::locking;
use crate::record::preload::Preload;
use crate::record::site::Site;

/// One call on an install.
#[derive(Clone)]
pub(crate) struct Call {
    pub options: Options,
    /// The folder, if it was an install's when the call began. Only a dry run has not locked it.
    pub site: Option<Arc<Site>>,
    pub release: Name,
    /// The channel that led to the release, if one did.
    pub channel: Option<Name>,
    /// The install's place in that channel's rollout, if it has yet to store that.
    pub draw: Option<Draw>,
    pub mode: Mode,
    pub trust: Trust,
}

/// What earlier calls have left in the install's own folder.
pub(crate) struct State {
    pub kept: Arc<Kept>,
    pub preload: Arc<Preload>,
    pub lenders: Lenders,
}

impl Call {
    pub fn secret(&self) -> Option<&Secret> {
        self.options.secrets.first()
    }

    pub async fn open_site(&self, watcher: &Watcher) -> Result<Arc<Site>, Error> {
        if let Some(site) = &self.site {
            return Ok(site.clone());
        }
        let site = locking::lock_new(&self.options.folder, watcher).await?;
        self.store_draw(&site).await;
        Ok(site)
    }

    pub async fn store_draw(&self, site: &Arc<Site>) {
        if let Some(draw) = self.draw.clone().filter(|_| self.mode != Mode::DryRun) {
            blocking(site, move |site| draw.store(&site.root)).await;
        }
    }

    pub async fn read_state(&self, release: &File) -> Result<State, Error> {
        let release = release.clone();
        let read = move |call: &Self| {
            let mut kept = Site::read_kept(&call.options.folder)?;
            if call.trust == Trust::Nothing {
                kept.drop_damaged_manifest();
            }
            let preload = Preload::open(&call.options.folder, release.binding());
            let (lenders, preloaded) = Lenders::read(&preload, &kept, &call.release, call.secret());
            kept.preloaded = preloaded;
            kept.given = call.options.manifest.clone();
            Ok(State { kept: Arc::new(kept), preload: Arc::new(preload), lenders })
        };
        blocking(&Arc::new(self.clone()), read).await
    }
}
