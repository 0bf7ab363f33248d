//! How the machines of a launch keep in step.
//!
//! Each runs the same steps, which its own command line decides. They exchange only data: who has
//! joined, the overlay's files, times and results. The first leads, and has a connection from each
//! other. Every wait has an end. A machine alone is a leader with nobody to wait for.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::limits::{CROSSING_TIME, GREETING_TIME, MESSAGE_BYTES_MAX, SILENCE_MAX, SPARE_WAIT};
use crate::options::Machines;

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// What a machine brings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// Its place in the list of machines.
    pub place: usize,
    pub processors: usize,
    /// How fast each of those is, in any unit.
    pub speed: f64,
}

/// Who takes part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    /// Drawn anew for each launch.
    pub launch: u64,
    /// The leader is first. A machine is known by its place here.
    pub members: Vec<Offer>,
}

pub enum Team {
    /// With a link to each other member, until that is lost.
    Leader(Vec<Result<TcpStream, String>>),
    Follower(TcpStream),
}

impl Team {
    /// Machines join only if they have the same `terms`.
    pub fn join(machines: &Machines, terms: &str, offer: Offer) -> Result<(Self, Roster)> {
        let Machines { addresses, port, .. } = machines;
        if let Some(public) = addresses.iter().find(|&&address| !is_private(address)) {
            bail!("{public} is not a private address, and the machines do not prove who they are");
        }
        let count = addresses.len().max(1);
        ensure!(offer.place < count, "--place must be less than {count}, the number of machines");
        ensure!(
            machines.spare < count,
            "--spare must be less than {count}, the number of machines"
        );
        let patience = Duration::from_secs(machines.join_within as u64);
        if offer.place == 0 {
            let mut joined = admit(machines, terms, Instant::now() + patience)?;
            joined.sort_by(|a, b| b.0.speed.total_cmp(&a.0.speed));
            let mut spare = joined.split_off(joined.len().min(count - 1 - machines.spare));
            joined.sort_by_key(|(offer, _)| offer.place);
            let members = [offer].into_iter().chain(joined.iter().map(|it| it.0.clone())).collect();
            let roster = Roster { launch: fastrand::u64(..), members };
            for (_, link) in joined.iter_mut().chain(&mut spare) {
                // One that is gone is missed at the next step.
                let _ = send(link, &roster);
            }
            return Ok((Self::Leader(joined.into_iter().map(|it| Ok(it.1)).collect()), roster));
        }
        // The leader may still be busy with a launch that this machine was left out of.
        let deadline = Instant::now() + 10 * patience;
        let leader = SocketAddr::new(addresses[0], *port);
        loop {
            let attempt = call(addresses[offer.place], leader).and_then(|mut link| {
                send(&mut link, &(terms, &offer))?;
                let roster = receive(&mut link, Instant::now() + patience + CROSSING_TIME)?;
                Ok((Self::Follower(link), roster))
            });
            match attempt {
                Err(_) if Instant::now() < deadline => sleep(RETRY_PAUSE),
                outcome => {
                    let advice = "is the same command running there?";
                    return outcome.with_context(|| format!("cannot join {leader}: {advice}"));
                }
            }
        }
    }

    pub fn leads(&self) -> bool {
        matches!(self, Self::Leader(_))
    }

    /// Gives the leader each member's value, or why it has none after `within`. Others get nothing.
    pub fn gather<T>(&mut self, own: T, within: Duration) -> Result<Vec<Result<T, String>>>
    where
        T: Serialize + DeserializeOwned + Send,
    {
        let links = match self {
            Self::Follower(leader) => {
                return send(leader, &own)
                    .map(|()| Vec::new())
                    .context("the first machine is lost");
            }
            Self::Leader(links) => links,
        };
        let deadline = Instant::now() + within;
        let others = on_each(links, |_, link| receive(link, deadline));
        Ok([Ok(own)].into_iter().chain(others).collect())
    }

    /// Gives each member what the leader makes for it, which may take the leader `within`.
    pub fn deal<T>(&mut self, within: Duration, make: impl Fn(usize) -> T + Sync) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
    {
        match self {
            Self::Follower(leader) => receive(leader, Instant::now() + within + CROSSING_TIME)
                .context("the first machine is lost, or has given up"),
            Self::Leader(links) => {
                on_each(links, |member, link| send(link, &make(member)));
                Ok(make(0))
            }
        }
    }

    /// Waits until every member has ended a step that takes `within` at most. It fails on all if
    /// it has failed on any.
    pub fn agree<T>(&mut self, roster: &Roster, own: Result<T>, within: Duration) -> Result<T> {
        let said = own.as_ref().map(drop).map_err(|error| format!("{error:#}"));
        let all = self.gather(said, within + CROSSING_TIME)?;
        let complaints = roster.members.iter().zip(all).filter_map(|(member, said)| {
            Some(format!("machine {}: {}", member.place, said.flatten().err()?))
        });
        let complaints: Vec<_> = complaints.take(3).collect();
        let complaints = self.deal(2 * within + CROSSING_TIME, |_| complaints.clone());
        let own = own?;
        let complaints = complaints?;
        ensure!(complaints.is_empty(), "{}", complaints.join("; "));
        Ok(own)
    }
}

fn is_private(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => address.is_private() || address.is_loopback(),
        IpAddr::V6(address) => address.is_unique_local() || address.is_loopback(),
    }
}

/// Takes calls until all the other machines have joined, or until the deadline.
fn admit(
    machines: &Machines,
    terms: &str,
    mut deadline: Instant,
) -> Result<Vec<(Offer, TcpStream)>> {
    let mut joined: Vec<(Offer, TcpStream)> = Vec::new();
    let [own, others @ ..] = &machines.addresses[..] else { return Ok(joined) };
    let address = SocketAddr::new(*own, machines.port);
    let listener = TcpListener::bind(address).with_context(|| format!("cannot bind {address}"))?;
    SockRef::from(&listener).listen(others.len().max(128) as i32)?;
    listener.set_nonblocking(true)?;
    while joined.len() < others.len() && Instant::now() < deadline {
        if joined.len() + machines.spare >= others.len() {
            deadline = deadline.min(Instant::now() + SPARE_WAIT);
        }
        let Ok((mut link, caller)) = listener.accept() else {
            sleep(RETRY_PAUSE / 10);
            continue;
        };
        if !others.contains(&caller.ip()) || prepare(&link).is_err() {
            continue;
        }
        let greeting = receive::<(String, Offer)>(&mut link, Instant::now() + GREETING_TIME);
        let Ok((theirs, offer)) = greeting else { continue };
        let is_in_its_place =
            offer.place > 0 && machines.addresses.get(offer.place) == Some(&caller.ip());
        if theirs == terms && is_in_its_place {
            joined.retain(|(earlier, _)| earlier.place != offer.place);
            joined.push((offer, link));
        }
    }
    Ok(joined)
}

fn call(from: IpAddr, leader: SocketAddr) -> Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(leader), Type::STREAM, None)?;
    socket.bind(&SocketAddr::new(from, 0).into())?;
    socket.connect_timeout(&leader.into(), GREETING_TIME)?;
    let link = socket.into();
    prepare(&link)?;
    Ok(link)
}

fn prepare(link: &TcpStream) -> io::Result<()> {
    link.set_nodelay(true)?;
    link.set_write_timeout(Some(CROSSING_TIME))?;
    let probes = TcpKeepalive::new().with_time(SILENCE_MAX / 6).with_interval(SILENCE_MAX / 6);
    SockRef::from(link).set_tcp_keepalive(&probes)?;
    SockRef::from(link).set_tcp_user_timeout(Some(SILENCE_MAX))
}

/// Works on all links at once, so that none waits for a silent one. A link that fails is closed.
fn on_each<T: Send>(
    links: &mut [Result<TcpStream, String>],
    work: impl Fn(usize, &mut TcpStream) -> Result<T> + Sync,
) -> Vec<Result<T, String>> {
    let one = |member, link: &mut Result<TcpStream, String>| {
        let stream = link.as_mut().map_err(|why| why.clone())?;
        let outcome = work(member, stream).map_err(|error| format!("it is lost: {error:#}"));
        outcome.inspect_err(|why| *link = Err(why.clone()))
    };
    thread::scope(|scope| {
        let spawn = |(member, link)| scope.spawn(move || one(member, link));
        let threads: Vec<_> = (1..).zip(links).map(spawn).collect();
        threads.into_iter().map(|it| it.join().expect("the work does not panic")).collect()
    })
}

fn send(link: &mut TcpStream, message: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(message)?;
    link.write_all(&u32::try_from(bytes.len())?.to_be_bytes())?;
    Ok(link.write_all(&bytes)?)
}

fn receive<T: DeserializeOwned>(link: &mut TcpStream, deadline: Instant) -> Result<T> {
    let mut length = [0; 4];
    fill(link, &mut length, deadline)?;
    let length = u32::from_be_bytes(length) as usize;
    ensure!(length <= MESSAGE_BYTES_MAX, "a message of {length} bytes is too long");
    let mut bytes = vec![0; length];
    fill(link, &mut bytes, deadline)?;
    Ok(postcard::from_bytes(&bytes)?)
}

fn fill(link: &mut TcpStream, mut room: &mut [u8], deadline: Instant) -> Result<()> {
    while !room.is_empty() {
        let left = deadline.checked_duration_since(Instant::now()).filter(|left| !left.is_zero());
        link.set_read_timeout(Some(left.ok_or_else(|| anyhow!("it did not answer in time"))?))?;
        match link.read(room) {
            Ok(0) => bail!("it closed the connection"),
            Ok(length) => room = &mut room[length..],
            Err(error) => match error.kind() {
                io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted => {}
                _ => return Err(error.into()),
            },
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_secs(60);

    /// Has those of four machines that are `present` join and `act`. A later one is slower.
    fn team<T: Send>(
        present: &[usize],
        spare: usize,
        act: impl Fn(usize, Team, Roster) -> T + Sync,
    ) -> Vec<T> {
        // Addresses of this test's own, so that no other can take the port.
        let [a, b] = [fastrand::u8(100..), fastrand::u8(..)];
        let addresses = (1..=4).map(|last| IpAddr::from([127, a, b, last])).collect();
        let machines = Machines { addresses, place: None, port: 7390, join_within: 60, spare };
        let one = |place: usize| {
            let offer = Offer { place, processors: 2, speed: -(place as f64) };
            let (team, roster) = Team::join(&machines, "terms", offer).unwrap();
            act(place, team, roster)
        };
        thread::scope(|scope| {
            let threads: Vec<_> = present.iter().map(|&it| scope.spawn(move || one(it))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    fn places(_: usize, _: Team, roster: Roster) -> Vec<usize> {
        roster.members.iter().map(|member| member.place).collect()
    }

    #[test]
    fn spare_machines_are_the_absent_and_then_the_slowest() {
        assert_eq!(team(&[0, 1, 2, 3], 1, places), [[0, 1, 2]; 4]);
        assert_eq!(team(&[0, 2, 3], 1, places), [[0, 2, 3]; 3]);
    }

    #[test]
    fn a_step_that_fails_on_one_machine_fails_on_all_with_its_cause() {
        let outcomes = team(&[0, 1, 2, 3], 0, |place, mut team, roster| {
            let own = if place == 2 { Err(anyhow!("no room")) } else { Ok(()) };
            team.agree(&roster, own, STEP).unwrap_err().to_string()
        });
        let told = "machine 2: no room";
        assert_eq!(outcomes, [told, told, "no room", told]);
    }

    #[test]
    fn the_leader_keeps_the_others_results_when_a_machine_is_lost() {
        let gathered = team(&[0, 1, 2, 3], 0, |place, mut team, _| {
            let dealt = team.deal(STEP, |member| 10 * member).unwrap();
            if place == 1 { Vec::new() } else { team.gather(dealt, STEP).unwrap() }
        });
        let lost = Err("it is lost: it closed the connection".to_owned());
        assert_eq!(gathered[0], [Ok(0), lost, Ok(20), Ok(30)]);
    }

    #[test]
    fn a_public_address_is_refused() {
        let addresses = vec![[127, 0, 0, 1].into(), [192, 0, 2, 1].into()];
        let machines = Machines { addresses, place: None, port: 7390, join_within: 1, spare: 0 };
        let offer = Offer { place: 0, processors: 2, speed: 1.0 };
        let error = Team::join(&machines, "terms", offer).err().unwrap();
        assert!(error.to_string().starts_with("192.0.2.1 is not a private address"), "{error}");
    }
}
