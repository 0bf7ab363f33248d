//! The steps that all machines take together, whichever servers they run.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use ridgeline_proof::Time;
use ridgeline_traffic::cores;

use crate::cast::Cast;
use crate::gauge::{self, Gauge};
use crate::limits::{CROSSING_TIME, STEP_TIME_MAX};
use crate::net::Trunk;
use crate::options::Args;
use crate::players::Players;
use crate::record::{Played, Record};
use crate::roofline::Limit;
use crate::site::Site;
use crate::studio::MOVE_TAKES_HOLD;
use crate::team::{Offer, Roster, Team};

/// Takes steps together with the other machines.
pub struct Steps {
    pub team: Team,
    pub roster: Roster,
    /// This machine's place in the roster.
    pub me: usize,
    began: Time,
}

impl Steps {
    /// `None` for a machine that is left out.
    pub fn join(args: &Args, cast: &Cast) -> Result<Option<Self>> {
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

    pub fn open_trunk(&self, args: &Args) -> Result<Option<Trunk>> {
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
    pub fn take<T>(&mut self, name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
        say(self.began, name);
        self.team.agree(&self.roster, work(), STEP_TIME_MAX)
    }

    /// The time from which players start, by this machine's clock.
    pub fn set_start(&mut self, site: &Site) -> Result<Time> {
        let own = Time::now() + MOVE_TAKES_HOLD;
        let shared = self.team.deal(Duration::ZERO, |_| own.as_nanos() as i64)?;
        Ok(site.net.trunk().map_or(own, |trunk| trunk.own_time(shared)))
    }

    /// Runs the players, and `meanwhile`. From here on the rest carry on without a lost machine.
    pub fn launch<T: Send>(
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
        let within = (deadline - Time::now()) + CROSSING_TIME;
        self.team.gather((), within)?;
        self.team.deal(within, |_| ())
    }
}

fn say(began: Time, step: &str) {
    let seconds = (Time::now() - began).as_secs_f64();
    // The launch does not depend on its reader.
    let _ = writeln!(std::io::stderr(), "{seconds:5.1} s  {step}");
}
