//! Opens a call's release, and picks the steps that follow.

use futures_util::future::join;
use ridgeline_proof::Kind;
use ridgeline_release::{delta_name, game_name};

use crate::base::error::Error;
use crate::base::progress::Watcher;
use crate::base::threads::blocking;
use crate::call::context::Call;
use crate::call::options::Mode;
use crate::fetch::fetcher::Fetcher;
use crate::record::rows::Record;
use crate::record::site::Site;
use crate::survey::outcome::Outcome;

impl Call {
    pub async fn run(mut self, watcher: Watcher) -> Result<Outcome, Error> {
        if let Some(site) = &self.site {
            self.store_draw(site).await;
        }
        let mut fetcher = Fetcher::new(self.options.client.clone(), self.options.rate.clone());
        fetcher.is_background = self.options.is_background;
        let (opened, ()) = join(fetcher.open(&self.release), self.look_ahead(&fetcher)).await;
        if let Ok(file) = &opened {
            let chosen =
                crate::fetch::secrets::choose(&self.options.secrets, &fetcher, file).await?;
            self.options.secrets = Vec::from_iter(chosen);
        }
        match opened {
            Err(Error::Download(ridgeline_client::Error::NotFound(_))) if self.mode.verifies() => {
                self.verify_retired(watcher).await
            }
            Err(error) => Err(error),
            Ok(file) if file.binding().kind != Kind::Release => {
                Err(Error::NotARelease(self.release))
            }
            Ok(file) if self.mode == Mode::Preload => self.preload(fetcher, file, watcher).await,
            Ok(file) => self.bring(fetcher, file, watcher).await,
        }
    }

    /// An update to another release begins with its label and a delta, whose names are known already.
    async fn look_ahead(&self, fetcher: &Fetcher) {
        if self.mode != Mode::Update {
            return;
        }
        let mut installed = None;
        if let Some(site) = &self.site {
            let guess =
                |site: &Site| (Record::guess_release(&site.root), site.has_nothing_pending());
            match blocking(site, guess).await {
                (Some(release), true) if release != self.release => installed = Some(release),
                // It may need neither.
                _ => return,
            }
        }
        let names = [game_name(&self.release), delta_name(&self.release, installed.as_ref())];
        names.into_iter().flatten().for_each(|name| fetcher.look_ahead(name));
    }
}
