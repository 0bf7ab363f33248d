//! Brings one origin the trees that it lacks, each by the shortest way.
//!
//! | The origin gets | If |
//! |---|---|
//! | The word to fetch the tree from a peer | A peer has the tree, and [that is worth it](Sharing) |
//! | A recipe, and the bytes that it does not make, packed | No such peer has it or is getting it |
//!
//! Whatever fails is [tried again by plainer means](Means), down to all of the tree's bytes as they are.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use ridgeline_control::Meter;
use ridgeline_proof::codec;
use ridgeline_upload::{Refused, Request};
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;

use crate::board::{Probe, Way};
use crate::limits::{
    BOARD_PAUSE, BUILDS_AHEAD_MAX, PULLS_AHEAD_MAX, PULLS_MAX, SENT_BYTES_PER_NAME,
    SHARED_BYTES_MIN, SHARED_MADE_BYTES_MIN,
};
use crate::line::{Line, Part, Receiver, Sender, unless_stalled};
use crate::plan::Plan;
use crate::reading::{Means, Task, frames_of};
use crate::replica::{Event, Failure, Replica};

/// What has become of the trees of one transfer.
struct Queue {
    /// In the order of sending.
    waiting: VecDeque<Task>,
    /// The trees that the origin has yet to store.
    unstored: HashSet<usize>,
    /// Those of them that are left for the next transfer, since they or trees that they need have failed.
    left: Vec<Task>,
    left_trees: HashSet<usize>,
    /// The requests that await their replies.
    unanswered: usize,
    /// Those of them that have a recipe to follow.
    building: usize,
    /// Those that have a tree fetched.
    pulling: usize,
    /// The recipes that pack which have come out right, and wrong.
    packed: (usize, usize),
}

impl Queue {
    fn leave(&mut self, task: Task) {
        self.left_trees.insert(task.lacking.tree);
        self.left.push(task);
    }

    /// Whether the origin's zstd seems to differ from ours.
    fn packs_otherwise(&self) -> bool {
        matches!(self.packed, (0, 2..))
    }
}

/// A task whose request has been sent.
struct Flight {
    task: Task,
    way: Way,
}

impl Flight {
    fn is_build(&self) -> bool {
        self.way == Way::Send && !self.task.derivation.recipe.steps.is_empty()
    }

    fn is_pull(&self) -> bool {
        matches!(self.way, Way::Pull(_))
    }
}

/// From which of its peers an origin had better fetch a tree than be sent it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sharing {
    /// None, since little is sent and little is made.
    None,
    /// Those of its region, which spares it the work. To others the bytes would have far to go.
    Region,
    /// Any, which spares the publisher's line.
    All,
}

impl Sharing {
    fn of(task: &Task, plan: &Plan) -> Self {
        let names = plan.trees[task.lacking.tree].layout.runs().len() as u32;
        if task.derivation.sent.bytes() + names * SENT_BYTES_PER_NAME >= SHARED_BYTES_MIN {
            Self::All
        } else if task.lacking.need.ranges.bytes() >= SHARED_MADE_BYTES_MIN {
            Self::Region
        } else {
            Self::None
        }
    }
}

/// A request that awaits its reply.
enum Asked {
    Tree(Flight),
    Probe(Probe),
}

struct Transfer<'a> {
    replica: &'a Replica,
    queue: Mutex<Queue>,
    meter: Meter,
    /// What the meter read when the board last heard of it.
    metered: Mutex<u64>,
    moved: Notify,
}

impl Replica {
    /// Returns when each of `tasks` is stored or has failed. Gives back those that are to be tried again.
    pub(crate) async fn transfer(
        &self,
        line: &mut Line,
        tasks: Vec<Task>,
    ) -> Result<Vec<Task>, Failure> {
        let queue = Queue {
            unstored: tasks.iter().map(|task| task.lacking.tree).collect(),
            waiting: tasks.into(),
            left: Vec::new(),
            left_trees: HashSet::new(),
            unanswered: 0,
            building: 0,
            pulling: 0,
            packed: (0, 0),
        };
        let meter = line.meter();
        let metered = Mutex::new(meter.bytes().unwrap_or(0));
        let transfer = Transfer {
            replica: self,
            queue: Mutex::new(queue),
            meter,
            metered,
            moved: Notify::new(),
        };
        let (sender, receiver) = line.halves();
        let (flights, flown) = mpsc::unbounded_channel();
        let both = async {
            tokio::try_join!(biased; transfer.receive(receiver, flown), transfer.send(sender, flights))
        };
        let watched =
            unless_stalled(self.publisher.patience, &transfer.meter, &transfer.moved, both);
        tokio::select! {
            biased;
            outcome = watched => outcome??,
            never = transfer.watch_pace() => match never {},
        };
        Ok(transfer.queue.into_inner().left)
    }
}

impl Transfer<'_> {
    /// Tells the board what the link carries. That also wakes whoever waits for a claim.
    async fn watch_pace(&self) -> std::convert::Infallible {
        loop {
            tokio::time::sleep(BOARD_PAUSE).await;
            let bytes = self.meter.bytes().unwrap_or(0);
            let more = bytes.saturating_sub(std::mem::replace(&mut self.metered.lock(), bytes));
            self.replica.board.send_modify(|board| board.note_moved(more, Instant::now()));
        }
    }

    async fn send(
        &self,
        sender: &mut Sender,
        flights: mpsc::UnboundedSender<Asked>,
    ) -> Result<(), Failure> {
        let mut changes = self.replica.board.subscribe();
        loop {
            changes.mark_unchanged();
            if let Some(flight) = self.next() {
                let (task, way) = (flight.task.clone(), flight.way);
                let _ = flights.send(Asked::Tree(flight));
                self.ask(sender, task, way).await?;
                continue;
            }
            let (is_empty, unanswered) = {
                let queue = self.queue.lock();
                (queue.waiting.is_empty(), queue.unanswered)
            };
            match (is_empty, unanswered) {
                (true, 0) => return Ok(()),
                // It waits for another origin, which is no fault of this one.
                (false, 0) => {
                    self.moved.notify_one();
                    self.probe(sender, &flights).await?;
                }
                _ => {}
            }
            let _ = timeout(BOARD_PAUSE, changes.changed()).await;
        }
    }

    /// Sends a probe, if one is due.
    async fn probe(
        &self,
        sender: &mut Sender,
        flights: &mpsc::UnboundedSender<Asked>,
    ) -> Result<(), Failure> {
        let mut probe = None;
        self.replica.board.send_if_modified(|board| {
            probe = board.begin_probe(Instant::now());
            false
        });
        let Some(probe) = probe else { return Ok(()) };
        self.queue.lock().unanswered += 1;
        let _ = flights.send(Asked::Probe(probe));
        let ballast = Part::Bytes(codec::encode(&Request::Ballast(vec![0; probe.bytes])));
        Ok(sender.send(&ballast, true).await?)
    }

    /// Takes the first task that can go now.
    fn next(&self) -> Option<Flight> {
        let Replica { board, number, plan, group, origin, .. } = self.replica;
        let queue = &mut *self.queue.lock();
        let mut at = 0;
        while let Some(task) = queue.waiting.get(at) {
            let is_futile = queue.packs_otherwise() && task.derivation.recipe.packs();
            if is_futile || task.derivation.after.iter().any(|tree| queue.left_trees.contains(tree))
            {
                let task = queue.waiting.remove(at)?;
                queue.leave(if is_futile { task.failed(plan) } else { task });
                continue;
            }
            let mut chosen = None;
            // Nobody waits to hear of a claim.
            board.send_if_modified(|board| {
                let (tree, now) = (task.lacking.tree, Instant::now());
                let sharing = Sharing::of(task, plan);
                let is_shared = sharing != Sharing::None;
                let helps =
                    |other: usize| sharing == Sharing::All || group[other].region == origin.region;
                let may_pull =
                    is_shared && task.lacking.means != Means::Raw && task.pulls < PULLS_MAX;
                let way =
                    if may_pull { board.way_among(*number, helps, tree, now) } else { Way::Send };
                let is_ready = match way {
                    Way::Send if task.derivation.recipe.steps.is_empty() => true,
                    Way::Send => {
                        queue.building < BUILDS_AHEAD_MAX
                            && !task.derivation.after.iter().any(|it| queue.unstored.contains(it))
                    }
                    Way::Pull(_) => queue.pulling < PULLS_AHEAD_MAX,
                    Way::Wait => false,
                };
                if is_ready && is_shared && way == Way::Send {
                    board.claim(*number, tree, now);
                }
                chosen = is_ready.then_some(way);
                false
            });
            if let Some(way) = chosen {
                let flight = Flight { task: queue.waiting.remove(at)?, way };
                queue.unanswered += 1;
                queue.building += usize::from(flight.is_build());
                queue.pulling += usize::from(flight.is_pull());
                return Some(flight);
            }
            at += 1;
        }
        None
    }

    async fn ask(&self, sender: &mut Sender, task: Task, way: Way) -> Result<(), Failure> {
        let Replica { plan, group, board, report, .. } = self.replica;
        if let Way::Pull(holder) = way {
            let bytes = u64::from(task.lacking.need.ranges.bytes()) * PULLS_AHEAD_MAX as u64;
            let (root, from) = (plan.trees[task.lacking.tree].root, group[holder].id.clone());
            let pull = Request::Pull { root, from, time_max: board.borrow().time_to_pull(bytes) };
            return Ok(sender.send(&Part::of(&pull), true).await?);
        }
        let mut frames = frames_of(Arc::clone(plan), task);
        while let Some(frame) = frames.recv().await {
            let (frame, last) = frame.map_err(Failure::Fatal)?;
            sender.send(&frame, last).await?;
            self.moved.notify_one();
            if let Part::Bytes(bytes) = frame {
                report(Event::Sent(bytes.len() as u64));
            }
        }
        Ok(())
    }

    async fn receive(
        &self,
        receiver: &mut Receiver,
        mut flown: mpsc::UnboundedReceiver<Asked>,
    ) -> Result<(), Failure> {
        let Replica { board, number, plan, origin, report, .. } = self.replica;
        while let Some(asked) = flown.recv().await {
            let flight = match asked {
                Asked::Tree(flight) => flight,
                Asked::Probe(probe) => {
                    receiver.reply(&self.moved).await??;
                    self.queue.lock().unanswered -= 1;
                    board.send_modify(|board| board.end_probe(*number, probe, Instant::now()));
                    continue;
                }
            };
            let [builds, pulls] = [flight.is_build(), flight.is_pull()].map(usize::from);
            let Flight { mut task, way } = flight;
            let tree = task.lacking.tree;
            let is_stored = match receiver.reply(&self.moved).await? {
                Ok(_) => true,
                Err(Refused::Lacking(_)) if way != Way::Send || task.has_plainer_means(plan) => {
                    false
                }
                Err(refused) => return Err(refused.into()),
            };
            let queue = &mut *self.queue.lock();
            queue.unanswered -= 1;
            queue.building -= builds;
            queue.pulling -= pulls;
            if way == Way::Send && task.derivation.recipe.packs() {
                *if is_stored { &mut queue.packed.0 } else { &mut queue.packed.1 } += 1;
            }
            board.send_modify(|board| {
                board.settle(*number, tree, is_stored);
                if let (Way::Pull(holder), false) = (way, is_stored) {
                    board.note_failure(*number, holder, Instant::now());
                }
            });
            if is_stored {
                queue.unstored.remove(&tree);
                report(Event::Lacked(task.derivation.sent.bytes().into()));
                self.replica.note_stored([tree]);
                continue;
            }
            tracing::debug!(origin = %origin.id, tree, ?way, means = ?task.lacking.means, "a tree is tried again");
            if way == Way::Send {
                queue.leave(task.failed(plan));
            } else {
                task.pulls += 1;
                queue.waiting.push_front(task);
            }
        }
        Ok(())
    }
}
