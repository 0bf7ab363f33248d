//! Finds fields and functions in the kernel's description of its own types (BTF).
//!
//! The programs read a few fields of the kernel's sockets, whose places differ from build to build.
//! Rust's compiler cannot mark those reads for relocation, so the offsets are handed in as constants.

/// Where the kernel keeps it.
pub const PATH: &str = "/sys/kernel/btf/vmlinux";

const STRUCT: u32 = 4;
const UNION: u32 = 5;
const FUNCTION: u32 = 12;

/// Every type of the running kernel.
pub struct Btf<'a> {
    /// The type with id `n` is at `n - 1`.
    types: Vec<Type<'a>>,
    strings: &'a [u8],
}

struct Type<'a> {
    name: u32,
    kind: u32,
    /// For a structure, its size.
    bytes: u32,
    /// For a structure, three words for each member: its name, its type and its offset in bits.
    details: &'a [u8],
}

impl<'a> Btf<'a> {
    /// The layout is in the kernel's `Documentation/bpf/btf.rst`.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let body = bytes.get(word(bytes, 1)? as usize..)?;
        let section =
            |at| body.get(word(bytes, at)? as usize..)?.get(..word(bytes, at + 1)? as usize);
        let (mut rest, strings, mut types) = (section(2)?, section(4)?, Vec::new());
        while !rest.is_empty() {
            let (name, info) = (word(rest, 0)?, word(rest, 1)?);
            let (kind, members) = (info >> 24 & 0x1f, info as usize & 0xffff);
            let words = match kind {
                2 | 7..=12 | 16 | 18 => 0,
                1 | 14 | 17 => 1,
                3 => 3,
                6 | 13 => 2 * members,
                STRUCT | UNION | 15 | 19 => 3 * members,
                // The length of a newer kind is not known. What is needed is likely to come before it.
                _ => break,
            };
            let bytes = word(rest, 2)?;
            let (details, later) = rest.get(12..)?.split_at_checked(4 * words)?;
            types.push(Type { name, kind, bytes, details });
            rest = later;
        }
        Some(Self { types, strings })
    }

    /// The id of a function.
    pub fn function(&self, name: &str) -> Option<u32> {
        self.find(FUNCTION, name)
    }

    /// The id of a structure, and its size in bytes.
    pub fn structure(&self, name: &str) -> Option<(u32, u32)> {
        self.find(STRUCT, name).map(|id| (id, self.types[id as usize - 1].bytes))
    }

    /// How many members of a structure come before this one.
    pub fn position(&self, structure: &str, field: &str) -> Option<u32> {
        let mut members = self.types[self.find(STRUCT, structure)? as usize - 1].details.chunks(12);
        let is_it = |member| word(member, 0).is_some_and(|name| self.is_named(name, field));
        members.position(is_it).map(|position| position as u32)
    }

    /// Where a field is, in bytes.
    pub fn offset(&self, structure: &str, field: &str) -> Option<u32> {
        self.bit_offset(self.find(STRUCT, structure)?, field).map(|bits| bits / 8)
    }

    fn find(&self, kind: u32, name: &str) -> Option<u32> {
        let is_it = |found: &Type<'_>| found.kind == kind && self.is_named(found.name, name);
        self.types.iter().position(is_it).map(|index| index as u32 + 1)
    }

    /// Looks inside unnamed members too.
    fn bit_offset(&self, id: u32, field: &str) -> Option<u32> {
        let outer = self.types.get(id.checked_sub(1)? as usize)?;
        let members = matches!(outer.kind, STRUCT | UNION).then_some(outer.details)?;
        members.chunks(12).find_map(|member| {
            let (name, bits) = (word(member, 0)?, word(member, 2)? & 0xff_ffff);
            if name == 0 {
                return Some(bits + self.bit_offset(word(member, 1)?, field)?);
            }
            self.is_named(name, field).then_some(bits)
        })
    }

    fn is_named(&self, at: u32, name: &str) -> bool {
        let after =
            self.strings.get(at as usize..).and_then(|text| text.strip_prefix(name.as_bytes()));
        after.is_some_and(|after| after.first() == Some(&0))
    }
}

fn word(bytes: &[u8], index: usize) -> Option<u32> {
    bytes.get(4 * index..)?.first_chunk().copied().map(u32::from_ne_bytes)
}
