//! `ridgeline key revoke`.

use std::collections::HashSet;
use std::fmt::{self, Display};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use indicatif::DecimalBytes;
use ridgeline_config::Config;
use ridgeline_proof::{Grant, KeyId, Name, Revocation};
use ridgeline_registry_client::{Life, RegistryClient};
use serde::Serialize;
use serde_json::json;
use tokio::time::timeout;

use super::mirror::book::{Holdings, Purges};
use crate::context::Context;
use crate::listing;
use crate::output::{Report, excerpt};
use crate::registry;
use crate::submit::revocation::{self, Acknowledged};
use crate::submit::{self, Change};

/// How long a key that revokes itself may first spend on counting its names, since afterwards it
/// can read nothing. It gets twice what its first request took, which covers a far or busy registry.
const COUNTING_TIME: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_secs(2);

/// After this it gives up counting, since the witnesses take a revocation with the registry down.
const FIRST_REQUEST_TIME_MAX: Duration = Duration::from_secs(5);

/// What is served under one key.
#[derive(Default, Serialize)]
struct Served {
    names: u64,
    bytes: u64,
    /// The channels whose target needs any of those names.
    channels: Vec<Name>,
    /// The retired names under it that origins still hold. Only a record can bring them back now.
    #[serde(skip_serializing_if = "Option::is_none")]
    held_names: Option<u64>,
    /// The folders whose expiry it set, which stops with it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    expiries: Vec<Name>,
}

pub fn run(context: &Context, id: KeyId) -> Result<Report> {
    let (config, revocation) = (context.config()?, Revocation { key: id });
    let (mut served, mut purges) = (None, None);
    let purges_by_own_book = || context.block_on(async { Ok(find_purges(config, None, id).await) });
    let origins = revocation::witnessing_origins(config);
    let acknowledged = if config.root_key.is_some() {
        let signed = config.root_key()?.sign(&revocation);
        if config.outbox.is_some() {
            let delivery = submit::send(context, vec![Change::Revoke(signed)])?;
            let purges = purges_by_own_book()?;
            let json = json!({
                "key_id": id, "revoked": false, "parcel": delivery.parcel, "purge_at_mirrors": purges,
            });
            return Ok(Report::new(format!("{purges}{delivery}"), json));
        }
        context.block_on(revocation::deliver(&registry::as_operator(config)?, &origins, &signed))?
    } else {
        let key = config.find_key(id)?;
        let key = key.with_context(|| format!("revoking {id} takes that key or the root key"))?;
        let signed = key.secret.sign(&revocation);
        let client = registry::as_key(config, key)?;
        context.block_on(async {
            let finding = timeout(FIRST_REQUEST_TIME_MAX, find_purges(config, Some(&client), id));
            let (counted, found) = tokio::join!(count_in_haste(&client, id), finding);
            (served, purges) = (counted, found.ok());
            revocation::deliver(&client, &origins, &signed).await
        })?
    };
    if acknowledged == Acknowledged::ByWitnesses {
        let purges = purges.map_or_else(purges_by_own_book, Ok)?;
        let text = format!(
            "Key {id} is revoked: the witnesses have acknowledged it. The registry did not answer, and \
             will log it by itself.\n{purges}"
        );
        let json = json!({
            "key_id": id, "revoked": true, "logged": false, "parcel": null, "offline": null,
            "purge_at_mirrors": purges,
        });
        return Ok(Report::new(text, json));
    }
    // Counting may take a while, and the revocation must not seem to be waiting for it.
    if !context.output().is_json() {
        context.output().report(&Report::new(format!("Key {id} is revoked."), json!({})))?;
    }
    let (served, purges) = context.block_on(async {
        let counting = async {
            match served {
                Some(served) => Some(served),
                None => count_with_another_key(config, id).await.ok(),
            }
        };
        let finding = async {
            match purges {
                Some(purges) => purges,
                None => find_purges(config, registry::as_operator(config).ok().as_ref(), id).await,
            }
        };
        Ok(tokio::join!(counting, finding))
    })?;
    let unknown = "To see what that took offline, run `ls` with a valid key.";
    let text = served.as_ref().map_or(unknown.to_owned(), Served::to_string);
    let json = json!({
        "key_id": id, "revoked": true, "logged": true, "parcel": null, "offline": served,
        "purge_at_mirrors": purges,
    });
    Ok(Report::new(format!("{text}\n{purges}"), json))
}

/// What mirrors may have of all that the key could sign, or of any key if its grant is not at hand.
async fn find_purges(config: &Config, client: Option<&RegistryClient>, id: KeyId) -> Purges {
    let holdings = Holdings::find(config, client).await;
    let mut grant = config.find_key(id).ok().flatten().map(|key| key.grant);
    if let Some(client) = client.filter(|_| grant.is_none() && !holdings.is_empty()) {
        grant = client.tables().await.ok().and_then(|it| Some(it.keys.get(&id)?.grant.clone()));
    }
    let path = grant.and_then(|grant| grant.peek_unverified().ok()).map(|grant| reach(&grant));
    holdings.purges([path.unwrap_or_default().as_str()])
}

fn reach(grant: &Grant) -> String {
    grant.folder.as_ref().map_or(format!("/{}", grant.publisher), Name::to_string)
}

async fn count_in_haste(client: &RegistryClient, id: KeyId) -> Option<Served> {
    // The revocation needs this link anyway.
    let began = Instant::now();
    timeout(FIRST_REQUEST_TIME_MAX, client.tables()).await.ok()?.ok()?;
    let limit = (2 * began.elapsed()).clamp(*COUNTING_TIME.start(), *COUNTING_TIME.end());
    timeout(limit, Served::count(client, id)).await.ok()?.ok()
}

async fn count_with_another_key(config: &Config, id: KeyId) -> Result<Served> {
    let own = config.find_key(id).ok().flatten().and_then(|key| key.grant.peek_unverified().ok());
    Served::count(&registry::connect(config, own.map(|grant| grant.publisher)).await?.0, id).await
}

impl Served {
    async fn count(client: &RegistryClient, id: KeyId) -> Result<Self> {
        let tables = client.tables().await?;
        let grant =
            tables.keys.get(&id).context("there is no such key")?.grant.peek_unverified()?;
        let path = reach(&grant);
        let mut intact: HashSet<_> = tables.channels.rows().map(|row| &row.release).collect();
        let mut served = Self::default();
        listing::visit(client, &path, u64::MAX, |known| {
            if matches!(known.life, Life::Held { .. }) && known.binding.key == id {
                *served.held_names.get_or_insert(0) += 1;
            }
            if known.life == Life::Live && known.binding.key == id {
                served.names += 1;
                served.bytes = served.bytes.saturating_add(known.binding.length);
                let name = known.binding.name;
                name.folders().chain([name.clone()]).for_each(|hit| _ = intact.remove(&hit));
            }
        })
        .await?;
        let broken = tables.channels.rows().filter(|row| !intact.contains(&row.release));
        served.channels = broken.map(|row| row.channel.clone()).collect();
        served.channels.sort();
        let expiries = client.expiries(&format!("/{}", grant.publisher)).await?;
        served.expiries =
            expiries.into_iter().filter(|it| it.1.key == Some(id)).map(|it| it.0).collect();
        Ok(served)
    }
}

impl Display for Served {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stopped = "The expiries of these folders have stopped. Set again those that are yours:";
        write!(f, "{}", excerpt(stopped, &self.expiries))?;
        if let Some(held) = self.held_names {
            writeln!(
                f,
                "{held} retired names are under it. `retire --undo` can bring those back only where \
                 they were published, or where `key resign --trust` ran."
            )?;
        }
        if self.names == 0 {
            return write!(f, "No live name was under it, so nothing went offline.");
        }
        writeln!(f, "That took {} names ({}) offline.", self.names, DecimalBytes(self.bytes))?;
        write!(f, "{}", excerpt("These channels need them:", &self.channels))?;
        write!(f, "With a new key, `key resign` brings yours back; after a theft, use `key undo`.")
    }
}
