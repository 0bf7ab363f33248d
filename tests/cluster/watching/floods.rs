//! Each attack's rate, on the live page in Chromium and in Prometheus, beside honest players and while
//! one edge replaces another. Bots that read all they ask for are players to an edge, and are left out.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, unshare};
use ridgeline_traffic::attack::{Flood, Kind, Plan, Stream};

use super::alerts::Prometheus;
use super::browser::Tab;
use super::page::watch;
use super::{Running, small_overlay};
use crate::common::{BINARY, Overlay, eventually, run};

/// What an attack counts as: its name on the page, and the counters that Prometheus adds up for it.
type Junk = (&'static str, &'static [&'static str]);

const DATAGRAMS: Junk = ("datagrams", &["filter_drops_total{NODE,reason='datagram'}"]);
const FALSE_NAMES: Junk =
    ("false names", &["relay_refusals_total{NODE,reason=~'not_found|past_end'}"]);
const FALSE_URLS: Junk = ("false URLs", &["http_responses_total{NODE,status='404'}"]);
const EXCESS: Junk = ("excess asks", &["serve_excess_asks_total{NODE}"]);
const CONNECTIONS: Junk = (
    "connections",
    &[
        "data_silent_total{NODE}",
        "http_silent_total{NODE}",
        "filter_drops_total{NODE,reason!='datagram'}",
    ],
);

/// Bots send in bursts, so a rate is the mean of this many readings.
const READINGS: u32 = 4;

struct Watchers {
    tab: Tab,
    prometheus: Prometheus,
}

impl Watchers {
    /// The rate in text such as "datagrams 1.02 k/s, connections 20 /s".
    fn on_page(&mut self, (name, _): Junk) -> Option<f64> {
        let text = self.tab.text("#attack p");
        let rate = text.split(", ").find_map(|part| part.strip_prefix(name))?;
        let (digits, unit) = rate.trim().split_once(' ')?;
        Some(digits.parse::<f64>().ok()? * if unit == "k/s" { 1e3 } else { 1.0 })
    }

    fn in_prometheus(&self, (_, counters): Junk, node: &str) -> f64 {
        let rate = |counter: &&str| {
            let counter = counter.replace("NODE", &format!("node='{node}'"));
            self.prometheus.value(&format!("sum(irate(ridgeline_{counter}[10s]))"))
        };
        counters.iter().filter_map(rate).sum()
    }

    fn flooded(&mut self) -> serde_json::Value {
        self.tab.evaluate(
            "[...document.querySelectorAll('button.attacked')].map(it => it.title).join()",
        )
    }

    fn see_no_flood(&mut self) {
        self.tab.shows("#verdict", &["Players are being served."]);
        self.tab.shows("#attack p", &["none"]);
        eventually("players download", || self.tab.text("#goodput output") != "0 bit/s");
    }

    fn see_rate(&mut self, overlay: &Overlay, node: &str, (kind, rate, junk): (Kind, u64, Junk)) {
        let flood = attack(overlay, node, kind, rate);
        // A bot puts many asks in a packet.
        let count = || if flood.junk_asks() > 0 { flood.junk_asks() } else { flood.sent() };
        self.tab.shows("#verdict", &["under a flood of ", junk.0, &format!(" at {node}")]);
        eventually("Prometheus has seen it", || self.in_prometheus(junk, node) > 0.0);
        eventually("both show its rate", || {
            let (before, began) = (count(), Instant::now());
            let mut sums = [0.0; 2];
            for _ in 0..READINGS {
                std::thread::sleep(Duration::from_secs(1));
                sums[0] += self.on_page(junk).unwrap_or(0.0);
                sums[1] += self.in_prometheus(junk, node);
            }
            let sent = (count() - before) as f64 / began.elapsed().as_secs_f64();
            let shown = sums.map(|sum| sum / f64::from(READINGS));
            eprintln!("{kind:?}: sent {sent:.0}, shown {shown:.0?}");
            shown.iter().all(|shown| is_near(*shown, sent))
        });
        assert_eq!(self.flooded(), node);
        drop(flood);
        self.see_no_flood();
    }

    /// An edge stops reading these bots, so what shows is their number.
    fn see_bots(&mut self, overlay: &Overlay, node: &str, kind: Kind) {
        const BOTS: u64 = 100;
        let flood = attack(overlay, node, kind, BOTS * ridgeline_traffic::limits::PACKETS_PER_BOT);
        self.tab.shows("#verdict", &["under a flood of ", &format!(" at {node}")]);
        eventually("both show their number", || {
            let details = self.tab.text("#details");
            let on_page =
                details.split("held back").nth(1).and_then(|it| it.split_whitespace().next());
            let gauge = self.prometheus.value(&format!("ridgeline_serve_debtors{{node='{node}'}}"));
            let shown =
                [on_page.and_then(|it| it.parse().ok()), gauge].map(Option::unwrap_or_default);
            eprintln!("{kind:?}: {BOTS} bots, shown {shown:?}");
            shown.iter().all(|shown| is_near(*shown, BOTS as f64))
        });
        assert_eq!(self.flooded(), node);
        drop(flood);
        self.see_no_flood();
    }
}

fn is_near(shown: f64, truth: f64) -> bool {
    (shown / truth - 1.0).abs() <= 0.1
}

fn attack(overlay: &Overlay, node: &str, kind: Kind, rate: u64) -> Flood {
    let plan = Plan {
        config: overlay.config_path().into(),
        target: node.into(),
        streams: vec![Stream { kind, rate }],
        names: vec!["/studio/warm".parse().unwrap()],
        unserved: Vec::new(),
        threads: 1,
        duration: Duration::from_secs(120),
    };
    Flood::start(&plan).unwrap()
}

/// A launcher and curl, which download from one edge again and again.
fn honest_players(overlay: &Overlay, edge: &str) -> Running {
    overlay.line(&format!("overlay export launcher {edge}")).succeeds();
    let url = format!("http://{}/studio/warm", overlay.node(edge).unwrap().http.unwrap());
    let script = r#"while sleep 0.1; do
        "$0" get /studio/warm -o - --edge "$1" --config "$1/ridgeline.toml"
        curl -s --noproxy '*' "$2"
    done"#;
    let mut players = Command::new("sh");
    players.args(["-c", script, BINARY, edge, &url]).current_dir(overlay.path(""));
    Running(players.stdout(Stdio::null()).spawn().unwrap())
}

#[test]
fn each_attack_shows_at_its_node_and_rate_and_honest_players_show_none() {
    // The page also shows what the kernel counts, and other tests' traffic is not this one's flood.
    unshare(CloneFlags::CLONE_NEWNET).unwrap();
    run("ip", &["link", "set", "lo", "up"]);
    let mut overlay = small_overlay();
    let (prometheus, (_watch, tab)) = (Prometheus::start(&mut overlay), watch(&overlay));
    let (mut watchers, players) =
        (Watchers { tab, prometheus }, honest_players(&overlay, "edge-0"));
    watchers.see_no_flood();
    for kind in [Kind::FakeRoots, Kind::Replays, Kind::MissingNames, Kind::Hellos] {
        watchers.see_rate(&overlay, "edge-0", (kind, 2000, DATAGRAMS));
    }

    let mut layout = overlay.layout();
    layout.push(overlay.new_line("edge-new", "edge"));
    overlay.apply(&layout, &["--yes"]).succeeds();
    overlay.start_issued("edge-new");
    let _more_players = honest_players(&overlay, "edge-new");
    for attack in [
        (Kind::Bots, 300, FALSE_NAMES),
        (Kind::Turncoats, 300, FALSE_NAMES),
        (Kind::Nonces, 300, EXCESS),
        (Kind::MissingUrls, 500, FALSE_URLS),
    ] {
        watchers.see_rate(&overlay, "edge-new", attack);
    }
    watchers.see_rate(&overlay, "core-0", (Kind::DishonestChild, 60, FALSE_NAMES));
    for kind in [Kind::Unread, Kind::Sweep] {
        watchers.see_bots(&overlay, "edge-new", kind);
    }

    drop(players);
    layout.retain(|line| !line.contains("edge-0"));
    // The first drains it, and the second expels it.
    (0..2).for_each(|_| _ = overlay.apply(&layout, &["--yes"]).succeeds());
    eventually("both forget the old edge", || {
        !watchers.prometheus.finds("up{node='edge-0'}")
            && watchers.tab.evaluate("$('button[title=edge-0]') === null") == true
    });
    for attack in [
        (Kind::Connections, 500, CONNECTIONS),
        (Kind::Handshakes, 500, CONNECTIONS),
        (Kind::SlowReaders, 500, EXCESS),
    ] {
        watchers.see_rate(&overlay, "edge-new", attack);
    }
}
