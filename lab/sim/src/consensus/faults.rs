//! What a seed does to the registry. Faults overlap freely.

use std::time::Duration;

use crate::hosts::{Cut, millis};

/// More than a heartbeat, and less than an entry that holds a name.
pub const NARROW_BYTES: usize = 800;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Cut(Cut),
    Mend(Cut),
    Freeze(usize),
    Thaw(usize),
    Snapshot(usize),
    Crash(usize, Damage),
    Start(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Damage {
    Crash,
    Reboot,
    OldDisk,
    EmptyDisk,
}

/// Steps, each with its delay from now.
pub type Script = Vec<(Duration, Step)>;

/// Draws one fault. `hosts` are the replicas, the leader first. Host `hosts.len()` has the clients.
pub fn draw(hosts: &[usize]) -> (&'static str, Script) {
    let any = hosts[if fastrand::u8(..3) == 0 { 0 } else { fastrand::usize(..hosts.len()) }];
    let other = fastrand::usize(..=hosts.len());
    let (now, end) = (Duration::ZERO, millis(if fastrand::bool() { 1..500 } else { 500..5000 }));
    let crash = |host, damage| [(now, Step::Crash(host, damage)), (end, Step::Start(host))];
    let damages = [Damage::Crash, Damage::Reboot, Damage::OldDisk, Damage::EmptyDisk];
    let damage = damages[fastrand::usize(..damages.len())];
    match fastrand::u8(..12) {
        0 => ("cut-one-way", cut(any, &[other], 0, now, end)),
        1 => ("cut-link", part(any, &[other], now, end)),
        2 => ("cut-off", part(any, hosts, now, end)),
        3 => ("narrow-link", cut(any, &[other], NARROW_BYTES, now, end)),
        4 => ("pause", vec![(now, Step::Freeze(any)), (end, Step::Thaw(any))]),
        5 => ("snapshot", vec![(now, Step::Snapshot(any))]),
        6 => ("crash-all", hosts.iter().flat_map(|&host| crash(host, damage)).collect()),
        7 => ("forgotten-ack", forgotten_acknowledgement(hosts)),
        _ => (damage.into(), crash(any, damage).into()),
    }
}

/// An entry reaches one follower, which loses it. The leader then reaches one other, and no more.
fn forgotten_acknowledgement(hosts: &[usize]) -> Script {
    let [leader, forgetful, late, rest @ ..] = hosts else { unreachable!("there are three") };
    let (now, lost) = (Duration::ZERO, millis(300..1200));
    let widened = lost + millis(1000..3500);
    let end = widened + millis(200..1000);
    [
        cut(*leader, &hosts[2..], NARROW_BYTES, now, widened),
        part(*leader, &[&[*forgetful], rest].concat(), lost, end),
        part(*late, rest, lost, end),
        vec![(lost, Step::Crash(*forgetful, Damage::EmptyDisk)), (lost, Step::Start(*forgetful))],
    ]
    .concat()
}

fn cut(from: usize, to: &[usize], passes: usize, begin: Duration, end: Duration) -> Script {
    let cuts = to.iter().map(|&to| Cut { from, to, passes });
    cuts.flat_map(|cut| [(begin, Step::Cut(cut)), (end, Step::Mend(cut))]).collect()
}

fn part(one: usize, others: &[usize], begin: Duration, end: Duration) -> Script {
    let back = others.iter().flat_map(|&other| cut(other, &[one], 0, begin, end));
    cut(one, others, 0, begin, end).into_iter().chain(back).collect()
}
