//! A publish, a move and a revocation, each on links that are open already. Every node and the studio are one
//! round trip from every other.

use std::time::{Duration, Instant};

use anyhow::Result;
use ridgeline_control::Identity;
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_proof::{Name, Revocation};
use ridgeline_publisher::{Item, Publisher};
use ridgeline_registry_client::RegistryClient;
use ridgeline_traffic::library::PUBLISHER;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use super::{Report, content, name, read_back, spread, start};
use crate::link::world::World;

const FILE_BYTES: usize = 1000;

/// Lets the witnesses that were not waited for finish, so that each change finds the overlay at rest.
const REST: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub(super) struct Args {
    /// The round trip
    #[arg(long, value_name = "MS", default_value_t = 0)]
    round_trip: u64,
    /// The changes of each kind that are timed, after one that opens the links
    #[arg(long, value_name = "N", default_value_t = 20)]
    count: u64,
}

pub(super) fn run(args: &Args, plan: Plan, report: &mut Report) -> Result<()> {
    let round_trip = Duration::from_millis(args.round_trip);
    let world = World::enter(0.0, move |_, _| round_trip)?;
    world.lay(&plan)?;
    let cluster = start(plan)?;
    let mut keys = Vec::new();
    for _ in 0..=args.count {
        let added =
            cluster.run(&["key", "add", PUBLISHER, "--folder", &format!("/{PUBLISHER}/other")])?;
        keys.push(serde_json::from_value(added["key_id"].clone())?);
    }
    let runtime = Runtime::new()?;
    let times = runtime.block_on(make_changes(&cluster, keys, REST + 2 * round_trip))?;
    for (what, times) in ["a publish", "a move", "a revocation"].into_iter().zip(times) {
        report.add(format!("{what}: median, p99, longest"), "ms", spread(times[1..].to_vec()));
    }
    runtime.block_on(read_back(cluster.config(), 0..=args.count, FILE_BYTES))
}

async fn make_changes(
    cluster: &Cluster,
    keys: Vec<ridgeline_proof::KeyId>,
    rest: Duration,
) -> Result<[Vec<Duration>; 3]> {
    let config = cluster.config();
    let channel: Name = format!("/{PUBLISHER}/stable").parse()?;
    let publisher = Publisher::connect_for(config, &channel, Duration::from_secs(60)).await?;
    let root = config.root_key()?;
    let operator =
        RegistryClient::new(Identity::operator(root.clone()), config.registries()?.to_vec());
    let operator = operator.with_seating(config.seating()?);
    let [mut publishes, mut moves, mut revocations] = [const { Vec::new() }; 3];
    for (number, key) in (0..).zip(keys) {
        let item = Item::bytes(name(number), content(number, FILE_BYTES));
        publishes.push(timed(rest, publisher.publish(vec![item])).await?);
        moves.push(
            timed(rest, publisher.registry().move_channel(channel.clone(), name(number))).await?,
        );
        revocations.push(timed(rest, operator.revoke(root.sign(&Revocation { key }))).await?);
    }
    Ok([publishes, moves, revocations])
}

async fn timed<T, E>(
    rest: Duration,
    change: impl Future<Output = Result<T, E>>,
) -> Result<Duration, E> {
    sleep(rest).await;
    let began = Instant::now();
    change.await.map(|_| began.elapsed())
}
