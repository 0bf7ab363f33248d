//! What happens to a response under way when its name is retired or signed again, or the catalogue
//! falls behind.

use std::io::{ErrorKind, Read};
use std::thread::sleep;

use ridgeline_frontend::limits::{FIRST_ANSWER_WITHIN, NEW_KEY_WAIT, QUIET_MAX, SWEEP_EVERY};
use ridgeline_proof::limits::REVOCATION_WINDOW;
use ridgeline_proof::testing::{TestKey, name};
use ridgeline_wire::Refusal;

use crate::asks::{Asker, run};
use crate::harness::{Edge, PATIENCE, eventually};
use crate::revocation::{revoke, slow_reader};
use crate::shelf::State;

const PATCH: &str = "/studio/patch";

#[test]
fn a_retire_resets_a_slow_reader_wherever_its_bytes_wait_and_no_other() {
    for length in [8 << 20, 60_000] {
        let edge = Edge::start();
        edge.publish(PATCH, length);
        let other = edge.publish("/studio/other", 1 << 20);
        let [mut client, mut bystander] =
            [PATCH, "/studio/other"].map(|path| slow_reader(&edge, path, &[]));
        edge.shelf.state().retire(PATCH);
        eventually(|| edge.cuts("retired") == 1);
        assert!(client.expect_reset().len() < 20_000, "{length}");
        let mut body = vec![0; other.len()];
        bystander.0.read_exact(&mut body).unwrap();
        assert!(body == other);
    }
}

#[test]
fn a_connection_is_reset_before_its_cut_is_counted() {
    let edge = Edge::start();
    let [_first, second] = [PATCH, "/studio/other"].map(|path| {
        edge.publish(path, 8 << 20);
        slow_reader(&edge, path, &[])
    });
    edge.shelf.state().retire(PATCH);
    eventually(|| edge.cuts("retired") == 1);
    edge.while_cuts_are_read("retired", || {
        revoke(&edge, "studio");
        eventually(|| second.0.get_ref().take_error().unwrap().is_some());
    });
    eventually(|| edge.cuts("revoked") == 1);
}

#[test]
fn a_request_that_waits_for_its_first_bytes_gets_none_after_a_retire() {
    let edge = Edge::start();
    edge.publish(PATCH, 1000);
    edge.shelf.state().stuck = Some(name(PATCH).id());
    let (mut client, mut asker) = (edge.connect(), Asker::of(&edge, &[run(PATCH, 0..1)]));
    client.send("GET", PATCH, &[]);
    eventually(|| edge.metric("serve_asks_total") == 1);
    sleep(SWEEP_EVERY);
    edge.shelf.state().retire(PATCH);
    edge.shelf.unstick();
    assert_eq!(client.reply().status, 404);
    assert_eq!(asker.answers(1), [Err(Refusal::NotFound)]);
}

#[test]
fn bytes_that_are_handed_over_while_their_retire_is_being_applied_are_taken_back() {
    let edge = Edge::start();
    edge.publish("/studio/other", 12_000);
    edge.publish(PATCH, 12_000);
    edge.shelf.state().stuck = Some(name(PATCH).id());
    let mut client = slow_reader(&edge, "/studio/other", &[]);
    client.send("GET", PATCH, &[]);
    sleep(2 * SWEEP_EVERY);
    edge.shelf.state().unapplied = Some(name(PATCH).id());
    edge.shelf.state().retire(PATCH);
    sleep(2 * SWEEP_EVERY);
    edge.shelf.unstick();
    sleep(2 * SWEEP_EVERY);
    edge.shelf.state().unapplied = None;
    eventually(|| edge.cuts("retired") == 1);
}

#[test]
fn a_download_outlasts_a_key_whose_revocation_arrives_before_the_new_signature() {
    let edge = Edge::start();
    let bytes = edge.publish(PATCH, 8 << 20);
    let mut client = slow_reader(&edge, PATCH, &[]);
    revoke(&edge, "studio");
    sleep(SWEEP_EVERY);
    edge.shelf.state().publish_at(PATCH, &bytes, 0, Some(1));
    sleep(NEW_KEY_WAIT + 2 * SWEEP_EVERY);
    let mut body = vec![0; bytes.len()];
    client.0.read_exact(&mut body).unwrap();
    assert!(body == bytes);
}

#[test]
#[should_panic(expected = "known issue: a late signature")]
fn a_download_outlasts_a_key_whose_new_signature_takes_longer_than_a_lease() {
    let edge = Edge::start();
    let bytes = edge.publish(PATCH, 8 << 20);
    let mut client = slow_reader(&edge, PATCH, &[]);
    edge.shelf.state().is_behind = true;
    revoke(&edge, "studio");
    sleep(REVOCATION_WINDOW);
    edge.shelf.state().publish_at(PATCH, &bytes, 0, Some(1));
    edge.shelf.state().is_behind = false;
    let finished = client.0.read_exact(&mut vec![0; bytes.len()]);
    finished.expect("known issue: a late signature finds its download reset");
}

#[test]
fn bytes_under_a_revoked_key_are_not_saved_by_a_binding_in_other_trees() {
    let edge = Edge::start();
    let bytes = edge.publish(PATCH, 8 << 20);
    let mut client = slow_reader(&edge, PATCH, &[]);
    sleep(SWEEP_EVERY);
    let mut state = edge.shelf.state();
    state.revoked.insert(TestKey::new("studio", 0).row.id);
    state.publish_at(PATCH, &bytes, 7, Some(1));
    drop(state);
    eventually(|| edge.cuts("revoked") == 1);
    assert!(client.expect_reset().len() < 20_000);
}

#[test]
fn a_request_that_waits_while_the_key_is_replaced_gets_the_file() {
    let edge = Edge::start();
    let bytes = edge.publish(PATCH, 200_000);
    edge.shelf.state().stuck = Some(name(PATCH).id());
    let mut client = edge.connect();
    client.send("GET", PATCH, &[]);
    sleep(SWEEP_EVERY);
    let again = bytes.clone();
    let sign_again = move |state: &mut State| {
        state.publish_at(PATCH, &again, 0, Some(1));
    };
    edge.shelf.state().unheard.push(Box::new(sign_again));
    revoke(&edge, "studio");
    ridgeline_follower::Observer::revoked(&*edge.relay, &[TestKey::new("studio", 0).row.id]);
    edge.shelf.unstick();
    let reply = client.reply();
    assert_eq!(reply.status, 200);
    assert!(reply.body == bytes);
}

#[test]
fn a_download_waits_while_the_catalogue_is_behind_and_then_goes_on() {
    let edge = Edge::start();
    let bytes = edge.publish(PATCH, 8 << 20);
    let mut client = slow_reader(&edge, PATCH, &[]);
    edge.shelf.state().is_behind = true;
    client.0.get_ref().set_read_timeout(Some(5 * SWEEP_EVERY)).unwrap();
    let mut body = Vec::new();
    assert_eq!(client.0.read_to_end(&mut body).unwrap_err().kind(), ErrorKind::WouldBlock);
    assert!(body.len() < 300_000, "{} bytes", body.len());

    edge.shelf.state().is_behind = false;
    client.0.get_ref().set_read_timeout(Some(PATIENCE)).unwrap();
    client.0.by_ref().take((bytes.len() - body.len()) as u64).read_to_end(&mut body).unwrap();
    assert!(body == bytes);
}

#[test]
fn a_download_fails_if_the_catalogue_stays_behind_wherever_it_waits() {
    let edge = Edge::start();
    edge.publish(PATCH, 8 << 20);
    edge.shelf.state().lost_from = Some(64);
    let [mut paused, mut reading, mut drained] = [(); 3].map(|()| slow_reader(&edge, PATCH, &[]));
    // This one waits to read, and the others to write.
    drained.0.read_exact(&mut vec![0; 1 << 20]).unwrap();
    edge.shelf.state().is_behind = true;
    reading.0.get_ref().set_read_timeout(Some(QUIET_MAX + PATIENCE)).unwrap();
    assert!(reading.expect_reset().len() < 300_000);
    eventually(|| edge.metric("http_connections") == 0);
    assert!(paused.expect_reset().len() < 20_000 && drained.expect_reset().is_empty());
}

/// The round that the request waits for has the name's first binding, and the keys are from a later one.
#[test]
fn a_revocation_that_overtakes_a_requests_round_is_not_final() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/other", 100);
    let (first, again) = (bytes.clone(), bytes.clone());
    edge.shelf.state().unheard.push(Box::new(move |state| {
        state.publish_at(PATCH, &first, 0, None);
        state.revoked.insert(TestKey::new("studio", 0).row.id);
        state.unheard.push(Box::new(move |state| _ = state.publish_at(PATCH, &again, 0, Some(1))));
    }));
    let mut client = edge.connect();
    client.send("GET", PATCH, &[]);
    let reply = client.reply();
    assert_eq!((reply.status, &reply.body[..]), (200, &bytes[..]));
}

/// Has each further round bring the revocation of another publisher's key.
fn revoke_in_every_round(state: &mut State, number: u32) {
    state.unheard.push(Box::new(move |state| {
        state.revoked.insert(TestKey::new("other", number).row.id);
        revoke_in_every_round(state, number + 1);
    }));
}

#[test]
fn a_revoked_name_is_gone_while_other_keys_are_revoked_without_pause() {
    let edge = Edge::start();
    edge.publish(PATCH, 100);
    edge.shelf.state().point("/studio/stable", PATCH);
    revoke(&edge, "studio");
    revoke_in_every_round(&mut edge.shelf.state(), 0);
    assert_eq!([PATCH, "/studio/stable"].map(|path| edge.get(path, &[]).status), [410; 2]);
}

#[test]
fn a_request_that_waits_for_its_first_bytes_is_not_held_up_by_other_keys_revocations() {
    let edge = Edge::start();
    edge.publish(PATCH, 200_000);
    edge.shelf.state().stuck = Some(name(PATCH).id());
    let mut client = edge.connect();
    client.send("GET", PATCH, &[]);
    sleep(SWEEP_EVERY);
    revoke(&edge, "studio");
    revoke_in_every_round(&mut edge.shelf.state(), 0);
    ridgeline_follower::Observer::revoked(&*edge.relay, &[TestKey::new("studio", 0).row.id]);
    edge.shelf.unstick();
    assert_eq!(client.reply().status, 410);
    assert!(edge.shelf.state().rounds <= 3, "one for the read, and up to two for the name");
}

#[test]
fn a_request_whose_name_is_looked_up_again_gets_a_status_however_long_that_takes() {
    let edge = Edge::start();
    edge.publish(PATCH, 200_000);
    edge.shelf.state().stuck = Some(name(PATCH).id());
    let mut client = edge.connect();
    client.send("GET", PATCH, &[]);
    sleep(FIRST_ANSWER_WITHIN / 2);
    edge.shelf.state().rounds_hang = true;
    edge.shelf.state().retire(PATCH);
    edge.shelf.unstick();
    assert_eq!(client.reply().status, 504);
}
