//! The `bpf` commands that aya does not offer in the form needed here.
//!
//! Its links hide their descriptors, which nodes pass to each other, and it falls back to a way of
//! attaching that would outlive the process.
#![expect(unsafe_code, reason = "system calls that no library wraps")]

use std::io;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};

use ridgeline_kernel::bpf::{address, bpf, number};

/// Where on an interface a program runs.
#[derive(Clone, Copy, Debug)]
pub enum Hook {
    /// XDP, in the driver. The kernel's emulation of it is never used: that turns off GRO.
    Driver,
    /// Traffic control's ingress, after any programs that are there already.
    Ingress,
}

/// Attaches a program until the last copy of the returned descriptor is closed. It never replaces
/// another XDP program.
pub fn attach(program: impl AsFd, interface: u32, hook: Hook) -> io::Result<OwnedFd> {
    const LINK_CREATE: i32 = 28;
    const XDP: u32 = 37;
    const XDP_DRIVER_MODE: u32 = 1 << 2;
    const TCX_INGRESS: u32 = 46;
    let (kind, flags) = match hook {
        Hook::Driver => (XDP, XDP_DRIVER_MODE),
        Hook::Ingress => (TCX_INGRESS, 0),
    };
    // SAFETY: the arguments hold no pointer, and the command returns a new descriptor.
    unsafe {
        Ok(OwnedFd::from_raw_fd(bpf(LINK_CREATE, &mut [number(&program), interface, kind, flags])?))
    }
}

/// The index of the interface that an XDP link is on. It is 0 once that interface has gone.
pub fn interface_of(link: impl AsFd) -> Option<u32> {
    described(link, "ifindex:")
}

/// What tells one map from another.
pub fn map_id(map: impl AsFd) -> Option<u32> {
    described(map, "map_id:")
}

/// A number from the kernel's description of a descriptor.
fn described(descriptor: impl AsFd, label: &str) -> Option<u32> {
    let path = format!("/proc/thread-self/fdinfo/{}", number(&descriptor));
    let about = std::fs::read_to_string(path).ok()?;
    about.lines().find_map(|line| line.strip_prefix(label))?.trim().parse().ok()
}

/// Loads an XDP program that uses no map.
#[cfg(all(test, feature = "root-tests"))]
pub fn load_xdp(instructions: &[u64]) -> io::Result<OwnedFd> {
    const PROG_LOAD: i32 = 5;
    const XDP: u32 = 6;
    let ([code_low, code_high], [licence_low, licence_high]) =
        (address(instructions.as_ptr()), address(c"MIT".as_ptr()));
    let mut arguments =
        [XDP, instructions.len() as u32, code_low, code_high, licence_low, licence_high];
    // SAFETY: both pointers outlive the call, which returns a new descriptor.
    unsafe { Ok(OwnedFd::from_raw_fd(bpf(PROG_LOAD, &mut arguments)?)) }
}

/// Puts a socket into a map of sockets, unless another has that index.
pub fn insert_socket(map: impl AsFd, index: u32, socket: impl AsFd) -> io::Result<()> {
    const MAP_UPDATE_ELEM: i32 = 2;
    const NOEXIST: u32 = 1;
    let socket = number(&socket);
    let ([key_low, key_high], [value_low, value_high]) = (address(&index), address(&socket));
    let mut arguments = [number(&map), 0, key_low, key_high, value_low, value_high, NOEXIST, 0];
    // SAFETY: the map's keys and values have four bytes, and both outlive the call.
    unsafe { bpf(MAP_UPDATE_ELEM, &mut arguments) }?;
    Ok(())
}

/// Takes a socket out of a map of sockets.
pub fn remove_socket(map: impl AsFd, index: u32) -> io::Result<()> {
    const MAP_DELETE_ELEM: i32 = 3;
    let [key_low, key_high] = address(&index);
    // SAFETY: the map's keys have four bytes, and this one outlives the call.
    unsafe { bpf(MAP_DELETE_ELEM, &mut [number(&map), 0, key_low, key_high]) }?;
    Ok(())
}

/// Runs an XDP program `times` times on a frame, as if it had come in on loopback. Returns its last
/// action, the frame as it left it, and the mean time of a run.
/// Its first buffer has `first_bytes`. Before 6.18, Linux refuses fewer than all.
#[cfg(all(test, feature = "root-tests"))]
pub fn test_run(
    program: impl AsFd,
    frame: &[u8],
    first_bytes: usize,
    times: u32,
) -> io::Result<(u32, Vec<u8>, std::time::Duration)> {
    const PROG_TEST_RUN: i32 = 10;
    let mut after = vec![0_u8; frame.len() + 4096];
    let ([in_low, in_high], [out_low, out_high]) =
        (address(frame.as_ptr()), address(after.as_mut_ptr()));
    let (in_bytes, out_bytes) = (frame.len() as u32, after.len() as u32);
    // The start of `struct xdp_md`.
    let context = [0, first_bytes as u32];
    let [context_low, context_high] = address(&context);
    #[rustfmt::skip]
    let mut arguments = [
        number(&program), 0, in_bytes, out_bytes, in_low, in_high, out_low, out_high, times, 0,
        size_of_val(&context) as u32, 0, context_low, context_high,
    ];
    // SAFETY: all three buffers have the lengths given, and outlive the call.
    unsafe { bpf(PROG_TEST_RUN, &mut arguments) }?;
    after.truncate(arguments[3] as usize);
    Ok((arguments[1], after, std::time::Duration::from_nanos(arguments[9].into())))
}

/// How many instructions the verifier stepped through before it accepted a program.
#[cfg(all(test, feature = "root-tests"))]
pub fn verified_instructions(program: impl AsFd) -> u32 {
    described(program, "verified_insns:").unwrap()
}
