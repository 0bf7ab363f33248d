//! Asks the origins which seating they have stored.

use futures_util::future::join_all;
use ridgeline_control::Identity;
use ridgeline_proof::{Member, SignedSeating};
use ridgeline_upload::{Request, Success};
use tokio::time::timeout;

use crate::limits::QUESTION_TIME_MAX;
use crate::line::Lines;

/// The latest seating of each of these origins that answers and has one. The caller must check them. It
/// takes the `operator`'s identity.
pub async fn stored_seatings(operator: &Identity, origins: &[Member]) -> Vec<SignedSeating> {
    let lines = Lines::default();
    let ask = async |origin: &Member| {
        let mut line = lines.open(operator, origin).await.ok()?;
        match line.call(&Request::Seating, QUESTION_TIME_MAX).await {
            Ok(Success::Seating(seating)) => seating,
            _ => None,
        }
    };
    let answers = join_all(origins.iter().map(|it| timeout(2 * QUESTION_TIME_MAX, ask(it)))).await;
    answers.into_iter().flatten().flatten().collect()
}
