//! `ridgeline publisher`.

use std::time::SystemTime;

use anyhow::{Context as _, Result, anyhow, ensure};
use futures_util::future::join_all;
use indicatif::DecimalBytes;
use ridgeline_proof::limits::CHANNEL_WINDOW;
use ridgeline_proof::{Hash, KeyRow, Label, Member, Name, Publisher, Tables};
use ridgeline_registry_client::limits::CHANNELS_PER_PUBLISHER_MAX;
use ridgeline_registry_client::{Balance, Error, Quota, Refusal};
use serde_json::json;

use super::key;
use super::mirror::book::{self, Holdings, Purges};
use super::paywall::{PaywallArgs, set_all_but_paywall, set_deleting_deltas};
use super::pool::PoolArgs;
use super::spread::SpreadArgs;
use crate::context::Context;
use crate::exit::Exit;
use crate::output::{Report, excerpt, table};
use crate::registry::{self, failed};
use crate::submit::{self, Change, Delivery};

/// Roomy for a studio, and still a bound on what a stolen key can pour in.
const QUOTA_BYTES_DEFAULT: u64 = 10_000_000_000_000;
const QUOTA_NAMES_DEFAULT: u64 = 10_000_000;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a publisher and its first key. Its quota is 10 TB and 10 million names unless given
    Add(Account),
    /// Change a publisher's quota, its paid folders, or its origin groups
    Set {
        #[command(flatten)]
        account: Account,
        #[command(flatten)]
        paywall: PaywallArgs,
        #[command(flatten)]
        spread: SpreadArgs,
        #[command(flatten)]
        pool: PoolArgs,
    },
    /// List publishers, with their quotas and how much of them is used
    List,
    /// Abort and delete a publisher's unfinished uploads, which frees their share of its quota
    AbortUploads {
        /// The publisher
        name: Label,
        /// Also delete what has had no name since a restore of the registry, though a later backup may
        /// list it. Needs the root key
        #[arg(long)]
        spared: bool,
    },
}

#[derive(clap::Args)]
struct Account {
    /// Its names start with /NAME/
    name: Label,
    /// The origin group that stores its files; needed only if there are several
    #[arg(long)]
    group: Option<Label>,
    /// The most that origins store for its live names and unfinished uploads, such as 500GB or 2TiB
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| parse_size::parse_size(text))]
    quota_bytes: Option<u64>,
    /// The most live names
    #[arg(long, value_name = "N")]
    quota_names: Option<u64>,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    match args.action {
        Action::Add(account) => add(account, context),
        Action::Set { account, paywall, spread, pool } => {
            set(account, paywall, spread, &pool, context)
        }
        Action::List => context.block_on(list(context)),
        Action::AbortUploads { name, spared } => {
            context.block_on(abort_uploads(name, spared, context))
        }
    }
}

fn add(args: Account, context: &Context) -> Result<Report> {
    let (config, tables) = (context.config()?, read_tables(context)?);
    let Account { name, group, quota_bytes, quota_names } = args;
    // An account with no key is left by an `add` that was interrupted, and this one finishes it.
    let is_ours = |row: &KeyRow| row.grant.peek_unverified().is_ok_and(|key| key.publisher == name);
    let exists = match &tables {
        Some(tables) => tables.publishers.get(&name).is_some() && tables.keys.rows().any(is_ours),
        None => !config.key_folder()?.keys(&name)?.is_empty(),
    };
    ensure!(!exists, "{name} exists already; for another key, run `ridgeline key add {name}`");
    let account = Publisher {
        group: choose_group(context, tables.as_ref(), group)?,
        quota_bytes: quota_bytes.unwrap_or(QUOTA_BYTES_DEFAULT),
        quota_names: quota_names.unwrap_or(QUOTA_NAMES_DEFAULT),
        spread: tables
            .iter()
            .filter_map(|tables| tables.publishers.get(&name))
            .flat_map(|old| old.spread.clone())
            .collect(),
        pool: tables
            .as_ref()
            .and_then(|tables| tables.publishers.get(&name))
            .map(|old| old.pool.clone())
            .unwrap_or_default(),
        paywall: tables.as_ref().and_then(|tables| tables.publishers.get(&name)?.paywall.clone()),
        serial: tables
            .and_then(|tables| tables.publishers.get(&name).map(next_serial))
            .unwrap_or(1),
        salt: salt(context, &name)?,
        name,
    };
    key::add(
        context,
        &account.name,
        key::Limits::default(),
        vec![Change::SetPublisher(config.root_key()?.sign(&account))],
    )
}

fn set(
    args: Account,
    paywall: PaywallArgs,
    spread: SpreadArgs,
    pool: &PoolArgs,
    context: &Context,
) -> Result<Report> {
    let Account { name, group, quota_bytes, quota_names } = args;
    let tables = read_tables(context)?;
    let deletes_deltas = paywall.delete_deltas;
    if deletes_deltas && tables.is_none() {
        let cause = anyhow!("--delete-deltas cannot wait in an `outbox`; use settings without one");
        return Err(Exit::Usage.because(cause));
    }
    let unknown = || failed(Refusal::UnknownPublisher(name.clone()));
    let old = tables
        .as_ref()
        .map(|tables| tables.publishers.get(&name).ok_or_else(unknown))
        .transpose()?;
    let old_paywall = old.and_then(|old| old.paywall.as_deref());
    let asked = paywall;
    let paywall = asked.apply(&name, old.map(|_| old_paywall.cloned().unwrap_or_default()))?;
    asked.check(paywall.as_ref(), tables.as_ref(), context)?;
    if let Some(new) = &paywall {
        book::check_paywall(old_paywall, new, context)?;
    }
    let changes_paywall = paywall.as_ref() != old_paywall;
    for group in spread.groups() {
        choose_group(context, tables.as_ref(), Some(group.clone()))?;
    }
    let spread = spread.apply(&name, old.map(|old| old.spread.clone()).unwrap_or_default())?;
    let old_pool = old.map(|old| old.pool.clone()).unwrap_or_default();
    let group = match group.or(old.map(|old| old.group.clone())) {
        // Its origins may be gone.
        Some(group) if old_pool.handover_of(&group).is_some() || pool.drains(&group) => group,
        group => choose_group(context, tables.as_ref(), group)?,
    };
    let date = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let offline = "with no registry to read, give both --quota-bytes and --quota-names";
    let mut account = Publisher {
        group,
        quota_bytes: quota_bytes.or(old.map(|old| old.quota_bytes)).context(offline)?,
        quota_names: quota_names.or(old.map(|old| old.quota_names)).context(offline)?,
        paywall: paywall.map(Into::into),
        spread,
        pool: old_pool,
        // Offline the last serial is unknown. The date is higher, unless it has gone back.
        serial: old
            .map_or(date.max(submit::last_serial(context.config()?, &name)? + 1), next_serial),
        salt: salt(context, &name)?.or(old.and_then(|old| old.salt)),
        name,
    };
    for group in pool.apply(&mut account)? {
        choose_group(context, tables.as_ref(), Some(group))?;
    }
    if let Some((old, tables)) = old.zip(tables.as_ref()) {
        pool.check_copied(old, tables, context)?;
    }
    let root = context.config()?.root_key()?;
    let mut deleted = Vec::new();
    let mut purges = Purges::default();
    let delivery = if deletes_deltas {
        let operator = registry::as_operator(context.config()?)?;
        let set = async {
            if let Some(old) = old {
                set_all_but_paywall(&operator, &root, old, &mut account).await.map_err(failed)?;
            }
            set_deleting_deltas(&operator, &root, &account).await.map_err(failed)
        };
        deleted = context.block_on(set)?;
        let finding = async { Ok(Holdings::find(context.config()?, Some(&operator)).await) };
        purges = context.block_on(finding)?.purges(deleted.iter().map(Name::as_str));
        Delivery { parcel: None }
    } else {
        submit::send(context, vec![Change::SetPublisher(root.sign(&account))])?
    };
    let Publisher { name, quota_bytes, quota_names, .. } = &account;
    let groups = super::pool::describe(&account);
    let bytes = DecimalBytes(*quota_bytes);
    if changes_paywall && delivery.parcel.is_none() {
        // Edges hear of it as they do of a channel's move.
        std::thread::sleep(CHANNEL_WINDOW);
    }
    let paid = String::from_iter(
        paid_folders(&account).iter().map(|folder| format!("{folder} needs a ticket.\n")),
    );
    let spread = String::from_iter(account.spread.iter().map(super::spread::describe));
    let shown = Publisher { salt: None, ..account.clone() };
    let deltas = excerpt("These deltas are deleted:", &deleted);
    Ok(Report::new(
        format!(
            "{name} may keep {quota_names} names, and {bytes} in {groups}{spread}{paid}{deltas}{purges}{delivery}"
        ),
        json!({"publisher": shown, "parcel": delivery.parcel, "deleted_deltas": deleted, "purge_at_mirrors": purges}),
    ))
}

/// What hides an account from strangers, once no node is left that could not read it then.
fn salt(context: &Context, name: &Label) -> Result<Option<Hash>> {
    let config = context.config()?;
    if config.seating()?.is_some_and(|seating| seating.is_upgraded()) {
        return Ok(Some(Publisher::salt_for(&config.root_key()?, name)));
    }
    if config.outbox.is_some() {
        let signed = ridgeline_overlay::Operator::open(config.clone())?.seating()?;
        ensure!(
            signed.is_none_or(|seating| !seating.is_upgraded()),
            "this folder does not know whether the upgrade is finished, so anyone could read this \
             account. Once `overlay submit` has taken what `overlay seat` wrote, run \
             `ridgeline overlay seat --in-force`"
        );
    }
    Ok(None)
}

async fn list(context: &Context) -> Result<Report> {
    let (client, tables) = registry::connect(context.config()?, None).await?;
    let (mut rows, mut publishers) = (Vec::new(), Vec::new());
    let figures = async |name: &Label| {
        let balance = client.balance(name.clone()).await?;
        Ok((balance, ridgeline_publisher::stored(client.identity(), &tables, name).await))
    };
    let figures = join_all(tables.publishers.rows().map(|account| figures(&account.name))).await;
    for (account, figures) in tables.publishers.rows().zip(figures) {
        let Publisher { name, group, quota_bytes, quota_names, .. } = account;
        let (Balance { live, held, history_bytes }, stored) = match figures {
            // A publisher sees only its own account.
            Err(Error::Refused(Refusal::Forbidden)) => continue,
            figures => figures.map_err(failed)?,
        };
        let stored = stored.inspect_err(|error| {
            tracing::warn!("{name}: showing the lengths of its names, not what is stored: {error}");
        });
        let (bytes, held_bytes, unfinished) = stored.map_or((live.bytes, held.bytes, None), |it| {
            (it.live_bytes + it.unfinished_bytes, it.held_bytes, Some(it.unfinished_bytes))
        });
        let channels = tables.channels.rows().filter(|it| it.channel.publisher() == *name).count();
        let Quota { held_bytes: held_max, history_bytes: history_max, .. } = Quota::of(account);
        let share = |used, most| format!("{} of {}", DecimalBytes(used), DecimalBytes(most));
        let groups = account.groups();
        let in_all = |quota: u64| quota.saturating_mul(groups.len() as u64);
        rows.push([
            name.to_string(),
            Vec::from_iter(groups.iter().map(|group| group.as_str())).join(","),
            format!("{} of {quota_names}", live.names),
            share(bytes, in_all(*quota_bytes)),
            unfinished.map_or("?".to_owned(), |bytes| DecimalBytes(bytes).to_string()),
            share(held_bytes, in_all(held_max)),
            share(history_bytes, history_max),
            format!("{channels} of {CHANNELS_PER_PUBLISHER_MAX}"),
            paid_folders(account).join(" "),
        ]);
        publishers.push(json!({
            "name": name, "group": group, "groups": groups, "spread": account.spread,
            "names": live.names, "bytes": bytes,
            "unfinished_bytes": unfinished, "published_bytes": live.bytes,
            "quota_names": quota_names, "quota_bytes": quota_bytes,
            "held_names": held.names, "held_bytes": held_bytes, "quota_held_bytes": held_max,
            "history_bytes": history_bytes, "quota_history_bytes": history_max,
            "channels": channels, "quota_channels": CHANNELS_PER_PUBLISHER_MAX,
            "require_ticket": paid_folders(account),
        }));
    }
    let headings = [
        "PUBLISHER",
        "GROUP",
        "NAMES",
        "BYTES",
        "UNFINISHED",
        "HELD",
        "HISTORY",
        "CHANNELS",
        "PAID",
    ];
    Ok(Report::new(table(headings, rows), json!({"publishers": publishers})))
}

async fn abort_uploads(name: Label, with_spared: bool, context: &Context) -> Result<Report> {
    let config = context.config()?;
    ensure!(!with_spared || config.root_key.is_some(), "--spared needs the root key");
    let (client, tables) = registry::connect(config, Some(name.clone())).await?;
    let identity = client.identity();
    let freed = match with_spared {
        true => ridgeline_publisher::free_spared(identity, &tables, &name).await,
        false => ridgeline_publisher::free_unfinished(identity, &tables, &name).await,
    };
    let freed = freed.map_err(super::publish::failed)?.unfinished_bytes;
    let left = ridgeline_publisher::stored(identity, &tables, &name).await;
    let left = left.map_err(super::publish::failed)?.unfinished_bytes;
    let mut text = format!("Freed {} of unfinished uploads of {name}.", DecimalBytes(freed));
    if left > 0 && !with_spared {
        text += &format!(
            "\n{} remain. An upload has begun since, or they lost their names in a restore and a later \
             backup may list them. `--spared` deletes those too.",
            DecimalBytes(left)
        );
    }
    Ok(Report::new(text, json!({"publisher": name, "freed_bytes": freed, "remaining_bytes": left})))
}

/// `None` where the root key is kept offline.
fn read_tables(context: &Context) -> Result<Option<Tables>> {
    let config = context.config()?;
    if config.outbox.is_some() {
        return Ok(None);
    }
    let client = registry::as_operator(config)?;
    context.block_on(async { client.tables().await.map(Some).map_err(failed) })
}

fn paid_folders(account: &Publisher) -> &[String] {
    account.paywall.as_ref().map_or(&[], |paywall| &paywall.folders)
}

fn next_serial(old: &Publisher) -> u64 {
    old.serial + 1
}

fn choose_group(context: &Context, tables: Option<&Tables>, asked: Option<Label>) -> Result<Label> {
    let members: Vec<Member> = match tables {
        Some(tables) => tables.members.rows().cloned().collect(),
        None => context.config()?.members()?,
    };
    let origins = members.into_iter().filter(|member| !member.is_expelled());
    let mut groups: Vec<_> = origins.filter_map(|origin| origin.group).collect();
    groups.sort();
    groups.dedup();
    let known = groups.iter().map(Label::as_str).collect::<Vec<_>>().join(", ");
    match (asked, groups.as_slice()) {
        (_, []) => Err(anyhow!("the overlay has no origins")),
        (Some(asked), _) if groups.contains(&asked) => Ok(asked),
        (None, [only]) => Ok(only.clone()),
        _ => Err(Exit::Usage.because(anyhow!("the group must be one of: {known}"))),
    }
}
