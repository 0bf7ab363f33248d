//! A launch from start to end. Every machine takes each step, for the hosts that it has.

use std::path::{Component, Path};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use ridgeline_proof::Time;
use ridgeline_traffic::cores;

use crate::cast::Cast;
use crate::child::{Queued, all_at_once};
use crate::game::{self, Files};
use crate::limits::{CLOCK_SET_WITHIN, STEP_TIME_MAX};
use crate::net::{Net, Trunk};
use crate::nodes::{self, Node};
use crate::options::Args;
use crate::players::Players;
use crate::record::{Record, Served, Shipping};
use crate::shape::Shape;
use crate::site::{Folders, Programs, Site};
use crate::steps::Steps;
use crate::studio::{MOVE_TAKES_HOLD, Studio};
use crate::table::{Findings, Table};
use crate::{faults, mirror, nginx};

/// Runs `ridgeline lab launch`. Of several machines, only the first gets the table.
pub fn run(args: &Args) -> Result<Option<Table>> {
    let cast = Cast::new(Shape::of(&args.shape)?);
    ensure!(
        args.peer.is_none() || cast.shape.mirror_percent.is_none(),
        "--peer has no use for a mirror"
    );
    nodes::parse_settings(&args.settings)?;
    let programs = Programs::find(args)?;
    ensure!(
        rustix::process::geteuid().is_root(),
        "a launch needs root, for its network namespaces"
    );
    rlimit::increase_nofile_limit(u64::MAX)?;
    let Some(mut steps) = Steps::join(args, &cast)? else { return Ok(None) };

    let processors: Vec<_> = steps.roster.members.iter().map(|it| it.processors).collect();
    let places = cast.place(&processors);
    let me = steps.me;
    let trunk = steps.open_trunk(args);
    let site = steps.take("laying links", || {
        let hosts: Vec<_> = cast.hosts.iter().filter(|host| places[host.index] == me).collect();
        let folders = Folders::make(args, &cast, &hosts)?;
        let net = Net::open(&cast, &places, me, trunk?)?;
        Ok(Site { args, cast: &cast, net, hosts, programs, folders })
    })?;
    steps.take("setting clocks", || site.net.trunk().map_or(Ok(()), wait_for_the_time))?;

    let (record, shipping) = match args.peer {
        Some(_) => (through_nginx(&mut steps, &site)?, None),
        None => through_ridgeline(&mut steps, &site, &places)?,
    };
    let records = steps.team.gather(record, STEP_TIME_MAX)?;
    if !steps.team.leads() {
        return Ok(None);
    }
    let records = steps.roster.members.iter().map(|member| member.place).zip(records).collect();
    if let Some(logs) = &args.logs {
        std::fs::write(logs.join("records.json"), serde_json::to_vec(&records)?)?;
    }
    Ok(Some(Table::of(&Findings { cast: &cast, peer: args.peer, records, shipping })))
}

fn wait_for_the_time(trunk: &Trunk) -> Result<()> {
    let deadline = Time::now() + CLOCK_SET_WITHIN;
    while !trunk.knows_the_time() {
        ensure!(Time::now() < deadline, "the first machine does not answer by UDP");
        sleep(Duration::from_millis(50));
    }
    Ok(())
}

fn through_nginx(steps: &mut Steps, site: &Site) -> Result<Record> {
    let servers = steps.take("starting nginx", || nginx::start(site))?;
    let start = steps.set_start(site)?;
    let mut record = steps.launch(site, start, || Ok(()))?.0;
    for (host, server) in &servers {
        let mut served = Served::default();
        for pid in server.pids()? {
            served.processor_seconds += cores::time_used(pid)?.as_secs_f64();
            served.queued_seconds += Queued::of(pid).seconds();
        }
        record.servers.insert(host.index, served);
    }
    Ok(record)
}

fn through_ridgeline(
    steps: &mut Steps,
    site: &Site,
    places: &[usize],
) -> Result<(Record, Option<Shipping>)> {
    let studio = Studio::of(site);
    let machines = steps.roster.members.len();
    let kits = steps.take("making the overlay", || {
        studio.as_ref().map_or(Ok(Vec::new()), |studio| studio.issue(places, machines))
    })?;
    let kit = steps.team.deal(Duration::ZERO, |member| kits[member].clone())?;
    let nodes =
        steps.take("starting nodes", || unpack(site, &kit).and_then(|()| nodes::start(site)))?;

    let by_studio =
        |work: &dyn Fn(&Studio) -> Result<Duration>| studio.as_ref().map(work).transpose();
    let newest = site.cast.game.newest();
    for version in 0..newest {
        steps.take(&format!("publishing version {version}"), || {
            by_studio(&|studio| studio.publish(version).and_then(|_| studio.move_channel(version)))
        })?;
        sleep(MOVE_TAKES_HOLD);
        steps.take("installing it", || Players::of(site).install(version))?;
    }
    let has_mirror = site.cast.shape.mirror_percent.is_some();
    let add_mirror = || {
        let caches = mirror::start(site)?;
        by_studio(&|studio| studio.add_mirror()).map(|_| caches)
    };
    let _caches = has_mirror.then(|| steps.take("adding the mirror", add_mirror)).transpose()?;
    let published = steps.take("publishing the patch", || by_studio(&|it| it.publish(newest)))?;
    let entries = steps.take("reading the nodes", || {
        // The publish has then reached every relay, and is not taken for the move.
        sleep(MOVE_TAKES_HOLD);
        all_at_once(&nodes, |node| Ok((node, node.entries())))
    })?;
    let began = Time::now();
    let listen = |(node, entries): &(&Node, _)| {
        let heard_of_move = node.hears_of_move(*entries, began);
        Ok(Served { heard_of_move, ..node.totals()? })
    };
    let (moved, before) = steps.take("moving the channel", || {
        thread::scope(|scope| {
            let heard = scope.spawn(|| all_at_once(&entries, listen));
            let moved = by_studio(&|studio| studio.move_channel(newest))?;
            Ok((moved, heard.join().expect("listening does not panic")?))
        })
    })?;

    if site.cast.shape.is_mirror_warm {
        sleep(MOVE_TAKES_HOLD);
        steps.take("warming the mirror", || by_studio(&|studio| studio.warm_mirror()))?;
    }

    let start = steps.set_start(site)?;
    let (mut record, blows) =
        steps.launch(site, start, || faults::strike_all(site, &nodes, start))?;
    let after = all_at_once(&nodes, Node::totals)?;
    for (((node, before), after), blow) in nodes.iter().zip(before).zip(after).zip(blows) {
        let served = Served {
            processor_seconds: after.processor_seconds - before.processor_seconds,
            queued_seconds: (after.queued_seconds - before.queued_seconds).max(0.0),
            turned_away: (after.turned_away - before.turned_away).max(0.0),
            heard_of_move: before.heard_of_move,
            fault: blow.fault,
            flood_rate: blow.flood_rate,
            died: after.died,
        };
        record.servers.insert(node.host.index, served);
    }
    let shipping = published.zip(moved).map(|(published, moved)| Shipping {
        publish_seconds: published.as_secs_f64(),
        move_seconds: moved.as_secs_f64(),
    });
    Ok((record, shipping))
}

fn unpack(site: &Site, kit: &Files) -> Result<()> {
    for path in kit.keys() {
        let is_within = Path::new(path).components().all(|it| matches!(it, Component::Normal(_)));
        ensure!(is_within, "the overlay has a file outside its folder: {path:?}");
    }
    game::write(site.folders.scratch(), kit)
}
