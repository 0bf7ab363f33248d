//! Loads the programs, and registers them as a `tcp_congestion_ops`, which aya cannot do.
//!
//! The layouts of the commands are those of `union bpf_attr`, in `linux/bpf.h`.
#![expect(unsafe_code, reason = "system calls that no library wraps")]

use std::ffi::CStr;
use std::io;
use std::os::fd::{FromRawFd, OwnedFd};

use anyhow::{Context, Result, bail};
use object::{File, Object, ObjectSection, ObjectSymbol, RelocationTarget};
use ridgeline_kernel::bpf::{address, bpf, number};
use ridgeline_kernel::btf::Btf;

/// Made by `crates/server/filter/ebpf/build`.
const OBJECT: &[u8] = include_bytes!("programs.bpf.o");

/// The kernel takes a congestion control only under a licence that is compatible with its own.
const LICENCE: &CStr = c"Dual MIT/GPL";

const MAP_CREATE: i32 = 0;

const OPERATIONS: &str = "tcp_congestion_ops";

/// The value of the map that holds them.
const HOLDER: &str = "bpf_struct_ops_tcp_congestion_ops";

/// The program for each operation but `cong_control`.
const PROGRAMS: [(&str, &str); 6] = [
    ("init", "init"),
    ("set_state", "set_state"),
    ("min_tso_segs", "burst"),
    ("ssthresh", "keep_threshold"),
    ("undo_cwnd", "keep_window"),
    ("sndbuf_expand", "buffered_windows"),
];

/// `TCP_CONG_NON_RESTRICTED`, so that a node can choose it after giving up its privileges.
const OPEN_TO_ALL: u32 = 1;

/// The programs' only variable.
const SWITCH: &str = "is_frugal";

pub(crate) struct Loader<'a> {
    types: &'a Btf<'a>,
    object: File<'static>,
    /// A map of one word, which is [`SWITCH`].
    pub switch: OwnedFd,
}

impl<'a> Loader<'a> {
    pub fn new(types: &'a Btf<'a>) -> Result<Self> {
        const ARRAY: u32 = 2;
        const MAPPABLE: u32 = 1 << 10;
        // SAFETY: the arguments hold no pointer, and the command returns a new descriptor.
        let switch = unsafe { open(MAP_CREATE, &mut [ARRAY, 4, 4, 1, MAPPABLE]) };
        let switch = switch.context("the kernel refused to make a map")?;
        Ok(Self { types, object: File::parse(OBJECT)?, switch })
    }

    /// The congestion control can be chosen until the result is closed.
    pub fn register(&self, name: &str, acknowledge: &str) -> Result<OwnedFd> {
        let (holder, bytes) = self.structure(HOLDER)?;
        let (mut value, start) = (vec![0; bytes as usize], self.offset(HOLDER, "data")?);
        let mut set = |field, bytes: &[u8]| {
            let at = (start + self.offset(OPERATIONS, field)?) as usize;
            value[at..at + bytes.len()].copy_from_slice(bytes);
            anyhow::Ok(())
        };
        set("name", name.as_bytes())?;
        set("flags", &OPEN_TO_ALL.to_ne_bytes())?;
        let mut loaded = Vec::new();
        for (operation, program) in PROGRAMS.into_iter().chain([("cong_control", acknowledge)]) {
            let program = self.load(operation, program)?;
            set(operation, &number(&program).to_ne_bytes())?;
            loaded.push(program);
        }
        link(holder, &value).context("the kernel refused to register it")
    }

    fn load(&self, operation: &str, program: &str) -> Result<OwnedFd> {
        const PROG_LOAD: i32 = 5;
        const STRUCT_OPS: u32 = 27;
        let (code, mut log) = (self.code(program)?, vec![0_u8; 1024]);
        let position = self.types.position(OPERATIONS, operation);
        let mut arguments = [0; 28];
        arguments[..2].copy_from_slice(&[STRUCT_OPS, code.len() as u32 / 8]);
        arguments[2..4].copy_from_slice(&address(code.as_ptr()));
        arguments[4..6].copy_from_slice(&address(LICENCE.as_ptr()));
        arguments[17] = position.with_context(|| format!("this kernel has no {operation}"))?;
        arguments[27] = self.structure(OPERATIONS)?.0;
        // SAFETY: the code has that length and outlives the call, which returns a new descriptor.
        let error = match unsafe { open(PROG_LOAD, &mut arguments) } {
            Ok(program) => return Ok(program),
            Err(error) => error,
        };
        // A log slows the verifier, so it is asked for only now. The kernel keeps its end.
        arguments[6..8].copy_from_slice(&[1, log.len() as u32]);
        arguments[8..10].copy_from_slice(&address(log.as_mut_ptr()));
        // SAFETY: as above, and the log has that length too.
        let _ = unsafe { open(PROG_LOAD, &mut arguments) };
        let log = CStr::from_bytes_until_nul(&log)?.to_string_lossy();
        // Its last line is a count.
        match log.lines().nth_back(1) {
            Some(reason) => bail!("the kernel refused {operation}: {reason}"),
            None => Err(error).context("the kernel refused to load it"),
        }
    }

    /// A program's instructions, with this kernel's offsets in place of the addresses of symbols.
    fn code(&self, program: &str) -> Result<Vec<u8>> {
        let section = self.object.section_by_name(&format!("struct_ops/{program}"));
        let section = section.with_context(|| format!("there is no program {program}"))?;
        let mut code = section.data()?.to_vec();
        for (at, relocation) in section.relocations() {
            let RelocationTarget::Symbol(symbol) = relocation.target() else { continue };
            let symbol = self.object.symbol_by_index(symbol)?.name()?;
            if symbol == SWITCH {
                // With this source, the constant is a map, and the address of its value is loaded.
                const FROM_MAP_VALUE: u8 = 2 << 4;
                code[at as usize + 1] |= FROM_MAP_VALUE;
                code[at as usize + 4..][..4].copy_from_slice(&number(&self.switch).to_le_bytes());
                continue;
            }
            let (structure, field) = symbol.split_once('.').context("a call was not inlined")?;
            // The second half of an instruction is its constant, which may hold something to add.
            let constant = code[at as usize + 4..].first_chunk_mut().context("it is cut short")?;
            let offset = self.offset(structure, field)?;
            *constant = (u32::from_le_bytes(*constant) + offset).to_le_bytes();
        }
        Ok(code)
    }

    fn structure(&self, name: &str) -> Result<(u32, u32)> {
        self.types.structure(name).with_context(|| format!("this kernel has no {name}"))
    }

    fn offset(&self, structure: &str, field: &str) -> Result<u32> {
        let offset = self.types.offset(structure, field);
        offset.with_context(|| format!("this kernel has no {structure}.{field}"))
    }
}

/// Puts `value`, of the kernel's type `holder`, into a map, and ties its registration to a link.
fn link(holder: u32, value: &[u8]) -> io::Result<OwnedFd> {
    const MAP_UPDATE_ELEM: i32 = 2;
    const LINK_CREATE: i32 = 28;
    const STRUCT_OPS_MAP: u32 = 26;
    const ONLY_BY_LINK: u32 = 1 << 13;
    const STRUCT_OPS_LINK: u32 = 44;
    let mut arguments = [0; 16];
    arguments[..5].copy_from_slice(&[STRUCT_OPS_MAP, 4, value.len() as u32, 1, ONLY_BY_LINK]);
    let own_types = own_types()?;
    (arguments[12], arguments[15]) = (number(&own_types), holder);
    let key = 0_u32;
    let ([key_low, key_high], [value_low, value_high]) = (address(&key), address(value.as_ptr()));
    // SAFETY: the key and the value have the map's sizes, and outlive the calls.
    unsafe {
        let map = open(MAP_CREATE, &mut arguments)?;
        bpf(MAP_UPDATE_ELEM, &mut [number(&map), 0, key_low, key_high, value_low, value_high])?;
        open(LINK_CREATE, &mut [number(&map), 0, STRUCT_OPS_LINK])
    }
}

/// Such a map must come with types of its own, though it uses none. This is BTF for a `void *`.
fn own_types() -> io::Result<OwnedFd> {
    const BTF_LOAD: i32 = 18;
    const VERSION_AND_MAGIC: u32 = 0x0001_eb9f;
    const POINTER: u32 = 2 << 24;
    // A header, which gives the places of what follows: 12 bytes of types, and four empty strings.
    let types: [u32; 10] = [VERSION_AND_MAGIC, 24, 0, 12, 12, 4, 0, POINTER, 0, 0];
    let [low, high] = address(types.as_ptr());
    // SAFETY: the types have that length and outlive the call, which returns a new descriptor.
    unsafe { open(BTF_LOAD, &mut [low, high, 0, 0, size_of_val(&types) as u32]) }
}

/// # Safety
///
/// As for [`bpf`], and the command must return a new descriptor.
unsafe fn open(command: i32, arguments: &mut [u32]) -> io::Result<OwnedFd> {
    // SAFETY: the caller vouches for both.
    unsafe { Ok(OwnedFd::from_raw_fd(bpf(command, arguments)?)) }
}
