//! What the registry refuses for reasons of secrecy, whatever its client has checked.

use ridgeline_proof::testing::name;
use ridgeline_proof::{Binding, Kind, Name};
use ridgeline_registry_client::{Commit, Error, Form, Refusal, Secrecy, Statement, Terms};

use crate::group::{Group, UPLOAD, file, receipt, refusal};

fn public(text: &str, form: Form) -> Statement {
    Statement::new(name(text), form)
}

fn confirmed(text: &str, form: Form) -> Statement {
    Statement { is_confirmed_public: true, ..public(text, form) }
}

fn secret(text: &str, form: Form) -> Statement {
    Statement { secrecy: Secrecy::Secret, ..public(text, form) }
}

impl Group {
    /// Commits the least that such a publish binds.
    async fn commit_as(&self, statement: Statement) -> Result<(), Error> {
        let top = file(&self.key, statement.name.as_str(), b"top");
        let mark = file(&self.key, &format!("{}/.ridgeline/secret", statement.name), b"");
        let bindings = match (statement.secrecy, statement.form) {
            (Secrecy::Public, Form::File) => vec![top],
            (Secrecy::Public, Form::Release) => vec![Binding { kind: Kind::Release, ..top }],
            (Secrecy::Secret, _) => vec![Binding { kind: Kind::Release, ..top }, mark],
        };
        let client = self.publisher(&self.key);
        let challenge = client.challenge().await?;
        let receipts = ["origin-0", "origin-1"].map(|id| receipt(id, challenge, &bindings)).into();
        let terms = Terms { statement: Some(statement), ..Terms::default() };
        client.publish(Commit { upload: UPLOAD, bindings, receipts }, terms).await
    }

    /// Fails alike when it is asked beforehand, and at the commit.
    async fn refusal_of(&self, statement: Statement) -> Refusal {
        let client = self.publisher(&self.key);
        let foreseen = refusal(client.check_secrecy(&(&statement).into(), false).await);
        assert_eq!(refusal(self.commit_as(statement).await), foreseen);
        foreseen
    }

    async fn point(&self, channel: &str, target: &str) -> Result<(), Error> {
        self.publisher(&self.key).move_channel(name(channel), name(target)).await
    }
}

fn with_mark(release: &str) -> [Name; 2] {
    [name(release), name(&format!("{release}/.ridgeline/secret"))]
}

#[tokio::test]
async fn nothing_but_its_parts_is_published_under_a_secret_release() {
    let group = Group::start(1).await;
    group.commit_as(secret("/studio/game", Form::Release)).await.unwrap();
    let release = name("/studio/game");
    for statement in [
        secret("/studio/game/balance.cfg", Form::File),
        secret("/studio/game/levels/add-on", Form::Release),
        confirmed("/studio/game/notes", Form::File),
    ] {
        let expected =
            Refusal::UnderSecret { name: statement.name.clone(), release: release.clone() };
        assert_eq!(group.refusal_of(statement).await, expected);
    }
    // A publisher of 0.3.1 states nothing.
    let loose = [file(&group.key, "/studio/game/loose", b"x")];
    let expected = Refusal::UnderSecret { name: loose[0].name.clone(), release };
    assert_eq!(refusal(group.commit(&group.key, &loose).await), expected);
    group.publish("/studio/game/.ridgeline/delta-0123").await;
    group.publish("/studio/game-notes").await;
}

#[tokio::test]
async fn a_secret_release_and_a_name_under_it_are_never_live_together() {
    let group = Group::start(1).await;
    let client = group.publisher(&group.key);
    let earlier = [group.publish("/studio/game/balance.cfg").await.name];
    let game = secret("/studio/game", Form::Release);
    let expected = Refusal::NotAlone { name: earlier[0].clone(), release: game.name.clone() };
    assert_eq!(group.refusal_of(game.clone()).await, expected);

    client.retire(&earlier).await.unwrap();
    group.commit_as(game).await.unwrap();
    let is_refused = |outcome| {
        matches!(refusal(outcome), Refusal::UnderSecret { .. } | Refusal::NotAlone { .. })
    };
    assert!(is_refused(client.restore(&earlier).await));
    let game = with_mark("/studio/game");
    client.retire(&game).await.unwrap();
    assert!(is_refused(client.restore(&[&game[..], &earlier].concat()).await));
    client.restore(&earlier).await.unwrap();
    assert!(is_refused(client.restore(&game).await));
}

#[tokio::test]
async fn a_secret_release_does_not_come_back_while_a_name_is_published_under_it() {
    let group = Group::start(3).await;
    let client = group.publisher(&group.key);
    for round in 0..20 {
        let release = format!("/studio/{round}");
        group.commit_as(secret(&release, Form::Release)).await.unwrap();
        let names = with_mark(&release);
        client.retire(&names).await.unwrap();
        let bindings = vec![file(&group.key, &format!("{release}/balance.cfg"), b"new")];
        let challenge = client.challenge().await.unwrap();
        let receipts = ["origin-0", "origin-1"].map(|id| receipt(id, challenge, &bindings)).into();
        let outcomes =
            tokio::join!(client.restore(&names), client.commit(UPLOAD, bindings, receipts));
        assert_ne!(outcomes.0.is_ok(), outcomes.1.is_ok(), "round {round}: {outcomes:?}");
    }
}

#[tokio::test]
async fn a_public_publish_after_a_secret_one_must_be_confirmed() {
    let group = Group::start(1).await;
    group.commit_as(public("/studio/replays/1", Form::File)).await.unwrap();
    group.commit_as(secret("/studio/game/1", Form::Release)).await.unwrap();
    group.operator().purge(&with_mark("/studio/game/1")).await.unwrap();
    for statement in [
        public("/studio/game/1", Form::Release),
        public("/studio/game/2", Form::Release),
        public("/studio/game/2.zip", Form::File),
        public("/studio/add-ons/1", Form::File),
    ] {
        assert_eq!(
            group.refusal_of(statement).await,
            Refusal::FollowsSecret(name("/studio/game/1"))
        );
    }
    group.commit_as(public("/studio/replays/2", Form::File)).await.unwrap();
    group.commit_as(confirmed("/studio/add-ons/1", Form::File)).await.unwrap();
    group.commit_as(public("/studio/add-ons/2", Form::File)).await.unwrap();
}

#[tokio::test]
async fn a_channel_moves_unasked_to_nothing_that_its_players_cannot_use() {
    let group = Group::start(1).await;
    group.commit_as(public("/studio/open", Form::Release)).await.unwrap();
    group.commit_as(secret("/studio/closed", Form::Release)).await.unwrap();
    group.commit_as(secret("/studio/file", Form::File)).await.unwrap();
    let is_refused = |outcome| matches!(refusal(outcome), Refusal::KindChange { .. });
    group.point("/studio/stable", "/studio/open").await.unwrap();
    assert!(is_refused(group.point("/studio/stable", "/studio/closed").await));
    let client = group.publisher(&group.key);
    client.repurpose_channel(name("/studio/stable"), name("/studio/closed")).await.unwrap();
    assert!(is_refused(group.point("/studio/stable", "/studio/file").await));
    group.point("/studio/stable", "/studio/open").await.unwrap();
}

#[tokio::test]
async fn no_channel_is_under_one_that_serves_files() {
    let group = Group::start(1).await;
    for release in ["/studio/1", "/studio/other", "/studio/game/1"] {
        group.commit_as(public(release, Form::Release)).await.unwrap();
    }
    let shadows =
        |inner, outer| Refusal::ShadowsChannel { name: name(inner), channel: name(outer) };
    group.point("/studio/stable", "/studio/1").await.unwrap();
    let inner = group.point("/studio/stable/maps", "/studio/other").await;
    assert_eq!(refusal(inner), shadows("/studio/stable/maps", "/studio/stable"));

    group.point("/studio/beta/maps", "/studio/other").await.unwrap();
    let outer = group.point("/studio/beta", "/studio/1").await;
    assert_eq!(refusal(outer), shadows("/studio/beta/maps", "/studio/beta"));

    // A channel that is the folder of its own releases has no files to hide.
    group.point("/studio/game", "/studio/game/1").await.unwrap();
    group.point("/studio/game/next", "/studio/game/1").await.unwrap();
}
