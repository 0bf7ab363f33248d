//! The one sentence that says whether players are being served, and if not, why and since when.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use ridgeline_proof::{Role, Standing};
use serde::Serialize;

use crate::limits::FLOOD_RATE_MIN;
use crate::overview::Node;
use crate::probe::Health;
use crate::{Reading, Witnesses};

/// What players get.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Delivery {
    /// No node answers, so the fault may be the watcher's own.
    #[default]
    Unknown,
    /// Everything that they ask for.
    Served,
    /// Some of it, or not from every edge, or not for long.
    Impaired,
    /// Nothing.
    Stopped,
}

/// What players get, and why.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// The short answer.
    pub state: Delivery,
    /// The answer for a person.
    pub sentence: String,
    /// How long the fault has lasted, if a node says so or the watcher saw it begin.
    pub seconds: Option<u64>,
    #[serde(skip)]
    since: Option<Instant>,
    #[serde(skip)]
    effect: &'static str,
}

struct Fault {
    state: Delivery,
    /// What players notice. While it stays the same, the fault is timed as one.
    effect: &'static str,
    cause: String,
    /// For how long the nodes say that it has lasted, or 0.
    seconds: f64,
}

impl Verdict {
    /// The verdict that follows this one.
    pub(crate) fn next(&self, now: Instant, nodes: &[Node]) -> Self {
        let Some(Fault { state, effect, cause, seconds }) = worst_fault(nodes) else {
            let (effect, since) = ("Players are being served", None);
            let flood = flood(nodes).map(|flood| format!(", {flood}"));
            let sentence = format!("{effect}{}.", flood.unwrap_or_default());
            return Self { state: Delivery::Served, sentence, seconds: None, since, effect };
        };
        let lasted = Duration::try_from_secs_f64(seconds).ok().filter(|time| !time.is_zero());
        let reported = lasted.and_then(|time| now.checked_sub(time));
        let seen = match self.effect {
            "" => None,
            before if before == effect => self.since,
            _ => Some(now),
        };
        let since = reported.into_iter().chain(seen).min();
        let seconds = since.map(|since| (now - since).as_secs().max(1));
        let when = seconds.map(|seconds| format!(", since {} ago", span(seconds)));
        let flood = flood(nodes).map(|flood| format!(" The overlay is {flood}."));
        let (when, flood) = (when.unwrap_or_default(), flood.unwrap_or_default());
        let sentence = format!("{effect}{when}: {cause}.{flood}");
        Self { state, sentence, seconds, since, effect }
    }
}

fn span(seconds: u64) -> String {
    match seconds {
        ..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        _ => format!("{} h", seconds / 3600),
    }
}

/// Some of the nodes.
struct Set<'a>(Vec<&'a Node>);

impl Set<'_> {
    fn with(&self, holds: impl Fn(&Node) -> bool) -> Self {
        Self(self.0.iter().copied().filter(|node| holds(node)).collect())
    }

    fn any(&self) -> bool {
        !self.0.is_empty()
    }

    fn all(&self, holds: impl Fn(&Node) -> bool) -> bool {
        self.any() && self.0.iter().all(|node| holds(node))
    }

    /// How long each of them that answers has been unwell, or 0 if one is well. A node that started
    /// during the fault knows only that it is at least so old.
    fn unwell_seconds(&self) -> f64 {
        let readings = || self.0.iter().map(|node| &node.reading);
        let seconds = |it: &Reading| Some(it.figures.as_ref()?.unwell_seconds);
        let saw_it_begin = |it: &&Reading| {
            it.metrics.as_ref().is_some_and(|it| it.get("has_been_healthy") != Some(0.0))
        };
        let seen = readings().filter(saw_it_begin).filter_map(seconds).reduce(f64::min);
        seen.or_else(|| readings().filter_map(seconds).reduce(f64::max)).unwrap_or(0.0)
    }

    /// Such as "edge-0" or "edge-0 and 3 more".
    fn names(&self) -> String {
        match &self.0[..] {
            [] => String::new(),
            [only] => only.reading.id.to_string(),
            [first, rest @ ..] => format!("{} and {} more", first.reading.id, rest.len()),
        }
    }

    /// What is wrong with the first of them that answers.
    fn complaint(&self) -> String {
        match self.0.iter().find(|node| !is_down(node)).map(|node| &node.reading) {
            Some(node) => format!("{} says \"{}\"", node.id, node.trouble().unwrap_or_default()),
            None => format!("there is no answer from {}", self.names()),
        }
    }
}

fn is_down(node: &Node) -> bool {
    matches!(node.reading.health, Health::Down(_))
}

fn serves(node: &Node) -> bool {
    node.reading.serves()
}

fn is_degraded(node: &Node) -> bool {
    matches!(node.reading.health, Health::Degraded(_))
}

fn is_unread(node: &Node) -> bool {
    node.reading.figures.is_none()
}

fn lacks_content(node: &Node) -> bool {
    node.reading.figures.as_ref().is_some_and(|figures| figures.unobtainable_trees > 0)
}

fn is_cut_off(node: &Node) -> bool {
    let is_lost = node.reading.figures.as_ref().is_some_and(|figures| figures.cut_off);
    is_lost && node.reading.health != Health::Healthy
}

/// Whether an edge serves at least what it has cached.
fn delivers(node: &Node) -> bool {
    let metrics = node.reading.metrics.as_ref();
    let has_lease = metrics.is_some_and(|metrics| metrics.sum("follower_leased") > 0.0);
    serves(node) || (is_cut_off(node) && has_lease)
}

fn worst_fault(nodes: &[Node]) -> Option<Fault> {
    use Delivery::{Impaired, Stopped, Unknown};
    let fault = |state, effect, cause: String, timed_by: &Set| {
        Some(Fault { state, effect, cause, seconds: timed_by.unwell_seconds() })
    };
    let all = Set(nodes.iter().collect());
    let [replicas, origins, cores, edges] = [Role::Registry, Role::Origin, Role::Core, Role::Edge]
        .map(|role| all.with(|node| node.reading.role == role));
    if all.all(is_down) {
        let effect = "It is not known whether players are being served";
        return fault(Unknown, effect, "no node answers".into(), &all);
    }

    if replicas.with(|node| node.reading.awaits_resume()).any() {
        let cause = "the registry was rewound, and waits for `ridgeline registry resume`";
        // Witnesses that have not heard of the restore go on giving leases.
        let unaware = edges.with(delivers);
        if unaware.any() {
            let cause = format!("{cause}, but players are still served by {}", unaware.names());
            return fault(Impaired, "Delivery is not held back yet", cause, &replicas);
        }
        return fault(Stopped, "Delivery is held back", cause.into(), &edges);
    }

    // Fresh leases show that enough run, even if the watcher cannot reach them. A node whose metrics
    // are closed has only its health to show, which it loses with its lease.
    let is_led = |node: &Node| node.reading.is_current() || (is_unread(node) && serves(node));
    let leads = |node: &Node| node.reading.figures.as_ref().is_some_and(|figures| figures.leader);
    let no_leader = (!all.with(|node| leads(node) || is_led(node)).any()).then(|| {
        let (answering, of) = (replicas.with(|node| !is_down(node)).0.len(), replicas.0.len());
        format!("the registry has no leader, with {answering} of {of} replicas answering")
    });
    let witnesses = Witnesses::of(nodes.iter().map(|node| &node.reading));
    let too_few =
        witnesses.filter(|seen| seen.failures_to_spare.is_none() && !all.with(is_led).any());
    let too_few =
        too_few.map(|seen| format!("only {} of {} witnesses count", seen.counting, seen.total));
    let no_leader = match (no_leader, too_few) {
        (Some(no_leader), Some(too_few)) => Some(format!("{no_leader}, and {too_few}")),
        (no_leader, too_few) => no_leader.or(too_few),
    };
    let no_core = (!cores.with(|node| !is_down(node)).any()).then(|| "no core answers".to_owned());
    // Launchers and load balancers send nobody to a drained edge.
    let in_use = edges.with(|node| node.reading.standing == Standing::Active);
    if !in_use.with(delivers).any() {
        let no_edge = edges.0.iter().all(|node| is_down(node)).then(|| "no edge answers".into());
        let no_edge = no_edge.or_else(|| (!in_use.any()).then(|| "every edge is drained".into()));
        let cause = no_edge.or(no_core).or(no_leader).unwrap_or_else(|| in_use.complaint());
        return fault(Stopped, "Players are not being served", cause, &in_use);
    }
    if let Some(cause) = no_leader {
        return fault(Impaired, "Delivery is about to stop", cause, &replicas);
    }

    let cached_only = "Players get only files that are cached";
    if !in_use.with(serves).any() || !cores.any() {
        let cause = no_core.unwrap_or_else(|| "the edges reach no core".into());
        return fault(Impaired, cached_only, cause, &in_use);
    }
    if !origins.with(|node| !is_down(node)).any() {
        return fault(Impaired, cached_only, "no origin answers".into(), &cores);
    }
    let cached_only = "Some publishers' players get only files that are cached";
    if replicas.with(|node| node.reading.sees_stranded_names()).any() {
        return fault(Impaired, cached_only, "their group has no origin left".into(), &cores);
    }
    let groups: BTreeSet<_> = origins.0.iter().flat_map(|node| &node.reading.group).collect();
    let informed = replicas.with(|node| serves(node) && !is_unread(node));
    for group in groups {
        if informed.all(|node| node.reading.sees_no_use_for(group)) {
            continue;
        }
        let answering = origins.with(|it| it.reading.group.as_ref() == Some(group) && !is_down(it));
        if !answering.any() {
            return fault(
                Impaired,
                cached_only,
                format!("no origin of group {group} answers"),
                &cores,
            );
        } else if answering.all(lacks_content) {
            let cause = format!("no origin of group {group} that answers has their content");
            return fault(Impaired, "Some files cannot be served", cause, &answering);
        } else if answering.all(|node| is_unread(node) && is_degraded(node)) {
            let effect = "It is not known whether every file can be served";
            return fault(Unknown, effect, answering.complaint(), &answering);
        }
    }
    if cores.with(serves).all(is_cut_off) {
        let cause = "the cores cannot reach a whole group of origins".into();
        return fault(Impaired, cached_only, cause, &cores.with(serves));
    }

    let (failing, in_service) = ("Some players' requests are failing", edges.with(serves));
    let full = in_service.with(|node| node.turned_away_at.is_some());
    if full.any() {
        let cause = format!("there is no spare capacity at {}", full.names());
        return fault(Impaired, "Some players are being turned away", cause, &full);
    }
    let refusing = in_service.with(|node| node.failed_at.is_some());
    let unwell = refusing.with(is_degraded);
    if unwell.any() {
        return fault(Impaired, failing, unwell.complaint(), &unwell);
    } else if refusing.any() {
        let cause = format!("{} refused them or cut them short", refusing.names());
        return fault(Impaired, failing, cause, &refusing);
    }
    let out = in_use.with(|node| !serves(node));
    if out.any() {
        let cause = out.complaint();
        return fault(Impaired, "Players are being served, but not by every edge", cause, &out);
    }
    None
}

/// Such as "under a flood of SYNs and datagrams at edge-0".
fn flood(nodes: &[Node]) -> Option<String> {
    let flooded = Set(nodes.iter().filter(|node| node.flooded).collect());
    let kinds = flooded.0.iter().flat_map(|node| node.rates.junk.kinds());
    let large = kinds.filter(|(_, rate)| *rate > FLOOD_RATE_MIN / 4.0).map(|(kind, _)| kind);
    let kinds = match &Vec::from_iter(large.collect::<BTreeSet<_>>())[..] {
        [] => flooded.any().then(|| "wasteful connections".to_owned())?,
        [only] => only.to_string(),
        [others @ .., last] => format!("{} and {last}", others.join(", ")),
    };
    Some(format!("under a flood of {kinds} at {}", flooded.names()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{overview_of, reading};

    /// An overlay whose first edge has these samples, and in which the nodes `down` do not answer.
    fn survey(samples: &str, down: &[&str]) -> Vec<Reading> {
        let ids = ["registry-0", "origin-0", "core-0", "edge-0", "edge-1"];
        let node = |id| match id {
            _ if down.contains(&id) => {
                let health = Health::Down("refused".into());
                Reading { health, figures: None, metrics: None, ..reading(id, "") }
            }
            "edge-0" => reading(id, samples),
            _ => reading(id, "follower_lease_age_seconds 0.3"),
        };
        ids.map(node).into()
    }

    /// The sentence three seconds after a healthy overlay has changed so.
    fn sentence(samples: &str, down: &[&str]) -> String {
        let later = std::iter::repeat_n(survey(samples, down), 4);
        overview_of([survey("", &[])].into_iter().chain(later)).verdict().sentence.clone()
    }

    #[test]
    fn a_registry_that_only_the_watcher_cannot_reach_is_no_fault() {
        assert_eq!(sentence("", &["registry-0"]), "Players are being served.");
    }

    #[test]
    fn closed_metrics_do_not_mean_that_there_is_no_leader() {
        let closed = |node| Reading { figures: None, metrics: None, ..node };
        let overview = overview_of([survey("", &[]).into_iter().map(closed).collect()]);
        assert_eq!(overview.verdict().sentence, "Players are being served.");
    }

    #[test]
    fn an_overlay_with_no_origin_or_no_core_left_does_not_serve_everything() {
        for role in [Role::Origin, Role::Core] {
            let mut nodes = survey("", &[]);
            nodes.retain(|node| node.role != role);
            assert_eq!(overview_of([nodes]).verdict().state, Delivery::Impaired, "{role}");
        }
    }

    #[test]
    fn a_silent_group_is_a_fault_unless_every_replica_finds_it_unused() {
        let state = |unused: [u8; 2]| {
            let mut nodes = survey("", &["origin-0"]);
            nodes[1].group = Some("east".parse().unwrap());
            nodes[0] = reading("origin-1", "");
            for (id, unused) in ["registry-0", "registry-1"].into_iter().zip(unused) {
                let sample = format!("registry_group_is_unused{{group=\"east\"}} {unused}");
                nodes.push(reading(id, &sample));
            }
            overview_of([nodes]).verdict().state
        };
        assert_eq!(state([1, 1]), Delivery::Served);
        assert_eq!(state([1, 0]), Delivery::Impaired);
    }

    #[test]
    fn delivery_is_held_back_only_once_no_edge_serves() {
        let verdict = |stopped: &[&str]| {
            let mut nodes = survey("", &[]);
            nodes[0] = reading("registry-0", "registry_awaits_redo 1");
            for node in nodes.iter_mut().filter(|node| stopped.contains(&node.id.as_str())) {
                node.health = Health::Unhealthy("no lease".into());
            }
            overview_of([nodes]).verdict().clone()
        };
        let Verdict { state, sentence, .. } = verdict(&["edge-0"]);
        assert!(state == Delivery::Impaired && sentence.contains("served by edge-1"), "{sentence}");
        let Verdict { state, sentence, .. } = verdict(&["edge-0", "edge-1"]);
        assert!(state == Delivery::Stopped && sentence.contains("is held back"), "{sentence}");
    }

    #[test]
    fn silent_edges_are_named_and_timed() {
        assert_eq!(
            sentence("", &["edge-1"]),
            "Players are being served, but not by every edge, since 3 s ago: there is no answer from edge-1."
        );
        assert_eq!(
            sentence("", &["edge-0", "edge-1"]),
            "Players are not being served, since 3 s ago: no edge answers."
        );
    }

    #[test]
    fn a_drained_edge_serves_no_players_in_place_of_the_others() {
        let verdict = |down| {
            let mut nodes = survey("", down);
            nodes[3].standing = Standing::Draining;
            overview_of([nodes]).verdict().clone()
        };
        assert_eq!(verdict(&[]).state, Delivery::Served);
        let Verdict { state, sentence, .. } = verdict(&["edge-1"]);
        assert!(state == Delivery::Stopped && sentence.contains("edge-1"), "{sentence}");
    }

    #[test]
    fn an_absent_edge_hides_neither_failures_nor_a_flood() {
        let samples = "relay_refusals{reason=\"unavailable\"} 9\nfilter_drops{reason=\"syn\"} 9000";
        let overview = overview_of([survey("", &["edge-1"]), survey(samples, &["edge-1"])]);
        let sentence = &overview.verdict().sentence;
        assert!(sentence.contains("edge-0 refused them"), "{sentence}");
        assert!(sentence.ends_with("under a flood of SYNs at edge-0."), "{sentence}");
    }

    #[test]
    fn a_restarted_edge_does_not_make_an_outage_younger() {
        let edge =
            |id, samples| Reading { health: Health::Unhealthy("".into()), ..reading(id, samples) };
        let nodes = vec![
            edge("edge-0", "unhealthy_seconds 90\nhas_been_healthy 1"),
            edge("edge-1", "unhealthy_seconds 2\nhas_been_healthy 0"),
        ];
        assert_eq!(overview_of([nodes]).verdict().seconds, Some(90));
    }

    #[test]
    fn overload_fails_players_and_a_bot_that_is_told_to_wait_does_not() {
        let busy = "relay_refusals{reason=\"busy\"} 5000";
        assert_eq!(sentence(busy, &[]), "Players are being served.");
        assert_eq!(
            sentence(&format!("{busy}\nserve_turned_away 9"), &[]),
            "Some players are being turned away, since 3 s ago: there is no spare capacity at edge-0."
        );
    }
}
