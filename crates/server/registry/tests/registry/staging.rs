//! A publish of many commits is bound whole or not at all.

use ridgeline_proof::testing::label;
use ridgeline_proof::{Binding, Kind, Name, UploadId};
use ridgeline_registry_client::{Error, NameState, Part, Refusal, Terms};
use ridgeline_release::delta_name;

use crate::group::{Group, UPLOAD, account, eventually, file, files, identity, refusal};

/// Each commit has so many names.
const NAMES: usize = 50;

async fn claim(group: &Group, commits: usize) -> Vec<Binding> {
    let all = files(&group.key, "/studio/game", commits * NAMES);
    group.publisher(&group.key).claim(UPLOAD, &all).await.unwrap();
    all
}

async fn stage(group: &Group, all: &[Binding], number: usize) -> Result<(), Error> {
    let commit = group.receipted(UPLOAD, all.chunks(NAMES).nth(number).unwrap()).await;
    let part = Part { number: number as u32, count: (all.len() / NAMES) as u32 };
    group.publisher(&group.key).stage(commit, Terms::default(), part).await
}

async fn count_bound(group: &Group, all: &[Binding]) -> usize {
    let names = Vec::<Name>::from_iter(all.iter().map(|binding| binding.name.clone()));
    let states = group.operator().look_up(&names).await.unwrap();
    states.iter().filter(|state| matches!(state, NameState::Bound(_))).count()
}

async fn history(group: &Group) -> u64 {
    group.operator().balance(label("studio")).await.unwrap().history_bytes
}

#[tokio::test]
async fn no_name_is_bound_until_the_last_commit_is_staged_and_then_all_are_at_a_plain_commits_price()
 {
    let group = Group::start(3).await;
    let all = claim(&group, 3).await;
    assert_eq!(refusal(stage(&group, &all, 1).await), Refusal::Aborted);
    for number in 0..3 {
        assert_eq!(count_bound(&group, &all).await, 0);
        stage(&group, &all, number).await.unwrap();
    }
    assert_eq!(count_bound(&group, &all).await, all.len());

    let staged = history(&group).await;
    let others = files(&group.key, "/studio/same", all.len());
    for commit in others.chunks(NAMES) {
        group.commit(&group.key, commit).await.unwrap();
    }
    assert!(staged.abs_diff(history(&group).await - staged) < 500, "{staged}");
}

#[tokio::test]
async fn whatever_would_refuse_an_earlier_commit_by_now_refuses_the_last() {
    for meanwhile in ["abort", "origin starts", "revocation"] {
        let group = Group::start(1).await;
        let all = claim(&group, 2).await;
        stage(&group, &all, 0).await.unwrap();
        let mut last = group.receipted(UPLOAD, &all[NAMES..]).await;
        match meanwhile {
            "abort" => group.publisher(&group.key).abort(UPLOAD).await.unwrap(),
            "revocation" => group.revoke(&group.key).await,
            _ => {
                group.client(identity(&group.member("origin-0"))).incarnate().await.unwrap();
                // The last commit's own receipts are good.
                let mut receipt = last.receipts[0].peek_unverified().unwrap();
                receipt.incarnation = 1;
                last.receipts[0] = ridgeline_proof::testing::secret("origin-0").sign(&receipt);
            }
        }
        let part = Part { number: 1, count: 2 };
        let outcome = group.publisher(&group.key).stage(last, Terms::default(), part).await;
        let expected = if meanwhile == "revocation" {
            Refusal::KeyRevoked(group.key.row.id)
        } else {
            Refusal::Aborted
        };
        assert_eq!(refusal(outcome), expected, "{meanwhile}");
        assert_eq!(count_bound(&group, &all).await, 0, "{meanwhile}");
    }
}

#[tokio::test]
async fn a_name_that_is_taken_is_refused_when_it_is_staged() {
    let group = Group::start(1).await;
    let all = files(&group.key, "/studio/game", 2 * NAMES);
    let taken = file(&group.key, all[NAMES].name.as_str(), b"other");
    group.commit(&group.key, std::slice::from_ref(&taken)).await.unwrap();
    group.publisher(&group.key).claim(UPLOAD, &all[..NAMES]).await.unwrap();
    stage(&group, &all, 0).await.unwrap();
    assert_eq!(refusal(stage(&group, &all, 1).await), Refusal::Conflict(taken.name));
    assert_eq!(count_bound(&group, &all[..NAMES]).await, 0);
}

#[tokio::test]
async fn staged_commits_are_held_to_the_quota_together_whatever_was_claimed() {
    let group = Group::start(1).await;
    group.operator().set_publisher(account("studio", 2, NAMES as u64 + 10)).await.unwrap();
    let all = files(&group.key, "/studio/game", 2 * NAMES);
    group.publisher(&group.key).claim(UPLOAD, &all[..2]).await.unwrap();
    stage(&group, &all, 0).await.unwrap();
    refusal(stage(&group, &all, 1).await);
    assert_eq!(count_bound(&group, &all).await, 0);
}

#[tokio::test]
async fn a_new_quota_stops_no_staging_that_fits_it() {
    let group = Group::start(1).await;
    let all = claim(&group, 2).await;
    stage(&group, &all, 0).await.unwrap();
    group.operator().set_publisher(account("studio", 2, 1 << 40)).await.unwrap();
    stage(&group, &all, 1).await.unwrap();
    assert_eq!(count_bound(&group, &all).await, all.len());
}

#[tokio::test]
async fn a_refusal_while_it_binds_takes_back_the_names_that_it_had_added() {
    let group = Group::start(1).await;
    let base = Binding { kind: Kind::Release, ..file(&group.key, "/studio/base", b"manifest") };
    let mut all = files(&group.key, "/studio/game", 4 * NAMES);
    all[2 * NAMES].name = delta_name(&"/studio/game".parse().unwrap(), Some(&base.name)).unwrap();
    group.commit(&group.key, &[base.clone(), all[0].clone()]).await.unwrap();
    group.publisher(&group.key).claim(UPLOAD, &all).await.unwrap();
    for number in 0..3 {
        stage(&group, &all, number).await.unwrap();
    }
    group.operator().purge(&[base.name]).await.unwrap();
    stage(&group, &all, 3).await.unwrap();
    assert_eq!(
        (count_bound(&group, &all[..1]).await, count_bound(&group, &all[1..]).await),
        (1, 0)
    );
}

#[tokio::test]
async fn no_publish_finds_a_name_live_that_is_then_taken_back() {
    const COMMITS: usize = 30;
    let group = Group::start(1).await;
    let base = Binding { kind: Kind::Release, ..file(&group.key, "/studio/base", b"manifest") };
    let mut all = files(&group.key, "/studio/game", COMMITS * NAMES);
    let delta = delta_name(&"/studio/game".parse().unwrap(), Some(&base.name)).unwrap();
    all[(COMMITS - 2) * NAMES].name = delta;
    group.commit(&group.key, std::slice::from_ref(&base)).await.unwrap();
    let studio = group.publisher(&group.key);
    studio.claim(UPLOAD, &all).await.unwrap();
    for number in 0..COMMITS - 1 {
        stage(&group, &all, number).await.unwrap();
    }
    group.operator().purge(&[base.name]).await.unwrap();
    let other = group.publisher(&group.key);
    let first = [all[0].name.clone()];
    // It looks all the time, so it cannot miss the moments in which the name is live.
    let find = async {
        loop {
            match other.look_up_to_bind(&first).await.map(|mut states| states.remove(0)) {
                // It waits for the staging, which may outlast a client's patience.
                Ok(NameState::Unknown) | Err(Error::Unavailable { .. }) => {}
                found => break found.unwrap(),
            }
        }
    };
    let find = tokio::time::timeout(std::time::Duration::from_secs(120), find);
    let (_, found) = tokio::join!(stage(&group, &all, COMMITS - 1), find);
    assert!(matches!(found, Ok(NameState::Retired(_))), "{found:?}");
}

#[tokio::test]
async fn many_stagings_share_one_allowance_of_history() {
    let group = Group::start(1).await;
    group.operator().set_publisher(account("studio", 2, 1000)).await.unwrap();
    let all = files(&group.key, "/studio/game", 900);
    group.commit(&group.key, &all).await.unwrap();
    let studio = group.publisher(&group.key);
    let mut staged = 0;
    for upload in (2..10).map(|number| UploadId([number; 16])) {
        studio.claim(upload, &all[..2]).await.unwrap();
        for number in 0..8 {
            let commit = group.receipted(upload, &all).await;
            staged += studio
                .stage(commit, Terms::default(), Part { number, count: 99 })
                .await
                .iter()
                .count();
        }
    }
    // Each takes 180 kB, and the allowance is 1 MiB.
    assert!((1..8).contains(&staged), "{staged}");
}

#[tokio::test]
async fn what_is_staged_and_never_bound_counts_as_history() {
    let group = Group::start(1).await;
    let all = claim(&group, 2).await;
    stage(&group, &all, 0).await.unwrap();
    group.publisher(&group.key).abort(UPLOAD).await.unwrap();
    assert!(history(&group).await > 100 * NAMES as u64);
}

#[tokio::test]
async fn a_new_leader_goes_on_binding_and_neither_an_abort_nor_a_fence_comes_between() {
    const COMMITS: usize = 150;
    let mut group = Group::start(3).await;
    let all = claim(&group, COMMITS).await;
    for number in 0..COMMITS - 1 {
        stage(&group, &all, number).await.unwrap();
    }
    let leader = group.leader().await;
    let has_begun =
        eventually(async || (group.metric(leader, "catalogue_entries") > 0).then_some(()));
    tokio::select! {
        outcome = stage(&group, &all, COMMITS - 1) => panic!("it has ended too soon: {outcome:?}"),
        () = has_begun => {}
    }
    group.crash([leader]);
    let studio = group.publisher(&group.key);
    // An origin deletes what has no name once its abort is answered.
    let origin = group.client(identity(&group.member("origin-1")));
    let aborted = async {
        origin.abort_all(&label("studio"), &[UPLOAD]).await.unwrap();
        count_bound(&group, &all).await
    };
    let fenced = async {
        studio.fence(&"/studio/game".parse().unwrap()).await.unwrap();
        count_bound(&group, &all).await
    };
    assert_eq!(tokio::join!(aborted, fenced), (all.len(), all.len()));
}
