//! Reads a publisher's earlier releases from the edges, as a player does.

use std::time::Duration;

use anyhow::Result;
use ridgeline_client::Client;
use ridgeline_config::{Config, PublisherKey};
use ridgeline_install::{Error, Estimate, Release};
use ridgeline_proof::Name;
use ridgeline_release::{ManifestError, Secret};
use ridgeline_ticket::mint_for_publisher;

use super::get;

/// A player who tries each of several secrets in turn.
pub struct Releases {
    client: Client,
    secrets: Vec<Secret>,
}

impl Releases {
    /// Fails if the settings list no edge. `patience` bounds the time without progress. With a
    /// publisher's `key`, it also reads the paid names which that key may sign.
    pub fn new(
        config: &Config,
        key: Option<PublisherKey>,
        patience: Duration,
        secrets: Vec<Secret>,
    ) -> Result<Self> {
        let mut config = ridgeline_client::Config::of(config)?;
        config.timeout = patience;
        if let Some(key) = key {
            let publisher = key.grant.peek_unverified()?.publisher;
            config.ticket = mint_for_publisher(&key.secret, &publisher).into();
        }
        Ok(Self { client: Client::new(config).map_err(get::failed)?, secrets })
    }

    pub async fn open(&self, name: &Name) -> Result<Release, Error> {
        self.with_each_secret(async |secret| Release::open(&self.client, name, secret).await).await
    }

    /// What the update from `base` to `release` costs.
    pub async fn estimate(&self, base: &Name, release: &Name) -> Result<Estimate, Error> {
        let base = self.open(base).await?;
        self.with_each_secret(async |secret| base.estimate_update(release, secret).await).await
    }

    async fn with_each_secret<T>(
        &self,
        read: impl AsyncFn(Option<&Secret>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut result = read(self.secrets.first()).await;
        for secret in self.secrets.iter().skip(1) {
            if matches!(result, Err(Error::Manifest(ManifestError::WrongSecret))) {
                result = read(Some(secret)).await;
            }
        }
        result
    }
}
