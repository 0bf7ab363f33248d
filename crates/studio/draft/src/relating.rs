//! Says how the parts of a public release follow from each other, and from its base.
//!
//! What comes first is what a player downloads: the delta, and the frames of what that does not make. The files
//! follow from those and from the base's files, and all else follows from the files.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use ridgeline_install::Release;
use ridgeline_proof::{Name, NameError};
use ridgeline_recipe::{Operation, Relation, Relations, Stretch, Turn};
use ridgeline_release::{
    ChunkId, Manifest, Patch, Slot, block_name, delta_name, placed, total_length,
};

use crate::blocks;
use crate::delta::Written;
use crate::limits::RELATION_BYTES_MAX;

/// A release whose parts are all made.
pub(crate) struct Made<'a> {
    pub name: &'a Name,
    pub manifest: &'a Manifest,
    pub manifest_bytes: usize,
    pub blocks: &'a [blocks::Made],
    pub from_nothing: &'a Written,
}

/// `base` comes with the delta from it.
pub(crate) fn relate(made: &Made, base: Option<&(&Release, Written)>) -> Relations {
    // A part whose name would be too long has been refused already.
    try_relate(made, base).unwrap_or_default()
}

fn try_relate(made: &Made, base: Option<&(&Release, Written)>) -> Result<Relations, NameError> {
    let mut relater = Relater::default();
    let files = Files::new(&mut relater, made.name, made.manifest)?;
    let manifest = relater.file(made.name.clone(), Turn::Second);
    let manifest = stretch(manifest, 0..made.manifest_bytes as u64);
    let mut unchanged = HashSet::default();
    if let Some((base, delta)) = base {
        relater.add_delta(made.name, manifest, base, delta)?;
        unchanged.extend(base.manifest().files().map(|(_, content)| content.digest));
    }
    let sent = &base.map_or(made.from_nothing, |(_, delta)| delta).frames;
    let blocks = new_blocks(&mut relater, made, sent)?;
    blocks.iter().filter(|block| block.is_sent).for_each(|block| relater.unpack(block));
    // Origins find a file that they have whole by themselves.
    for (entry, found) in made.manifest.entries().iter().enumerate() {
        let Some(content) = found.node.content() else { continue };
        for (offset, chunk) in placed(&content.chunks) {
            if !unchanged.contains(&content.digest) {
                let place = Stretch { file: files.0[entry], offset, bytes: chunk.length.into() };
                relater.place(chunk.id(), place);
            }
        }
    }
    relater.homes.clear();
    blocks.iter().filter(|block| block.is_sent).for_each(|block| relater.repack(block));
    blocks.iter().for_each(|block| relater.pack(block, &files));
    if let Some(range) = made.from_nothing.manifest.clone() {
        let packed = stretch(relater.file(delta_name(made.name, None)?, Turn::Last), wide(range));
        relater.add(vec![manifest], Operation::PackManifest, packed);
    }
    Ok(relater.relations)
}

fn stretch(file: u32, range: Range<u64>) -> Stretch {
    Stretch { file, offset: range.start, bytes: (range.end - range.start) as u32 }
}

fn wide(range: Range<usize>) -> Range<u64> {
    range.start as u64..range.end as u64
}

/// For each entry of a manifest, its number among the relations' files.
struct Files(Vec<u32>);

impl Files {
    fn new(relater: &mut Relater, release: &Name, manifest: &Manifest) -> Result<Self, NameError> {
        let mut numbers = Vec::new();
        for entry in manifest.entries() {
            numbers.push(match entry.node.content() {
                Some(_) => relater.file(release.join(&entry.path)?, Turn::Second),
                None => u32::MAX,
            });
        }
        Ok(Self(numbers))
    }

    fn place(&self, slot: &Slot) -> Stretch {
        Stretch { file: self.0[slot.entry], offset: slot.offset, bytes: slot.chunk.length.into() }
    }
}

/// A block that the previous release lacks.
struct NewBlock<'a> {
    made: &'a blocks::Made,
    file: u32,
    /// Whether a player would download its frame.
    is_sent: bool,
    slots: Vec<Slot>,
}

impl NewBlock<'_> {
    fn frame(&self) -> Stretch {
        stretch(self.file, 0..self.made.block.frame_bytes.into())
    }

    fn framed(&self) -> impl Iterator<Item = &Slot> {
        let slots = self.slots.iter().zip(self.made.block.in_frame());
        slots.filter_map(|(slot, is_framed)| is_framed.then_some(slot))
    }

    fn unpacking(&self) -> Operation {
        Operation::UnpackFrame { length: self.framed().map(|it| u32::from(it.chunk.length)).sum() }
    }

    /// Each chunk, where it is packed alone (with no bytes if it is not), and whether the frame has it.
    fn singles(&self) -> impl Iterator<Item = (&Slot, Stretch, bool)> {
        let mut end = u64::from(self.made.block.frame_bytes);
        self.slots.iter().zip(self.made.block.in_frame()).map(move |(slot, is_framed)| {
            let start = end;
            end += u64::from(slot.chunk.packed);
            (slot, stretch(self.file, start..end), is_framed)
        })
    }
}

fn new_blocks<'a>(
    relater: &mut Relater,
    made: &Made<'a>,
    sent: &BTreeSet<u32>,
) -> Result<Vec<NewBlock<'a>>, NameError> {
    let mut all_slots = made.manifest.slots();
    let mut blocks = Vec::new();
    for (block, number) in made.blocks.iter().zip(0..) {
        let slots = Vec::from_iter(all_slots.by_ref().take(block.block.chunks as usize));
        if block.has_file() && block.same_as.is_none() {
            let is_sent = sent.contains(&number);
            let turn = if is_sent { Turn::First } else { Turn::Last };
            let file = relater.file(block_name(made.name, number)?, turn);
            blocks.push(NewBlock { made: block, file, is_sent, slots });
        }
    }
    Ok(blocks)
}

/// Where a chunk is best had from.
#[derive(Clone, Copy)]
enum Home {
    /// It is there as it is.
    Stretch(Stretch),
    /// It is in the result of the relation with this number, from this place on.
    Result(u32, u32),
}

#[derive(Default)]
struct Relater {
    relations: Relations,
    /// First of plain chunks, and then of packed ones.
    homes: HashMap<ChunkId, Home>,
}

impl Relater {
    fn file(&mut self, name: Name, turn: Turn) -> u32 {
        self.relations.files.push((name, turn));
        self.relations.files.len() as u32 - 1
    }

    /// Adds a relation whose whole result is `output`.
    fn add(&mut self, inputs: Vec<Stretch>, operation: Operation, output: Stretch) {
        let mut relation = Relation::new(vec![operation]);
        inputs.into_iter().for_each(|input| relation.read(input));
        relation.give(0, output);
        self.relations.list.push(relation);
    }

    /// Adds a relation whose result is these chunks, end to end. Its outputs come with their places.
    fn add_maker(&mut self, relation: Relation, chunks: impl Iterator<Item = ChunkId>) {
        let (number, mut from) = (self.relations.list.len() as u32, 0);
        for chunk @ (_, length) in chunks {
            self.homes.entry(chunk).or_insert(Home::Result(number, from));
            from += u32::from(length);
        }
        self.relations.list.push(relation);
    }

    fn add_delta(
        &mut self,
        release: &Name,
        manifest: Stretch,
        base: &Release,
        delta: &Written,
    ) -> Result<(), NameError> {
        let old_files = Files::new(self, base.name(), base.manifest())?;
        self.homes.reserve(base.manifest().chunk_count());
        for slot in base.manifest().slots() {
            self.homes.entry(slot.chunk.id()).or_insert(Home::Stretch(old_files.place(&slot)));
        }
        let file = self.file(delta_name(release, Some(base.name()))?, Turn::First);
        for Patch { source, target, range } in &delta.patches {
            let (source_bytes, length) = (total_length(source), total_length(target));
            let patch = Operation::Patch { source: source_bytes as u32, length: length as u32 };
            let mut relation = Relation::new(vec![patch]);
            for chunk in source {
                if let Some(Home::Stretch(old)) = self.homes.get(&chunk.id()) {
                    relation.read(*old);
                }
            }
            relation.read(stretch(file, range.clone()));
            self.add_maker(relation, target.iter().map(|chunk| chunk.id()));
        }
        if let Some(range) = delta.manifest.clone() {
            let old = self.file(base.name().clone(), Turn::Second);
            let old = stretch(old, 0..base.encoded().len() as u64);
            let unpack = Operation::UnpackManifest { base: old.bytes, length: manifest.bytes };
            self.add(vec![old, stretch(file, wide(range))], unpack, manifest);
        }
        Ok(())
    }

    fn unpack(&mut self, block: &NewBlock) {
        let mut relation = Relation::new(vec![block.unpacking()]);
        relation.read(block.frame());
        self.add_maker(relation, block.framed().map(|slot| slot.chunk.id()));
    }

    /// Relates a chunk's `place` to its home, or makes it that.
    fn place(&mut self, chunk: ChunkId, place: Stretch) {
        let list = &mut self.relations.list;
        let home = match self.homes.entry(chunk) {
            Entry::Occupied(home) => *home.get(),
            Entry::Vacant(home) => {
                home.insert(Home::Stretch(place));
                return;
            }
        };
        let original = match home {
            Home::Result(number, from) => return list[number as usize].give(from, place),
            Home::Stretch(original) => original,
        };
        let goes_on = |copy: &Relation| match (&copy.operations[..], &copy.outputs[..]) {
            ([], [(_, last)]) => {
                last.bytes < RELATION_BYTES_MAX
                    && last.precedes(&place)
                    && copy.inputs[0].precedes(&original)
            }
            _ => false,
        };
        if !list.last().is_some_and(goes_on) {
            list.push(Relation::default());
        }
        let copy = list.last_mut().expect("there is one now");
        copy.give(copy.inputs.first().map_or(0, |input| input.bytes), place);
        copy.read(original);
    }

    /// Relates the packed chunks of a block that comes before its files: to its frame, or to earlier ones.
    fn repack(&mut self, block: &NewBlock) {
        let length = |slot: &Slot| match slot.chunk.packed {
            0 => -i32::from(slot.chunk.length),
            _ => i32::from(slot.chunk.length),
        };
        let packing = Operation::PackChunks(block.framed().map(length).collect());
        let mut relation = Relation::new(vec![block.unpacking(), packing]);
        relation.read(block.frame());
        let (framed, others): (Vec<_>, Vec<_>) = block
            .singles()
            .filter(|(_, single, _)| single.bytes > 0)
            .partition(|(_, _, is_framed)| *is_framed);
        let mut from = 0;
        for (slot, single, _) in framed {
            relation.give(from, single);
            from += single.bytes;
            self.homes.insert(slot.chunk.id(), Home::Stretch(single));
        }
        self.relations.list.push(relation);
        others.into_iter().for_each(|(slot, single, _)| self.place(slot.chunk.id(), single));
    }

    /// Relates a block to its files.
    fn pack(&mut self, block: &NewBlock, files: &Files) {
        if let Some(filter) = block.made.filter {
            let framed = block.framed().map(|slot| files.place(slot)).collect();
            self.add(framed, Operation::PackFrame(filter), block.frame());
        }
        let mut singles = block.singles().filter(|(_, single, _)| single.bytes > 0).peekable();
        while let Some(&(_, first, _)) = singles.peek() {
            let (mut inputs, mut packed, mut bytes) =
                (Vec::new(), Stretch { bytes: 0, ..first }, 0);
            while let Some((slot, single, _)) = singles.next_if(|_| bytes < RELATION_BYTES_MAX) {
                inputs.push(files.place(slot));
                bytes += u32::from(slot.chunk.length);
                packed.bytes += single.bytes;
            }
            let lengths = inputs.iter().map(|input| input.bytes as i32).collect();
            self.add(inputs, Operation::PackChunks(lengths), packed);
        }
    }
}
