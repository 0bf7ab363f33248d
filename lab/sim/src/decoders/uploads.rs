//! What a publisher sends in place of a tree's bytes, and in place of a long message.

use ridgeline_control::squeezed::{squeeze, unsqueeze};
use ridgeline_proof::{Hash, codec};
use ridgeline_recipe::{Effort, Input, Operation, Output, Pantry, Parcel, Recipe, Step};
use ridgeline_release::{Filter, patch};
use ridgeline_upload::{Ranges, Request};

use super::Decoder;

pub const ALL: &[Decoder] = &[
    Decoder {
        name: "recipe",
        samples: || recipes().map(|it| codec::encode(&it)).into(),
        feed: recipe,
    },
    Decoder { name: "parcel", samples: parcels, feed: parcel },
    Decoder {
        name: "squeezed-message",
        samples: squeezed_messages,
        feed: |bytes| unsqueeze(bytes).is_some(),
    },
];

const TREE_BYTES: u32 = 600;

/// A stored tree whose first leaf has text, and whose second has a patch to that text.
struct Shelf;

impl Shelf {
    fn leaf(number: u16) -> Option<Vec<u8>> {
        let text = b"a line of text, ".repeat(40);
        match number {
            0 => Some(text),
            1 => Some(patch::with_zstd(&text, &text, 1)),
            _ => None,
        }
    }

    fn whole(leaf: u16) -> Input {
        let bytes = Self::leaf(leaf).expect("it has that leaf").len() as u32;
        Input::Stored { tree: 0, leaf, offset: 0, bytes }
    }
}

impl Pantry for Shelf {
    fn read(&mut self, _: &Hash, leaf: u16, offset: u16, into: &mut [u8]) -> Option<()> {
        into.copy_from_slice(Self::leaf(leaf)?.get(offset.into()..)?.get(..into.len())?);
        Some(())
    }
}

fn recipes() -> [Recipe; 5] {
    let (text, length) = (Shelf::whole(0), 640);
    [
        (vec![Input::Own { offset: 20, bytes: 9 }, text], vec![]),
        (vec![text, Shelf::whole(1)], vec![Operation::Patch { source: length, length }]),
        (vec![text], vec![Operation::PackFrame(Filter::X86), Operation::UnpackFrame { length }]),
        (vec![text], vec![Operation::PackManifest, Operation::UnpackManifest { base: 0, length }]),
        (vec![text], vec![Operation::PackChunks(vec![300, -40, 300])]),
    ]
    .map(|(inputs, operations)| {
        let outputs = vec![Output { from: 1, to: 0, bytes: 20 }];
        Recipe { trees: vec![Hash::ZERO], steps: vec![Step { inputs, operations, outputs }] }
    })
}

/// Most changes to a packed recipe only break its frame, so this packs it after them.
fn recipe(bytes: &[u8]) -> bool {
    let Some(recipe) = super::message::<Recipe>(bytes) else { return false };
    parcel(&Parcel::encode(&recipe, &[7; TREE_BYTES as usize], Effort::None))
}

fn parcels() -> Vec<Vec<u8>> {
    let sent = [7; TREE_BYTES as usize - 20];
    vec![
        Parcel::encode(&recipes()[0], &sent, Effort::None),
        Parcel::encode(&recipes()[1], &sent, Effort::Quick),
    ]
}

fn parcel(bytes: &[u8]) -> bool {
    let (needed, mut payloads) = (Ranges::whole(TREE_BYTES), [0; TREE_BYTES as usize]);
    Parcel::decode(bytes)
        .and_then(|parcel| parcel.fill(&needed, &mut payloads, &mut Shelf, || true))
        .is_some()
}

fn squeezed_messages() -> Vec<Vec<u8>> {
    let roots = (0..80_u8).map(|number| Hash::of(&[number / 8]));
    Vec::from_iter(squeeze(&codec::encode(&Request::Weight(roots.collect()))))
}
