//! What `--rig card` adds: each frame's receive queue is chosen by a hash of its flow, or by a rule.
//!
//! The server has two queues for each receiving core. Frames that match the rule are hashed over
//! the second half, and all others over the first. The choice is made on other cores than the
//! server's, and a frame costs the server what it does on `--rig nic`.

use anyhow::{Context, Result};
use aya::maps::{Array, CpuMap, Map};
use aya::programs::XdpMode;
use aya::{Ebpf, EbpfLoader};
use nix::net::if_::if_nametoindex;

use super::namespace::Namespace;
use super::steering::Rule;
use super::{ENTRANCE, WORLD_INTERFACE, kernel_threads};
use crate::attack::inject::load;
use crate::cores::Layout;

/// Made by `crates/server/filter/ebpf/build`.
const PROGRAMS: &[u8] = aya::include_bytes_aligned!("card.bpf.o");

/// The frames that can wait for a core of the card. It is the server's queues that should overflow.
const RING_FRAMES: u32 = 8192;

/// It steers until it is dropped.
#[derive(Debug)]
pub(super) struct Card {
    _programs: Ebpf,
}

/// Takes a core from the players for each of `queues`. A veth gives the frames that core `n` sends
/// to queue `n % queues`. Where cores are few, the players go on using them too.
pub(super) fn take_cores(layout: &mut Layout, queues: usize) -> Result<()> {
    for queue in 0..queues {
        let core = layout.players.iter().find(|&core| core % queues == queue);
        let core = core.with_context(|| format!("--rig card needs {queues} cores for players"))?;
        layout.card.push(*core);
    }
    if layout.players.len() > queues {
        for cores in [&mut layout.players, &mut layout.parent, &mut layout.backend] {
            if cores.iter().any(|core| !layout.card.contains(core)) {
                cores.retain(|core| !layout.card.contains(core));
            }
        }
    }
    Ok(())
}

impl Card {
    /// Makes the rig's entrance, and steers what comes in. This thread must be in `world`.
    pub fn start(world: &Namespace, cores: &[usize], rule: Rule) -> Result<Self> {
        // With a queue for each core, a frame is steered by the core that sent it.
        let all = aya::util::nr_cpus().map_err(|(_, error)| error)?;
        let queues = format!("numtxqueues {all} numrxqueues {all}");
        world.run(&format!(
            "ip link add {ENTRANCE} {queues} type veth peer steering {queues}
            ip link set {ENTRANCE} addrgenmode none
            ip link set steering addrgenmode none
            ip link set {ENTRANCE} up
            ip link set steering up"
        ))?;
        let settings = [cores.len() as u32 / 2, if_nametoindex(WORLD_INTERFACE)?];
        let mut programs = EbpfLoader::new()
            .btf(None)
            .map_max_entries("RINGS", all as u32)
            .override_global("SETTINGS", &settings, true)
            .load(PROGRAMS)?;
        let mut tests: Array<_, [u32; 3]> = Array::try_from(map(&mut programs, "TESTS")?)?;
        for (index, test) in (0..).zip(rule.tests()) {
            tests.set(index, test, 0)?;
        }
        let mut queues: Array<_, u32> = Array::try_from(map(&mut programs, "QUEUES")?)?;
        for (queue, &core) in (0..).zip(cores) {
            queues.set(queue, core as u32, 0)?;
        }
        add_rings(&mut programs, world, cores)?;
        load(&mut programs, "steer")?.attach("steering", XdpMode::Driver)?;
        Ok(Self { _programs: programs })
    }
}

/// Each ring has a thread of the kernel's, which must not wait for whatever shares its core.
fn add_rings(programs: &mut Ebpf, world: &Namespace, cores: &[usize]) -> Result<()> {
    let deliver = load(programs, "deliver")?.fd()?.try_clone()?;
    let rings = map(programs, "RINGS")?;
    let Map::CpuMap(data) = &*rings else { anyhow::bail!("the rings are no CPU map") };
    let ending = format!("/map:{}", data.info()?.id());
    let mut rings = CpuMap::try_from(rings)?;
    for &core in cores {
        rings.set(core as u32, RING_FRAMES, Some(&deliver), 0)?;
    }
    for thread in kernel_threads(|name| name.starts_with("cpumap/") && name.ends_with(&ending))? {
        world.run(&format!("chrt --fifo -p 2 {thread}"))?;
    }
    Ok(())
}

fn map<'a>(programs: &'a mut Ebpf, name: &str) -> Result<&'a mut Map> {
    programs.map_mut(name).with_context(|| format!("the card's programs have no map {name}"))
}
