//! Names with two retentions, so that each lasting one has a gap on either side. One replica and one
//! origin are enough for that.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_config::Config;
use ridgeline_control::Identity;
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_publisher::{Item, Publisher};
use ridgeline_registry_client::RegistryClient;
use ridgeline_traffic::library::PUBLISHER;
use tokio::runtime::Runtime;
use walkdir::WalkDir;

use super::filling::{Filling, NAMES_PER_CALL, PATIENCE};
use super::{Report, content, name, read_back, spread, start};

const FILE_BYTES: usize = 8;

/// The edge has settled once it has not rewritten its catalogue for this long.
const SETTLED_AFTER: Duration = Duration::from_secs(40);

/// The same for one that has nothing to drop.
const CAUGHT_UP_AFTER: Duration = Duration::from_secs(10);

/// Which of the names are published.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Published {
    All,
    OnlyLasting,
}

/// The second plan is for a cluster that gets only the names that stay, to see what those need.
pub(super) fn run(filling: Filling, plans: [Plan; 2], report: &mut Report) -> Result<()> {
    let [churned, lasting] = plans.map(|mut plan| {
        plan.registries = 1;
        plan.origins = 1;
        start(plan)
    });
    let churned = churned?;
    let lasting = lasting?;
    let runtime = Runtime::new()?;
    let times = runtime.block_on(churn(filling, Published::All, churned.config()))?;
    let names = filling.names.min(times.len() as u64 * NAMES_PER_CALL);
    report.add("published", "names", [names as f64]);
    report.add("a publish of 4,000: median, p99, longest", "ms", spread(times));
    std::thread::scope(|scope| {
        let settling = scope.spawn(|| wait_until_settled(&churned, SETTLED_AFTER));
        let as_many = Filling { names, seconds: u64::MAX };
        runtime.block_on(churn(as_many, Published::OnlyLasting, lasting.config()))?;
        wait_until_settled(&lasting, CAUGHT_UP_AFTER)?;
        settling.join().expect("it does not panic")
    })?;
    let disks = [edge_megabytes(&churned)?, edge_megabytes(&lasting)?];
    report.add("the edge's disk; that with only the lasting names", "MB", disks);
    report.add("the ratio", "times", [disks[0] / disks[1]]);
    report.add("the edge's memory", "MB", [churned.metrics("edge-0")?.sum("resident_bytes") / 1e6]);
    let sample = (0..names).step_by(4).step_by(997);
    runtime.block_on(read_back(churned.config(), sample, FILE_BYTES))
}

fn edge_megabytes(cluster: &Cluster) -> Result<f64> {
    let files = WalkDir::new(&cluster.node("edge-0")?.data_dir).into_iter().flatten();
    let blocks: u64 =
        files.flat_map(|file| std::fs::metadata(file.path())).map(|file| file.blocks()).sum();
    Ok(blocks as f64 * 512e-6)
}

/// Gives the time of each publish.
async fn churn(filling: Filling, published: Published, config: &Config) -> Result<Vec<Duration>> {
    let publisher = Publisher::connect_within(config, &PUBLISHER.parse()?, PATIENCE).await?;
    let operator =
        RegistryClient::new(Identity::operator(config.root_key()?), config.registries()?.to_vec());
    let stays = |file: &u64| file.is_multiple_of(4);
    let call = async |files: Range<u64>| {
        let files = files.filter(|file| stays(file) || published == Published::All);
        let items = files.clone().map(|file| Item::bytes(name(file), content(file, FILE_BYTES)));
        let began = Instant::now();
        publisher.publish(items.collect()).await?;
        let took = began.elapsed();
        let ending = Vec::from_iter(files.filter(|file| !stays(file)).map(name));
        operator.purge(&ending).await?;
        Ok(took)
    };
    let calls = stream::iter(filling.calls()).map(call);
    calls.buffer_unordered(4).try_collect().await
}

fn wait_until_settled(cluster: &Cluster, still_for: Duration) -> Result<()> {
    let mut rewrites = 0.0;
    let mut changed = Instant::now();
    while changed.elapsed() < still_for {
        let metrics = cluster.metrics("edge-0")?;
        let now = metrics.sum("follower_compactions_total");
        if now != rewrites || metrics.sum("follower_catalogue_lag") > NAMES_PER_CALL as f64 {
            rewrites = now;
            changed = Instant::now();
        }
        sleep(Duration::from_secs(1));
    }
    Ok(())
}
