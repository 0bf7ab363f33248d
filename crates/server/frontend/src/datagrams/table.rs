//! The sessions of one socket: who gets one, and when each is served.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use foldhash::fast::RandomState;
use parking_lot::Mutex;
use ridgeline_proof::Time;
use ridgeline_wire::Refusal;
use ridgeline_wire::datagram::{HEADER_BYTES, Header, NO_CHALLENGE, Notice};
use ridgeline_wire::frame::ASKS_OPEN_MAX;
use slab::Slab;
use tokio::sync::Notify;

use super::Output;
use super::player::{Next, Player};
use super::prefetch::prefetch;
use super::socket::Route;
use crate::door;
use crate::eviction::{self, Holder, Room};
use crate::limits::{
    DATAGRAM_COST, EVICTION_SAMPLE, LOOKUPS_OPEN_MAX, MUTED_FOR, SWEEP_EVERY, WORKER_ASKS_MAX,
};
use crate::local::Local;
use crate::metrics::Cut;
use crate::scheduler::Payer;

/// The sessions whose turn, fetch or look-up has come. Other threads add to it.
#[derive(Default)]
pub(super) struct Woken {
    keys: Mutex<Vec<usize>>,
    pub notify: Notify,
}

struct SessionWaker {
    key: usize,
    woken: Arc<Woken>,
}

impl Wake for SessionWaker {
    fn wake(self: Arc<Self>) {
        self.woken.keys.lock().push(self.key);
        self.woken.notify.notify_one();
    }
}

struct Entry {
    player: Player,
    waker: Waker,
    /// The earliest of its timers.
    timer: Option<Time>,
}

pub(super) struct Table {
    local: Rc<Local>,
    entries: Slab<Entry>,
    keys: HashMap<SocketAddr, usize, RandomState>,
    /// A timer or a waker may outlive its session. Another is then served for nothing.
    timers: BinaryHeap<Reverse<(Time, usize)>>,
    /// The asks that a session may have open.
    asks_max: usize,
    pub woken: Arc<Woken>,
}

impl Table {
    pub fn new(local: Rc<Local>) -> Self {
        Self {
            local,
            entries: Slab::new(),
            keys: HashMap::default(),
            timers: BinaryHeap::new(),
            asks_max: ASKS_OPEN_MAX,
            woken: Arc::default(),
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.timers.peek().map(|Reverse((time, _))| *time)
    }

    /// Readies the sessions of these peers, which are about to be served.
    pub fn prefetch(&self, peers: impl Iterator<Item = SocketAddr>) {
        let keys = Vec::from_iter(peers.filter_map(|peer| self.keys.get(&peer).copied()));
        for &key in &keys {
            prefetch(&raw const self.entries[key]);
        }
        for &key in &keys {
            self.entries[key].player.prefetch_parts();
        }
    }

    /// Takes requests whose token is true, and answers them.
    pub fn take(&mut self, route: Route, header: Header, body: &[u8], output: &mut Output) {
        let now = output.clock;
        let key = match self.keys.get(&route.peer).copied() {
            Some(key) if self.entries[key].player.id == header.session => key,
            _ if header.challenge != NO_CHALLENGE => {
                return self.dismiss(route, header, Notice::Closed, output);
            }
            earlier => match self.open(now, (route, header.session), body, earlier) {
                Ok(key) => key,
                Err(why) => return self.dismiss(route, header, Notice::TurnedAway(why), output),
            },
        };
        let Entry { player, waker, .. } = &mut self.entries[key];
        let cx = Context::from_waker(waker);
        match player.take(&cx, now, (header, body), self.asks_max) {
            Next::Serve => self.serve(key, output),
            Next::Mute if !player.is_in_line() => {
                self.mute_for_excess(header);
                self.serve(key, output);
            }
            Next::Mute | Next::Ignore => {
                self.mute_for_excess(header);
                output.charge_nobody();
            }
            Next::End(cut) => self.remove(now, key, cut),
        }
    }

    fn mute_for_excess(&self, header: Header) {
        self.local.shared.filter.mute(header.token, MUTED_FOR);
        self.local.shared.metrics.datagrams.excess.inc();
    }

    /// Answers requests that get no session, and so have no account that could be charged.
    fn dismiss(&mut self, route: Route, header: Header, notice: Notice, output: &mut Output) {
        let has_time =
            output.dismissals.take(output.clock, HEADER_BYTES + Notice::ENCODED_BYTES_MAX);
        if has_time {
            output.tell(route, header.session, notice);
        }
        if !has_time || notice == Notice::TurnedAway(Refusal::Busy) {
            self.local.shared.filter.mute(header.token, MUTED_FOR);
        }
        self.local.turns.scheduler_mut().note_overhead(DATAGRAM_COST);
        output.charge_nobody();
    }

    /// Opens a session, in place of the `earlier` one at its address.
    fn open(
        &mut self,
        now: Time,
        (route, id): (Route, u64),
        body: &[u8],
        earlier: Option<usize>,
    ) -> Result<usize, Refusal> {
        let peer = route.peer.ip().to_canonical();
        let admitted = door::admit(&self.local, now, peer).and_then(|()| match earlier {
            Some(_) => Ok(()),
            None => self.make_room(now, Payer::at(peer)),
        });
        if let Err(reason) = admitted {
            self.local.shared.metrics.data_port.cut(reason);
            return Err(Refusal::Busy);
        }
        let mut player = Player::open(self.local.clone(), now, (route, id), body)?;
        if let Some(key) = earlier {
            player.challenges = self.entries[key].player.challenges.for_next_session();
            self.remove(now, key, None);
        }
        let metrics = &self.local.shared.metrics;
        metrics.data_port.accepted.inc();
        metrics.data_port.connections.inc();
        metrics.datagrams.sessions.inc();
        let key = self.entries.vacant_key();
        let waker = Arc::new(SessionWaker { key, woken: self.woken.clone() }).into();
        self.keys.insert(route.peer, key);
        Ok(self.entries.insert(Entry { player, waker, timer: None }))
    }

    /// One that loses its place learns of it from the answer to its next requests.
    fn make_room(&mut self, now: Time, payer: Payer) -> Result<(), Cut> {
        let places = self.local.shared.sessions_max;
        if self.entries.len() < places {
            return Ok(());
        }
        let newcomer = Holder { payer, places: self.local.turns.scheduler().places(payer) };
        let keys = std::iter::repeat_with(|| fastrand::usize(..places)).take(EVICTION_SAMPLE);
        let claims = keys.map(|key| (key, self.entries[key].player.claim(now)));
        match eviction::choose(newcomer, claims) {
            Some(Room::PlaceOf(key) | Room::SpareOr(key)) => {
                self.remove(now, key, Some(Cut::Evicted));
                Ok(())
            }
            Some(Room::Spare) | None => Err(Cut::NoRoom),
        }
    }

    fn remove(&mut self, now: Time, key: usize, cut: Option<Cut>) {
        let Entry { player, .. } = self.entries.remove(key);
        self.keys.remove(&player.route.peer);
        player.finish(now, cut);
        let metrics = &self.local.shared.metrics;
        metrics.data_port.connections.dec();
        metrics.datagrams.sessions.dec();
        if let Some(reason) = cut {
            metrics.data_port.cut(reason);
        }
    }

    fn serve(&mut self, key: usize, output: &mut Output) {
        let Some(Entry { player, waker, timer }) = self.entries.get_mut(key) else { return };
        if let Some(time) = player.serve(&mut Context::from_waker(waker), output.clock, output)
            && timer.is_none_or(|earliest| time < earliest)
        {
            *timer = Some(time);
            self.timers.push(Reverse((time, key)));
        }
    }

    /// Serves the sessions that have been woken, and those whose time has come.
    pub fn serve_due(&mut self, output: &mut Output) {
        let now = output.clock;
        let mut woken = std::mem::take(&mut *self.woken.keys.lock());
        woken.dedup();
        for key in woken {
            self.serve(key, output);
        }
        while let Some(&Reverse((time, key))) = self.timers.peek()
            && time <= now
        {
            self.timers.pop();
            let entry = self.entries.get_mut(key);
            if entry.and_then(|entry| entry.timer.take_if(|timer| *timer == time)).is_some() {
                self.serve(key, output);
            }
        }
    }

    /// Sweeps every session, and gives how many have been heard from since the last sweep.
    pub fn sweep(&mut self, output: &mut Output) -> usize {
        let now = output.clock;
        let mut active = 0;
        let mut asks = 0;
        let mut ended = Vec::new();
        for (key, Entry { player, .. }) in &mut self.entries {
            active += usize::from(now - player.heard_at <= SWEEP_EVERY);
            asks += player.open_asks();
            ended.extend(player.sweep(now, output).err().map(|cut| (key, cut)));
        }
        for (key, cut) in ended {
            self.remove(now, key, cut);
        }
        self.asks_max = if asks > WORKER_ASKS_MAX { LOOKUPS_OPEN_MAX } else { ASKS_OPEN_MAX };
        active
    }

    /// Ends every session, and tells the players.
    pub fn close(&mut self, output: &mut Output) {
        for key in Vec::from_iter(self.keys.values().copied()) {
            let player = &self.entries[key].player;
            output.tell(player.route, player.id, Notice::Closed);
            self.remove(output.clock, key, None);
        }
    }
}
