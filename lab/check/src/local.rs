//! One seeded run on a cluster of its own.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures_util::future::{OptionFuture, join_all, try_join_all};
use futures_util::{StreamExt, stream};
use ridgeline_config::Edge;
use ridgeline_proof::limits::REVOCATION_WINDOW;
use ridgeline_proof::{Role, segment_count};
use tokio::task::block_in_place;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::aims::{Aim, Remains};
use crate::clients::load::Load;
use crate::clients::player::Reader;
use crate::clients::publisher::Publisher;
use crate::clients::witness::Witness;
use crate::faults::{Episode, Fault, Scenario, Step, TARGET, Track, during};
use crate::history::{Player, What};
use crate::judge::Promise;
use crate::limits::{AFTER_BLACKOUT, READ_BACK_WIDTH, READ_PATIENCE, RECOVERY_PATIENCE};
use crate::mirroring::Mirroring;
use crate::rig::{DISHONEST_EDGE, HASTY, Rig, Shape};
use crate::scene::{Title, persist};
use crate::selling::Shop;
use crate::shipping::Shipping;
use crate::theft::Theft;
use crate::{Options, caching, forging, replacing, retiring, rolling, sharing};

/// How long the load goes on after the owner has signed again.
const AFTERMATH: Duration = Duration::from_secs(2);

/// One may show nothing: a publisher that has waited a second sends it to each origin itself, and a scrub may mend
/// a copy before the search. Far runs have one, since each takes long there.
const UNREAD_RELEASES: u64 = 6;

/// Leaves the run's history in `dir`, also when it has to give up. The `round` draws its shape.
pub async fn run(
    options: &Options,
    (seed, round): (u64, u64),
    scenario: Scenario,
    dir: &Path,
) -> Result<()> {
    let drawn = Shape::of_seed(round);
    let shape = Shape {
        registries: options.registries.unwrap_or(drawn.registries),
        regions: options.regions.unwrap_or(drawn.regions),
    };
    let rig = Rig::start(options, dir, (seed, shape), scenario == Scenario::ClockOff).await?;
    let outcome =
        play(&rig, options, (scenario, shape), options.aim(seed), &mut Rng::with_seed(seed)).await;
    rig.close_books().await;
    rig.scene.recorder.save(dir).and(outcome)
}

async fn play(
    rig: &Rig,
    options: &Options,
    (scenario, shape): (Scenario, Shape),
    aim: Option<Aim>,
    random: &mut Rng,
) -> Result<()> {
    let mirroring = options.mirrors.then(|| Mirroring::start(&rig.scene, random.clone()));
    let mirroring = OptionFuture::from(mirroring).await.transpose()?;
    let mut readers = readers(rig)?;
    readers.extend(mirroring.as_ref().map_or(Ok(Vec::new()), Mirroring::readers)?);
    let load = Load::prepare(&rig.scene, readers, &rig.witnesses, random).await?;
    let mut theft = Theft::prepare(&load, random.fork()).await?;
    let mut episodes = options.faults.clone();
    episodes.retain(|&episode| aim.is_none_or(|aim| aim.allows(episode)));
    let tracks = Track::all(&episodes, (scenario, shape), aim.map_or(&[], Aim::nodes), random);
    let mut script = scenario.script(rig.nodes.iter().map(|node| node.id.clone()), random);
    for number in 0..if options.apart.is_some() { 1 } else { UNREAD_RELEASES } {
        require_copies(rig, Shipping::ship_unread(&load, number).await?);
    }
    let (shipping, secret, sharer, rotator, replacer, heir, shop) = tokio::try_join!(
        Shipping::prepare(&load, (false, options.mirrors), random.fork()),
        Shipping::prepare(&load, (true, options.mirrors), random.fork()),
        Publisher::add(&rig.scene, "sharer"),
        Publisher::add(&rig.scene, "rotator"),
        Publisher::add(&rig.scene, "replacer"),
        Publisher::add(&rig.scene, "heir"),
        Shop::open(&rig.scene, random.clone())
    )?;
    let (mut mirrored, mut tenant) = (None, None);
    if let Some(mirroring) = &mirroring {
        let leaving = mirroring.prepare(&load, [&shipping, &secret], random.clone()).await?;
        tenant = Some(leaving.tenant.clone());
        mirrored = Some(mirroring.play(&load, &shop, leaving, random.clone().fork()));
    }
    if let Some(aim) = aim {
        script = aim.script(rig).await?.unwrap_or(script);
    }

    let flood = options.flood.map(|rate| rig.flood(rate)).transpose()?;
    load.start(random);
    load.tasks.spawn(sharing::play(load.clone(), sharer.clone(), random.fork()));
    let calm = CancellationToken::new();
    let aimed = aim.map(|aim| aim.play(rig, &load, random.fork()));
    let aimed = async { OptionFuture::from(aimed).await.transpose() };
    let revocation = async {
        theft.begin_downloads().await;
        rig.perform(&script.before).await?;
        theft.revoke().await?;
        rig.audit_bulletins(theft.owner.key).await?;
        rig.perform(&script.after).await?;
        scan_relays(rig, &load).await;
        theft.resign().await?;
        sleep(AFTERMATH).await;
        Ok(())
    };
    let story = async {
        let _calm_at_the_end = calm.drop_guard_ref();
        tokio::try_join!(revocation, aimed).map(|((), remains)| remains.unwrap_or_default())
    };
    let trouble = try_join_all(tracks.into_iter().map(|track| follow(rig, track, &calm)));
    let faults = async {
        let _stop_at_the_end = load.stop.drop_guard_ref();
        let (remains, _) = tokio::try_join!(story, trouble)?;
        if episodes.contains(&Episode::Blackout) {
            blackout(rig).await?;
        }
        anyhow::Ok(remains)
    };
    let (
        outcome,
        shipped,
        shipped_secretly,
        rotator,
        replacer,
        cached,
        sold,
        rolled,
        forged,
        mirrored,
        (),
        (),
    ) = tokio::join!(
        faults,
        shipping.play(random.fork()),
        secret.play(random.fork()),
        sharing::change_keys(&load, rotator, random.fork()),
        replacing::play(&load, replacer, random.fork()),
        caching::play(&load, random.clone().fork()),
        shop.play(&load),
        rolling::play(&load, random.clone().fork()),
        forging::play(rig, &load, &episodes, random.clone().fork()),
        OptionFuture::from(mirrored),
        retiring::play(load.clone(), sharer.clone(), random.fork()),
        sharing::outlive(&load, &heir, random.fork())
    );
    load.finish().await;
    for mut attacker in flood.into_iter().flatten() {
        ensure!(attacker.try_wait()?.is_none(), "the flood ended before the faults did");
    }
    let Remains { publisher, purged } = outcome?;
    cached.and(sold).and(rolled).and(forged).and(mirrored.unwrap_or(Ok(())))?;
    let (rotator, replacer) = (shipped.and(shipped_secretly).and(rotator)?, replacer?);

    scan_relays(rig, &load).await;
    require_secrecy(rig, &secret.seeds());
    require_deletion(rig, relays(rig).chain(origins(rig)), &purged).await;
    empty_caches(rig).await?;
    tokio::join!(
        load.read_back(RECOVERY_PATIENCE),
        require_repair(rig),
        shop.read_back(),
        shipping.read_back(),
        secret.read_back()
    );
    theft.read_back().await;
    OptionFuture::from(mirroring.as_ref().map(|it| it.read_back(&secret))).await;
    if aim.is_none_or(|aim| aim.origins() == HASTY) {
        require_deletion(rig, origins(rig), &shipping.retired_seeds()).await;
    }
    let publishers = [&load.studio, &theft.owner, &sharer, &rotator, &heir, &shop.seller];
    let others = replacer.iter().chain(&publisher).chain(&tenant);
    require_purge(rig, publishers.into_iter().chain(others)).await;
    caching::require_purge(&rig.scene).await
}

fn readers(rig: &Rig) -> Result<Vec<Reader>> {
    let scene = &rig.scene;
    let edges: Vec<_> = scene.config.members()?.iter().filter_map(Edge::of).collect();
    let mut readers = vec![Reader::library(scene, Player::Exposed, &edges)?];
    for edge in &edges {
        let is_honest = edge.id.as_str() != DISHONEST_EDGE;
        let player = if is_honest { Player::Library(edge.id.clone()) } else { Player::Exposed };
        readers.push(Reader::library(scene, player, std::slice::from_ref(edge))?);
        readers.extend(is_honest.then(|| Reader::http(scene, edge)));
        if edge.id.as_str() == TARGET {
            readers.push(Reader::fallback(scene, edge)?);
        }
    }
    Ok(readers)
}

async fn follow(rig: &Rig, mut track: Track, calm: &CancellationToken) -> Result<()> {
    while !calm.is_cancelled() {
        rig.perform(&track.next_episode()).await?;
    }
    Ok(())
}

/// Kills every node under load, and starts them all again with the disks that they had.
async fn blackout(rig: &Rig) -> Result<()> {
    let kills = rig.nodes.iter().map(|node| (Fault::Kill, node.id.clone())).collect();
    rig.perform(&[during(kills, []), vec![Step::Wait(AFTER_BLACKOUT)]].concat()).await
}

fn origins(rig: &Rig) -> impl Iterator<Item = &Witness> {
    rig.witnesses.iter().map(|witness| &**witness).filter(|witness| witness.role == Role::Origin)
}

fn relays(rig: &Rig) -> impl Iterator<Item = &Witness> {
    rig.witnesses.iter().map(|witness| &**witness).filter(|witness| witness.role != Role::Origin)
}

/// Searches the disk of each relay that serves now, or does so within a short time.
async fn scan_relays(rig: &Rig, load: &Load) {
    let (deadline, live) = (Instant::now() + READ_PATIENCE, &load.live_name());
    join_all(relays(rig).map(|relay| persist(deadline, move || rig.scan(relay, live)))).await;
}

/// From here on, whatever is read comes from an origin's disk.
async fn empty_caches(rig: &Rig) -> Result<()> {
    let fault = |role| if role == Role::Origin { Fault::Kill } else { Fault::EmptyDisk };
    let faults = rig.witnesses.iter().map(|witness| (fault(witness.role), witness.node.clone()));
    rig.perform(&during(faults.collect(), [])).await
}

/// Each origin must come to hold every segment, or the next lost disk could take the last copy.
async fn require_repair(rig: &Rig) {
    let (scene, deadline) = (&rig.scene, Instant::now() + RECOVERY_PATIENCE);
    let segments = |title: Title| {
        (0..segment_count(title.content.length)).map(move |index| (title.name.clone(), index))
    };
    let check = async |origin: &Witness| {
        let start = scene.recorder.now();
        let lacks = async |(name, index)| {
            let holds = persist(deadline, || async { origin.segment(&name, index).await.is_ok() });
            (!holds.await).then(|| format!(": it lacks segment {index} of {name}"))
        };
        let all = stream::iter(scene.acked().into_iter().flat_map(segments));
        let answers = all.map(lacks).buffer_unordered(READ_BACK_WIDTH);
        let lacking = std::pin::pin!(answers.filter_map(std::future::ready)).next().await;
        let met = lacking.is_none();
        let goal = format!("{} is repaired{}", origin.node, lacking.unwrap_or_default());
        scene.recorder.record(start, What::Demand { promise: Promise::P2, goal, met });
    };
    join_all(origins(rig).map(&check)).await;
}

/// Origins pass a release on to each other. As soon as it is acknowledged, most of their disks must have its content,
/// which has this `seed`. Reading it would not show that, since one copy answers and a read starts a repair.
fn require_copies(rig: &Rig, seed: u64) {
    let has_it = |origin: &&Witness| rig.search_disk(&origin.node).0.contains(&seed);
    let met = 2 * origins(rig).filter(has_it).count() > origins(rig).count();
    rig.scene.require(Promise::P2, "most origins have a release when it is acknowledged", met);
}

/// No origin or relay may have any of the content that has these `secret` seeds on its disk.
fn require_secrecy(rig: &Rig, secret: &[u64]) {
    for witness in &rig.witnesses {
        let met = !rig.search_disk(&witness.node).0.iter().any(|seed| secret.contains(seed));
        let goal = format!("{} stores secret builds only encrypted", witness.node);
        rig.scene.require(Promise::Secrets, &goal, met);
    }
}

/// Each of `nodes` must give back the space of the content that has these `retired` seeds.
async fn require_deletion(rig: &Rig, nodes: impl Iterator<Item = &Witness>, retired: &[u64]) {
    let collects = |witness: &Witness| {
        let node = witness.node.clone();
        let goal = (Promise::Retire, format!("{node} deletes what was retired"));
        rig.scene.demand(goal, RECOVERY_PATIENCE, move || {
            std::future::ready(!rig.search_disk(&node).0.iter().any(|seed| retired.contains(seed)))
        })
    };
    join_all(nodes.map(collects)).await;
}

/// With every key revoked, every relay's memory cache and disk must become empty.
async fn require_purge(rig: &Rig, publishers: impl Iterator<Item = &Publisher>) {
    let scene = &rig.scene;
    for publisher in publishers {
        let goal = (Promise::Progress, format!("the key of {} can be revoked", publisher.name));
        scene.demand(goal, RECOVERY_PATIENCE, || publisher.revoke()).await;
    }
    let purge = |relay: &Witness| {
        let node = relay.node.clone();
        let goal = (Promise::P4, format!("{node} purges its memory and disk"));
        scene.demand(goal, REVOCATION_WINDOW, move || {
            let page = rig.node(&node).ok().and_then(|node| {
                block_in_place(|| ridgeline_watch::probe::metrics(node.admin)).ok()
            });
            let cached = page.and_then(|page| page.get("relay_memory_cache_bytes"));
            std::future::ready(cached == Some(0.0) && rig.search_disk(&node).0.is_empty())
        })
    };
    join_all(relays(rig).map(purge)).await;
}
