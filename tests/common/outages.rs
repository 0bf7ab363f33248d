//! A game with players, for outages that they must not notice.

use std::ops::{Deref, DerefMut};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use super::{Overlay, noise};

pub const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
pub const ORIGINS: [&str; 3] = ["origin-0", "origin-1", "origin-2"];

/// An overlay whose channel `/studio/stable` has a game.
pub struct Studio(Overlay);

impl Studio {
    /// Ships version 1, which both edges then have cached.
    pub fn on(overlay: Overlay) -> Self {
        let studio = Self(overlay);
        studio.ship(1);
        studio.line("channel set /studio/first /studio/game-1").succeeds();
        ["edge-0", "edge-1"].into_iter().for_each(|edge| studio.play_once(1, edge));
        studio
    }

    /// How long an outage lasts.
    pub fn outage() -> Duration {
        let seconds = env::var("RIDGELINE_OUTAGE_SECONDS");
        Duration::from_secs(seconds.map_or(30, |seconds| seconds.parse().unwrap()))
    }

    pub fn ship(&self, version: u64) {
        fs::create_dir_all(self.path("build")).unwrap();
        fs::write(self.path("build/data"), data(version)).unwrap();
        self.line(&format!(
            "publish build /studio/game-{version} --channel /studio/stable --game game"
        ))
        .succeeds();
    }

    /// One edge gives the channel's `version` to a browser, and to launchers by channel and by name.
    #[track_caller]
    pub fn play_once(&self, version: u64, edge: &str) {
        let (status, body) = self.curl(edge, "/studio/stable/data", &["--location"]);
        assert!(status == 200 && body == data(version), "{edge} says {status}");
        let folder = format!("install-{}", fastrand::u64(..));
        for (source, version) in [("first", 1), ("stable", version)] {
            self.line(&format!("update /studio/{source} {folder} --edge {edge}")).succeeds();
            assert!(fs::read(self.path(&folder).join("data")).unwrap() == data(version));
        }
        self.line(&format!("get /studio/game-{version}/data -o {folder}/copy --edge {edge}"))
            .succeeds();
        fs::remove_dir_all(self.path(&folder)).unwrap();
    }

    /// Players do so at both edges for `span`, and none fails.
    pub fn play(&self, version: u64, span: Duration) {
        let end = Instant::now() + span;
        thread::scope(|scope| {
            for edge in ["edge-0", "edge-1"] {
                scope.spawn(move || {
                    while Instant::now() < end {
                        self.play_once(version, edge);
                        thread::sleep(Duration::from_millis(100));
                    }
                });
            }
        });
    }

    /// Moves the channel to version 2, which no relay has, and kills every replica at once.
    pub fn lose_the_registry_after_a_move(&mut self) {
        self.ship(2);
        REPLICAS.iter().for_each(|id| self.kill(id).unwrap());
        self.play(2, Self::outage());
    }

    /// The longest that a request through the channel waits, in the seconds after `fault`.
    pub fn longest_wait(&self, fault: impl FnOnce()) -> Duration {
        let end = Instant::now() + Duration::from_secs(6);
        let ask = |edge| {
            let mut longest = Duration::ZERO;
            while Instant::now() < end {
                let asked = Instant::now();
                assert_eq!(self.curl(edge, "/studio/stable/data", &["--location"]).0, 200);
                longest = longest.max(asked.elapsed());
            }
            longest
        };
        thread::scope(|scope| {
            let players = ["edge-0", "edge-1"].map(|edge| scope.spawn(move || ask(edge)));
            thread::sleep(Duration::from_secs(1));
            fault();
            players.into_iter().map(|player| player.join().unwrap()).max().unwrap()
        })
    }
}

fn data(version: u64) -> Vec<u8> {
    noise(version, 200_000)
}

impl Deref for Studio {
    type Target = Overlay;

    fn deref(&self) -> &Overlay {
        &self.0
    }
}

impl DerefMut for Studio {
    fn deref_mut(&mut self) -> &mut Overlay {
        &mut self.0
    }
}
