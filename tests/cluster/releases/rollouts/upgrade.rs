//! Rollouts that version 0.4 wrote one row at a time, and perhaps left half done.

use super::{channels, start, versions};

#[test]
fn a_rollout_that_0_4_wrote_goes_on_and_half_of_one_bars_nothing() {
    let overlay = start();
    let marker = "/studio/stable.ridgeline-shares/.ridgeline/share-100";
    overlay.publish(marker, b"");
    for (row, target) in [
        ("stable.ridgeline-rollout", "/studio/1"),
        ("stable.ridgeline-rollout", "/studio/2"),
        ("stable.ridgeline-share", marker),
        ("promoted", "/studio/2"),
        ("promoted.ridgeline-rollout", "/studio/2"),
        ("deleted.ridgeline-rollout", "/studio/2"),
    ] {
        overlay.line(&format!("channel set /studio/{row} {target} --no-estimate")).succeeds();
    }
    assert_eq!(channels(&overlay), 6);
    assert_eq!(versions(&overlay), "211");

    overlay.line("rollout set /studio/stable --percent 10").succeeds();
    assert_eq!(versions(&overlay), "221");
    overlay.line("rollout finish /studio/stable").succeeds();
    for channel in ["promoted", "deleted"] {
        overlay.line(&format!("channel set /studio/{channel} /studio/1")).succeeds();
    }
    assert_eq!(channels(&overlay), 3);
    assert_eq!(versions(&overlay), "222");
}
