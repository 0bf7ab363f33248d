//! Kills or freezes the leader of five replicas, with 400 ms and 2% loss between any two nodes, and
//! prints how old each edge's lease gets. It lapses at 8 s. It needs root.
//!
//! `cargo run --release -p ridgeline-bench --example far_failover -- PROGRAM [FAULTS]`

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ridgeline_bench::link::world::World;
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_proof::Role;

/// Long enough for an election, and for time-outs to settle after a return.
const WATCH: Duration = Duration::from_secs(12);

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let program = std::path::absolute(arguments.next().context("name the program")?)?;
    let faults = arguments.next().map_or(Ok(10), |it| it.parse())?;
    let world = World::enter(2.0, |_, _| Duration::from_millis(400))?;
    let scratch = tempfile::tempdir()?;
    let mut plan = Plan::new(&program, scratch.path().join("cluster"));
    (plan.registries, plan.origins, plan.cores, plan.edges) = (5, 1, 2, 3);
    world.lay(&plan)?;
    let mut cluster = Cluster::start(plan)?;
    for fault in 0..faults {
        let calm = oldest_leases(&cluster);
        let leads =
            |id: &String| cluster.metrics(id).is_ok_and(|it| it.sum("registry_leader") > 0.0);
        let leader = ids(&cluster, Role::Registry).into_iter().find(leads).context("no leader")?;
        let how = ["killed", "frozen"][fault % 2];
        if how == "killed" {
            cluster.kill(&leader)?
        } else {
            cluster.pause(&leader)?
        }
        println!("before: {calm:.1?} s; leader {how}: {:.1?} s", oldest_leases(&cluster));
        cluster.restart(&leader)?;
        cluster.wait_until_healthy(&leader)?;
    }
    Ok(())
}

fn ids(cluster: &Cluster, role: Role) -> Vec<String> {
    cluster.nodes().iter().filter(|it| it.role == role).map(|it| it.id.to_string()).collect()
}

/// The greatest age of each edge's lease over the next [`WATCH`].
fn oldest_leases(cluster: &Cluster) -> Vec<f64> {
    let oldest = |edge: String| {
        let (began, mut oldest) = (Instant::now(), 0_f64);
        while began.elapsed() < WATCH {
            let age = cluster.metrics(&edge).map(|it| it.sum("follower_lease_age_seconds"));
            oldest = oldest.max(age.unwrap_or_default());
            sleep(Duration::from_millis(50));
        }
        oldest
    };
    std::thread::scope(|scope| {
        let edges = ids(cluster, Role::Edge).into_iter();
        let threads = Vec::from_iter(edges.map(|edge| scope.spawn(|| oldest(edge))));
        threads.into_iter().map(|it| it.join().expect("it does not panic")).collect()
    })
}
