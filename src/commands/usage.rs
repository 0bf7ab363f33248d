//! `ridgeline usage`.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Result, anyhow};
use futures_util::future::join_all;
use indicatif::DecimalBytes;
use ridgeline_control::Credential;
use ridgeline_proof::{Label, Role};
use ridgeline_registry_client::limits::TOTALS_PATIENCE;
use ridgeline_registry_client::{Error, Refusal, RegistryClient, Total};
use serde_json::json;

use crate::context::Context;
use crate::listing;
use crate::output::{Report, table};
use crate::registry::{self, failed};

#[derive(clap::Args)]
pub struct Args {
    /// Only this publisher. Without the root key, only your own can be shown
    publisher: Option<Label>,
    /// A UTC time such as "2027-01-05 03:00:00", or a span before now such as 24h [default: all]
    #[arg(long, value_name = "WHEN", value_parser = parse_since)]
    since: Option<SystemTime>,
}

fn parse_since(text: &str) -> Result<SystemTime> {
    listing::parse_time(text, listing::Zone::Optional).ok_or_else(|| {
        anyhow!("expected a time such as 2027-01-05T03:00:00Z, or a span such as 24h")
    })
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let since = args.since.and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
    let totals =
        context.block_on(read(context, args.publisher, since.unwrap_or_default().as_secs()))?;
    let (mut rows, mut publishers) = (Vec::new(), Vec::new());
    let downloads = |total: &Total| (total.downloads * 100.0).round() / 100.0;
    let row = |name, it: &Total| {
        [name, DecimalBytes(it.bytes).to_string(), format!("{:.0}", it.downloads)]
    };
    for all in totals.iter().filter(|it| it.name.is_none()) {
        rows.push(row(all.publisher.to_string(), all));
        let mut releases = Vec::new();
        for total in totals.iter().filter(|it| it.publisher == all.publisher) {
            let Some(name) = &total.name else { continue };
            rows.push(row(format!("  {name}"), total));
            releases
                .push(json!({"name": name, "bytes": total.bytes, "downloads": downloads(total)}));
        }
        publishers.push(json!({
            "name": all.publisher, "bytes": all.bytes, "downloads": downloads(all), "releases": releases,
        }));
    }
    let text = table(["PUBLISHER AND RELEASE", "BYTES", "DOWNLOADS"], rows);
    Ok(Report::new(text, json!({"publishers": publishers})))
}

/// One replica's sums, since the time that was asked for and in all.
struct Figures {
    lately: Vec<Total>,
    ever: Vec<Total>,
}

impl Figures {
    /// Those of `lately` that the replica has dated rightly. If its clock was ahead, it has more there than
    /// most replicas leave room for: all that any has counted, less what they know to be older.
    fn credible(&self, all: &[Self]) -> impl Iterator<Item = &Total> {
        let mut misdated = Vec::new();
        for own in self.lately.iter().filter(|total| total.name.is_none()) {
            let bytes = |totals: &[Total]| {
                let is_same = |it: &&Total| it.name.is_none() && it.publisher == own.publisher;
                totals.iter().find(is_same).map_or(0, |total| total.bytes)
            };
            let older =
                |figures: &Self| bytes(&figures.ever).saturating_sub(bytes(&figures.lately));
            let most = all.iter().map(|other| bytes(&other.ever)).max().unwrap_or(0);
            let objectors = all
                .iter()
                .filter(|other| own.bytes > bytes(&other.lately).max(most - older(other)));
            if objectors.count() > all.len() / 2 {
                misdated.push(own.publisher.clone());
            }
        }
        self.lately.iter().filter(move |total| !misdated.contains(&total.publisher))
    }
}

/// Asks every replica, and takes the most of each figure, since any may have missed some reports.
async fn read(context: &Context, only: Option<Label>, since: u64) -> Result<Vec<Total>> {
    let (client, tables) = registry::connect(context.config()?, only.clone()).await?;
    if let Some(unknown) = only.clone().filter(|it| tables.publishers.get(it).is_none()) {
        return Err(failed(Refusal::UnknownPublisher(unknown)));
    }
    let only = match client.identity().credential() {
        Credential::Publisher(grant) => only.or(Some(grant.peek_unverified()?.publisher)),
        _ => only,
    };
    let replicas = tables.serving_as(Role::Registry).filter_map(|it| it.addresses.publish);
    let ask = async |address| {
        let one = RegistryClient::new(client.identity().clone(), vec![address]);
        let one = one.with_patience(TOTALS_PATIENCE);
        let lately = one.served(only.clone(), since).await?;
        let ever = if since == 0 { lately.clone() } else { one.served(only.clone(), 0).await? };
        Ok(Figures { lately, ever })
    };
    let (answers, failures): (Vec<_>, Vec<_>) =
        join_all(replicas.map(ask)).await.into_iter().partition(Result::is_ok);
    let mut failures = failures.into_iter().filter_map(Result::err);
    if answers.is_empty() {
        return Err(failed(failures.next().unwrap_or(Error::Unexpected)));
    }
    failures.for_each(|error| tracing::warn!("one replica's figures are left out: {error}"));
    let mut most = BTreeMap::new();
    let answers = Vec::from_iter(answers.into_iter().flatten());
    for total in answers.iter().flat_map(|figures| figures.credible(&answers)).cloned() {
        let known =
            most.entry((total.publisher.clone(), total.name.clone())).or_insert(total.clone());
        if total.bytes > known.bytes {
            *known = total;
        }
    }
    let mut totals: Vec<_> = most.into_values().collect();
    totals.sort_by_key(|total| std::cmp::Reverse(total.bytes));
    Ok(totals)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_clock_is_outvoted_and_missed_reports_outvote_nobody() {
        let totals = |bytes| {
            vec![Total { publisher: "studio".parse().unwrap(), name: None, bytes, downloads: 0.0 }]
        };
        for (replicas, expected) in [
            ([(0, 5), (0, 5), (5, 5)], 0),
            ([(1, 5), (2, 6), (6, 6)], 2),
            ([(0, 3), (0, 0), (2, 5)], 2),
            ([(5, 5), (5, 5), (0, 5)], 5),
        ] {
            let all = replicas
                .map(|(lately, ever)| Figures { lately: totals(lately), ever: totals(ever) });
            let credible = all.iter().flat_map(|figures| figures.credible(&all));
            assert_eq!(credible.map(|total| total.bytes).max(), Some(expected), "{replicas:?}");
        }
    }
}
