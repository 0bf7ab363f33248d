//! A story for the transports that an impostor does not speak: players reach an edge only through a
//! forger. Their downloads may fail, and must never be wrong.

use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use fastrand::Rng;
use ridgeline_client::Via;
use ridgeline_config::Edge;
use strum::IntoEnumIterator;
use tokio::net::{TcpListener, UdpSocket};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::clients::load::{CHANNEL, Load};
use crate::clients::player::{Pace, Reader};
use crate::faults::Episode;
use crate::history::{Player, What};
use crate::limits::PUBLISHER_PAUSE;
use crate::rig::forger::{Forger, Forgery, carry_connections, carry_datagrams};
use crate::rig::{DISHONEST_EDGE, Rig};

/// Plays by each transport whose episode is `allowed`, until the load stops.
pub async fn play(rig: &Rig, load: &Load, allowed: &[Episode], mut random: Rng) -> Result<()> {
    let edge = &rig.process_of(DISHONEST_EDGE)?.context("the run lacks its dishonest edge")?;
    let ways = [(Episode::ForgedDatagrams, Via::Direct), (Episode::ForgedHttp, Via::Http)];
    let ways = ways.into_iter().filter(|(episode, _)| allowed.contains(episode));
    let paths = ways.flat_map(|(_, via)| Forgery::iter().map(move |forgery| (via, forgery)));
    let players = paths.map(|path| play_by(path, load, edge, random.fork()));
    futures_util::future::try_join_all(players).await.map(drop)
}

async fn play_by(
    (via, forgery): (Via, Forgery),
    load: &Load,
    edge: &Edge,
    mut random: Rng,
) -> Result<()> {
    let forger = Forger::new(forgery, random.fork());
    // Each player is new, since one that has met a forgery avoids that path.
    while !load.stop.is_cancelled() {
        let datagrams = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let connections = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let mut front = edge.clone();
        (front.udp, front.http) = (datagrams.local_addr()?, connections.local_addr()?);
        let mut path = JoinSet::new();
        path.spawn(carry_datagrams(forger.clone(), datagrams, edge.udp));
        path.spawn(carry_connections(forger.clone(), connections, edge.http));

        let reader = Reader::library_via(&load.scene, Player::Exposed, &[front], Some(via))?;
        reader.read(&load.live_name(), None, Pace::Full).await;
        if let Some(title) = load.scene.pick(&mut random) {
            reader.read(&title.name, None, Pace::Full).await;
        }
        reader.resolve(&load.studio.name_for(CHANNEL)).await;
        load.stop.run_until_cancelled(sleep(PUBLISHER_PAUSE * 4)).await;
    }
    if forger.lock().has_forged {
        load.scene.recorder.note(What::Fault { kind: "forged-path".into(), node: edge.id.clone() });
    }
    Ok(())
}
