//! `ridgeline overlay`: creating an overlay on real hosts, and changing its nodes.

mod apply;
mod guard;
mod overdue;
mod roster;
mod seats;
mod storage;
mod votes;
mod witnesses;

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, anyhow};
use clap::builder::{PossibleValuesParser, TypedValueParser};
#[cfg(unix)]
use futures_util::FutureExt;
use ridgeline_overlay::{
    Departure, FIRST_PORT_DEFAULT, Hosts, NodeSpec, Operator, Ports, read_layout,
};
use ridgeline_proof::{Label, Member, Role, Standing};
use serde_json::json;

use self::guard::Leaving;
use self::overdue::{Held, is_origins_expulsion};
use self::roster::{Roster, Turn};
use crate::context::Context;
use crate::exit::Exit;
use crate::output::Report;
use crate::submit::{self, Change, Delivery, SeatsUnchanged};

/// What the systemd unit lets a node write.
const DATA_ROOT: &str = "/var/lib/ridgeline";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Draw a root key and issue the nodes of a layout file
    Create {
        /// A TOML file that lists the nodes
        layout: PathBuf,
        /// The operator's new folder
        dir: PathBuf,
        /// On its host, each node keeps its state in DIR/ID. A relative DIR starts at its folder
        #[arg(long, value_name = "DIR", default_value = DATA_ROOT)]
        data: PathBuf,
    },
    /// Add and expel nodes until the overlay matches a layout file
    Apply(apply::Args),
    /// Issue one more node, and admit it
    Add(NewNode),
    /// Have others stop choosing a node, which keeps serving whoever still asks
    Drain(Leaving),
    /// Put a draining node back in use
    Resume { id: Label },
    /// Remove a node for good: its credential opens no link again
    #[command(visible_alias = "remove")]
    Expel(Leaving),
    /// Give a node a new key, and end the old one
    Rotate(Leaving),
    /// State that expelled replicas or origins, or their old keys, will never run again
    ///
    /// Witnesses that are cut off do not hear that they were expelled, and enough of them could go on
    /// giving leases. So no change is acknowledged until they have heard, or you run this. Make sure
    /// first: if they still run, relays that reach only them can serve revoked or retired content.
    Stopped {
        #[arg(required = true, value_name = "ID")]
        ids: Vec<Label>,
    },
    /// Change the further addresses that a node may call other nodes from
    Readdress {
        id: Label,
        /// All of them, such as a NAT gateway's. With no value, there are none
        #[arg(long, value_name = "IP", value_delimiter = ',', num_args = 0.., required = true)]
        outgoing: Vec<IpAddr>,
    },
    /// Send every node's record again, after a change that did not reach the registry
    Sync,
    /// Finish an upgrade: sign the seats, and that every node has this version. It cannot be undone
    Seat(seats::Args),
    /// Deliver changes that were signed offline
    #[cfg(unix)]
    Submit {
        /// Files from the operator's outbox, oldest first
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The node.toml whose credential opens the link
        #[arg(long = "as", value_name = "NODE_FILE")]
        node: PathBuf,
        /// Expel an origin even if that may lose content, as for a stolen one
        // `Leaving` says why this is off, and when to turn it on.
        #[arg(long)]
        force: bool,
    },
    /// Write a folder with only what one kind of user needs
    #[command(subcommand)]
    Export(Export),
}

#[derive(clap::Args)]
struct NewNode {
    /// Such as edge-12
    id: Label,
    /// Its job
    #[arg(long, value_parser = role())]
    role: Role,
    /// An edge's parents are the cores of its region
    #[arg(long)]
    region: Label,
    /// The address or host name that others reach it at. Give two for IPv4 and IPv6
    #[arg(long, required = true, value_delimiter = ',')]
    host: Vec<String>,
    /// Further addresses that it calls other nodes from, such as a NAT gateway's
    #[arg(long, value_name = "IP", value_delimiter = ',')]
    outgoing: Vec<IpAddr>,
    /// The first of its six ports
    #[arg(long, default_value_t = FIRST_PORT_DEFAULT)]
    port: u16,
    /// Ports outside that run, such as http=80,https=443. Also control, publish, data and admin
    #[arg(long, value_name = "NAME=PORT,...")]
    ports: Option<Ports>,
    /// An origin's group [default: main]
    #[arg(long)]
    group: Option<Label>,
    /// Have an edge serve HTTPS too
    // `NodeSpec::https` says why this is off, and when to turn it on.
    #[arg(long)]
    https: bool,
    /// A private address for /metrics and /healthz [default: the host]
    #[arg(long, value_name = "IP")]
    admin_host: Option<IpAddr>,
    /// On its host, it keeps its state in DIR/ID [default: as the other nodes do]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

fn role() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["registry", "origin", "core", "edge"])
        .try_map(|role| role.parse::<Role>())
}

#[derive(clap::Subcommand)]
enum Export {
    /// For downloading: the anchor and the signed list of edges
    Launcher {
        dir: PathBuf,
        /// The region whose edges it tries first
        #[arg(long)]
        region: Option<Label>,
    },
    /// For publishing: also the registry's addresses and one publisher's private keys
    Publisher {
        name: Label,
        dir: PathBuf,
        /// Only this key, such as one that is limited to a folder
        #[arg(long, value_name = "KEY_ID", conflicts_with = "no_keys")]
        key: Option<ridgeline_proof::KeyId>,
        /// No key at all, for a machine that has one in RIDGELINE_KEY
        #[arg(long)]
        no_keys: bool,
    },
    /// For `status`, `watch` and Prometheus: also every node's record
    Watcher { dir: PathBuf },
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    match args.action {
        Action::Create { layout, dir, data } => create(&layout, &dir, &data),
        Action::Apply(args) => apply::run(args, context),
        Action::Add(node) => add(node, context),
        Action::Drain(node) => drain(&node, context),
        Action::Resume { id } => resume(&id, context),
        Action::Expel(node) => expel(&node, context),
        Action::Rotate(node) => rotate(&node, context),
        Action::Readdress { id, outgoing } => readdress(&id, outgoing, context),
        Action::Stopped { ids } => seats::declare_stopped(&ids, context),
        Action::Sync => sync(context),
        Action::Seat(args) => seats::run(&args, context),
        #[cfg(unix)]
        Action::Submit { files, node, force } => deliver(&files, &node, force, context),
        Action::Export(what) => export(what, context),
    }
}

fn create(layout: &Path, dir: &Path, data_root: &Path) -> Result<Report> {
    let specs = read_layout(layout)?;
    let operator = Operator::create(dir, &specs, data_root)?;
    warn_of_weak_points(&operator, &operator.members()?);
    let (config, anchor) = (operator.config().path(), operator.config().anchor);
    let text = format!(
        "Issued {} nodes. Copy each folder of {} to its host.\nConfig: {}",
        specs.len(),
        dir.join("nodes").display(),
        config.display()
    );
    Ok(Report::new(text, json!({"config": config, "anchor": anchor, "nodes": specs.len()})))
}

fn add(node: NewNode, context: &Context) -> Result<Report> {
    let NewNode { id, role, region, host, outgoing, port, ports, group, https, admin_host, data } =
        node;
    let host = Hosts::resolve(&host).map_err(|cause| Exit::Usage.because(anyhow!(cause)))?;
    let ports = ports.unwrap_or_default();
    let operator = open(context)?;
    let _turn = operator.take_turn()?;
    seats::note_in_force(&operator, context);
    let spec = NodeSpec { id, role, region, host, outgoing, port, ports, group, https, admin_host };
    if let Some(hazard) = witnesses::hazard_of_adding(&spec, &operator.members()?, context)? {
        return Err(anyhow!("nothing was changed: with {}, {hazard}", spec.id));
    }
    let data = data.or(operator.data_root()?).unwrap_or_else(|| DATA_ROOT.into());
    report_issued(&operator, &operator.add(&spec, &data)?, context)
}

fn rotate(node: &Leaving, context: &Context) -> Result<Report> {
    let (operator, roster) = open_with_roster(node.turn(), context)?;
    let member = roster.current(&node.id)?;
    node.check(Departure::Rotate, &roster, context)?;
    report_issued(&operator, &operator.rotate(&member)?, context)
}

fn readdress(id: &Label, outgoing: Vec<IpAddr>, context: &Context) -> Result<Report> {
    let (operator, roster) = open_with_roster(Turn::Wait, context)?;
    let member = operator.with_outgoing(&roster.current(id)?, outgoing)?;
    operator.reissue(&member)?;
    report_issued(&operator, &member, context)
}

fn report_issued(operator: &Operator, member: &Member, context: &Context) -> Result<Report> {
    let (id, folder) = (&member.id, operator.node_folder(&member.id));
    let delivery = announce(operator, [member], context)
        .with_context(|| format!("{id} is issued; send its record with `overlay sync`"))?;
    warn_of_weak_points(operator, &operator.members()?);
    if member.role != Role::Registry {
        seats::warn_of_pending(operator);
    }
    let copy = format!("Copy {} to the host of {id}, and start it.", folder.display());
    let text = format!("{copy}\n{}{delivery}", seeds_advice(member));
    Ok(Report::new(text, json!({"member": member, "folder": folder, "parcel": delivery.parcel})))
}

fn warn_of_weak_points(operator: &Operator, members: &[Member]) {
    let latest = operator.seating().unwrap_or_default();
    for weak in ridgeline_overlay::weak_points(members, latest.as_deref()) {
        tracing::warn!("{weak}");
    }
}

/// A replica that lost its disk asks its seeds. If they lack the others, it waits to be called.
fn seeds_advice(changed: &Member) -> &'static str {
    match changed.role {
        Role::Registry => {
            "Copy each other replica's new seeds.toml and seats.toml to its host too.\n"
        }
        _ => "",
    }
}

fn drain(node: &Leaving, context: &Context) -> Result<Report> {
    let (operator, roster) = open_with_roster(node.turn(), context)?;
    let member = operator.with_standing(&roster.current(&node.id)?, Standing::Draining)?;
    node.check(Departure::Drain, &roster, context)?;
    set_standing(&operator, member, context)
}

fn resume(id: &Label, context: &Context) -> Result<Report> {
    let (operator, roster) = open_with_roster(Turn::Wait, context)?;
    set_standing(
        &operator,
        operator.with_standing(&roster.current(id)?, Standing::Active)?,
        context,
    )
}

fn expel(node: &Leaving, context: &Context) -> Result<Report> {
    let (operator, roster) = open_with_roster(node.turn(), context)?;
    let member = match (roster.latest(&node.id)?, roster.record(&node.id)) {
        (latest, Some(record)) if latest == *record => {
            operator.with_standing(record, Standing::Expelled)?
        }
        (row, record) => operator.expulsion_past(&row, record)?,
    };
    node.check(Departure::Expel, &roster, context)?;
    if roster.record(&node.id) == Some(&member)
        && is_origins_expulsion(&member)
        && !node.is_forced()
    {
        announce_again(&operator, std::slice::from_ref(&member), context)?;
    }
    set_standing(&operator, member, context)
}

fn set_standing(operator: &Operator, member: Member, context: &Context) -> Result<Report> {
    let (id, standing) = (&member.id, member.standing);
    let before = operator.note(&member)?;
    let outcome = announce(operator, [&member], context);
    // After a time-out the record may be in force, so its serial must not be used again.
    match &outcome {
        Err(error) if Exit::of(error) != Exit::Unavailable && !error.is::<SeatsUnchanged>() => {
            operator.take_back(&member, before)?
        }
        _ => operator.follow(&member)?,
    }
    let delivery = outcome.map_err(|error| match Exit::of(&error) {
        Exit::Unavailable => error
            .context(format!("{id} may not be {standing} yet; run this again, or `overlay sync`")),
        _ => error,
    })?;
    votes::await_expulsions(operator, std::slice::from_ref(&member), &delivery, context)?;
    warn_of_weak_points(operator, &operator.members()?);
    let text = format!("{id} is {standing}.\n{}{delivery}", seeds_advice(&member));
    Ok(Report::new(text, json!({"member": member, "parcel": delivery.parcel})))
}

fn sync(context: &Context) -> Result<Report> {
    let operator = open(context)?;
    let _turn = operator.take_turn()?;
    let members = operator.members()?;
    seats::note_in_force(&operator, context);
    witnesses::spread(&operator, context)?;
    operator.refresh()?;
    let delivery = announce_again(&operator, &members, context)?;
    votes::await_expulsions(&operator, &members, &delivery, context)?;
    let text = format!("Sent {} records.\n{delivery}", members.len());
    Ok(Report::new(text, json!({"records": members.len(), "parcel": delivery.parcel})))
}

#[cfg(unix)]
fn deliver(files: &[PathBuf], node: &Path, force: bool, context: &Context) -> Result<Report> {
    let node_file = ridgeline_node::NodeFile::load(node)?;
    let identity = node_file.identity()?;
    let mut outbox = submit::outbox::Outbox::read(files, &identity, node_file.seating()?);
    let late = Vec::from_iter(outbox.records().filter(is_origins_expulsion));
    // An earlier record of such an origin could admit it, and its expulsion then be held back.
    let is_leaving = |record: &Member| late.iter().any(|it| it.id == record.id);
    let is_first = |record: &Member| !is_leaving(record) || (force && record.is_expelled());
    context.block_on(outbox.deliver(|it| it.is_none_or(is_first)).map(Ok))?;
    if let Some(client) = outbox.client().filter(|_| !late.is_empty() && !force) {
        let checked = Held::among(&late, &client, context).and_then(|held| {
            // One that stays for now must not keep a key that was replaced.
            let is_due = |it: &Member| is_leaving(it) && it.is_expelled() != held.contains(&it.id);
            context.block_on(outbox.deliver(|it| it.is_some_and(is_due)).map(Ok))?;
            held.check_none("overlay submit FILE --force")
        });
        outbox.note(checked);
    }
    let sellers = Vec::from_iter(outbox.sellers());
    let client = outbox.client().filter(|_| !sellers.is_empty());
    let changes = outbox.outcome()?;
    if let Some(client) = client {
        context.block_on(super::paid_folders::check_submitted(&sellers, &client))?;
    }
    Ok(Report::new(format!("Committed {changes} changes."), json!({"changes": changes})))
}

fn export(what: Export, context: &Context) -> Result<Report> {
    let operator = open(context)?;
    seats::note_pending(&operator, context);
    seats::warn_of_pending(&operator);
    let config = match what {
        Export::Launcher { dir, region } => operator.export_launcher(&dir, region),
        Export::Publisher { name, dir, no_keys: true, .. } => {
            operator.export_keys(&dir, &name, &[])
        }
        Export::Publisher { name, dir, key: Some(id), .. } => {
            let mut keys = operator.config().key_folder()?.keys(&name)?;
            keys.retain(|key| key.id() == id);
            let unknown =
                || Exit::NotFound.because(anyhow!("the key folder has no key {id} of {name}"));
            keys.first().ok_or_else(unknown)?;
            operator.export_keys(&dir, &name, &keys)
        }
        Export::Publisher { name, dir, .. } => operator.export_publisher(&dir, &name),
        Export::Watcher { dir } => operator.export_watcher(&dir),
    }?;
    Ok(Report::new(format!("Config: {}", config.display()), json!({"config": config})))
}

fn open(context: &Context) -> Result<Operator> {
    Operator::open(context.config()?.clone())
}

fn open_with_roster(turn: Turn, context: &Context) -> Result<(Operator, Roster)> {
    let operator = open(context)?;
    let roster = Roster::read(&operator, turn, context)?;
    Ok((operator, roster))
}

fn announce<'a>(
    operator: &Operator,
    members: impl IntoIterator<Item = &'a Member>,
    context: &Context,
) -> Result<Delivery> {
    let members = Vec::from_iter(members);
    let mut changes = Vec::new();
    // It goes first, since a replica's new key or its expulsion may leave too few to commit more.
    let changes_a = |role| members.iter().any(|member| member.role == role);
    let changes_witnesses = changes_a(Role::Registry) || changes_a(Role::Origin);
    if changes_a(Role::Registry) || changes_a(Role::Origin) && seats::is_pending(operator) {
        changes.extend(seats::offer(operator)?);
    }
    changes.extend(members.into_iter().map(|member| Change::SetMember(operator.sign(member))));
    let delivery = submit::send(context, changes)?;
    seats::warn_of_awaited(operator, context);
    if changes_witnesses {
        seats::warn_of_unstarted(operator);
    }
    Ok(delivery)
}

/// Like [`announce`], for records that were signed earlier, and that the registry may have lost.
fn announce_again(operator: &Operator, members: &[Member], context: &Context) -> Result<Delivery> {
    let is_online = operator.config().outbox.is_none();
    let (late, others): (Vec<_>, Vec<_>) =
        members.iter().cloned().partition(|it| is_online && is_origins_expulsion(it));
    let sent = announce(operator, &others, context);
    if late.is_empty() || sent.as_ref().is_err_and(|it| Exit::of(it) == Exit::Unavailable) {
        return sent;
    }
    let held = Held::among(&late, &crate::registry::as_operator(operator.config())?, context)?;
    let due = late.iter().filter(|it| !held.contains(&it.id));
    announce(operator, due.chain(&held.lost_records(operator)?), context)?;
    held.check_none("overlay expel ID --force").and(sent)
}
