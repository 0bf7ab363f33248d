//! Mirrors: who asks one, and that nothing it does costs more than time.

use std::time::Duration;

use ridgeline_client::{Client, Config, Error, Reader};
use ridgeline_proof::Name;
use ridgeline_proof::limits::{LEASE, REVOCATION_WINDOW, RUN_BYTES};
use ridgeline_wire::{Advice, Ask, Refusal};
use tokio::time::{Instant, sleep};

use crate::edge::{TestEdge, fetch, honestly};
use crate::mirror::{Conduct, TestMirror};
use crate::overlay::{Overlay, SEGMENT};
use crate::region::region;

/// A test edge with this pause before each segment sends about 400 kB a second.
const FULL_PAUSE: Duration = Duration::from_millis(40);
const SHARE: f64 = 400e3;

struct Scene {
    overlay: Overlay,
    edges: Vec<TestEdge>,
    mirror: TestMirror,
    config: Config,
    name: Name,
    bytes: Vec<u8>,
}

impl Scene {
    /// A file of so many runs and a little more, in a folder that the mirror carries.
    async fn new(edges: usize, runs: usize, share: u8) -> Self {
        Self::by("http", edges, runs, share).await
    }

    async fn by(scheme: &str, edges: usize, runs: usize, share: u8) -> Self {
        let overlay = Overlay::default();
        let (edges, config) = region(&overlay, edges);
        let mirror = TestMirror::start(&overlay, scheme).await;
        overlay.set_mirrors(&[mirror.listed("/studio/game", share)]);
        let (name, bytes) = overlay.publish("/studio/game/f", runs * RUN_BYTES + 20_000);
        Self { overlay, edges, mirror, config, name, bytes }
    }

    fn client(&self) -> Client {
        Client::new(self.config.clone()).unwrap()
    }

    async fn reader(&self, client: &Client) -> Reader {
        client.open(&self.name).await.unwrap().read(..).unwrap()
    }

    /// Downloads the file, and gives the part of what was received that came from the mirror.
    async fn download(&self, client: &Client) -> f64 {
        client.take_report();
        assert!(self.reader(client).await.to_vec().await.unwrap() == self.bytes);
        self.part_from_mirror(client)
    }

    fn part_from_mirror(&self, client: &Client) -> f64 {
        let sources = client.take_report().edges;
        let mirror = sources.iter().find(|source| source.id == self.mirror.url);
        assert!(sources.iter().all(|it| (it.transport == "mirror") == (it.id == self.mirror.url)));
        mirror.map_or(0, |it| it.bytes) as f64
            / sources.iter().map(|it| it.bytes).sum::<u64>() as f64
    }

    /// Gives the player a line of 2 MB a second.
    fn on_a_line(mut self) -> Self {
        self.config.line_rate = Some(2_000_000.try_into().unwrap());
        self
    }
}

fn fill(edge: &TestEdge) {
    edge.state().pause = FULL_PAUSE;
    edge.state().advice = Some(Advice::new(Duration::ZERO, true).with_share(SHARE));
}

fn refuse_content(edge: &TestEdge, reply: Option<Refusal>) {
    edge.behave(move |overlay, ask| match ask {
        Ask::Run { .. } => reply.map(Err),
        _ => honestly(overlay, ask),
    });
}

/// Takes chunks for so long.
async fn read_for(reader: &mut Reader, time: Duration) -> Result<(), Error> {
    let began = Instant::now();
    while began.elapsed() < time {
        reader.next().await?.expect("the file is long enough");
    }
    Ok(())
}

#[tokio::test]
async fn a_launcher_of_the_share_takes_all_from_the_mirror_and_shows_it_no_ticket() {
    for scheme in ["http", "https"] {
        let mut scene = Scene::by(scheme, 2, 5, 100).await;
        scene.config.ticket = b"a ticket".to_vec();
        assert_eq!(scene.download(&scene.client()).await, 1.0);
        for (_, head) in &scene.mirror.state().requests {
            let names = head.lines().skip(1).filter_map(|line| Some(line.split_once(':')?.0));
            assert!(
                names.into_iter().all(|it| ["host", "range", "accept-encoding"].contains(&it)),
                "{head}"
            );
        }
    }
}

#[tokio::test]
async fn a_share_is_that_part_of_the_launchers_and_the_rest_ask_nothing_while_edges_have_room() {
    let scene = Scene::new(2, 0, 30).await;
    let mut firsts = 0.0;
    fastrand::seed(1);
    for _ in 0..200 {
        let part = scene.download(&scene.client()).await;
        assert_eq!(scene.mirror.take_requests() as f64, part);
        firsts += part;
    }
    assert!((40.0..80.0).contains(&firsts), "{firsts} of 200");
}

#[tokio::test]
async fn get_takes_only_its_first_run_from_an_edge_and_that_only_once() {
    let scene = Scene::new(2, 4, 100).await;
    let client = scene.client();
    for least in [0.75, 1.0] {
        assert!(fetch(&client, &scene.name).await.unwrap() == scene.bytes);
        assert!(scene.part_from_mirror(&client) >= least);
    }
}

#[tokio::test]
async fn any_ranges_come_right_whether_or_not_the_mirror_knows_ranges() {
    let scene = Scene::new(1, 2, 100).await;
    let (empty, _) = scene.overlay.publish("/studio/game/empty", 0);
    let length = scene.bytes.len() as u64;
    let mut random = fastrand::Rng::with_seed(1);
    for conduct in [Conduct::Honest, Conduct::IgnoresRanges, Conduct::Chunks] {
        scene.mirror.behave(move |_| conduct);
        let client = scene.client();
        let file = client.open(&scene.name).await.unwrap();
        let starts = (0..30).map(|_| random.u64(..length)).chain([0, length - 1]);
        let ranges =
            Vec::from_iter(starts.zip(0..).map(|(at, it)| at..length.min(at + 1 + it * it * 999)));
        let parts = ranges.iter().flat_map(|it| &scene.bytes[it.start as usize..it.end as usize]);
        let expected = Vec::from_iter(parts.copied());
        assert!(file.read_ranges(ranges).unwrap().to_vec().await.unwrap() == expected);
        assert!(fetch(&client, &empty).await.unwrap().is_empty());
        assert_eq!(scene.part_from_mirror(&client), 1.0, "{conduct:?}");
    }
}

#[tokio::test]
async fn a_bad_mirror_costs_a_few_seconds_and_a_few_requests() {
    use Conduct::*;
    let pages = [200, 403, 404, 410, 429, 503].map(ErrorPage);
    let others =
        [FalseProof, FalseFrom(0), FalseFrom(63), Stale, Compresses, Redirects, WrongRange];
    for conduct in others.into_iter().chain(pages).chain([Truncates, Mute, Stalls]) {
        let scene = Scene::new(2, 12, 100).await;
        scene.mirror.behave(move |_| conduct);
        let began = Instant::now();
        assert!(scene.download(&scene.client()).await < 1.0, "{conduct:?}");
        assert!(began.elapsed() < Duration::from_secs(3), "{conduct:?}: {:?}", began.elapsed());
        assert!((1..60).contains(&scene.mirror.take_requests()), "{conduct:?}");
    }
}

#[tokio::test]
async fn a_mirror_that_crawls_is_left_or_joined_by_edges() {
    for millis in [1000, 100, 30] {
        let scene = Scene::new(2, 32, 100).await;
        scene.mirror.state().pause = Duration::from_millis(millis);
        let began = Instant::now();
        assert!(scene.download(&scene.client()).await < 0.5, "{millis} ms a segment");
        assert!(began.elapsed() < Duration::from_secs(6), "{millis}: {:?}", began.elapsed());
    }
}

#[tokio::test]
async fn a_mirror_that_has_mended_is_used_again() {
    let scene = Scene::new(2, 2, 100).await;
    let client = scene.client();
    scene.mirror.behave(|_| Conduct::ErrorPage(503));
    assert_eq!(scene.download(&client).await, 0.0);
    scene.mirror.behave(|_| Conduct::Honest);
    sleep(Duration::from_secs(2)).await;
    // This one tries it in the background.
    scene.download(&client).await;
    sleep(Duration::from_millis(100)).await;
    assert_eq!(scene.download(&client).await, 1.0);
}

#[tokio::test]
async fn a_poisoned_address_is_passed_over_for_the_next() {
    for poison in [Conduct::FalseProof, Conduct::FalseFrom(9), Conduct::ErrorPage(404)] {
        let scene = Scene::new(2, 4, 100).await;
        scene
            .mirror
            .behave(move |at| if at.run == 2 && at.copy < 3 { poison } else { Conduct::Honest });
        assert_eq!(scene.download(&scene.client()).await, 1.0, "{poison:?}");
        let requests = &scene.mirror.state().requests;
        assert!(requests.iter().all(|(at, _)| at.copy == 0 || at.run == 2), "{poison:?}");
    }
}

#[tokio::test]
async fn a_second_mirror_is_no_first_source_but_takes_the_overflow_of_a_broken_one() {
    let scene = Scene::new(2, 4, 0).await;
    let broken = TestMirror::start(&scene.overlay, "http").await;
    broken.behave(|_| Conduct::ErrorPage(502));
    scene.overlay.set_mirrors(&[broken.listed("/studio", 100), scene.mirror.listed("/studio", 0)]);
    assert_eq!(scene.download(&scene.client()).await, 0.0);
    scene.edges.iter().for_each(|edge| refuse_content(edge, Some(Refusal::Busy)));
    assert_eq!(scene.download(&scene.client()).await, 1.0);
}

#[tokio::test]
async fn full_edges_keep_their_share_and_the_mirror_fills_the_line_until_they_have_room() {
    let scene = Scene::new(6, 48, 0).await.on_a_line();
    scene.edges.iter().for_each(fill);
    let client = scene.client();
    let mut reader = scene.reader(&client).await;
    read_for(&mut reader, Duration::from_secs(6)).await.unwrap();
    client.take_report();
    read_for(&mut reader, Duration::from_secs(6)).await.unwrap();
    let (from_mirror, from_edges): (Vec<_>, _) =
        client.take_report().edges.into_iter().partition(|it| it.transport == "mirror");
    let [from_mirror, from_edges] = [from_mirror, from_edges]
        .map(|all| all.iter().map(|it| it.bytes).sum::<u64>() as f64 / 6.0);
    assert!(
        from_edges > 0.9 * SHARE && from_mirror + from_edges > 1.8e6,
        "{from_mirror} {from_edges}"
    );

    for edge in &scene.edges {
        edge.state().pause = Duration::ZERO;
        edge.state().advice = Some(Advice::default());
    }
    read_for(&mut reader, Duration::from_secs(1)).await.unwrap();
    scene.mirror.take_requests();
    read_for(&mut reader, Duration::from_secs(4)).await.unwrap();
    assert_eq!(scene.mirror.take_requests(), 0);
}

#[tokio::test]
async fn one_edge_cannot_send_a_launcher_to_the_mirror() {
    let lies: [fn(&TestEdge); 4] = [
        fill,
        |edge| refuse_content(edge, Some(Refusal::Busy)),
        |edge| refuse_content(edge, Some(Refusal::Unavailable)),
        |edge| refuse_content(edge, None),
    ];
    for (count, lie) in [2, 3].into_iter().flat_map(|count| lies.map(|lie| (count, lie))) {
        for liar in 0..count {
            let scene = Scene::new(count, 5, 0).await.on_a_line();
            lie(&scene.edges[liar]);
            scene.download(&scene.client()).await;
            assert_eq!(scene.mirror.take_requests(), 0, "edge {liar} of {count}");
        }
    }
}

#[tokio::test]
async fn an_edge_that_states_a_tiny_share_is_left_for_a_full_one_that_fills_the_line() {
    let scene = Scene::new(4, 64, 0).await.on_a_line();
    scene.edges.iter().for_each(fill);
    let client = scene.client();
    let mut reader = scene.reader(&client).await;
    read_for(&mut reader, Duration::from_secs(6)).await.unwrap();
    scene.edges.iter().for_each(|edge| drop(edge.take_segments()));
    read_for(&mut reader, Duration::from_secs(1)).await.unwrap();
    // Its own edges go on as they were.
    for edge in scene.edges.iter().filter(|edge| edge.take_segments().is_empty()) {
        edge.state().pause = Duration::ZERO;
        edge.state().advice = Some(Advice::new(Duration::ZERO, true).with_share(10.0 * SHARE));
    }
    read_for(&mut reader, Duration::from_secs(13)).await.unwrap();
    assert!(scene.mirror.take_requests() > 0);
    read_for(&mut reader, Duration::from_secs(3)).await.unwrap();
    assert_eq!(scene.mirror.take_requests(), 0);
}

#[tokio::test]
async fn edges_that_go_on_stating_a_small_share_get_the_line_back_once_they_can_fill_it() {
    let scene = Scene::new(4, 64, 0).await.on_a_line();
    scene.edges.iter().for_each(fill);
    let client = scene.client();
    let mut reader = scene.reader(&client).await;
    read_for(&mut reader, Duration::from_secs(7)).await.unwrap();
    scene.edges.iter().for_each(|edge| edge.state().pause = Duration::from_millis(1));
    read_for(&mut reader, Duration::from_secs(14)).await.unwrap();
    assert!(scene.mirror.take_requests() > 0);
    read_for(&mut reader, Duration::from_secs(3)).await.unwrap();
    assert_eq!(scene.mirror.take_requests(), 0);
}

/// The bytes a second that a player gets beside full edges, from 15 s into its download to 30 s.
async fn rate_in_a_crowd(prepare: impl FnOnce(&TestMirror)) -> f64 {
    let scene = Scene::new(6, 80, 0).await.on_a_line();
    scene.edges.iter().for_each(fill);
    prepare(&scene.mirror);
    let mut reader = scene.reader(&scene.client()).await;
    read_for(&mut reader, Duration::from_secs(15)).await.unwrap();
    let (began, before) = (Instant::now(), reader.remaining());
    read_for(&mut reader, Duration::from_secs(15)).await.unwrap();
    (before - reader.remaining()) as f64 / began.elapsed().as_secs_f64()
}

#[tokio::test]
async fn a_cold_mirror_is_waited_for_and_asked_further_ahead_while_edges_are_full() {
    let rate = rate_in_a_crowd(|mirror| mirror.state().miss = Duration::from_secs(4)).await;
    assert!(rate > 3.0 * SHARE, "{rate}");
}

#[tokio::test]
async fn a_mute_mirror_does_not_keep_a_player_from_its_share_of_full_edges() {
    let rate = rate_in_a_crowd(|mirror| mirror.behave(|_| Conduct::Mute)).await;
    assert!(rate > 0.8 * SHARE, "{rate}");
}

#[tokio::test]
async fn a_trickling_mirror_does_not_keep_a_player_from_its_share_of_full_edges() {
    let rate = rate_in_a_crowd(|mirror| mirror.state().pause = Duration::from_secs(1)).await;
    assert!(rate > 0.8 * SHARE, "{rate}");
}

/// The mirror stands in for so many edges that give this `reply`, until they recover.
async fn stands_in(count: usize, reply: Option<Refusal>) {
    let mut scene = Scene::new(count, 60, 0).await.on_a_line();
    scene.config.timeout = Duration::from_secs(10);
    scene.edges.iter().for_each(|edge| refuse_content(edge, reply));
    let client = scene.client();
    let mut reader = scene.reader(&client).await;
    reader.next().await.unwrap();
    let before = reader.remaining();
    read_for(&mut reader, LEASE).await.unwrap();
    assert!(before - reader.remaining() > 12_000_000, "{:?}", client.usage());
    scene.edges.iter().for_each(|edge| edge.behave(honestly));
    read_for(&mut reader, Duration::from_secs(10)).await.unwrap();
    scene.mirror.take_requests();
    read_for(&mut reader, Duration::from_secs(2)).await.unwrap();
    assert_eq!(scene.mirror.take_requests(), 0);
}

#[tokio::test]
async fn the_mirror_stands_in_for_the_only_edge_while_that_withholds_content() {
    stands_in(1, None).await;
}

#[tokio::test]
async fn the_mirror_stands_in_for_edges_while_they_are_busy() {
    stands_in(2, Some(Refusal::Busy)).await;
}

#[tokio::test]
async fn the_mirror_stands_in_for_edges_while_they_have_no_parent() {
    stands_in(8, Some(Refusal::Unavailable)).await;
}

#[tokio::test]
async fn the_mirror_stands_in_for_many_edges_while_they_withhold_content() {
    stands_in(8, None).await;
}

#[tokio::test]
async fn a_revocation_and_a_retire_end_a_download_from_a_mirror_that_has_heard_of_neither() {
    for is_retire in [false, true] {
        let scene = Scene::new(2, 48, 100).await.on_a_line();
        let client = scene.client();
        let mut reader = scene.reader(&client).await;
        let opened_before = reader.file().clone();
        // The catalogue grows meanwhile, which must not end the use of the mirror.
        for other in 0..3 {
            scene.overlay.publish(&format!("/studio/{other}"), 1);
            read_for(&mut reader, Duration::from_secs(3)).await.unwrap();
        }
        assert_eq!(scene.part_from_mirror(&client), 1.0);
        if is_retire {
            scene.overlay.retire(&scene.name)
        } else {
            scene.overlay.revoke(1)
        }
        let ended = read_for(&mut reader, REVOCATION_WINDOW).await;
        scene.mirror.take_requests();
        let again = opened_before.read(..SEGMENT as u64).unwrap().to_vec().await.map(drop);
        for outcome in [ended, again] {
            match outcome {
                Err(Error::NotFound(_)) if is_retire => {}
                Err(Error::Revoked(_)) if !is_retire => {}
                other => panic!("{other:?}"),
            }
        }
        assert_eq!(scene.mirror.take_requests(), 0);
    }
}

#[tokio::test]
async fn a_removed_mirror_is_left_within_a_lease_though_edges_replay_or_withhold_the_list() {
    for replays in [false, true] {
        let scene = Scene::new(2, 32, 100).await.on_a_line();
        let client = scene.client();
        let mut reader = scene.reader(&client).await;
        read_for(&mut reader, Duration::from_secs(1)).await.unwrap();
        assert_eq!(scene.part_from_mirror(&client), 1.0);
        let ask = scene.edges.iter().flat_map(TestEdge::take_asks).find(is_for_mirrors).unwrap();
        let old = scene.overlay.answer(&ask, true);
        scene.overlay.set_mirrors(&[]);
        for edge in &scene.edges {
            let old = if replays { old.clone() } else { Err(Refusal::Busy) };
            edge.behave(move |overlay, ask| {
                if is_for_mirrors(ask) { Some(old.clone()) } else { honestly(overlay, ask) }
            });
        }
        read_for(&mut reader, LEASE).await.unwrap();
        scene.mirror.take_requests();
        read_for(&mut reader, Duration::from_secs(2)).await.unwrap();
        scene.client().open(&scene.name).await.unwrap().read(..1).unwrap().to_vec().await.unwrap();
        assert_eq!(scene.mirror.take_requests(), 0);
    }
}

fn is_for_mirrors(ask: &Ask) -> bool {
    matches!(ask, Ask::Key { key, .. } if *key == ridgeline_proof::Mirrors::ROW)
}

#[tokio::test]
async fn a_mirror_that_is_added_is_used_by_a_download_under_way() {
    let scene = Scene::new(2, 24, 0).await.on_a_line();
    scene.overlay.set_mirrors(&[]);
    let client = scene.client();
    let mut reader = scene.reader(&client).await;
    scene.overlay.set_mirrors(&[scene.mirror.listed("/studio", 100)]);
    read_for(&mut reader, Duration::from_secs(6)).await.unwrap();
    client.take_report();
    read_for(&mut reader, Duration::from_secs(2)).await.unwrap();
    assert_eq!(scene.part_from_mirror(&client), 1.0);
    assert_eq!(client.mirrors().await.unwrap().iter().count(), 1);
}

#[tokio::test]
async fn one_edge_cannot_hide_the_mirror_from_a_launcher_that_needs_it() {
    for liar in 0..2 {
        let scene = Scene::new(2, 2, 0).await;
        refuse_content(&scene.edges[1 - liar], Some(Refusal::Busy));
        scene.edges[liar].behave(|overlay, ask| match ask {
            Ask::Run { .. } => Some(Err(Refusal::Busy)),
            _ if is_for_mirrors(ask) => Some(Err(Refusal::NotFound)),
            _ => honestly(overlay, ask),
        });
        assert_eq!(scene.download(&scene.client()).await, 1.0);
    }
}

#[tokio::test]
async fn a_mirror_hears_of_no_name_that_is_paid_for_or_outside_its_folders() {
    let mut scene = Scene::new(2, 1, 100).await;
    scene.overlay.charge_for(&["/studio/game/extra"]);
    let client = scene.client();
    for name in ["/studio/game/extra/f", "/studio/games/f"] {
        let (name, bytes) = scene.overlay.publish(name, 2 * RUN_BYTES);
        assert!(fetch(&client, &name).await.unwrap() == bytes);
    }
    scene.config.use_mirrors = false;
    assert_eq!(scene.download(&scene.client()).await, 0.0);
    assert_eq!(scene.mirror.take_requests(), 0);
    assert_eq!(scene.download(&client).await, 1.0);
}

#[tokio::test]
async fn a_folder_that_was_sold_while_the_launcher_slept_is_not_asked_of_the_same_mirror() {
    let scene = Scene::new(2, 1, 100).await;
    let client = scene.client();
    assert_eq!(scene.download(&client).await, 1.0);
    // The list is as it was, and only its table shows that orders have come and gone.
    scene.overlay.sign("/studio/other", b"", 2);
    scene.overlay.charge_for(&["/studio/game"]);
    sleep(LEASE).await;
    scene.mirror.take_requests();
    assert_eq!(scene.download(&client).await, 0.0);
    assert_eq!(scene.mirror.take_requests(), 0);
}

#[tokio::test]
async fn interim_responses_without_end_are_not_waited_for() {
    let scene = Scene::new(2, 1, 100).await;
    scene.mirror.behave(|_| Conduct::Continues);
    let began = Instant::now();
    assert_eq!(scene.download(&scene.client()).await, 0.0);
    assert!(began.elapsed() < ridgeline_client::limits::STALL);
}
