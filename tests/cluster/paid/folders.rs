//! What is said to need a ticket needs one.

use std::fs;

use super::start;

#[test]
fn a_folder_that_misses_its_content_is_refused() {
    let (overlay, ..) = start(1);
    overlay.publish("/studio/shop/maps/1", b"maps");
    overlay.line("channel set /studio/latest/maps /studio/shop/maps/1").succeeds();
    let require =
        |folder| overlay.ridgeline(&["publisher", "set", "studio", "--require-ticket", folder]);
    for typed in
        ["/studio/shop/maps ", "/studio/Shop/Maps", "/studio/latest/maps", "/studio/latest"]
    {
        let refused = require(typed).fails_with(2);
        assert!(refused.contains("/studio/shop/maps"), "{refused}");
    }
    let ahead = require("/studio/shop/map");
    assert!(ahead.code == 0 && ahead.stderr.contains("nothing is published"), "{ahead:?}");
    assert_eq!(require("/studio/shop/maps").stderr, "");
    require("/studio/latest").succeeds();
}

#[test]
fn a_channel_in_a_paid_folder_is_not_given_a_free_release_by_mistake() {
    let (overlay, ..) = start(1);
    fs::write(overlay.path("skins"), "skins").unwrap();
    overlay.line("publisher set studio --require-ticket /studio/skins").succeeds();
    let refused =
        overlay.line("publish skins /studio/skins-1 --channel /studio/skins").fails_with(2);
    assert!(refused.contains("would be free"), "{refused}");
    assert_eq!(overlay.get("/studio/skins-1", &[]), Err(3));
    overlay.line("publish skins /studio/dlc/skins-1 --channel /studio/skins").succeeds();
}
