//! Where a client's time goes, for its [`Report`].
//!
//! Many calls run at once, so each moment is counted once: for the network if any call waits for it, and
//! otherwise for the disk if any is storing something.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::Time;

use crate::limits::REPORTED_STALL;
use crate::{Client, Report};

/// What a call is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// It waits for an edge or a cache.
    Waiting,
    /// It saves a file or works on an install, and may wait for the network meanwhile.
    Storing,
    /// It waits for a rate limit.
    Limited,
}

#[derive(Debug, Default)]
pub(crate) struct Timesheet {
    /// The calls that are at each [`Activity`].
    calls: [usize; 3],
    counted_until: Option<Time>,
    first_call: Option<Time>,
    /// The time on the network when something last verified.
    network_at_progress: Duration,
    /// Only its times are filled in.
    totals: Report,
}

impl Timesheet {
    fn advance(&mut self, now: Time) {
        let since = self.counted_until.unwrap_or(now);
        self.counted_until = Some(now.max(since));
        let is_any = |activity: Activity| self.calls[activity as usize] > 0;
        if is_any(Activity::Waiting) {
            self.totals.network_time += now - since;
        } else if is_any(Activity::Storing) && !is_any(Activity::Limited) {
            self.totals.disk_time += now - since;
        }
    }

    fn begin(&mut self, now: Time, activity: Activity) {
        self.advance(now);
        self.first_call.get_or_insert(now);
        self.calls[activity as usize] += 1;
    }

    fn end(&mut self, now: Time, activity: Activity) {
        self.advance(now);
        self.calls[activity as usize] -= 1;
    }

    /// Notes that an answer has come, and ends any stall.
    pub fn note_answer(&mut self, now: Time) {
        let stalled = self.totals.stalled;
        self.totals = self.read(now);
        if self.totals.stalled > stalled {
            tracing::debug!("a stall of {:?} is over", self.totals.stalled - stalled);
        }
        self.network_at_progress = self.totals.network_time;
    }

    /// The same for a verified segment.
    pub fn note_segment(&mut self, now: Time) {
        self.note_answer(now);
        self.totals.first_byte = self.totals.first_byte.or(self.first_call.map(|call| now - call));
    }

    /// The times so far, with a stall that has yet to end.
    pub fn read(&mut self, now: Time) -> Report {
        self.advance(now);
        let mut report = self.totals.clone();
        let silence = report.network_time - self.network_at_progress;
        if silence >= REPORTED_STALL && report.first_byte.is_some() {
            report.stalls += 1;
            report.stalled += silence;
        }
        report
    }

    /// Begins a new report.
    pub fn clear(&mut self, now: Time) {
        let first_call = Some(now).filter(|_| self.calls != [0; 3]);
        *self = Self { calls: self.calls, counted_until: Some(now), first_call, ..Self::default() };
    }
}

/// Counts a call as being at some [`Activity`], until it is dropped.
#[derive(Debug)]
pub struct Timer(Arc<Mutex<Timesheet>>, Activity);

impl Timer {
    pub(crate) fn start(sheet: &Arc<Mutex<Timesheet>>, now: Time, activity: Activity) -> Self {
        sheet.lock().begin(now, activity);
        Self(sheet.clone(), activity)
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        self.0.lock().end(Time::now(), self.1);
    }
}

impl Client {
    /// Has [`Client::report`] count the time of a caller that stores what it reads. Saves and installs
    /// do this themselves.
    pub fn time(&self, activity: Activity) -> Timer {
        Timer::start(&self.0.timesheet, Time::now(), activity)
    }
}

#[cfg(test)]
mod tests {
    use super::Activity::{Limited, Storing, Waiting};
    use super::*;

    #[test]
    fn each_moment_counts_once_and_only_waiting_for_the_network_is_a_stall() {
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let sheet = &mut Timesheet::default();
        sheet.begin(at(0), Storing);
        sheet.begin(at(0), Waiting);
        sheet.begin(at(1), Waiting);
        sheet.note_segment(at(2));
        sheet.end(at(2), Waiting);
        sheet.note_segment(at(5));
        sheet.end(at(5), Waiting);
        sheet.begin(at(15), Limited);
        sheet.end(at(30), Limited);
        sheet.begin(at(30), Waiting);
        sheet.note_segment(at(30));

        let report = sheet.read(at(34));
        let times =
            [report.first_byte.unwrap(), report.network_time, report.disk_time, report.stalled];
        assert_eq!(times.map(|time| time.as_secs()), [2, 9, 10, 7]);
        assert_eq!(report.stalls, 2);
        sheet.clear(at(34));
        assert_eq!(sheet.read(at(34)), Report::default());
    }
}
