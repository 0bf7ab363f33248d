//! Whether a trial measured the server, or only the limits of the machine around it.

use serde::Serialize;

use crate::real_players::{Likeness, LineFigures};

/// The share of its rate that a flood of forged packets must reach.
const FLOOD_SHARE_MIN: f64 = 0.95;

/// Cores that are busier than this, on average, hold up what runs on them. Players who are held up
/// also acknowledge less often, which flatters the server even if their lines are full.
const BUSY_PERCENT_MAX: f64 = 90.0;

/// How late the lines may deliver on average: a twentieth of the shortest usual round trip.
const LATE_MS_MAX: f64 = 1.0;

/// The longest that they may hold one packet up. Longer than this, and a player's TCP times out.
const STALL_MS_MAX: u128 = 200;

/// What the rig may lose by accident: as much as a usual line loses on purpose.
const LOST_PERCENT_MAX: f64 = 0.1;

/// The share of the server's cores that a virtual machine's host may take.
const STOLEN_PERCENT_MAX: f64 = 10.0;

/// By how many points of their lines a lean crowd may differ from its whole clients, or by three standard
/// errors of their mean if they are so few that this is more.
const UNLIKE_POINTS_MAX: f64 = 5.0;

/// The same for the median first byte, as a share of the clients'. Round trips range over a factor of four,
/// so that of one client has a standard deviation of about half.
const UNLIKE_FIRST_BYTE_MAX: f64 = 0.2;
const FIRST_BYTE_DEVIATION: f64 = 0.5;

/// How hard everything but the server had to work.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Strain {
    /// Forged packets a second that the flood was to have.
    pub forged_wanted_per_second: f64,
    /// Those that it had.
    pub forged_per_second: f64,
    /// How busy the players' cores were.
    pub players_busy_percent: f64,
    /// The same for the tier above the server.
    pub parents_busy_percent: f64,
    /// The share of the server's cores that the host took.
    pub stolen_percent: f64,
    /// The share of the server's sends that the rig lost for want of time.
    pub rig_lost_percent: f64,
    /// How long a send waited for a wire core, on average. Other packets in those queues count too.
    pub wire_wait_ms: f64,
    /// Whether the players ran out of file descriptors.
    pub out_of_descriptors: bool,
}

/// A trial's verdict on itself.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// False if the rig was the limit, or the flood fell short.
    pub valid: bool,
    /// Each reason why it is false.
    pub invalid_because: Vec<String>,
}

impl Verdict {
    /// `lines` are those of real players, if there were any.
    pub(crate) fn of(strain: &Strain, lines: Option<&LineFigures>, likeness: &[Likeness]) -> Self {
        let late_ms = lines.map(|lines| lines.rig_late_ms);
        let mut reasons = Vec::new();
        if strain.forged_per_second < FLOOD_SHARE_MIN * strain.forged_wanted_per_second {
            reasons.push(format!(
                "the flood reached {:.0} of {:.0} packets a second",
                strain.forged_per_second, strain.forged_wanted_per_second
            ));
        }
        for (whose, percent) in
            [("players", strain.players_busy_percent), ("parents", strain.parents_busy_percent)]
        {
            if percent > BUSY_PERCENT_MAX {
                reasons.push(format!("the {whose}' cores were {percent:.0}% busy"));
            }
        }
        if let Some(late_ms) = late_ms.filter(|&late_ms| late_ms > LATE_MS_MAX) {
            reasons.push(format!("the lines ran {late_ms:.1} ms late"));
        }
        if let Some(stall) = lines.map(|it| it.rig_stall_ms).filter(|&stall| stall > STALL_MS_MAX) {
            reasons.push(format!("a thread of the lines stood still for {stall} ms"));
        }
        if late_ms.is_some() && strain.wire_wait_ms > LATE_MS_MAX {
            reasons.push(format!("sends waited {:.1} ms for the wire", strain.wire_wait_ms));
        }
        reasons.extend(likeness.iter().filter(|it| !are_alike(it)).map(Likeness::to_string));
        if strain.rig_lost_percent > LOST_PERCENT_MAX {
            reasons.push(format!("the rig lost {:.1}% of the sends", strain.rig_lost_percent));
        }
        if strain.stolen_percent > STOLEN_PERCENT_MAX {
            let percent = strain.stolen_percent;
            reasons.push(format!("the host took {percent:.0}% of the server's cores"));
        }
        if strain.out_of_descriptors {
            reasons.push("the players ran out of file descriptors".into());
        }
        Self { valid: reasons.is_empty(), invalid_because: reasons }
    }
}

/// With no whole client, nothing shows that they are.
fn are_alike(Likeness { whole, lean, .. }: &Likeness) -> bool {
    let three_errors = 3.0 / (whole.players as f64).sqrt();
    let points_max = UNLIKE_POINTS_MAX.max(three_errors * lean.line_percent_deviation);
    let share_max = UNLIKE_FIRST_BYTE_MAX.max(three_errors * FIRST_BYTE_DEVIATION);
    let first_bytes = whole.first_byte_p50_ms.zip(lean.first_byte_p50_ms);
    whole.players > 0
        && (whole.line_percent - lean.line_percent).abs() <= points_max
        && first_bytes.is_none_or(|(whole, lean)| (whole - lean).abs() <= share_max * whole)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::real_players::Sample;

    fn lines(rig_late_ms: f64, rig_stall_ms: u128) -> Option<LineFigures> {
        Some(LineFigures { rig_late_ms, rig_stall_ms, ..LineFigures::default() })
    }

    #[test]
    fn a_lean_crowd_that_fares_otherwise_than_its_whole_clients_voids_a_trial() {
        let sample = |players, line_percent, first_byte| Sample {
            players,
            line_percent,
            line_percent_deviation: 10.0,
            first_byte_p50_ms: Some(first_byte),
        };
        let lean = sample(9800, 90.0, 300.0);
        for (whole, is_valid) in [
            (sample(200, 94.0, 340.0), true),
            (sample(200, 96.0, 300.0), false),
            (sample(200, 84.0, 300.0), false),
            (sample(200, 90.0, 400.0), false),
            (sample(200, 90.0, 240.0), false),
            (sample(9, 81.0, 400.0), true),
            (sample(9, 79.0, 300.0), false),
            (sample(0, 90.0, 300.0), false),
        ] {
            let likeness = Likeness { is_other: false, whole, lean };
            let verdict = Verdict::of(&Strain::default(), lines(0.3, 40).as_ref(), &[likeness]);
            assert_eq!(verdict.valid, is_valid, "{likeness}");
        }
    }

    #[test]
    fn each_limit_of_the_rig_voids_a_trial_and_is_named() {
        let easy =
            Strain { forged_wanted_per_second: 3e6, forged_per_second: 2.9e6, ..Strain::default() };
        let full = Strain { players_busy_percent: 96.0, ..easy };
        for (strain, lines, reason) in [
            (easy, None, None),
            (easy, lines(0.3, 40), None),
            (full, lines(0.3, 40), Some("players' cores were 96% busy")),
            (easy, lines(2.0, 40), Some("2.0 ms late")),
            (easy, lines(0.3, 945), Some("stood still for 945 ms")),
            (Strain { forged_per_second: 2.8e6, ..easy }, None, Some("reached 2800000 of")),
            (Strain { parents_busy_percent: 99.0, ..easy }, None, Some("parents' cores")),
            (Strain { rig_lost_percent: 0.5, ..easy }, None, Some("lost 0.5%")),
            (Strain { wire_wait_ms: 3.0, ..easy }, lines(0.3, 40), Some("3.0 ms for the wire")),
            (Strain { stolen_percent: 19.0, ..easy }, None, Some("host took 19%")),
            (Strain { out_of_descriptors: true, ..easy }, None, Some("descriptors")),
        ] {
            let verdict = Verdict::of(&strain, lines.as_ref(), &[]);
            assert_eq!(verdict.valid, reason.is_none(), "{verdict:?}");
            assert!(verdict.invalid_because.concat().contains(reason.unwrap_or_default()));
        }
    }
}
