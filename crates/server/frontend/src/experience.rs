//! What players experience: how long a download waits for its first content, and how fast it then goes.
//!
//! A download is one HTTP response, or a launcher's asks until it has been idle for a while. An ask costs
//! a comparison, and so does each piece of content. The clock is read once in [`CLOCK_EVERY_BYTES`].

use std::cell::Cell;
use std::time::Duration;

use ridgeline_metrics::{Family, Histogram, Registry, exponential_buckets};
use ridgeline_proof::Time;

/// An ask that comes after so long a silence begins a new download.
const IDLE_TIME: Duration = Duration::from_secs(5);

/// A download that is shorter gives no rate.
const CLOCK_EVERY_BYTES: u64 = 1 << 20;

/// A long download gives a rate this often.
const RATE_EVERY: Duration = Duration::from_secs(5);

/// How a player asks.
#[derive(Clone, Copy, Default)]
pub(crate) enum Transport {
    Udp,
    #[default]
    Tcp,
    Http,
}

/// One histogram for each [`Transport`].
pub(crate) struct Histograms {
    first_byte: [Histogram; 3],
    rate: [Histogram; 3],
}

impl Histograms {
    pub fn register(registry: &mut Registry) -> Self {
        let mut by_transport = |name, help, new: fn() -> Histogram| {
            let family = Family::<[(&str, &str); 1], _>::new_with_constructor(new);
            registry.register(name, help, family.clone());
            ["udp", "tcp", "http"].map(|it| family.get_or_create(&[("transport", it)]).clone())
        };
        Self {
            first_byte: by_transport(
                "first_byte_seconds",
                "From a download's first ask until its first content was sent. Bots are left out",
                || Histogram::new(exponential_buckets(0.0005, 2.0, 16)),
            ),
            rate: by_transport(
                "rate_bytes_per_second",
                "The rate of each download of over 1 MiB, at its end and every 5 s. Bots are left out",
                || Histogram::new(exponential_buckets(31_250.0, 2.0, 17)),
            ),
        }
    }

    pub fn observe(&self, sample: Sample) {
        match sample {
            Sample::FirstByte(by, wait) => self.first_byte[by as usize].observe(wait.as_secs_f64()),
            Sample::Rate(by, rate) => self.rate[by as usize].observe(rate),
        }
    }
}

pub(crate) enum Sample {
    FirstByte(Transport, Duration),
    /// In bytes a second.
    Rate(Transport, f64),
}

/// One session's present download.
#[derive(Default)]
pub(crate) struct Download {
    transport: Cell<Transport>,
    /// When it last asked, or was seen to get content. `None` between downloads.
    active_at: Cell<Option<Time>>,
    /// When it began, until it has had content.
    waiting_since: Cell<Option<Time>>,
    /// The content since the clock was last read.
    untimed: Cell<u64>,
    /// The start and the end of the time that the next rate is for, and the content in it.
    timed: Cell<Option<(Time, Time, u64)>>,
}

impl Download {
    pub fn note_ask(&self, now: Time, transport: Transport) -> Option<Sample> {
        if self.active_at.replace(Some(now)).is_some_and(|last| now - last < IDLE_TIME) {
            return None;
        }
        let rate_of_last = self.take_rate();
        self.transport.set(transport);
        self.waiting_since.set(Some(now));
        self.untimed.set(CLOCK_EVERY_BYTES);
        rate_of_last
    }

    pub fn note_content(&self, bytes: usize, clock: impl FnOnce() -> Time) -> Option<Sample> {
        self.untimed.update(|untimed| untimed + bytes as u64);
        if self.untimed.get() < CLOCK_EVERY_BYTES {
            return None;
        }
        let now = clock();
        let untimed = self.untimed.take();
        self.active_at.set(Some(now));
        if let Some(asked) = self.waiting_since.take() {
            self.timed.set(Some((now, now, 0)));
            return Some(Sample::FirstByte(self.transport.get(), now - asked));
        }
        let (start, _, timed) = self.timed.get()?;
        self.timed.set(Some((start, now, timed + untimed)));
        if now - start < RATE_EVERY {
            return None;
        }
        let rate = self.take_rate();
        self.timed.set(Some((now, now, 0)));
        rate
    }

    pub fn end(&self) -> Option<Sample> {
        self.active_at.set(None);
        self.take_rate()
    }

    fn take_rate(&self) -> Option<Sample> {
        let (start, end, bytes) = self.timed.take().filter(|(start, end, _)| end > start)?;
        Some(Sample::Rate(self.transport.get(), bytes as f64 / (end - start).as_secs_f64()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_download_gives_one_first_byte_and_a_rate_without_its_idle_time() {
        let download = Download::default();
        let mut samples = Vec::new();
        for (start_ms, seconds) in [(0_u64, 7), (60_000, 2)] {
            let at = |ms: u64| Time::ZERO + Duration::from_millis(start_ms + ms);
            for step in 0..=4 * seconds {
                samples.extend(download.note_ask(at(250 * step), Transport::Udp));
                samples.extend(download.note_content(1 << 18, || at(250 * step + 30)));
            }
        }
        samples.extend(download.end());
        let shown = samples.iter().map(|sample| match sample {
            Sample::FirstByte(_, wait) => format!("{wait:?}"),
            Sample::Rate(_, rate) => format!("{} MiB/s", rate / f64::from(1 << 20)),
        });
        assert_eq!(Vec::from_iter(shown), ["30ms", "1 MiB/s", "1 MiB/s", "30ms", "1 MiB/s"]);
    }
}
