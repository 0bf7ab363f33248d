//! What a gateway refuses, and how it says so.

use super::{put, start};

#[test]
fn a_secrets_bare_digits_are_refused_and_a_checksum_is_not() {
    let overlay = start(&[]);
    let gateway = overlay.gateway(&[]);
    let token = overlay.token("/studio/replays");
    let digits = "5a".repeat(32);
    let send = |file| {
        put(&format!("{}/studio/replays/{file}", gateway.url), &token, digits.as_bytes(), &[])
    };
    assert_eq!(["game.secret", "1.dem.sha256"].map(send), [422, 201]);
}
