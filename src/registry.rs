//! What the commands that talk to the registry share.

use anyhow::{Context as _, Result};
use ridgeline_config::{Config, PublisherKey};
use ridgeline_control::{Credential, Identity};
use ridgeline_proof::{Label, Name, Tables};
use ridgeline_publisher::channel::MoveError;
use ridgeline_registry_client::{Error, Refusal, RegistryClient};

use crate::exit::Exit;

/// A client that holds the root key.
pub fn as_operator(config: &Config) -> Result<RegistryClient> {
    client(config, Identity::operator(config.root_key()?))
}

/// A client that holds a publisher's key.
pub fn as_key(config: &Config, key: PublisherKey) -> Result<RegistryClient> {
    let identity = Identity::new(config.anchor, key.secret, Credential::Publisher(key.grant))?;
    client(config, identity)
}

fn client(config: &Config, identity: Identity) -> Result<RegistryClient> {
    let client = RegistryClient::new(identity, config.registries()?.to_vec());
    Ok(client.with_seating(config.seating()?).with_outbox(config.outbox.is_some()))
}

/// Reads the tables with the root key if there is one, or else with the first key at hand that is
/// not revoked: any publisher's, unless one is named. Returns that client too.
pub async fn connect(
    config: &Config,
    publisher: Option<Label>,
) -> Result<(RegistryClient, Tables)> {
    connect_if(config, publisher, |_| true).await
}

/// Like [`connect`], but passes over keys that may not change `name` or what is under it.
pub async fn connect_for(config: &Config, name: &Name) -> Result<(RegistryClient, Tables)> {
    connect_if(config, Some(name.publisher()), |folder| name.is_within(folder.as_str())).await
}

async fn connect_if(
    config: &Config,
    publisher: Option<Label>,
    folder_fits: impl Fn(&Name) -> bool,
) -> Result<(RegistryClient, Tables)> {
    if config.root_key.is_some() {
        let client = as_operator(config)?;
        return client.tables().await.map(|tables| (client, tables)).map_err(failed);
    }
    let mut why = None;
    for publisher in publisher.map_or_else(|| config.key_holders(), |one| Ok(vec![one]))? {
        for key in config.publisher_keys(&publisher)? {
            if let Some(folder) = key.grant.peek_unverified()?.folder.filter(|it| !folder_fits(it))
            {
                why.get_or_insert(Refusal::OutsideFolder(folder));
                continue;
            }
            let client = as_key(config, key)?;
            match client.tables().await {
                Err(Error::Refused(refusal)) => _ = why.get_or_insert(refusal),
                tables => return tables.map(|tables| (client, tables)).map_err(failed),
            }
        }
    }
    Err(failed(why.unwrap_or(Refusal::Forbidden)))
}

/// A client that holds the root key, for `what` only that may do.
pub fn as_operator_for(config: &Config, what: &str) -> Result<RegistryClient> {
    as_operator(config).with_context(|| format!("{what} needs the root key"))
}

/// Gives a failed move of a channel its exit code.
pub fn move_failed(error: MoveError) -> anyhow::Error {
    match error {
        MoveError::Registry(error) => failed(error),
        error => error.into(),
    }
}

/// Gives the registry's error its exit code.
pub fn failed(error: impl Into<Error>) -> anyhow::Error {
    use Refusal::{KeyRevoked, NotHeld, UnknownKey, UnknownName, UnknownPublisher};
    let error = error.into();
    let exit = match error {
        Error::Refused(UnknownKey(_) | UnknownName(_) | UnknownPublisher(_) | NotHeld(_)) => {
            Exit::NotFound
        }
        Error::Refused(KeyRevoked(_)) => Exit::Revoked,
        Error::Unavailable { .. }
        | Error::Refused(Refusal::GroupNotCopied { .. } | Refusal::StaleOrder) => Exit::Unavailable,
        _ => Exit::Other,
    };
    exit.because(error)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A follower outlasts only such errors, and its fence gets this one if it meets a restore.
    #[test]
    fn an_order_that_has_gone_stale_is_worth_another_try() {
        assert_eq!(Exit::of(&failed(Refusal::StaleOrder)), Exit::Unavailable);
    }
}
