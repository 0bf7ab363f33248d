//! Checks the dates before a theft against the registry's running time, which no wrong clock changes.

use std::time::{Duration, SystemTime};

use ridgeline_registry_client::RegistryClient;

use crate::{Error, Evidence, Since, Theft};

/// In running time, an entry may seem younger than it is by one part in so many, and by [`SLACK`].
const AGE_PRECISION: u32 = 20;
/// It also covers ordinary differences between clocks.
const SLACK: Duration = Duration::from_mins(1);

/// Refuses a time if the stolen keys' last entry that is dated before it was evidently made after it.
/// If this machine's clock is the wrong one, that only costs the owner giving an entry number.
pub(crate) async fn check(
    client: &RegistryClient,
    theft: &Theft,
    evidence: &Evidence,
) -> Result<(), Error> {
    let Since::Time(moment) = theft.since else { return Ok(()) };
    let acts = evidence.acts().map(|(position, act)| (position, act.key, Some(act.unix_seconds)));
    let names = evidence.inventory.all();
    let names = names.map(|item| (item.first, Some(item.publish.key), item.publish.date));
    let mut last = None;
    for (position, key, date) in acts.chain(names) {
        if let Some(date) = date.filter(|date| *date < moment && theft.has(key)) {
            last = last.max(Some((position, date)));
        }
    }
    let Some((entry, date)) = last else { return Ok(()) };

    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let age_of = |date| now.saturating_sub(Duration::from_secs(date));
    let by_its_date = age_of(date).saturating_sub(age_of(date) / AGE_PRECISION + SLACK);
    let expected = by_its_date.min(age_of(moment));
    if expected.is_zero() {
        return Ok(());
    }
    // Seats with new disks agree to no age, which would make every entry seem young. A refusal needs no quorum.
    let ages = client.clone().with_seating(None).older_than(expected).await?;
    if ages.counted >= expected && entry >= ages.position {
        return Err(Error::Misdated { entry });
    }
    Ok(())
}
