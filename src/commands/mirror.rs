//! `ridgeline mirror`.

pub(super) mod book;

use std::net::{IpAddr, ToSocketAddrs};
use std::time::SystemTime;

use anyhow::{Result, anyhow};
use ridgeline_overlay::Operator;
use ridgeline_proof::limits::{CHANNEL_WINDOW, MIRROR_ADDRESSES_MAX, REVOCATION_WINDOW};
use ridgeline_proof::{Hash, Mirror, MirrorAction, MirrorOrder, MirrorUrl, random_bytes};
use ridgeline_registry_client::limits::MIRROR_FOLDERS_MAX;
use ridgeline_registry_client::{MirrorBook, MirrorEntry, RegistryClient};
use ridgeline_wire::mirror::SECRET_HEADER;
use serde_json::json;

use self::book::Purges;
use super::{paid_folders, paywall};
use crate::context::Context;
use crate::exit::Exit;
use crate::output::{Report, excerpt, table};
use crate::registry::{self, failed};
use crate::submit::{self, Change, Delivery};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let a CDN or another HTTP cache carry some folders. Adding a URL again changes it. Needs the root key
    Add(AddArgs),
    /// Have launchers and edges stop using a mirror. Needs the root key
    Remove {
        /// The mirror
        url: MirrorUrl,
    },
    /// Say that a mirror is purged of the folders that it no longer carries, so that they may be sold. Needs the root key
    Purged {
        /// The mirror
        url: MirrorUrl,
    },
    /// List the mirrors, and those that have yet to be purged
    List,
}

#[derive(clap::Args)]
struct AddArgs {
    /// An HTTP cache in front of edges' HTTP ports, such as `https://cdn.example.com`
    url: MirrorUrl,
    /// A folder that it may carry, or /PUBLISHER. Names that need a ticket are left out. May be repeated
    #[arg(long, required = true, value_parser = paywall::parse_folder)]
    folder: Vec<String>,
    /// The share of launchers that ask it first, by default 0. The rest do only when their edges cannot serve them
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=100))]
    share: Option<u8>,
    /// An address that it fetches from. By default those that it had, or else its host's. May be repeated
    #[arg(long, value_name = "ADDRESS")]
    from: Vec<IpAddr>,
    /// Replace the secret by which edges know it
    #[arg(long)]
    new_secret: bool,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    match args.action {
        Action::Add(args) => add(args, &Desk::open(context)?),
        Action::Remove { url } => remove(&url, &Desk::open(context)?),
        Action::Purged { url } => purged(&url, &Desk::open(context)?),
        Action::List => list(context),
    }
}

/// After a rewind, gives the registry what only this folder remembers of mirrors.
pub(super) fn remind_registry(context: &Context) -> Result<()> {
    let config = context.config()?;
    if config.outbox.is_some() || book::read(config)?.entries().is_empty() {
        return Ok(());
    }
    Desk::open(context).map(drop)
}

/// What an order is signed from.
struct Desk<'a> {
    context: &'a Context,
    era: u64,
    /// The operator's book, with what the registry has added to it.
    own: MirrorBook,
    /// `None` where the root key is offline.
    registry: Option<MirrorBook>,
}

impl<'a> Desk<'a> {
    fn open(context: &'a Context) -> Result<Self> {
        let config = context.config()?;
        let client = registry::as_operator_for(config, "a change of mirrors")?;
        let mut own = book::read(config)?;
        if config.outbox.is_some() {
            let era = Operator::open(config.clone())?.era_number()?;
            return Ok(Self { context, era, own, registry: None });
        }
        let asking = async { tokio::try_join!(client.mirrors(), client.seats()).map_err(failed) };
        let (registry, seats) = context.block_on(asking)?;
        own.catch_up(&registry);
        let era = seats.in_force.map_or(0, |seating| seating.era_number());
        let mut desk = Self { context, era, own, registry: Some(registry) };
        desk.remind_registry(&client)?;
        Ok(desk)
    }

    /// Tells it of the copies that it has forgotten in a rewind. Such a mirror is then off.
    fn remind_registry(&mut self, client: &RegistryClient) -> Result<()> {
        for url in Vec::from_iter(self.own.entries().iter().map(|entry| entry.url.clone())) {
            let forgotten = self.forgotten(&url);
            if !forgotten.is_empty() {
                tracing::warn!("{url} is off, and may have copies of {}", forgotten.join(", "));
                let removal = MirrorAction::Remove(url.clone(), forgotten);
                self.own = self.send(self.next_serial(&url)?, removal)?.1;
                let asking = async { client.mirrors().await.map_err(failed) };
                self.registry = Some(self.context.block_on(asking)?);
            }
        }
        Ok(())
    }

    fn forgotten(&self, url: &MirrorUrl) -> Vec<String> {
        let theirs = self.registry.as_ref().and_then(|book| book.find(url));
        self.own.find(url).map(|own| own.folders_unknown_to(self.era, theirs)).unwrap_or_default()
    }

    /// The registry's entry, or else the operator's.
    fn find(&self, url: &MirrorUrl) -> Option<&MirrorEntry> {
        self.registry.as_ref().and_then(|book| book.find(url)).or(self.own.find(url))
    }

    /// An offline folder may not know the last serial. The date is higher, unless it has gone back.
    fn next_serial(&self, url: &MirrorUrl) -> Result<u64> {
        let date = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        Ok(self.own.find(url).map_or(date, |entry| date.max(entry.serial + 1)))
    }

    /// Gives the operator's book after the order.
    fn send(&self, serial: u64, action: MirrorAction) -> Result<(Delivery, MirrorBook)> {
        let config = self.context.config()?;
        let is_addition = matches!(action, MirrorAction::Add(_));
        let signed = config.root_key()?.sign(&MirrorOrder { serial, era: self.era, action });
        let mut next = self.own.clone();
        next.note(&signed);
        // An addition that gets no answer may be in force.
        if is_addition {
            book::write(config, &next);
        }
        let sent = submit::send(self.context, vec![Change::Mirror(signed)]);
        match &sent {
            Ok(_) => book::write(config, &next),
            Err(error) if Exit::of(error) != Exit::Unavailable => book::write(config, &self.own),
            Err(_) => {}
        }
        Ok((sent?, next))
    }
}

fn add(args: AddArgs, desk: &Desk) -> Result<Report> {
    let AddArgs { url, folder: mut folders, share, from, new_secret } = args;
    folders.sort();
    folders.dedup();
    folders.iter().try_for_each(|folder| paid_folders::check_spaces(folder))?;
    for (option, count, most) in [
        ("--folder", folders.len(), MIRROR_FOLDERS_MAX),
        ("--from", from.len(), MIRROR_ADDRESSES_MAX),
    ] {
        if count > most {
            return Err(
                Exit::Usage.because(anyhow!("a mirror takes {option} {most} times at most"))
            );
        }
    }
    let before = desk.find(&url).and_then(MirrorEntry::in_force);
    if let Some(before) = before.as_ref().filter(|before| share.is_none() && before.share > 0) {
        tracing::warn!("its share falls from {}% to 0, since --share is not given", before.share);
    }
    let share = share.unwrap_or(0);
    let addresses = match &before {
        _ if !from.is_empty() => from,
        Some(before) if !before.addresses.is_empty() => before.addresses.clone(),
        _ => addresses_of(&url),
    };
    let kept = before.and_then(|before| before.secret).filter(|_| !new_secret);
    let drawn = kept.is_none().then(|| format!("{:032x}", u128::from_be_bytes(random_bytes())));
    let secret = kept.or(drawn.as_ref().map(|secret| Hash::of(secret.as_bytes())));
    let mirror = Mirror { url: url.clone(), folders, share, addresses, secret };
    if desk.registry.is_some() {
        let client = registry::as_operator(desk.context.config()?)?;
        desk.context.block_on(check_folders(&mirror, &client))?;
    }
    let (delivery, book) = desk.send(desk.next_serial(&url)?, MirrorAction::Add(mirror.clone()))?;
    if delivery.parcel.is_none() {
        // Edges hear of it as they do of a channel's move.
        std::thread::sleep(CHANNEL_WINDOW);
    }
    let mut text = format!(
        "{url} carries {}. {share}% of launchers ask it first, and the rest when their edges cannot \
         serve them.\n",
        mirror.folders.join(", ")
    );
    if let Some(secret) = &drawn {
        text += &format!(
            "Have it send this header to edges, so that they know it. It is shown only now:\n  \
             {SECRET_HEADER}: {secret}\n"
        );
    }
    text += "`ridgeline status` shows whether it works.\n";
    let purges = Purges::left_at(&book, &url);
    let json = json!({
        "mirror": shown(&mirror), "secret": drawn, "purge_at_mirrors": purges, "parcel": delivery.parcel,
    });
    Ok(Report::new(format!("{text}{}{delivery}", describe_left(&url, &purges)), json))
}

/// A mirror goes by the name of the file that is served, so a folder that has only a channel carries nothing.
async fn check_folders(mirror: &Mirror, client: &RegistryClient) -> Result<()> {
    let tables = client.tables().await.map_err(failed)?;
    for folder in &mirror.folders {
        let mut channels = tables.channels.rows().filter(|row| row.channel.is_within(folder));
        let missed = channels.find(|row| !mirror.carries(&row.release)).map(|row| {
            format!(
                "the channel {} points to {}, which this mirror would not carry; give the folder that \
                 has its releases",
                row.channel, row.release
            )
        });
        match (paid_folders::has_names(folder, client).await.map_err(failed)?, missed) {
            (false, Some(missed)) => return Err(Exit::Usage.because(anyhow!(missed))),
            (true, Some(missed)) => tracing::warn!("{missed}"),
            (false, None) => tracing::warn!("nothing is published in {folder} yet"),
            (true, None) => {}
        }
    }
    Ok(())
}

/// None if its host has no address here, as on a machine with no network.
fn addresses_of(url: &MirrorUrl) -> Vec<IpAddr> {
    let found = (url.host(), url.port()).to_socket_addrs().into_iter().flatten();
    let mut addresses = Vec::from_iter(found.map(|address| address.ip()));
    addresses.sort_unstable();
    addresses.dedup();
    addresses.truncate(MIRROR_ADDRESSES_MAX);
    addresses
}

fn remove(url: &MirrorUrl, desk: &Desk) -> Result<Report> {
    if desk.find(url).is_none() {
        if desk.registry.is_some() {
            return Err(unknown(url));
        }
        tracing::warn!("this folder has no record of {url}; check its spelling with `mirror list`");
    }
    let (delivery, book) =
        desk.send(desk.next_serial(url)?, MirrorAction::Remove(url.clone(), desk.forgotten(url)))?;
    let purges = Purges::left_at(&book, url);
    Ok(Report::new(
        format!(
            "{url} is removed. Disconnect it from the edges too, or it can fill again.\n{}{delivery}",
            describe_left(url, &purges)
        ),
        json!({"url": url, "purge_at_mirrors": purges, "parcel": delivery.parcel}),
    ))
}

fn purged(url: &MirrorUrl, desk: &Desk) -> Result<Report> {
    let own = desk.own.find(url).ok_or_else(|| unknown(url))?;
    let theirs = desk.registry.as_ref().map(|book| book.find(url));
    if theirs.is_some_and(|theirs| theirs.is_none_or(|theirs| theirs.serial != own.serial)) {
        return Err(anyhow!(
            "the registry lacks this folder's last order about {url}; repeat `mirror add` or \
             `mirror remove` first"
        ));
    }
    let unpurged = theirs.flatten().into_iter().chain([own]).flat_map(|entry| &entry.unpurged);
    let folders = std::collections::BTreeSet::from_iter(unpurged);
    let (delivery, _) = desk.send(own.serial, MirrorAction::Purged(url.clone()))?;
    let mut text = format!("{url} counts as purged of the folders that it no longer carries.\n");
    if let Some(mirror) = desk.find(url).and_then(MirrorEntry::in_force) {
        text += &format!("It still carries {}.\n", mirror.folders.join(", "));
    }
    let json = json!({"url": url, "folders": folders, "parcel": delivery.parcel});
    Ok(Report::new(format!("{text}{delivery}"), json))
}

fn list(context: &Context) -> Result<Report> {
    let config = context.config()?;
    let book = match config.outbox {
        Some(_) => {
            tracing::warn!(
                "these settings have an `outbox`, so this is what their folder has signed"
            );
            book::read(config)?
        }
        None => context.block_on(async {
            registry::connect(config, None).await?.0.mirrors().await.map_err(failed)
        })?,
    };
    let mirrors = Vec::from_iter(book.in_force());
    let rows = mirrors.iter().map(|Mirror { url, folders, share, addresses, .. }| {
        let addresses = Vec::from_iter(addresses.iter().map(IpAddr::to_string));
        [url.to_string(), format!("{share}%"), addresses.join(","), folders.join(" ")]
    });
    let left = Vec::from_iter(book.entries().iter().filter(|entry| !entry.unpurged.is_empty()));
    let lines = left.iter().flat_map(|it| it.unpurged.iter().map(|of| format!("{}  {of}", it.url)));
    let text = table(["MIRROR", "SHARE", "FROM", "FOLDERS"], rows)
        + &excerpt("Not known to be purged:", &Vec::from_iter(lines));
    let left = left.iter().map(|entry| json!({"url": entry.url, "folders": entry.unpurged}));
    let mirrors = Vec::from_iter(mirrors.iter().map(shown));
    Ok(Report::new(text, json!({"mirrors": mirrors, "unpurged": Vec::from_iter(left)})))
}

fn shown(Mirror { url, folders, share, addresses, .. }: &Mirror) -> serde_json::Value {
    json!({"url": url, "folders": folders, "share": share, "from": addresses})
}

fn describe_left(url: &MirrorUrl, purges: &Purges) -> String {
    let seconds = REVOCATION_WINDOW.as_secs();
    purges.under(format_args!(
        "It keeps its copies. {seconds} s after this is in force, purge these prefixes there, and run \
         `ridgeline mirror purged {url}`:"
    ))
}

fn unknown(url: &MirrorUrl) -> anyhow::Error {
    Exit::NotFound.because(anyhow!("there is no mirror {url}; see `mirror list`"))
}
