//! An install that a launcher of 0.3 works on too, as after a rollback to the release that holds it.

use std::fs;

use serde_json::json;

use super::small;

#[test]
fn a_choice_of_parts_outlasts_an_update_by_a_launcher_of_0_3() {
    let overlay = small();
    let parts = "part.hd = { paths = ['hd'], default = true }";
    overlay.release_in_parts("1", "game hd", parts);
    overlay.line("update /studio/stable game --without hd").succeeds();
    overlay.release_in_parts("2", "game hd", "");
    overlay.update();
    let record = fs::read(overlay.path("game/.ridgeline/record")).unwrap();
    overlay.record_as_0_3_0();
    fs::write(overlay.path("game/.ridgeline/record"), record).unwrap();
    overlay.release_in_parts("3", "game hd", parts);
    assert_eq!(overlay.update()["removed"], json!(["hd"]));
}
