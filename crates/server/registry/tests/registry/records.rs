//! The record of each publish.

use futures_util::{StreamExt, stream};
use ridgeline_proof::testing::{TestKey, name};
use ridgeline_proof::{Binding, Kind, Name, UploadId};
use ridgeline_registry_client::Membership::{InDoubt, Leftover, Listed, Neighbour, Own, Part};
use ridgeline_registry_client::{
    ChannelStart, Commit, Error, Form, Membership, Refusal, Secrecy, Statement, Terms,
};
use ridgeline_release::delta_name;

use crate::group::{Group, UPLOAD, eventually, file, receipt, refusal};

const RELEASE: &str = "/studio/1";

fn statement() -> Statement {
    Statement::new(name(RELEASE), Form::Release)
}

/// The bindings of paths under the release. The empty path is its manifest.
fn bindings(key: &TestKey, paths: &[&str]) -> Vec<Binding> {
    let bind = |path: &&str| match *path {
        "" => Binding { kind: Kind::Release, ..file(key, RELEASE, b"manifest") },
        path => file(key, &format!("{RELEASE}/{path}"), path.as_bytes()),
    };
    paths.iter().map(bind).collect()
}

impl Group {
    /// One commit of a publish of the release. Receipts are only for one upload, so a publish is
    /// told from another by its key.
    async fn commit_stated(&self, key: &TestKey, paths: &[&str]) -> Result<(), Error> {
        let client = self.publisher(key);
        let bindings = bindings(key, paths);
        let challenge = client.challenge().await?;
        let receipts = ["origin-0", "origin-1"].map(|id| receipt(id, challenge, &bindings)).into();
        let terms = Terms { statement: Some(statement()), ..Terms::default() };
        client.publish(Commit { upload: UPLOAD, bindings, receipts }, terms).await
    }

    async fn list(&self, key: &TestKey, upload: UploadId, path: &str) {
        let names = [name(RELEASE).join(path).unwrap()];
        self.publisher(key).list_files(upload, &statement(), &names).await.unwrap();
    }

    async fn assert_members(&self, expected: &[(&str, Membership)]) {
        let mut found = Vec::new();
        let add = |known: ridgeline_registry_client::Known, membership| {
            found.push((known.binding.name, membership));
        };
        self.operator().members(&name(RELEASE), add).await.unwrap();
        let named = |(path, membership): &(&str, Membership)| {
            (name(RELEASE).join(path).unwrap(), *membership)
        };
        assert_eq!(found, Vec::from_iter(expected.iter().map(named)));
    }
}

#[tokio::test]
async fn a_release_has_what_its_publish_bound_or_listed_on_every_replica() {
    let mut group = Group::start(3).await;
    let first_run = group.grant("studio", 1).await;
    let key = &group.grant("studio", 2).await;
    for path in ["earlier", "in-commit", "listed"] {
        group.commit(&group.key, &bindings(&group.key, &[path])).await.unwrap();
    }
    group.commit_stated(&first_run, &["dropped", "resumed"]).await.unwrap();
    let before = [
        ("dropped", Leftover),
        ("earlier", Neighbour),
        ("in-commit", Neighbour),
        ("listed", Neighbour),
        ("resumed", Leftover),
    ];
    group.assert_members(&before).await;

    group.list(key, UPLOAD, "listed").await;
    group.list(key, UPLOAD, "resumed").await;
    // Another upload's list does not count, and nor does another key's.
    group.list(key, UploadId([9; 16]), "earlier").await;
    group.list(&first_run, UPLOAD, "earlier").await;
    group.commit_stated(key, &["first", "in-commit"]).await.unwrap();
    group.publish("/studio/1/between").await;
    group.commit_stated(key, &[".ridgeline/block", "last", ""]).await.unwrap();
    group.publish("/studio/1/later").await;
    group.list(key, UPLOAD, "earlier").await;
    let after = [
        (".ridgeline/block", Part),
        ("between", Neighbour),
        ("dropped", Leftover),
        ("earlier", Neighbour),
        ("first", Own),
        ("in-commit", Listed),
        ("last", Own),
        ("later", Neighbour),
        ("listed", Listed),
        ("resumed", Own),
    ];
    group.assert_members(&after).await;

    // Each replica in turn loses its disk, so the last answer is from a copy of a copy.
    for replica in 0..3 {
        group.crash([replica]);
        group.wipe(replica);
        group.start_each([replica]);
        group.wait_until_healthy().await;
    }
    group.assert_members(&after).await;
    group.crash(0..3);
    for replica in 0..3 {
        std::fs::remove_file(group.folder(replica).join("names.redb")).unwrap();
    }
    group.start_each(0..3);
    eventually(async || group.operator().tables().await.ok()).await;
    group.assert_members(&after).await;
}

#[tokio::test]
async fn a_record_keeps_its_first_key_through_a_new_signature_and_a_purge() {
    let group = Group::start(1).await;
    let operator = group.operator();
    let release = name(RELEASE);
    assert_eq!(operator.record(&release).await.unwrap(), None);
    group.commit_stated(&group.key, &[""]).await.unwrap();
    let mut record = operator.record(&release).await.unwrap().unwrap();
    assert_eq!((record.key, &record.statement), (group.key.row.id, &Some(statement())));
    assert!(record.unix_seconds.is_some());

    let later = group.grant("studio", 1).await;
    group.commit_stated(&later, &[""]).await.unwrap();
    assert_eq!(operator.known(&release).await.unwrap().unwrap().binding.key, later.row.id);
    operator.purge(std::slice::from_ref(&release)).await.unwrap();
    record.later_keys.push(later.row.id);
    assert_eq!(operator.record(&release).await.unwrap(), Some(record));
    assert_eq!(refusal(group.commit_stated(&later, &[""]).await), Refusal::Purged(release));
}

#[tokio::test]
async fn a_commit_with_no_statement_leaves_earlier_names_in_doubt() {
    let group = Group::start(1).await;
    let key = &group.key;
    let other = group.grant("studio", 1).await;
    group.commit(&other, &bindings(&other, &["earlier"])).await.unwrap();
    // A live secret release has no live neighbour, whichever comes first.
    group.publisher(&other).retire(&[name("/studio/1/earlier")]).await.unwrap();
    group.commit(key, &bindings(key, &[".ridgeline/secret", "file", ""])).await.unwrap();
    group.publisher(key).retire(&[name(RELEASE)]).await.unwrap();
    group.publish("/studio/1/later").await;
    let expected =
        [(".ridgeline/secret", Part), ("earlier", InDoubt), ("file", Own), ("later", Neighbour)];
    group.assert_members(&expected).await;
    let record = group.operator().record(&name(RELEASE)).await.unwrap().unwrap();
    assert_eq!((record.statement, record.secrecy), (None, Secrecy::Secret));
}

#[tokio::test]
async fn a_statement_must_be_about_the_names_that_it_comes_with() {
    let group = Group::start(1).await;
    let client = group.publisher(&group.key);
    let stranger = [group.publish("/studio/10").await.name];
    assert_eq!(
        refusal(client.list_files(UPLOAD, &statement(), &stranger).await),
        Refusal::Malformed
    );
    let absent = [name("/studio/1/absent")];
    let listed = client.list_files(UPLOAD, &statement(), &absent).await;
    assert_eq!(refusal(listed), Refusal::UnknownName(absent[0].clone()));
}

#[tokio::test]
async fn deltas_are_found_by_their_base() {
    let group = Group::start(1).await;
    let delta = |release, base| delta_name(&name(release), Some(&name(base))).unwrap();
    let wanted: [Name; 2] = [delta("/studio/2", RELEASE), delta("/studio/beta/3", RELEASE)];
    for name in wanted.iter().chain([&delta("/studio/3", "/studio/2")]) {
        group.publish(name.as_str()).await;
    }
    assert_eq!(group.operator().deltas_from(&name(RELEASE)).await.unwrap(), wanted);
}

#[tokio::test]
async fn a_commit_of_the_last_version_serves_no_purged_name_again() {
    let group = Group::start(1).await;
    let leak = [group.publish("/studio/leak").await];
    group.operator().purge(&[leak[0].name.clone()]).await.unwrap();
    let refused = refusal(group.commit(&group.key, &leak).await);
    assert_eq!(refused, Refusal::Purged(leak[0].name.clone()));
}

#[tokio::test]
async fn no_commit_of_a_retired_release_is_taken_unasked() {
    let group = Group::start(1).await;
    let key = &group.key;
    group.commit_stated(key, &["file", ""]).await.unwrap();
    group.publisher(key).retire(&[name(RELEASE), name("/studio/1/file")]).await.unwrap();
    for paths in [["file"], [""]] {
        assert_eq!(
            refusal(group.commit_stated(key, &paths).await),
            Refusal::Retired(name(RELEASE))
        );
    }
}

#[tokio::test]
async fn a_thiefs_starts_are_bounded_and_hide_none_of_the_owners() {
    let group = Group::start(1).await;
    let release = name(RELEASE);
    let start = |last_move| ChannelStart {
        channel: name("/studio/stable"),
        target: None,
        last_move: Some(last_move),
    };
    let thief = group.publisher(&group.key);
    let attempts = (0..600).map(|last_move| thief.begin(&release, start(last_move)));
    let outcomes: Vec<_> = stream::iter(attempts).buffer_unordered(8).collect().await;
    group.revoke(&group.key).await;

    let owner = group.publisher(&group.grant("studio", 1).await);
    owner.begin(&release, start(1000)).await.unwrap();
    let runs = owner.earlier_runs(&release).await.unwrap();
    assert_eq!(runs.last().unwrap().start, Some(start(1000)));
    assert_eq!(outcomes.iter().flatten().count(), 512);
}
