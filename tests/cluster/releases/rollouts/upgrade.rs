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

/// It sends the same request as a publish that is run again, which must end no rollout.
#[test]
#[should_panic(expected = "known issue: the rollback has succeeded and changed nothing")]
fn a_rollback_by_a_command_of_0_4_takes_a_rollouts_installs_back() {
    let overlay = start();
    overlay.line("rollout start /studio/stable /studio/2 --percent 100").succeeds();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let publisher = overlay.studio().await;
        let client = publisher.registry();
        let seen = client.see_channel(&"/studio/stable".parse().unwrap()).await.unwrap();
        client.move_channel_from(&seen, &"/studio/1".parse().unwrap(), false).await.unwrap();
    });
    assert_eq!(
        versions(&overlay),
        "111",
        "known issue: the rollback has succeeded and changed nothing"
    );
}
