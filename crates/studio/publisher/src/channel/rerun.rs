//! Whether a publish may move its channel. Nothing here reads or waits.

use ridgeline_proof::Name;
use ridgeline_registry_client::{ChannelStart, Run};

/// What a run of a publish finds when it begins.
pub(super) struct Situation<'a> {
    pub(super) release: &'a Name,
    pub(super) channel: &'a ChannelStart,
    /// The last entry of the channel's log. With one that moves nothing, version 0.3 noted that a
    /// run had been overtaken.
    pub(super) last_entry: Option<u64>,
    /// Whether the channel has pointed to the release before.
    pub(super) has_been_there: bool,
    /// Where the caller says that the channel must be.
    pub(super) if_at: Option<&'a Name>,
    pub(super) earlier_runs: &'a [Run],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// It may move the channel, unless someone else does first.
    MayMove,
    /// The channel is not where the caller expects it.
    NotAt,
    /// The channel has moved since an earlier run began, and that later decision stands.
    Overtaken,
}

pub(super) fn judge(situation: &Situation) -> Verdict {
    let Situation { release, channel: now, last_entry, has_been_there, if_at, earlier_runs } =
        *situation;
    if now.target.as_ref() == Some(release) {
        return Verdict::MayMove;
    }
    let start_of = |run: &Run| run.start.clone().filter(|start| start.channel == now.channel);
    let is_overtaken = match if_at {
        None => earlier_runs.iter().any(|run| match start_of(run) {
            Some(start) => start != *now,
            None => last_entry >= Some(run.catalogue_size),
        }),
        Some(expected) if now.target.as_ref() != Some(expected) => return Verdict::NotAt,
        // To name where the channel is now is a new decision, unless an earlier run named the same.
        Some(_) => {
            let mut starts = earlier_runs.iter().filter_map(start_of);
            has_been_there || starts.any(|start| start.target == now.target && start != *now)
        }
    };
    if is_overtaken { Verdict::Overtaken } else { Verdict::MayMove }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::name;

    use super::Verdict::{MayMove, NotAt, Overtaken};
    use super::*;

    fn build(number: u8) -> Name {
        name(&format!("/studio/{number}"))
    }

    fn start(channel: &str, target: u8, last_move: u64) -> ChannelStart {
        let channel = name(&format!("/studio/{channel}"));
        ChannelStart { channel, target: Some(build(target)), last_move: Some(last_move) }
    }

    #[test]
    fn a_publish_moves_its_channel_only_if_that_undoes_no_later_decision() {
        let run = |catalogue_size, start| vec![Run { catalogue_size, start }];
        let began = |channel, target, last_move| run(60, Some(start(channel, target, last_move)));
        // Build 9 is published to `stable`, which went to build 1 at entry 50.
        let cases = [
            ("a first run", vec![], None, false, MayMove),
            ("a rerun, with no move since", began("stable", 1, 50), None, false, MayMove),
            (
                "a move just before the start was logged",
                began("stable", 2, 40),
                None,
                false,
                Overtaken,
            ),
            ("a move away and back", began("stable", 1, 30), None, false, Overtaken),
            ("a promotion", began("beta", 3, 10), None, false, MayMove),
            ("a promotion of an older build", run(45, None), None, false, Overtaken),
            ("a move just after a run's trace", run(50, None), None, false, Overtaken),
            ("the same promotion, with the place", run(45, None), Some(1), false, MayMove),
            ("a wrong place", vec![], Some(2), false, NotAt),
            (
                "a rerun with the place, and no move",
                began("stable", 1, 50),
                Some(1),
                false,
                MayMove,
            ),
            ("a rerun with the place, after a rollback", run(45, None), Some(1), true, Overtaken),
            ("the same, of a run that died", began("stable", 1, 30), Some(1), false, Overtaken),
            (
                "an overtaken run, given the new place",
                began("stable", 2, 40),
                Some(1),
                false,
                MayMove,
            ),
        ];
        for (case, runs, if_at, has_been_there, expected) in cases {
            let if_at = if_at.map(build);
            let situation = Situation {
                release: &build(9),
                channel: &start("stable", 1, 50),
                last_entry: Some(50),
                has_been_there,
                if_at: if_at.as_ref(),
                earlier_runs: &runs,
            };
            assert_eq!(judge(&situation), expected, "{case}");
            let is_there = Situation { channel: &start("stable", 9, 70), ..situation };
            assert_eq!(judge(&is_there), MayMove, "{case}, once the move is made");
        }
    }
}
