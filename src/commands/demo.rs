//! `ridgeline demo`: the main job from start to finish, on a throwaway cluster.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use ridgeline_client::{Client, Error};
use ridgeline_proof::{Name, Role};
use ridgeline_traffic::attack::{self, FULL_FLOOD, Stream};
use ridgeline_traffic::cores::Layout;
use ridgeline_traffic::library::{Library, PUBLISHER};
use ridgeline_traffic::load::Players;
use ridgeline_traffic::native::{self, Habits};
use ridgeline_traffic::stage::Stage;
use ridgeline_traffic::trial::Comparison;
use ridgeline_watch::Dashboard;
use serde_json::json;

use crate::context::Context;
use crate::output::Report;

const FILES: usize = 8;
const FILE_MIB: u64 = 8;
const PLAYERS_PER_CORE: usize = 4;
/// The part of its core that the edge must use for its speed to be what is measured.
const SATURATED: f64 = 0.85;
const PERCENT_PROMISED: f64 = 70.0;
const WINDOW: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// Afterwards keep the players, the flood and the live page running until Ctrl-C
    #[arg(long)]
    stay: bool,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let step = context.steps()?;
    let mut layout = Layout::new(1, attack::cores_for(&FULL_FLOOD), true)?;
    if layout.attackers == layout.players {
        // With no core to spare, the flood should cost the edge and not those who measure it.
        layout.attackers.clone_from(&layout.server);
    }
    let flood = flood_that_fits(&layout);
    step("Starting 3 registries, 3 origins, a core and an edge, each a process")?;
    let stage = Stage::start(&layout, Role::Edge, &[])?;
    let members = stage.cluster.config().members()?;
    let page = Dashboard::start((Ipv4Addr::LOCALHOST, 0).into(), move || members.clone())?;
    step(&format!("The live page is at {}", page.url()))?;

    step(&format!("Publishing a patch: {FILES} files of {FILE_MIB} MiB"))?;
    let players = native::players(&stage, Habits::default())?;
    let publish = |label| {
        let library = Library::new(label, FILES, &[FILE_MIB << 20], 1.0);
        let trial = stage.publish(library, PLAYERS_PER_CORE * layout.players.len(), WINDOW)?;
        trial.warm(&players).map(|()| trial)
    };
    let trial = publish("patch-1")?;
    step(&format!("{} players download it through one core of the edge", trial.players))?;
    let quiet = trial.steady(&players, None)?;
    // The filter drops them unread, so the live page cannot tell false names from false content.
    let datagrams: u64 = flood.iter().map(|stream| stream.rate).sum();
    step(&format!("Again, while bots send {datagrams} forged datagrams a second"))?;
    let flooded = trial.steady(&players, Some(&stage.attack(&flood, &trial.library)))?;
    let comparison = Comparison::new(quiet, Some(flooded));

    step("Revoking the publisher's key")?;
    let refused_after = revoke(&stage, &players, &trial.library.names()[0], context)?.as_secs_f64();
    let mut text = format!(
        "\n{comparison}\nevery byte matched what was published\n\
         the patch was refused {refused_after:.2} s after its key's revocation began\n\
         this was on loopback, which has no MTU and charges the flood's kernel work to the bots: \
         `ridgeline lab bench --rig nic` charges it to the edge"
    );
    if comparison.percent_kept.is_some_and(|kept| kept < PERCENT_PROMISED) {
        text += &format!(
            "\nthis run missed the {PERCENT_PROMISED}% that players are promised under a flood"
        );
    }
    if comparison.quiet.as_ref().is_some_and(|quiet| quiet.server_cores < SATURATED) {
        text += "\nthe players ran out of cores before the edge did, so the share kept is rough";
    }
    let json = json!({"comparison": comparison, "refused_after_seconds": refused_after});
    context.output().report(&Report::new(text, json))?;

    if args.stay {
        stage.cluster.run(&["key", "add", PUBLISHER])?;
        let trial = publish("patch-2")?;
        step(&format!("A new key has signed a new patch. Watch {} until Ctrl-C", page.url()))?;
        let (interrupted, attack) =
            (context.catch_interrupts()?, stage.attack(&flood, &trial.library));
        while !interrupted() {
            trial.steady(&players, Some(&attack))?;
        }
    }
    Ok(Report::silent())
}

/// The full flood, scaled to the cores that can send it. Bots that have to share the edge's core
/// get a twentieth of it.
fn flood_that_fits(layout: &Layout) -> [Stream; 2] {
    let shared = layout.attackers == layout.server;
    let twentieths = if shared { 1 } else { 20 * layout.attackers.len() as u64 };
    let needed = 20 * attack::cores_for(&FULL_FLOOD) as u64;
    FULL_FLOOD.map(|full| Stream { rate: full.rate * twentieths / needed, ..full })
}

/// Revokes the key, and times how long a new player can still open `name`.
fn revoke(
    stage: &Stage,
    players: &Players<Client>,
    name: &Name,
    context: &Context,
) -> Result<Duration> {
    let started = Instant::now();
    stage.cluster.run(&["key", "revoke", &stage.key.to_string()])?;
    context.block_on(async {
        loop {
            match players(0)?.open(name).await {
                Err(Error::Revoked(_)) => return Ok(started.elapsed()),
                Err(other) => bail!("expected to hear that the key is revoked, but: {other}"),
                Ok(_) => ensure!(
                    started.elapsed() < ridgeline_proof::limits::REVOCATION_WINDOW,
                    "{name} is still served"
                ),
            }
        }
    })
}
