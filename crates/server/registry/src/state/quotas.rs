//! How full each publisher's quotas are, for an alert before any is.

use std::convert::Infallible;
use std::sync::Arc;

use ridgeline_metrics::{QuotaGauges, set_quota};
use ridgeline_registry_client::Quota;
use ridgeline_registry_client::limits::QUOTA_GAUGE_PAUSE;

use super::State;

/// Keeps the gauges current.
pub(crate) async fn watch_quotas(state: Arc<State>, gauges: QuotaGauges) -> Infallible {
    loop {
        let ledger = state.ledger();
        let channels = Quota::count_channels(&ledger.tables);
        for quota in Quota::tightest(&ledger.tables) {
            let channels = channels.get(&quota.publisher).copied().unwrap_or(0);
            for (what, percent) in
                quota.used_in_registry(&ledger.balance(&quota.publisher), channels)
            {
                set_quota(&gauges, quota.publisher.as_str(), what, percent);
            }
        }
        tokio::time::sleep(QUOTA_GAUGE_PAUSE).await;
    }
}
