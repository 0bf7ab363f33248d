//! One `publish --channel` in an overlay with many members and channels. The members never run.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_control::Identity;
use ridgeline_overlay::local::Cluster;
use ridgeline_proof::{Member, Name, Role, SecretKey};
use ridgeline_publisher::{Item, Publisher};
use ridgeline_registry_client::RegistryClient;
use ridgeline_traffic::library::PUBLISHER;
use tokio::runtime::Runtime;

use super::far::{Path, from_afar};
use super::{Report, content, name, read_back};

const CHANNELS_PER_PUBLISHER: usize = 1000;
const PLAYLIST_BYTES: usize = 500;

#[derive(clap::Args)]
pub(super) struct Args {
    /// Further edges to admit
    #[arg(long, value_name = "N", default_value_t = 6000)]
    members: u32,
    /// Channels of other publishers
    #[arg(long, value_name = "N", default_value_t = 12_000)]
    channels: usize,
}

pub(super) fn run(
    args: &Args,
    cluster: &Cluster,
    scratch: &std::path::Path,
    report: &mut Report,
) -> Result<()> {
    let runtime = Runtime::new()?;
    // One publisher's moves are made one after the other, so all publishers work at once.
    let firsts = (0..args.channels).step_by(CHANNELS_PER_PUBLISHER);
    let mut adding = Vec::new();
    for first in firsts {
        let publisher = format!("video-{first}");
        cluster.add_publisher(&publisher)?;
        adding.push(add_channels(
            cluster,
            publisher,
            CHANNELS_PER_PUBLISHER.min(args.channels - first),
        ));
    }
    runtime.block_on(try_join_all(adding))?;
    runtime.block_on(add_members(cluster, args.members))?;
    let file = scratch.join("playlist");
    std::fs::write(&file, content(0, PLAYLIST_BYTES))?;
    let channel = format!("/{PUBLISHER}/now");
    let publish = || {
        cluster.run(&["publish", &file.to_string_lossy(), name(0).as_str(), "--channel", &channel])
    };
    let (_, fetched) =
        from_afar(cluster, Path { megabits: 1e4, round_trip: Duration::ZERO }, publish)?;
    report.add("from the registry, handshakes included", "kB", [fetched as f64 / 1e3]);
    runtime.block_on(read_back(cluster.config(), 0..1, PLAYLIST_BYTES))
}

async fn add_channels(cluster: &Cluster, publisher: String, count: usize) -> Result<()> {
    let file: Name = format!("/{publisher}/list").parse()?;
    let owner = Publisher::connect(cluster.config(), &file.publisher()).await?;
    owner.publish(vec![Item::bytes(file.clone(), "list")]).await?;
    let point = async |number| {
        let channel = format!("/{publisher}/stream-{number}/now.m3u8").parse()?;
        Ok(owner.registry().move_channel(channel, file.clone()).await?)
    };
    stream::iter(0..count).map(point).buffer_unordered(16).try_collect().await
}

async fn add_members(cluster: &Cluster, count: u32) -> Result<()> {
    let root = cluster.config().root_key()?;
    let registry = RegistryClient::new(
        Identity::operator(root.clone()),
        cluster.config().registries()?.to_vec(),
    );
    let tables = registry.tables().await?;
    let model = tables.serving_as(Role::Edge).next().context("there is no edge")?;
    let admit = async |number: u32| {
        let mut edge = Member {
            id: format!("edge-absent-{number}").parse()?,
            region: "elsewhere".parse()?,
            key: SecretKey::generate().public(),
            ..model.clone()
        };
        let host = Ipv4Addr::from_bits(Ipv4Addr::new(127, 9, 0, 1).to_bits() + number);
        let all = &mut edge.addresses;
        for address in
            [&mut all.control, &mut all.admin].into_iter().chain(&mut all.udp).chain(&mut all.http)
        {
            address.set_ip(host.into());
        }
        Ok(registry.set_member(root.sign(&edge)).await?)
    };
    stream::iter(0..count).map(admit).buffer_unordered(16).try_collect().await
}
