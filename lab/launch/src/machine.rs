//! The steps of a launch. Every machine takes them all, for the hosts that it has.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Component, Path};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use ridgeline_proof::Time;
use ridgeline_traffic::cores;

use crate::cast::Cast;
use crate::child::all_at_once;
use crate::game::{self, Files};
use crate::gauge::{self, Gauge};
use crate::limit::Limit;
use crate::net::{Net, Trunk};
use crate::nodes::{self, Node};
use crate::options::Args;
use crate::players::Players;
use crate::record::{Played, Record, Served, Shipping};
use crate::shape::Shape;
use crate::site::{Folders, Programs, STEP_TIME_MAX, Site};
use crate::studio::{MOVE_TAKES_HOLD, Studio};
use crate::table::{Findings, Table};
use crate::team::{Offer, Roster, Team};
use crate::{faults, nginx};

/// How long a machine waits to be told the time over the trunk.
const CLOCK_SET_WITHIN: Duration = Duration::from_secs(20);

/// Runs `ridgeline lab launch`. Of several machines, only the first gets the table.
pub fn run(args: &Args) -> Result<Option<Table>> {
    let cast = Cast::new(Shape::of(&args.shape)?);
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
        let used = server.pids()?.into_iter().flat_map(cores::time_used).sum::<Duration>();
        let served = Served { processor_seconds: used.as_secs_f64(), ..Served::default() };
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
    let published = steps.take("publishing the patch", || by_studio(&|it| it.publish(newest)))?;
    let before = steps.take("reading the nodes", || {
        // The publish has then reached every relay, and is not taken for the move.
        sleep(MOVE_TAKES_HOLD);
        all_at_once(&nodes, |node| Ok((node.entries(), node.totals()?)))
    })?;
    let before: BTreeMap<_, _> = nodes.iter().map(|node| node.host.index).zip(before).collect();

    let began = Time::now();
    let listen = |node: &Node| Ok(node.hears_of_move(before[&node.host.index].0, began));
    let (moved, heard) = thread::scope(|scope| {
        let heard = scope.spawn(|| all_at_once(&nodes, listen));
        let moved = steps.take("moving the channel", || by_studio(&|it| it.move_channel(newest)));
        let start = moved.and_then(|moved| Ok((moved, steps.set_start(site)?)));
        let launched = start.and_then(|(moved, start)| {
            Ok((moved, steps.launch(site, start, || strike_all(site, &nodes, start))?))
        });
        (launched, heard.join().expect("listening does not panic"))
    });
    let (moved, (mut record, blows)) = moved?;

    let totals = all_at_once(&nodes, Node::totals)?;
    for (((node, mut served), heard), blow) in nodes.iter().zip(totals).zip(heard?).zip(blows) {
        let earlier = &before[&node.host.index].1;
        served.processor_seconds -= earlier.processor_seconds;
        served.turned_away = (served.turned_away - earlier.turned_away).max(0.0);
        served.heard_of_move = heard;
        if let Some(blow) = blow {
            served.fault = Some(blow.fault);
            served.flood_rate = blow.flood_rate;
        }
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

/// A flood lasts until the limit has passed, and a little longer.
fn strike_all(site: &Site, nodes: &[Node], start: Time) -> Result<Vec<Option<faults::Blow>>> {
    let Some(at) = Limit::of(site.cast).faults_at.map(Duration::from_secs_f64) else {
        return Ok(nodes.iter().map(|_| None).collect());
    };
    let flood_for = (4 * at).max(Duration::from_secs(1));
    all_at_once(nodes, |node| faults::strike(site, node, start + at, flood_for))
}

/// Takes steps together with the other machines.
struct Steps {
    team: Team,
    roster: Roster,
    /// This machine's place in the roster.
    me: usize,
    began: Time,
}

impl Steps {
    /// `None` for a machine that is left out.
    fn join(args: &Args, cast: &Cast) -> Result<Option<Self>> {
        let began = Time::now();
        let Args { peer, launchers, node_programs, via, settings, give_up, machines, .. } = args;
        let version = env!("CARGO_PKG_VERSION");
        let terms = (version, &cast.shape, peer, launchers, node_programs, via, settings, give_up);
        let processors = thread::available_parallelism()?.get();
        let speed = if machines.spare > 0 { gauge::speed(processors)? } else { 0.0 };
        let place = machines.place.unwrap_or(0);
        let offer = Offer { place, processors, speed };
        let (team, roster) = Team::join(machines, &format!("{terms:?}"), offer)?;
        if machines.addresses.len() > 1 {
            say(
                began,
                &format!(
                    "{} of {} machines take part",
                    roster.members.len(),
                    machines.addresses.len()
                ),
            );
        }
        let me = roster.members.iter().position(|member| member.place == place);
        Ok(me.map(|me| Self { team, roster, me, began }))
    }

    fn open_trunk(&self, args: &Args) -> Result<Option<Trunk>> {
        if self.roster.members.len() == 1 {
            return Ok(None);
        }
        let address = |member: &Offer| {
            let address = args.machines.addresses.get(member.place);
            let address = address.ok_or_else(|| anyhow!("the first machine has a longer list"))?;
            Ok(SocketAddr::new(*address, args.machines.port))
        };
        let machines = self.roster.members.iter().map(address).collect::<Result<_>>()?;
        Trunk::open(machines, self.me, self.roster.launch).map(Some)
    }

    /// It returns once every machine has done the work, and fails if any has failed.
    fn take<T>(&mut self, name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
        say(self.began, name);
        self.team.agree(&self.roster, work(), STEP_TIME_MAX)
    }

    /// The time from which players start, by this machine's clock.
    fn set_start(&mut self, site: &Site) -> Result<Time> {
        let own = Time::now() + MOVE_TAKES_HOLD;
        let shared = self.team.deal(Duration::ZERO, |_| own.as_nanos() as i64)?;
        Ok(site.net.trunk().map_or(own, |trunk| trunk.own_time(shared)))
    }

    /// Runs the players, and `meanwhile`. From here on the rest carry on without a lost machine.
    fn launch<T: Send>(
        &mut self,
        site: &Site,
        start: Time,
        meanwhile: impl FnOnce() -> Result<T> + Send,
    ) -> Result<(Record, T)> {
        let limit = Limit::of(site.cast).seconds();
        let give_up = site.args.give_up.map_or(4.0 * limit + 60.0, |seconds| seconds as f64);
        let give_up = Duration::from_secs_f64(give_up);
        say(self.began, &format!("launching, with a limit of {limit:.0} s"));
        site.net.count_from(start);
        let gauge = Gauge::start(start, site.folders.scratch())?;
        let players = Players::of(site);
        let (played, outcome) = thread::scope(|scope| {
            let other = scope.spawn(meanwhile);
            let played = players
                .play(start, give_up)
                .and_then(|played| self.wait_for_all(start + give_up).map(|()| played));
            (played, other.join().expect("the work does not panic"))
        });
        let mut played: BTreeMap<usize, Played> = played?;
        let (traffic, carrying) = site.net.take_counts()?;
        let usage = gauge.finish()?;
        say(self.began, "checking every install");
        players.check(&mut played);
        let record = Record {
            processor: cores::processor()?,
            hosts: site.hosts.iter().map(|host| host.index).collect(),
            usage,
            carrying,
            traffic,
            servers: BTreeMap::new(),
            players: played,
        };
        Ok((record, outcome?))
    }

    /// Keeps this machine's servers and links up until every machine's players have ended.
    fn wait_for_all(&mut self, deadline: Time) -> Result<()> {
        let within = (deadline - Time::now()) + STEP_TIME_MAX / 4;
        self.team.gather((), within)?;
        self.team.deal(within, |_| ())
    }
}

fn say(began: Time, step: &str) {
    let seconds = (Time::now() - began).as_secs_f64();
    // The launch does not depend on its reader.
    let _ = writeln!(std::io::stderr(), "{seconds:5.1} s  {step}");
}
