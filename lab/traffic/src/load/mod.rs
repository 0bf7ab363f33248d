//! Many players, each downloading one file after another and checking every byte.

mod tally;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use ridgeline_proof::Name;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, sleep_until};

pub use self::tally::{Ending, Tally, Visit, percentile};
use crate::cores;
use crate::library::Library;
use crate::limits::{FAILURE_PAUSE, FINISH_WITHIN};

/// One player's way of downloading.
pub trait Player: 'static {
    /// Hands each byte of the file that `check` names to it, in order.
    fn download(&mut self, check: &mut Check<'_>) -> impl Future<Output = anyhow::Result<()>>;
}

/// Makes the player with a given number, on the thread that will run it.
pub type Players<P> = Arc<dyn Fn(usize) -> anyhow::Result<P> + Send + Sync>;

/// Which files players ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// By popularity, until they are stopped.
    Popular,
    /// Each file once, between them.
    EachOnce,
    /// The first file, once for each player.
    FirstOnly,
    /// One file by popularity, for each player. Loads with different seeds draw differently.
    OnePopular(u64),
    /// The same, and a new player takes the place of each that leaves, until they are stopped.
    Turnover,
}

/// Times drawn evenly and independently from a span, as the arrivals of strangers are.
pub fn strangers(
    rng: &mut fastrand::Rng,
    count: usize,
    from: Duration,
    span: Duration,
) -> Vec<Duration> {
    (0..count).map(|_| from + span.mul_f64(rng.f64())).collect()
}

/// The error of a download that the server turned away, saying when to try again.
#[derive(Debug)]
pub struct Refused;

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the server is busy")
    }
}

/// Compares one download with the library, and counts the bytes that match.
#[derive(Debug)]
pub struct Check<'a> {
    library: &'a Library,
    counted: &'a Arc<Count>,
    file: usize,
    offset: u64,
    begun: bool,
    /// When the first and the latest bytes came.
    moved: Option<(Instant, Instant)>,
    longest_stall: Duration,
}

impl Check<'_> {
    /// The file to download.
    pub fn name(&self) -> &Name {
        &self.library.names()[self.file]
    }

    /// Where in the file the next bytes belong. A download may start past the file's beginning.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Whether the whole file has come.
    pub fn is_complete(&self) -> bool {
        self.offset == self.library.length(self.file)
    }

    /// Takes the next bytes of the file. Even none show that the server has begun to answer.
    pub fn take(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        self.begun = true;
        if !bytes.is_empty() {
            self.note_progress();
        }
        ensure!(self.library.holds(self.file, self.offset, bytes), WRONG_BYTES);
        self.offset += bytes.len() as u64;
        self.counted.add(bytes.len() as u64);
        Ok(())
    }

    /// For a download that is compared in another thread: the file's number, and the count to add to.
    pub(crate) fn delegate(&self) -> (usize, Arc<Count>) {
        (self.file, self.counted.clone())
    }

    /// That thread has had the first bytes.
    pub(crate) fn note_begun(&mut self, at: Instant) {
        self.begun = true;
        self.moved = Some((at, at));
    }

    /// It has had them all.
    pub(crate) fn note_complete(&mut self) {
        self.offset = self.library.length(self.file);
    }

    /// Ends a wait, and returns when the first wait ended.
    fn note_progress(&mut self) -> Instant {
        let now = Instant::now();
        let (first, latest) = self.moved.unwrap_or((now, now));
        self.longest_stall = self.longest_stall.max(now - latest);
        self.moved = Some((first, now));
        first
    }

    fn into_visit(mut self, player: usize, arrived: Instant, ending: Ending) -> Visit {
        let first_byte = self.note_progress() - arrived;
        let (longest_stall, took) = (self.longest_stall, arrived.elapsed());
        Visit { player, arrived, first_byte, longest_stall, took, ending }
    }
}

/// The cause of failure that voids a load.
pub(crate) const WRONG_BYTES: &str = "the server sent wrong bytes";

/// A running total, on cache lines of its own.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(crate) struct Count(AtomicU64);

impl Count {
    pub fn add(&self, more: u64) {
        self.0.fetch_add(more, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// One player's.
#[derive(Debug, Default)]
struct Counters {
    bytes: Arc<Count>,
    downloads: Count,
}

#[derive(Debug)]
struct Shared {
    library: Arc<Library>,
    order: Order,
    started: Instant,
    next_file: AtomicUsize,
    stop: AtomicBool,
    counters: Vec<Counters>,
}

/// Players at work. Dropping it stops them.
#[derive(Debug)]
pub struct Load {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Tally>>,
}

impl Load {
    /// Starts a player for each of `arrivals`, that long from now, spread over `threads` threads.
    pub fn start<P: Player>(
        library: &Arc<Library>,
        order: Order,
        players: &Players<P>,
        arrivals: &[Duration],
        threads: usize,
    ) -> anyhow::Result<Self> {
        let unpinned = vec![&[][..]; threads];
        Self::start_on(library, order, players, arrivals, &unpinned, |number| number % threads)
    }

    /// The same with a thread for each of `threads`, on the cores that it lists, if any.
    /// `thread_of` says which of them runs the player with a number.
    pub fn start_on<P: Player>(
        library: &Arc<Library>,
        order: Order,
        players: &Players<P>,
        arrivals: &[Duration],
        threads: &[&[usize]],
        thread_of: impl Fn(usize) -> usize,
    ) -> anyhow::Result<Self> {
        let shared = Arc::new(Shared {
            library: library.clone(),
            order,
            started: Instant::now(),
            next_file: AtomicUsize::new(0),
            stop: AtomicBool::new(false),
            counters: arrivals.iter().map(|_| Counters::default()).collect(),
        });
        let mut load = Self { shared, threads: Vec::new() };
        for (index, cores) in threads.iter().enumerate() {
            let all = arrivals.iter().copied().enumerate();
            let own = all.filter(|&(number, _)| thread_of(number) == index).collect();
            let (shared, players) = (load.shared.clone(), players.clone());
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let run = move || LocalSet::new().block_on(&runtime, run_thread(shared, players, own));
            let thread = thread::Builder::new().name("players".into());
            load.threads.push(cores::on(cores, || thread.spawn(run))??);
        }
        Ok(load)
    }

    /// Bytes checked so far.
    pub fn bytes(&self) -> u64 {
        self.shared.counters.iter().map(|own| own.bytes.get()).sum()
    }

    /// The same for each player, with those who took its place.
    pub fn shares(&self) -> Vec<u64> {
        self.shared.counters.iter().map(|own| own.bytes.get()).collect()
    }

    /// Downloads finished so far.
    pub fn downloads(&self) -> u64 {
        self.shared.counters.iter().map(|own| own.downloads.get()).sum()
    }

    /// Whether every player has left.
    pub fn is_over(&self) -> bool {
        self.threads.iter().all(JoinHandle::is_finished)
    }

    /// Starts no more downloads, and lets those under way finish.
    pub fn stop(self) -> anyhow::Result<Tally> {
        self.shared.stop.store(true, Ordering::Relaxed);
        self.wait()
    }

    /// Waits until the players have nothing left to ask for. Wrong bytes void the whole load.
    pub fn wait(mut self) -> anyhow::Result<Tally> {
        let mut tally = Tally::default();
        for thread in std::mem::take(&mut self.threads) {
            tally.absorb(thread.join().map_err(|_| anyhow!("a player panicked"))?);
        }
        ensure!(!tally.failures.contains_key(WRONG_BYTES), WRONG_BYTES);
        Ok(tally)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.stop.store(true, Ordering::Relaxed);
    }
}

async fn run_thread<P: Player>(
    shared: Arc<Shared>,
    players: Players<P>,
    mut arrivals: Vec<(usize, Duration)>,
) -> Tally {
    let mut tasks = JoinSet::new();
    arrivals.sort_by_key(|&(_, arrival)| arrival);
    for (number, arrival) in arrivals {
        let due = shared.started + arrival;
        if due > Instant::now() {
            sleep_until(due.into()).await;
        }
        if shared.stop.load(Ordering::Relaxed) {
            break;
        }
        let (shared, players) = (shared.clone(), players.clone());
        tasks.spawn_local(async move { play(&shared, &players, number, due).await });
    }
    let mut tally = Tally::default();
    tasks.join_all().await.into_iter().for_each(|own| tally.absorb(own));
    tally
}

/// Runs one player, and those who take its place. Their numbers are equal modulo the number of
/// places, so that they have the same kind of line.
async fn play<P: Player>(
    shared: &Shared,
    players: &Players<P>,
    number: usize,
    due: Instant,
) -> Tally {
    let seed = if let Order::OnePopular(seed) = shared.order { seed << 32 } else { 0 };
    let mut rng = fastrand::Rng::with_seed(seed | number as u64);
    let counters = &shared.counters[number];
    let mut tally = Tally { shares: vec![0], ..Tally::default() };
    let mut overdue = std::pin::pin!(shared.overdue());
    let (mut player, mut arrived) = (players(number), Some(due));
    while let Some(file) = shared.next_file(&mut rng, &tally) {
        let started = Instant::now();
        if shared.order == Order::Turnover && arrived.is_none() {
            player = players(number + tally.visits.len() * shared.counters.len());
            arrived = Some(started);
        }
        let (file, from) = match shared.library.cold_place(number, tally.shares[0]) {
            _ if shared.order == Order::EachOnce => (file, 0),
            Some(place) => place,
            None => (file, shared.library.pick_offset(file, &mut rng)),
        };
        let mut check = Check { offset: from, ..shared.check(counters, file) };
        let outcome = match &mut player {
            Err(error) => Some(Err(anyhow!("{error:#}"))),
            Ok(player) => tokio::select! {
                biased;
                outcome = player.download(&mut check) => Some(outcome),
                () = &mut overdue => None,
            },
        };
        tally.shares[0] = counters.bytes.get();
        let (ending, cause) = judge(outcome, &check);
        let visit = arrived.take().map(|arrived| check.into_visit(number, arrived, ending));
        tally.visits.extend(visit);
        if let Some(cause) = cause {
            *tally.failures.entry(cause).or_default() += 1;
            if player.is_err() {
                break;
            }
            sleep(FAILURE_PAUSE).await;
        } else if ending == Ending::Finished {
            tally.finished.push(started.elapsed());
            counters.downloads.add(1);
        } else {
            tally.unfinished.push(started.elapsed());
            break;
        }
    }
    tally
}

/// How a download ended, and the cause if it failed. It has no outcome if it ran out of time.
fn judge(outcome: Option<anyhow::Result<()>>, check: &Check<'_>) -> (Ending, Option<String>) {
    let error = match outcome {
        None => return (Ending::Unfinished, None),
        Some(Ok(())) if check.is_complete() => return (Ending::Finished, None),
        Some(Ok(())) => anyhow!(WRONG_BYTES),
        Some(Err(error)) => error,
    };
    let ending = match (check.begun, error.is::<Refused>()) {
        (true, _) => Ending::Broken,
        (false, true) => Ending::Refused,
        (false, false) => Ending::NeverBegun,
    };
    let cause = format!("{error:#}");
    let is_cold = check.file == check.library.popular_files() && cause != WRONG_BYTES;
    (ending, Some(if is_cold { format!("cold bytes: {cause}") } else { cause }))
}

impl Shared {
    fn next_file(&self, rng: &mut fastrand::Rng, so_far: &Tally) -> Option<usize> {
        let file = match self.order {
            Order::FirstOnly | Order::OnePopular(_) if !so_far.visits.is_empty() => return None,
            Order::FirstOnly => 0,
            Order::Popular | Order::OnePopular(_) | Order::Turnover => self.library.pick(rng),
            Order::EachOnce => self.next_file.fetch_add(1, Ordering::Relaxed),
        };
        (file < self.library.popular_files() && !self.stop.load(Ordering::Relaxed)).then_some(file)
    }

    fn check<'a>(&'a self, counters: &'a Counters, file: usize) -> Check<'a> {
        let (library, counted, longest_stall) = (&*self.library, &counters.bytes, Duration::ZERO);
        Check { library, counted, file, offset: 0, begun: false, moved: None, longest_stall }
    }

    async fn overdue(&self) {
        while !self.stop.load(Ordering::Relaxed) {
            sleep(Duration::from_millis(500)).await;
        }
        sleep(FINISH_WITHIN).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends the same bytes for every file.
    struct Sends(&'static [u8]);

    impl Player for Sends {
        async fn download(&mut self, check: &mut Check<'_>) -> anyhow::Result<()> {
            check.take(self.0)
        }
    }

    fn each_once(length: u64, sent: &'static [u8]) -> anyhow::Result<Tally> {
        let library = Arc::new(Library::new("a", 5, &[length], 1.0));
        let players: Players<Sends> = Arc::new(move |_| Ok(Sends(sent)));
        Load::start(&library, Order::EachOnce, &players, &[Duration::ZERO; 3], 2)?.wait()
    }

    #[test]
    fn wrong_or_missing_bytes_void_the_load() {
        assert_eq!(each_once(0, b"").unwrap().finished.len(), 5);
        assert_eq!(each_once(4, b"fake").unwrap_err().to_string(), WRONG_BYTES);
        assert_eq!(each_once(4, b"").unwrap_err().to_string(), WRONG_BYTES);
    }

    /// Does what its number says.
    struct Scripted(usize);

    impl Player for Scripted {
        async fn download(&mut self, check: &mut Check<'_>) -> anyhow::Result<()> {
            match self.0 {
                0 => Ok(()),
                1 => Err(anyhow!(Refused)),
                2 => Err(anyhow!("no answer")),
                _ => check.take(&[]).and(Err(anyhow!(Refused))),
            }
        }
    }

    #[test]
    fn a_refusal_is_told_from_a_download_that_began_and_failed() {
        let library = Arc::new(Library::new("a", 5, &[0], 1.0));
        let players: Players<Scripted> = Arc::new(|number| Ok(Scripted(number)));
        let arrivals = [0, 1, 2, 3].map(Duration::from_micros);
        let load = Load::start(&library, Order::OnePopular(0), &players, &arrivals, 2).unwrap();
        let mut visits = load.wait().unwrap().visits;
        visits.sort_by_key(|visit| visit.arrived);
        assert_eq!(
            Vec::from_iter(visits.iter().map(|visit| visit.ending)),
            [Ending::Finished, Ending::Refused, Ending::NeverBegun, Ending::Broken]
        );
    }
}
