//! The room in the table of channels, which all publishers share and which must fit one frame.

use ridgeline_proof::limits::NAME_BYTES_MAX;
use ridgeline_proof::{ChannelRow, Table};
use ridgeline_registry_client::Refusal;

use crate::limits::{
    CHANNEL_BYTES_MAX, CHANNELS_OF_SMALL_PUBLISHER, OPEN_CHANNEL_BYTES, OPEN_CHANNELS,
};

/// Refuses a row that would take more room than is left. The last part is kept for publishers with few channels.
pub(super) fn check_room(channels: &Table<ChannelRow>, row: &ChannelRow) -> Result<(), Refusal> {
    let length = |row: &ChannelRow| row.channel.as_str().len() + row.release.as_str().len();
    let old = channels.get(&row.channel.id());
    let growth = length(row).saturating_sub(old.map_or(0, length));
    let is_small = || channels.rows().nth(OPEN_CHANNEL_BYTES / (2 * NAME_BYTES_MAX) - 1).is_none();
    if growth == 0 || is_small() {
        return Ok(());
    }
    let bytes = channels.rows().map(length).sum::<usize>() + growth;
    let is_crowded =
        bytes > OPEN_CHANNEL_BYTES || old.is_none() && channels.rows().count() >= OPEN_CHANNELS;
    let folder = format!("/{}", row.channel.publisher());
    let own = channels.rows().filter(|other| other.channel.is_within(&folder));
    let has_many = own.count() + usize::from(old.is_none()) > CHANNELS_OF_SMALL_PUBLISHER;
    if bytes > CHANNEL_BYTES_MAX || is_crowded && has_many {
        return Err(Refusal::ChannelsCrowded);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use ridgeline_control::limits::FRAME_BYTES_MAX;
    use ridgeline_proof::testing::name;
    use ridgeline_proof::{Tables, codec};
    use ridgeline_registry_client::limits::CHANNELS_PER_PUBLISHER_MAX;

    use super::*;

    #[test]
    fn sixteen_full_quotas_fit_a_frame_and_leave_room_for_other_publishers() {
        const STEP: usize = 128;
        for length in [20, 1000] {
            let row = |publisher: usize, number: usize| ChannelRow {
                channel: name(&format!("/p{publisher}/{number:0length$}")),
                release: name(&format!("/p{publisher}/{:length$}", 1).replace(' ', "r")),
            };
            let mut tables = Tables::default();
            for publisher in 0..16 {
                for first in (0..CHANNELS_PER_PUBLISHER_MAX).step_by(STEP) {
                    if check_room(&tables.channels, &row(publisher, first)).is_ok() {
                        let rows = (first..first + STEP).map(|number| row(publisher, number));
                        tables.channels = tables.channels.with_all(rows).unwrap();
                    }
                }
            }
            assert!(codec::encode(&tables.all_rows()).len() < FRAME_BYTES_MAX / 2);
            assert_eq!(check_room(&tables.channels, &row(16, 0)), Ok(()));
            assert!(tables.channels.with_all([row(16, 0)]).is_some());
            assert_eq!(
                check_room(&tables.channels, &row(0, 0)),
                Ok(()),
                "a channel can still move"
            );
        }
    }
}
