//! Takes cores' reports of what edges have served, and answers for their sums.

use std::fmt::Write;
use std::sync::Arc;
use std::time::SystemTime;

use ridgeline_control::limits::REPORT_TURNS;
use ridgeline_control::{Link, within};
use ridgeline_durable::blocking;
use ridgeline_proof::{Label, Member, Role, codec};
use ridgeline_registry_client::Total;
use ridgeline_registry_client::limits::TOTALS_MAX;
use ridgeline_wire::served::{Item, NumberedReport, Report};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::limits::{SERVED_NAMES_SHOWN, SERVED_PAUSE, SERVED_TIDY_PAUSE, TRANSFER_TIMEOUT};
use crate::metrics::DropReason;
use crate::node::Node;

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// All the links of one core carry one report at a time, and all cores share a few `threads`.
pub(super) async fn take(
    node: &Arc<Node>,
    threads: &Semaphore,
    peer: &Member,
    mut link: Link,
) -> Result<(), DropReason> {
    loop {
        link.next_length().await?;
        let _alone = link.allowance().take_turns(REPORT_TURNS).await?;
        if peer.role != Role::Core || !node.state.ledger().tables.admits(peer) {
            return Err(DropReason::NotAdmitted);
        }
        let frame = link.meter().while_moving(TRANSFER_TIMEOUT, link.recv_bytes()).await?;
        let add = async |is_current| {
            let (node, core, frame) = (node.clone(), peer.id.clone(), frame.clone());
            let _thread = threads.acquire().await;
            blocking(move || add(&node, &core, &frame, is_current)).await
        };
        let mut added = add(false).await;
        // The core keeps the report until this replica has caught up with its names.
        if matches!(added, Err(DropReason::Starting)) && node.read_current().await.is_ok() {
            added = add(true).await;
        }
        let answered = match added {
            Ok(reply) => {
                within(TRANSFER_TIMEOUT, link.send_bytes(&reply)).await.map_err(Into::into)
            }
            Err(failure) => Err(failure),
        };
        sleep(SERVED_PAUSE).await;
        answered?;
    }
}

/// Gives the encoded reply. Unless the state `is_current`, a name that it lacks counts as starting.
fn add(node: &Node, core: &Label, frame: &[u8], is_current: bool) -> Result<Vec<u8>, DropReason> {
    let NumberedReport(Report(mut rows), stretch) =
        codec::decode(frame).or(Err(DropReason::Malformed))?;
    let failed = |error| {
        tracing::warn!("cannot record what was served: {error}");
        DropReason::Stopping
    };
    let all = rows.len();
    rows.retain(|(publisher, ..)| node.state.ledger().account(publisher).is_ok());
    let mut knows_all = rows.len() == all;
    // An edge that lies can add no row but for a name that was published.
    for (publisher, item, _) in &mut rows {
        if let Item::Release(name) | Item::File(name) = &item
            && (name.publisher() != *publisher
                || !node.state.read(|_, names| names.mentions(name)).map_err(failed)?)
        {
            (*item, knows_all) = (Item::Other, false);
        }
    }
    if !knows_all && !is_current {
        return Err(DropReason::Starting);
    }
    let counted = node.served.add(unix_seconds(), core, stretch, &rows).map_err(failed)?;
    if !rows.is_empty() {
        node.served_changed.notify_one();
    }
    Ok(codec::encode(&counted))
}

/// Saves the sums as they change, and keeps the gauges of the last day current.
pub(super) async fn keep(node: Arc<Node>) {
    loop {
        let changed = tokio::time::timeout(SERVED_TIDY_PAUSE * 30, node.served_changed.notified());
        let reader = node.clone();
        let last_day =
            blocking(move || reader.served.totals(None, unix_seconds().saturating_sub(86_400)));
        show(&node, &last_day.await.unwrap_or_default());
        if changed.await.is_ok() {
            let node = node.clone();
            if let Err(error) = blocking(move || node.served.tidy(unix_seconds())).await {
                tracing::warn!("cannot save what was served: {error}");
            }
            sleep(SERVED_TIDY_PAUSE).await;
        }
    }
}

fn show(node: &Node, totals: &[Total]) {
    let (bytes, downloads) = (&node.metrics.served_bytes, &node.metrics.served_downloads);
    bytes.clear();
    downloads.clear();
    let (named, publishers): (Vec<_>, Vec<_>) = totals.iter().partition(|it| it.name.is_some());
    for total in publishers.into_iter().chain(named.into_iter().take(SERVED_NAMES_SHOWN)) {
        let name = total.name.as_ref().map_or(String::new(), |name| escaped(name.as_str()));
        let labels = [("publisher", total.publisher.to_string()), ("name", name)];
        bytes.get_or_create(&labels).set(total.bytes as i64);
        downloads.get_or_create(&labels).set(total.downloads.round() as i64);
    }
}

/// Percent-encodes whatever could end a label.
fn escaped(name: &str) -> String {
    let mut text = String::new();
    for byte in name.bytes() {
        match byte.is_ascii_alphanumeric() || b"/-_.".contains(&byte) {
            true => text.push(byte.into()),
            false => _ = write!(text, "%{byte:02X}"),
        }
    }
    text
}

/// This replica's own sums: every publisher's, and the largest names'.
pub(super) async fn totals(
    node: &Arc<Node>,
    only: Option<Label>,
    since: u64,
) -> Option<Vec<Total>> {
    let node = node.clone();
    let read = move || node.served.totals(only.as_ref().map(Label::as_str), since);
    let (mut totals, mut names) = (blocking(read).await.ok()?, 0);
    totals.retain(|total| {
        names += usize::from(total.name.is_some());
        total.name.is_none() || names <= TOTALS_MAX
    });
    Some(totals)
}
