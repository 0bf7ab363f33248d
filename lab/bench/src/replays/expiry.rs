//! An expiry's passes among millions of names.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_traffic::library::PUBLISHER;
use tokio::runtime::Runtime;

use super::filling::{Filling, PATIENCE};
use super::volume::fill;
use super::{Report, start};

const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
const FEW: u64 = 100;

pub(super) fn run(filling: Filling, mut plan: Plan, report: &mut Report) -> Result<()> {
    plan.patience = PATIENCE;
    let cluster = start(plan)?;
    let quota = (2 * filling.names + FEW).to_string();
    cluster.run(&["publisher", "set", PUBLISHER, "--quota-names", &quota])?;
    let names = Runtime::new()?.block_on(fill(filling, false, cluster.config()))?;
    report.add("published", "names", [names as f64]);

    let young = format!("/{PUBLISHER}/replays");
    let figures = first_pass(&cluster, &young, "30d")?;
    report.add("a pass that finds them all too young: ms, reads", "", figures);

    // Every entry is old enough for this one, and the leader has yet to read any.
    let few = tempfile::tempdir()?;
    (0..FEW).try_for_each(|at| std::fs::write(few.path().join(at.to_string()), at.to_string()))?;
    let folder = format!("/{PUBLISHER}/few");
    let path = few.path().to_string_lossy();
    cluster.run(&["publish", "--each", "--unchanged-for", "0", &path, &folder])?;
    sleep(Duration::from_secs(5));
    let figures = first_pass(&cluster, &folder, "1s")?;
    report.add("the first of a folder of 100 old names beside them: ms, reads", "", figures);
    let began = Instant::now();
    let held = || cluster.run(&["ls", &folder, "--held"]).ok()?["names"].as_array().map(Vec::len);
    while held() != Some(FEW as usize) {
        ensure!(began.elapsed() < PATIENCE, "the old names are never retired");
    }
    Ok(())
}

/// Sets an expiry. Gives the milliseconds and the reads of the passes up to the next look.
fn first_pass(cluster: &Cluster, folder: &str, after: &str) -> Result<[f64; 2]> {
    let totals = || {
        let all = REPLICAS.map(|id| cluster.metrics(id).unwrap_or_default());
        ["passes", "microseconds", "reads"].map(|name| {
            all.iter().map(|it| it.sum(&format!("registry_expiry_{name}_total"))).sum::<f64>()
        })
    };
    let [passes, microseconds, reads] = totals();
    cluster.run(&["expire", folder, "--after", after])?;
    let began = Instant::now();
    while totals()[0] == passes {
        ensure!(began.elapsed() < PATIENCE, "no pass ends");
        sleep(Duration::from_millis(20));
    }
    let now = totals();
    Ok([(now[1] - microseconds) / 1e3, now[2] - reads])
}
