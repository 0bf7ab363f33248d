//! A retire that a fence has overtaken gets time to be signed again. Many servers may be publishing into
//! its folder, and their fences could otherwise void every try.

use std::collections::HashMap;

use parking_lot::Mutex;
use ridgeline_proof::Label;
use tokio::time::{Instant, sleep_until};

use crate::limits::RIGHT_OF_WAY_TIME;

/// Until when the fences of each publisher's publishes wait.
#[derive(Default)]
pub(super) struct RightOfWay(Mutex<HashMap<Label, Instant>>);

impl RightOfWay {
    pub(super) fn give(&self, publisher: Label) {
        let now = Instant::now();
        let mut ends = self.0.lock();
        ends.retain(|_, end| *end > now);
        ends.insert(publisher, now + RIGHT_OF_WAY_TIME);
    }

    /// Waits only once, so retires cannot starve a publish either.
    pub(super) async fn respect(&self, publisher: &Label) {
        let end = self.0.lock().get(publisher).copied();
        if let Some(end) = end {
            sleep_until(end).await;
        }
    }
}
