//! `ridgeline status`: whether players are being served, a line for the registry, each origin
//! group and each region's cores and edges and each mirror, then each node that needs a look.

mod mirrors;
mod reboots;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use futures_util::FutureExt;
use futures_util::future::join;
use indicatif::DecimalBytes;
use ridgeline_proof::{Publisher, Role, Standing};
use ridgeline_watch::probe::Health;
use ridgeline_watch::{Delivery, Figures, Overview, Reading, Spread, Witnesses};
use serde_json::json;

use self::mirrors::MirrorStatus;
use crate::context::Context;
use crate::exit::Exit;
use crate::fleet::Fleet;
use crate::output::{Report, table};

/// Nodes named on one line of troubles. The rest are counted.
const NAMED_MAX: usize = 6;

#[derive(clap::Args)]
pub struct Args {
    /// Print a line for every node
    #[arg(long)]
    all: bool,
    /// Exit with 5 unless every node is healthy, but for drained edges that are switched off
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let fleet = Fleet::new(context)?;
    let ((), checks) = context.block_on(join(fleet.learn(), fleet.mirrors()).map(Ok))?;
    let overview = Overview::glance(&fleet.members());
    let (mut verdict, spread) = (overview.verdict().clone(), overview.revocation());
    let stranded = context.block_on(fleet.stranded_publisher().map(Ok))?;
    if let Some(Publisher { name, group, .. }) = &stranded
        && verdict.state == Delivery::Served
    {
        verdict.state = Delivery::Impaired;
        verdict.sentence = format!(
            "The players of {name} get only files that are cached: its group {group} has no origin."
        );
    }
    let nodes: Vec<_> = overview.readings().cloned().collect();
    let healthy = count_healthy(&nodes);
    let mut rows = if args.all { by_node(&nodes) } else { by_region(&nodes) };
    let with_counts = |check| MirrorStatus::of(check, &nodes);
    let mirrors = checks.map(|checks| Vec::from_iter(checks.into_iter().map(with_counts)));
    if let Some(table) = mirrors.as_deref().and_then(|it| mirrors::describe(it, &nodes)) {
        rows += &format!("\n{table}");
    }
    let (unexpelled, unrotated) = (fleet.unexpelled(), fleet.unrotated());
    let mut troubles = troubles(&nodes);
    troubles.extend(mirrors.iter().flatten().filter_map(MirrorStatus::trouble));
    for id in &unexpelled {
        troubles += &format!("{id}: its expulsion has not reached the registry\n");
    }
    for id in &unrotated {
        troubles += &format!("{id}: its new key has not reached the registry\n");
    }
    let seating = context.config()?.seating()?;
    let safe = reboots::safe(&nodes, &fleet.members(), seating.as_deref());
    let has_lost_held = nodes.iter().any(Reading::has_lost_held_content);
    // A restore brings back holds that had ended, and whose content was rightly deleted.
    let is_restored = nodes.iter().any(Reading::is_restored);
    if has_lost_held {
        troubles += "No origin has the content of some retired names, so `retire --undo` cannot bring them back.";
        troubles +=
            if is_restored { " Their holds may have ended before the restore.\n" } else { "\n" };
    }
    if seating.is_none_or(|seating| !seating.is_upgraded()) && context.config()?.root_key.is_some()
    {
        troubles += "The upgrade is not finished: run `ridgeline overlay seat` once every node has this version.\n";
    }
    let text =
        [verdict.sentence.clone(), summary(&nodes, &safe, spread), rows, troubles].join("\n");
    let json = json!({
        "delivery": verdict,
        "healthy": healthy,
        "total": nodes.len(),
        "revocation": spread,
        "replicas_safe_to_reboot": safe,
        "witnesses": Witnesses::of(&nodes),
        "expulsions_not_in_force": unexpelled,
        "rotations_not_in_force": unrotated,
        "mirrors": mirrors,
        "nodes": nodes,
    });
    let roles = [Role::Registry, Role::Origin, Role::Core, Role::Edge];
    let unfilled = roles.into_iter().find(|role| nodes.iter().all(|node| node.role != *role));
    // A reader that has gone away must not turn a failed check into a success.
    let printed = context.output().report(&Report::new(text, json));
    if nodes.iter().all(|node| matches!(node.health, Health::Down(_))) {
        Err(Exit::Unavailable.because(anyhow!("no node answers")))
    } else if args.check && nodes.iter().any(Reading::awaits_resume) {
        Err(Exit::Unavailable.because(anyhow!("the registry waits for `registry resume`")))
    } else if args.check && nodes.iter().any(fails_the_check) {
        Err(Exit::Unavailable.because(anyhow!("not every node is healthy")))
    } else if let Some(role) = unfilled.filter(|_| args.check) {
        Err(Exit::Unavailable.because(anyhow!("the overlay has no {role}")))
    } else if let Some(Publisher { group, .. }) = stranded.filter(|_| args.check) {
        Err(Exit::Unavailable.because(anyhow!("the group {group} has no origin")))
    } else if args.check && nodes.iter().any(Reading::sees_stranded_names) {
        Err(Exit::Unavailable.because(anyhow!("a group with live names has no origin")))
    } else if args.check && has_lost_held && !is_restored {
        let advice = "`publish --revive` it, `retire --now` it, or wait for its hold to end";
        Err(Exit::Unavailable.because(anyhow!("held content is lost: {advice}")))
    } else if let Some(id) = unexpelled.first().filter(|_| args.check) {
        Err(Exit::Unavailable.because(anyhow!("{id} is still admitted: expel it again")))
    } else if let Some(id) = unrotated.first().filter(|_| args.check) {
        Err(Exit::Unavailable
            .because(anyhow!("the old key of {id} is still admitted: run `overlay sync`")))
    } else if args.check && verdict.state == Delivery::Stopped {
        Err(Exit::Unavailable.because(anyhow!("players are not being served")))
    } else {
        printed.map(|()| Report::silent())
    }
}

/// Nobody is sent to a drained edge, so it may be switched off. Other drained nodes still have work:
/// an origin is copied from, a core is a last resort, and replicas wait for each other.
fn fails_the_check(node: &Reading) -> bool {
    let is_drained_edge = node.role == Role::Edge && node.standing == Standing::Draining;
    match node.health {
        Health::Healthy => false,
        Health::Down(_) => !is_drained_edge,
        _ => true,
    }
}

fn count_healthy<'a>(nodes: impl IntoIterator<Item = &'a Reading>) -> usize {
    nodes.into_iter().filter(|node| node.health == Health::Healthy).count()
}

fn summary(nodes: &[Reading], safe: &[&str], spread: &Spread) -> String {
    let figures = || nodes.iter().filter_map(|node| Some((&node.id, node.figures.as_ref()?)));
    let leader = figures().find(|(_, figures)| figures.leader).map(|(id, _)| id.as_str());
    let may_lead = |it: &Reading| it.role == Role::Registry && it.figures.is_none() && it.serves();
    let versions: BTreeSet<_> = figures().map(|(_, figures)| figures.version.as_str()).collect();
    let mut text = format!(
        "{} of {} nodes are healthy. Registry leader: {}.",
        count_healthy(nodes),
        nodes.len(),
        leader.unwrap_or(if nodes.iter().any(may_lead) { "not known" } else { "none" })
    );
    text += &match safe.len() {
        0 => " No replica can reboot without stopping changes or delivery.".to_owned(),
        _ => format!(" Replicas that can reboot, one at a time: {}.", safe.join(", ")),
    };
    if versions.len() > 1 {
        text += &format!(" Versions: {}.", Vec::from_iter(versions).join(", "));
    }
    if let Some(witnesses) = Witnesses::of(nodes) {
        text += &format!("\n{witnesses}");
    }
    if let Spread { revoked_keys: keys @ 1.., reached, of, is_current } = spread {
        text += &format!("\nRevocation {keys} has reached {reached} of {of} origins and relays.");
        if !is_current {
            text += " They are out of touch with the registry, so there may be a later one.";
        }
    }
    text + "\n"
}

fn by_region(nodes: &[Reading]) -> String {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        let place = match (node.role, &node.group) {
            (Role::Registry, _) => "-".to_owned(),
            (_, Some(group)) => format!("group {group}"),
            _ => node.region.to_string(),
        };
        groups.entry((node.role, place)).or_default().push(node);
    }
    let rows = groups.iter().map(|((role, place), nodes)| row(role.to_string(), place, nodes));
    table(heading("ROLE"), rows)
}

fn by_node(nodes: &[Reading]) -> String {
    table(heading("NODE"), nodes.iter().map(|node| row(node.id.to_string(), &node.region, &[node])))
}

fn heading(first: &str) -> [&str; 10] {
    [
        first,
        "WHERE",
        "HEALTHY",
        "LEASE AGE",
        "CONTENT",
        "HITS",
        "FAILED",
        "REJECTED",
        "MEMORY",
        "XDP",
    ]
}

/// The lease age and the memory are those of the worst node. The rest are sums since each start.
fn row(name: String, place: &impl ToString, nodes: &[&Reading]) -> [String; 10] {
    let figures = || nodes.iter().filter_map(|node| node.figures.as_ref());
    let sum = |count: fn(&Figures) -> u64| figures().map(count).fold(0, u64::saturating_add);
    let lease_age = figures().filter_map(|figures| figures.lease_age_seconds).reduce(f64::max);
    let (hits, misses) = (sum(|node| node.hits) as f64, sum(|node| node.misses) as f64);
    let hit_ratio = (hits + misses > 0.0).then(|| 100.0 * hits / (hits + misses));
    let memory = figures().map(|figures| figures.resident_bytes).max();
    let or_dash = |cell: Option<String>| cell.unwrap_or_else(|| "-".to_owned());
    [
        name,
        place.to_string(),
        format!("{}/{}", count_healthy(nodes.iter().copied()), nodes.len()),
        or_dash(lease_age.map(|age| format!("{age:.1} s"))),
        DecimalBytes(sum(|node| node.content_bytes)).to_string(),
        or_dash(hit_ratio.map(|ratio| format!("{ratio:.0}%"))),
        sum(|node| node.failed).to_string(),
        sum(|node| node.rejected).to_string(),
        or_dash(memory.map(|bytes| DecimalBytes(bytes).to_string())),
        format!("{}/{}", sum(|node| node.xdp.into()), nodes.len()),
    ]
}

/// Nodes with the same trouble share a line, so that a lost region takes one.
fn troubles(nodes: &[Reading]) -> String {
    let mut troubles = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        let draining = (node.standing == Standing::Draining).then(|| "draining".to_owned());
        for trouble in node.trouble().into_iter().chain(draining) {
            troubles.entry(trouble).or_default().push(node.id.as_str());
        }
    }
    let line = |(trouble, ids): (String, Vec<&str>)| match ids.split_at_checked(NAMED_MAX) {
        Some((named, rest @ [_, ..])) => {
            format!("{} and {} more: {trouble}\n", named.join(", "), rest.len())
        }
        _ => format!("{}: {trouble}\n", ids.join(", ")),
    };
    troubles.into_iter().map(line).collect()
}
