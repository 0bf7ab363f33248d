//! `ridgeline up`: a local cluster in the foreground.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, anyhow};
use clap::builder::RangedU64ValueParser;
use ridgeline_config::Config;
use ridgeline_overlay::Operator;
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_proof::Role;
use ridgeline_registry::recovery;
use serde_json::json;

use crate::context::{Context, INTERRUPT_POLL};
use crate::exit::Exit;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster keeps its files [default: the config file's folder, .ridgeline]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Registry replicas [default: 3]
    #[arg(long, value_name = "N", value_parser = count())]
    registries: Option<usize>,
    /// Origin replicas [default: 3]
    #[arg(long, value_name = "N", value_parser = count())]
    origins: Option<usize>,
    /// Core relays [default: 2]
    #[arg(long, value_name = "N", value_parser = count())]
    cores: Option<usize>,
    /// Edge relays [default: 2]
    #[arg(long, value_name = "N", value_parser = count())]
    edges: Option<usize>,
    /// Regions to deal the relays out over, in a new cluster
    #[arg(long, value_name = "N", value_parser = count(), default_value_t = 1)]
    regions: usize,
    /// Workers in each relay
    #[arg(long, value_name = "N", value_parser = count(), default_value_t = 1)]
    threads: usize,
    /// The percentage of packets to lose on every data link. It needs root and `nft`
    #[arg(long, value_name = "PERCENT", value_parser = percent, default_value_t = 0.0)]
    loss: f64,
}

fn count() -> RangedU64ValueParser<usize> {
    (1..=2000).into()
}

fn percent(text: &str) -> Result<f64, String> {
    let percent = text.parse().ok().filter(|percent| (0.0..=100.0).contains(percent));
    percent.ok_or_else(|| "expected a number from 0 to 100".to_owned())
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let (started, interrupted) = (Instant::now(), context.catch_interrupts()?);
    if args.loss > 0.0 && cfg!(not(feature = "lab")) {
        return Err(Exit::Usage.because(anyhow!("--loss needs a build with the feature `lab`")));
    }
    let plan = args.plan(context)?;
    ridgeline_overlay::local::refuse_foreign(&plan.dir)?;
    args.refuse_another_shape(&plan)?;
    vouch_for_only_replica(&plan);
    let mut cluster = Cluster::launch(plan)?;
    #[cfg(feature = "lab")]
    let _loss = ridgeline_traffic::loss::Loss::start(cluster.nodes(), args.loss)?;
    match cluster.wait_until_ready(&interrupted) {
        Err(_) if interrupted() => return Ok(Report::silent()),
        ready => ready?,
    }
    let (config, seconds) = (cluster.config_path(), started.elapsed().as_secs_f64());
    let text = format!(
        "{} nodes are ready after {seconds:.1} s. Ctrl-C stops them.\nConfig: {}",
        cluster.nodes().len(),
        config.display()
    );
    let json = json!({"config": config, "ready_seconds": seconds, "nodes": cluster.nodes()});
    context.output().report(&Report::new(text, json))?;
    while !interrupted() {
        for (id, why) in cluster.reap() {
            tracing::warn!("{id} ended with {why}");
        }
        std::thread::sleep(INTERRUPT_POLL);
    }
    Ok(Report::silent())
}

/// After a reboot, a lone replica cannot tell whether its disk predates other replicas. The
/// cluster's folder can, since it has a record of every node that was ever issued.
fn vouch_for_only_replica(plan: &Plan) {
    // Whatever fails here fails again as the cluster starts, which reports it.
    let Ok(members) = Config::load(&plan.dir.join(Operator::CONFIG)).and_then(|it| it.members())
    else {
        return;
    };
    let replicas: Vec<_> = members.iter().filter(|member| member.role == Role::Registry).collect();
    if let [only] = replicas[..] {
        let data_dir = plan.dir.join("data").join(only.id.as_str());
        let _ = recovery::vouch_for_only_replica(&only.id, &data_dir);
    }
}

impl Args {
    fn plan(&self, context: &Context) -> Result<Plan> {
        let beside_config =
            || context.config_path().with_file_name("").join(".").components().collect();
        let dir = self.dir.clone().unwrap_or_else(beside_config);
        let default = Plan::new(std::env::current_exe()?, dir);
        Ok(Plan {
            registries: self.registries.unwrap_or(default.registries),
            origins: self.origins.unwrap_or(default.origins),
            cores: self.cores.unwrap_or(default.cores),
            edges: self.edges.unwrap_or(default.edges),
            regions: self.regions,
            threads: self.threads,
            ..default
        })
    }

    /// A folder keeps its nodes, so a count that asks for others must not be ignored in silence.
    fn refuse_another_shape(&self, plan: &Plan) -> Result<()> {
        let path = plan.dir.join(Operator::CONFIG);
        if !path.exists() {
            return Ok(());
        }
        let members = ridgeline_config::Config::load(&path)?.members()?;
        for (role, asked) in [
            (Role::Registry, self.registries),
            (Role::Origin, self.origins),
            (Role::Core, self.cores),
            (Role::Edge, self.edges),
        ] {
            let have = members.iter().filter(|member| member.role == role).count();
            if let Some(asked) = asked.filter(|&asked| asked != have) {
                return Err(Exit::Usage.because(anyhow!(
                    "the cluster in {} has {have} {role} nodes, not {asked}: leave the count out, \
                     or give a new --dir",
                    plan.dir.display()
                )));
            }
        }
        Ok(())
    }
}
