//! One worker's direct reads of the disk cache, which one thread starts and checks in batches.
//!
//! Waking a thread for a read, and again when it has ended, costs more than a short read does. So while
//! several are under way, the thread sleeps for a fixed time and nobody wakes it. A lone read is not delayed.
//! The thread is one of the worker's readers, and goes back to them when it has nothing to do.

use std::collections::VecDeque;
use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::Time;
use tokio::task::spawn_blocking;

use super::aio::{Read, Reads};
use super::{Begun, Order};
use crate::Claim;
use crate::disk::Pages;
use crate::limits::{BATCH_BYTES, BATCH_EVERY};
use crate::store::check_read;

#[derive(Default)]
pub(crate) struct Batches(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    waiting: VecDeque<(Order, Pages)>,
    thread: Thread,
}

#[derive(Default)]
enum Thread {
    #[default]
    NeverRun,
    /// It has left the kernel's context for the next one.
    Idle(Box<Reads<Begun>>),
    Running,
    /// The kernel gave it no context.
    Refused,
}

impl Batches {
    /// Has the `pages` of `order` read.
    pub(super) fn add(&self, order: Order, pages: Pages) {
        let mut state = self.0.lock();
        if matches!(state.thread, Thread::Refused) {
            return order.give_to_thread();
        }
        state.waiting.push_back((order, pages));
        let reads = match std::mem::replace(&mut state.thread, Thread::Running) {
            Thread::Running => return,
            Thread::Idle(reads) => Some(reads),
            Thread::NeverRun | Thread::Refused => None,
        };
        let state = self.0.clone();
        spawn_blocking(move || match reads.map_or_else(|| Reads::new().map(Box::new), Ok) {
            Ok(reads) => run(&state, reads),
            Err(error) => give_up(&state, &error),
        });
    }
}

fn give_up(state: &Mutex<State>, error: &std::io::Error) {
    static NOTICE: Once = Once::new();
    NOTICE.call_once(|| {
        tracing::warn!(
            "each read of the disk cache takes a thread, since io_setup failed: {error}"
        );
    });
    let mut state = state.lock();
    state.thread = Thread::Refused;
    state.waiting.drain(..).for_each(|(order, _)| order.give_to_thread());
}

fn run(state: &Mutex<State>, mut reads: Box<Reads<Begun>>) {
    let mut ended = Vec::new();
    loop {
        // The disk works on the next batch while this one is checked.
        let refused = reads.begin(|| next(state));
        for Read { claim, with, .. } in refused {
            with.finish_on_thread(claim);
        }
        for (Read { claim, pages, with }, is_whole) in ended.drain(..) {
            match is_whole {
                true => check(claim, &pages, with),
                // That thread tries the other ways to read, and reports what is wrong.
                false => with.finish_on_thread(claim),
            }
        }
        if reads.count() == 0 {
            let mut state = state.lock();
            if state.waiting.is_empty() {
                state.thread = Thread::Idle(reads);
                return;
            }
        } else if reads.count() > 1 && reads.bytes() < BATCH_BYTES {
            std::thread::sleep(BATCH_EVERY);
            ended = reads.collect(Duration::ZERO);
        } else {
            ended = reads.collect(BATCH_EVERY);
        }
    }
}

/// The oldest order that is still wanted.
fn next(state: &Mutex<State>) -> Option<Read<Begun>> {
    loop {
        let (order, pages) = state.lock().waiting.pop_front()?;
        if let Some((claim, with)) = order.begin() {
            return Some(Read { claim, pages, with });
        }
    }
}

fn check(mut claim: Claim, pages: &Pages, begun: Begun) {
    let (store, relay) = (&*begun.errand.store, &begun.errand.relay);
    let is_sound =
        check_read((store, &relay.macs), &mut claim, (Time::now(), pages.bytes), &relay.metrics);
    relay.metrics.disk_batched_reads.inc();
    if is_sound && !claim.is_done() { begun.finish_on_thread(claim) } else { begun.end(claim) }
}
