//! `ridgeline key`.

use anyhow::{Result, anyhow};
use ridgeline_config::PublisherKey;
use ridgeline_proof::{KeyId, Label, Name};
use ridgeline_registry_client::{AddOnlyGrant, Error, FullGrant, Refusal};
use serde::Serialize;
use serde_json::json;

use super::{resign, revoke, undo};
use crate::context::Context;
use crate::exit::Exit;
use crate::output::{Report, table};
use crate::registry::{self, failed};
use crate::submit::{self, Change};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make another key for a publisher, which signs with it from then on
    Add {
        /// Whose names it may sign
        publisher: Label,
        /// Limit it to the names and channels under this one, such as /studio/replays
        #[arg(long)]
        folder: Option<Name>,
        /// Let it only publish new names there: it can retire nothing, and set no expiry or channel
        #[arg(long, requires = "folder")]
        add_only: bool,
    },
    /// Print a private key as one line, to be put in RIDGELINE_KEY
    Export {
        /// As `key list` shows it
        key_id: KeyId,
    },
    /// End a key for good, and say what that takes offline. Needs the root key, or the key itself
    Revoke {
        /// As `key list` shows it
        key_id: KeyId,
    },
    /// List every key ever granted
    List {
        /// Only this publisher's
        publisher: Option<Label>,
    },
    /// Sign a publisher's content again with its newest key, and upload nothing
    Resign(resign::Args),
    /// After revoking a stolen key: bring your names back, and undo its retires and channel moves
    Undo(undo::Args),
}

/// What a new key may not do.
#[derive(Default)]
pub struct Limits {
    folder: Option<Name>,
    add_only: bool,
}

#[derive(Serialize)]
struct Listed {
    key_id: KeyId,
    publisher: Label,
    #[serde(skip_serializing_if = "Option::is_none")]
    folder: Option<Name>,
    revoked: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    add_only: bool,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    match args.action {
        Action::Add { publisher, folder, add_only } => {
            add(context, &publisher, Limits { folder, add_only }, Vec::new())
        }
        Action::Export { key_id } => export(context, key_id),
        Action::Revoke { key_id } => revoke::run(context, key_id),
        Action::Undo(args) => undo::run(args, context),
        Action::List { publisher } => list(context, publisher),
        Action::Resign(args) => resign::run(args, context),
    }
}

/// Commits `changes` and then the grant of a new key. The key is stored last, because the newest
/// key in the folder is the one that gets used, and a granted key that nobody holds does no harm.
pub fn add(
    context: &Context,
    publisher: &Label,
    Limits { folder, add_only }: Limits,
    mut changes: Vec<Change>,
) -> Result<Report> {
    let config = context.config()?;
    let (keys, root) = (config.key_folder()?, config.root_key()?);
    let (key, under) = match &folder {
        None => (PublisherKey::issue(&root, publisher), format!("/{publisher}")),
        Some(folder) if folder.publisher() == *publisher => {
            (PublisherKey::issue_limited(&root, folder), folder.to_string())
        }
        Some(_) => return Err(Exit::Usage.because(anyhow!("--folder must be under /{publisher}/"))),
    };
    let grant = key.grant.clone();
    changes.push(match add_only {
        true => Change::GrantAddOnly(root.sign(&AddOnlyGrant(grant))),
        false => Change::GrantFull(root.sign(&FullGrant(grant))),
    });
    let may = if add_only { "only add" } else { "sign" };
    let delivery = submit::send(context, changes)?;
    let (id, file) = (key.id(), keys.save(publisher, &key)?);
    let file = file.to_string_lossy();
    Ok(Report::new(
        format!("Key {id} may {may} names under {under}/. It is in {file}\n{delivery}"),
        json!({
            "publisher": publisher, "key_id": id, "folder": folder, "key_file": file,
            "parcel": delivery.parcel,
        }),
    ))
}

fn export(context: &Context, id: KeyId) -> Result<Report> {
    let unknown = || Exit::NotFound.because(anyhow!("key {id} is not on this machine"));
    let line = context.config()?.find_key(id)?.ok_or_else(unknown)?.to_line();
    Ok(Report::new(&line, json!({"key_id": id, "key": line})))
}

fn list(context: &Context, only: Option<Label>) -> Result<Report> {
    let config = context.config()?;
    let (tables, add_only) = context.block_on(async {
        let (client, tables) = registry::connect(config, None).await?;
        let mut add_only = Vec::new();
        for account in tables.publishers.rows() {
            match client.restrictions(&account.name).await {
                Ok(restrictions) => add_only.extend(restrictions.add_only_keys),
                // A key is told only about its own publisher's.
                Err(Error::Refused(Refusal::Forbidden)) => {}
                Err(error) => return Err(failed(error)),
            }
        }
        Ok((tables, add_only))
    })?;
    if let Some(unknown) = only.clone().filter(|only| tables.publishers.get(only).is_none()) {
        return Err(failed(Refusal::UnknownPublisher(unknown)));
    }
    let mut keys = Vec::new();
    for row in tables.keys.rows() {
        let key = row.open(&config.anchor)?;
        let (publisher, folder) = (key.publisher().clone(), key.folder().cloned());
        let add_only = add_only.contains(&row.id);
        keys.push(Listed {
            key_id: row.id,
            publisher,
            folder,
            revoked: row.is_revoked(),
            add_only,
        });
    }
    keys.retain(|key| only.as_ref().is_none_or(|only| *only == key.publisher));
    keys.sort_by_key(|key| (key.publisher.clone(), key.revoked));
    let rows = keys.iter().map(|Listed { key_id, publisher, folder, revoked, add_only }| {
        let state = match (revoked, add_only) {
            (true, _) => "revoked",
            (false, true) => "add-only",
            (false, false) => "valid",
        };
        let folder = folder.as_ref().map(Name::to_string).unwrap_or_default();
        [publisher.to_string(), key_id.to_string(), state.to_owned(), folder]
    });
    Ok(Report::new(table(["PUBLISHER", "KEY", "STATE", "FOLDER"], rows), json!({"keys": keys})))
}
