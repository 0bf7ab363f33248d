//! `ridgeline key resign`.

use std::fmt::Write;

use anyhow::{Result, bail, ensure};
use ridgeline_config::Config;
use ridgeline_proof::{KeyId, Label};
use ridgeline_publisher::{Error, Publisher, Resigned, Scope};
use ridgeline_registry_client::Refusal;
use serde_json::json;

use super::publish::failed;
use crate::context::Context;
use crate::output::{Report, excerpt};
use crate::registry;

#[derive(clap::Args)]
pub struct Args {
    /// Whose names. By default, every publisher that has a valid key here
    publisher: Option<Label>,
    /// Also names under older keys that are still valid, to replace a key with no gap in service
    #[arg(long)]
    all: bool,
    /// Only the names under this key, if the publisher's other keys stay in use
    #[arg(long, value_name = "KEY_ID", conflicts_with = "all")]
    from: Option<KeyId>,
    /// Take over all names under this key, also those that this machine did not publish. The key
    /// must not be revoked
    #[arg(long, value_name = "KEY_ID")]
    trust: Vec<KeyId>,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let by_default = if args.all { Scope::OtherKeys } else { Scope::Revoked };
    let scope = args.from.map_or(by_default, Scope::Key);
    context.block_on(async {
        let (mut text, mut total) = (String::new(), Resigned::default());
        let mut doubts = Vec::new();
        for publisher in connect(context.config()?, args.publisher).await? {
            let doubt = check_replaces(context.config()?, &publisher, scope, &args.trust).await?;
            super::lineage::vouch(&publisher).await;
            let Resigned {
                names,
                unvouched,
                out_of_reach,
                still_needed,
                staying,
                unstored,
                expiries,
                paused_expiries,
            } = publisher.resign_trusting(scope, &args.trust).await.map_err(failed)?;
            doubts.extend(doubt);
            let (label, key) = (publisher.label(), publisher.key());
            writeln!(text, "{label}: signed {names} names again with key {key}")?;
            text += &excerpt("That key has also taken over the expiries of:", &expiries);
            total.names += names;
            total.expiries.extend(expiries);
            total.paused_expiries.extend(paused_expiries);
            total.unvouched.extend(unvouched);
            total.out_of_reach.extend(out_of_reach);
            total.staying.extend(staying);
            total.still_needed.extend(still_needed);
            total.unstored.extend(unstored);
        }
        let left = total.unvouched.len();
        text += &excerpt(
            "These stay under their old keys, since too few origins have their bytes. Publish them \
             again from their sources, or retire them:",
            &total.unstored,
        );
        text += &excerpt(
            "These keys are for other folders, and may still have names. Do not revoke them:",
            &Vec::from_iter(&total.staying),
        );
        text += &excerpt(
            "A restore has paused the expiries of these folders, and they stay paused. Set again those \
             that are still right:",
            &total.paused_expiries,
        );
        if let Some(first) = total.still_needed.first() {
            let keys: Vec<_> = total.still_needed.iter().map(KeyId::to_string).collect();
            ensure!(
                total.out_of_reach.is_empty(),
                "{text}{}Do not revoke {} yet: that would take the names offline, and stop the \
                 expiries. Run this with a new key that reaches as far. To replace another key, name \
                 it with --from",
                excerpt("A key for this folder cannot take over these names or expiries:", &total.out_of_reach),
                keys.join(" or "),
            );
            bail!(
                "{text}{}Do not revoke {} yet: that would take them offline. Run this where they \
                 were published, or if the key was never stolen, add `--trust {first}`. To \
                 replace one key and leave the others in use, name it with --from",
                excerpt(format!("{left} names are left under other keys:"), &total.unvouched),
                keys.join(" or "),
            );
        }
        let heading = format!(
            "Skipped {left} names that this machine has no record of signing. Publish those that \
             are yours again from their sources, and retire the rest:"
        );
        text += &excerpt(heading, &total.unvouched);
        ensure!(doubts.is_empty(), "{text}{}", doubts.join("\n"));
        ensure!(total.unstored.is_empty(), "{}", text.trim_end());
        let json = json!({
            "resigned": total.names, "skipped": total.unvouched, "expiries": total.expiries,
            "paused_expiries": total.paused_expiries, "staying": total.staying,
        });
        Ok(Report::new(text, json))
    })
}

/// A rotation that signs with the very key that is about to be revoked would find nothing to do.
/// If that is only likely, it gives the error to end with once all is signed.
async fn check_replaces(
    config: &Config,
    publisher: &Publisher,
    scope: Scope,
    trusted: &[KeyId],
) -> Result<Option<String>> {
    let (tables, ours) =
        (publisher.registry().tables().await.map_err(registry::failed)?, publisher.key());
    let mut named = trusted.to_vec();
    let grant = |id| tables.keys.get(&id).and_then(|row| row.grant.peek_unverified().ok());
    match scope {
        Scope::Revoked => {}
        Scope::Key(id) => named.push(id),
        Scope::OtherKeys => {
            let reach = |id| grant(id).map(|grant| (grant.publisher, grant.folder));
            named.extend(
                tables
                    .keys
                    .rows()
                    .map(|row| row.id)
                    .filter(|&id| id != ours && reach(id) == reach(ours)),
            );
        }
    }
    let is_earlier = |id: &KeyId| !tables.is_revoked(*id) && tables.outranks(ours, *id);
    let may_be_the_one_to_go = named.contains(&ours)
        || (scope == Scope::OtherKeys && trusted.is_empty() && !named.iter().any(is_earlier));
    let is_later = |id| !tables.is_revoked(id) && tables.outranks(id, ours);
    let here = config.publisher_keys(publisher.label())?;
    let mut doubt = None;
    if may_be_the_one_to_go
        && let Some(later) = here.iter().find(|key| key.is_limited() && is_later(key.id()))
    {
        let why = format!(
            "this signs with key {ours}, and so cannot replace it, since the later key {} is \
             only for one folder. To sign with that, put it in RIDGELINE_KEY. Otherwise run `key add \
             {}` first, or name the key to replace with --from. If no valid key is to go, \
             leave out --all",
            later.id(),
            publisher.label(),
        );
        ensure!(!named.contains(&ours), why);
        doubt = Some(why);
    }
    for id in named {
        let owner = grant(id).ok_or_else(|| registry::failed(Refusal::UnknownKey(id)))?.publisher;
        if owner == *publisher.label() && !tables.outranks(ours, id) {
            bail!(
                "the newest key here is {ours}, and only a key that is later than {id} can take \
                 over its names; copy the new key to this machine first, or run `key add {owner}`"
            );
        }
    }
    Ok(doubt)
}

async fn connect(config: &Config, only: Option<Label>) -> Result<Vec<Publisher>> {
    let (mut publishers, mut revoked) = (Vec::new(), None);
    for label in only.map_or_else(|| config.key_holders(), |label| Ok(vec![label]))? {
        match Publisher::connect(config, &label).await {
            Err(error @ Error::Revoked(_)) => revoked = Some(failed(error)),
            connected => publishers.push(connected.map_err(failed)?),
        }
    }
    revoked.filter(|_| publishers.is_empty()).map_or(Ok(publishers), Err)
}
