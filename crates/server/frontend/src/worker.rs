//! One thread's table of connections, from their arrival to the node's shutdown.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::UdpSocket;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ridgeline_proof::Time;
use slab::Slab;
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::sleep;

use crate::connection::Connection;
use crate::datagrams::Port;
use crate::door::{self, Door};
use crate::eviction::{self, Claim, Holder, Loss, Room};
use crate::limits::{EVICTION_SAMPLE, SAMPLES_FOR_A_FIRST_PLACE, SWEEP_EVERY};
use crate::local::Local;
use crate::metrics::Cut;
use crate::protocol::Protocol;
use crate::scheduler::Payer;
use crate::shared::{Handed, Shared};
use crate::{conversation, placement};

struct Entry {
    connection: Rc<Connection>,
    task: AbortHandle,
}

pub(crate) struct Worker {
    local: Rc<Local>,
    table: RefCell<Slab<Entry>>,
    /// The keys of those who last found the table full, as many as it has spare places.
    latecomers: RefCell<VecDeque<usize>>,
}

impl Worker {
    pub fn new(shared: Arc<Shared>, number: usize) -> Rc<Self> {
        let local = Local::new(shared, number);
        Rc::new(Self { local, table: RefCell::default(), latecomers: RefCell::default() })
    }

    /// Serves until `stop_by` names a time, then drains until that time.
    pub async fn run(
        self: Rc<Self>,
        (doors, sockets): (Vec<Door>, Vec<UdpSocket>),
        handed: mpsc::Receiver<Handed>,
        mut stop_by: watch::Receiver<Option<Time>>,
    ) {
        let dealer = self.local.clone();
        spawn_local(async move { dealer.turns.deal().await });
        spawn_local(self.clone().sweep());
        let (data, http): (Vec<_>, Vec<_>) =
            doors.into_iter().partition(|door| matches!(door.protocol, Protocol::Asks));
        let open = |doors: Vec<Door>| {
            Vec::from_iter(doors.into_iter().map(|door| spawn_local(self.clone().accept(door))))
        };
        let http = open(http);
        let mut data = open(data);
        if let Some(key) = self.local.shared.filter.token_key() {
            let ports =
                sockets.into_iter().map(|socket| Port::new(self.local.clone(), socket, key));
            data.extend(ports.map(|port| spawn_local(port.run())));
        }
        let taking = spawn_local(self.clone().take_handed(handed));
        let deadline = stop_by.wait_for(Option::is_some).await.ok().and_then(|deadline| *deadline);

        http.iter().for_each(|task| task.abort());
        // Our own client resumes anywhere. With nowhere else here, it is served as long as HTTP is.
        if self.local.shared.has_successor.load(Relaxed) {
            data.iter().for_each(|task| task.abort());
            self.local.is_closing.set(true);
            // Another worker may still be handing on what it has accepted.
            sleep(SWEEP_EVERY).await;
        }
        self.drain(deadline, |connection| connection.is_http.get()).await;
        data.iter().chain([&taking]).for_each(|task| task.abort());
        self.local.is_closing.set(true);
        self.drain(deadline, |_| true).await;
        for Entry { connection, task } in self.table.take().drain() {
            connection.count_served(Time::now());
            task.abort();
        }
        self.local.report_served();
    }

    /// Waits until the connections that `is_awaited` picks have ended, and closes the idle ones.
    async fn drain(&self, deadline: Option<Time>, is_awaited: impl Fn(&Connection) -> bool) {
        let any_left = || self.table.borrow().iter().any(|(_, it)| is_awaited(&it.connection));
        while Some(Time::now()) < deadline && any_left() {
            sleep(SWEEP_EVERY).await;
            let now = Time::now();
            self.retain(|it| match is_awaited(it) && it.is_idle(now) {
                true => Err(Cut::TimedOut),
                false => Ok(()),
            });
        }
    }

    async fn accept(self: Rc<Self>, door: Door) {
        let hand_over = |stream, peer| self.hand_over((stream, peer, door.protocol.clone()));
        door.keep(&self.local, hand_over).await;
    }

    /// Whichever worker is awake accepts, and may pass the connection to another.
    fn hand_over(self: &Rc<Self>, handed: Handed) {
        let (inboxes, own) = (&self.local.shared.inboxes, self.local.number);
        let connections = |number: usize| inboxes[number].connections.load(Relaxed);
        let receiver = self.local.shared.placement.receiver(&handed.0);
        let chosen = placement::choose(connections, inboxes.len(), receiver, own);
        let other = Some(chosen).filter(|number| *number != own);
        let place = |number: usize| Some((number, inboxes[number].handed.try_reserve().ok()?));
        let (number, place) = other.and_then(place).unzip();
        inboxes[number.unwrap_or(own)].connections.fetch_add(1, Relaxed);
        match place {
            Some(place) => place.send(handed),
            None => self.serve(handed),
        }
    }

    async fn take_handed(self: Rc<Self>, mut inbox: mpsc::Receiver<Handed>) {
        while let Some(handed) = inbox.recv().await {
            self.serve(handed);
        }
    }

    fn count(&self) -> &AtomicUsize {
        &self.local.shared.inboxes[self.local.number].connections
    }

    fn serve(self: &Rc<Self>, (stream, peer, protocol): Handed) {
        let (now, shared) = (Time::now(), &self.local.shared);
        let has_room =
            self.table.borrow().len() < shared.capacity || self.make_room(now, Payer::at(peer));
        let Some(Ok(stream)) = has_room.then(|| tokio::net::TcpStream::from_std(stream)) else {
            self.count().fetch_sub(1, Relaxed);
            return shared.metrics.port(&protocol).cut(Cut::NoRoom);
        };
        let connection = Rc::new(Connection::new(self.local.clone(), stream, peer, &protocol, now));
        if connection.is_http.get() {
            connection.count_as_mirror(now, door::has_mirror_at(&self.local, peer));
        }
        let mut table = self.table.borrow_mut();
        let slot = table.vacant_entry();
        let (key, this, own) = (slot.key(), self.clone(), connection.clone());
        let task = spawn_local(async move {
            let mut serving = pin!(conversation::serve(own.clone(), protocol));
            poll_fn(|cx| own.poll_charged(cx, |cx| serving.as_mut().poll(cx))).await;
            this.table.borrow_mut().remove(key);
            this.count().fetch_sub(1, Relaxed);
        });
        slot.insert(Entry { connection, task: task.abort_handle() });
    }

    /// Finds room in a full table for a connection from `payer`, if a sample of the table has any.
    fn make_room(&self, now: Time, payer: Payer) -> bool {
        let (mut table, shared) = (self.table.borrow_mut(), &self.local.shared);
        let places = shared.capacity + shared.spare_places;
        let holder = |payer| Holder { payer, places: self.local.turns.scheduler().places(payer) };
        let claim = |connection: &Connection| {
            let asker = &connection.asker;
            let is_downloading = connection.is_downloading(now);
            Claim {
                holder: holder(asker.payer()),
                is_debtor: asker.is_debtor(),
                is_downloading,
                loss: if is_downloading { connection.loss() } else { Loss::Nothing },
                content: asker.content(),
                quiet_for: now - connection.sender.last_write(),
            }
        };
        // The table is full, so its keys have few gaps.
        let keys = std::iter::repeat_with(|| fastrand::usize(..places));
        let mut drawn = keys.filter_map(|key| Some((key, claim(&table.get(key)?.connection))));
        let newcomer = holder(payer);
        let samples = if newcomer.places.address == 0 { SAMPLES_FOR_A_FIRST_PLACE } else { 1 };
        let chosen = (0..samples)
            .find_map(|_| eviction::choose(newcomer, drawn.by_ref().take(EVICTION_SAMPLE)));
        let allowed = shared.capacity + newcomer.part_of(shared.spare_places);
        let mut latecomers = self.latecomers.borrow_mut();
        let closed = match chosen {
            None => return false,
            Some(Room::SpareOr(_) | Room::Spare) if table.len() < allowed => None,
            Some(Room::PlaceOf(key) | Room::SpareOr(key)) => Some(key),
            // Taking a latecomer's place would be a way into the half that is kept from it.
            Some(Room::Spare) if table.len() > allowed => return false,
            Some(Room::Spare) => {
                let count = latecomers.len().min(EVICTION_SAMPLE);
                latecomers.rotate_left(count);
                let is_done = |entry: &Entry| claim(&entry.connection).frees_a_spare_place();
                let mut sample = latecomers.iter().take(count);
                let Some(at) = sample.position(|&key| table.get(key).is_some_and(is_done)) else {
                    return false;
                };
                latecomers.remove(at)
            }
        };
        if let Some(key) = closed {
            self.cut(&table.remove(key), Cut::Evicted);
        }
        latecomers.truncate(shared.spare_places - 1);
        latecomers.push_front(table.vacant_key());
        true
    }

    /// A blocked connection makes no write that could notice a revocation, so this looks for it.
    async fn sweep(self: Rc<Self>) {
        loop {
            sleep(SWEEP_EVERY).await;
            let (now, Local { turns, reader, .. }) = (Time::now(), &*self.local);
            turns.tick(now, !reader.backlog().is_zero());
            let expects_loss = self.local.may_lose_players_packets();
            self.retain(|connection| {
                // A reader who has stopped is probed as often, which a bot's is not worth.
                connection.sender.expect_loss(expects_loss && !connection.asker.is_debtor());
                connection.sweep(now)
            });
            self.local.fit_cache(now);
            crate::congestion::set_frugal(self.local.shared.filter.is_receiving_short());
            self.local.report_served();
        }
    }

    fn retain(&self, verdict: impl Fn(&Connection) -> Result<(), Cut>) {
        self.table.borrow_mut().retain(|_, entry| {
            verdict(&entry.connection).inspect_err(|&reason| self.cut(entry, reason)).is_ok()
        });
    }

    /// The task never runs again, so it cannot remove a later entry that has taken its key.
    fn cut(&self, entry: &Entry, reason: Cut) {
        entry.connection.cut(reason);
        entry.task.abort();
        self.count().fetch_sub(1, Relaxed);
    }
}
