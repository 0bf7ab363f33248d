use ridgeline_proof::Hash;
use ridgeline_release::patch::with_zstd;
use ridgeline_release::{pack_chunk, pack_frame, pack_manifest};

use super::*;
use crate::limits::{INPUT_BYTES_MAX, PLAIN_BYTES_MAX, TREES_MAX};
use crate::{Input, Operation, Output, Step};

/// One stored tree, with one leaf.
struct Stored(Vec<u8>);

impl Pantry for Stored {
    fn read(&mut self, _: &Hash, leaf: u16, offset: u16, into: &mut [u8]) -> Option<()> {
        let stored = self.0.get(offset.into()..).filter(|_| leaf == 0)?;
        into.copy_from_slice(stored.get(..into.len())?);
        Some(())
    }
}

fn text(from: u32) -> Vec<u8> {
    (from..from + 3000).flat_map(|number| format!("line {number}\n").into_bytes()).collect()
}

fn stored(bytes: usize) -> Input {
    Input::Stored { tree: 0, leaf: 0, offset: 0, bytes: bytes as u32 }
}

/// A recipe whose one step fills the first so many `bytes` of its tree.
fn recipe(inputs: Vec<Input>, operations: Vec<Operation>, bytes: usize) -> Recipe {
    let outputs = vec![Output { from: 0, to: 0, bytes: bytes as u32 }];
    Recipe { trees: vec![Hash::ZERO], steps: vec![Step { inputs, operations, outputs }] }
}

fn make(recipe: &Recipe, sent: &[u8], pantry: &[u8], bytes: usize) -> Option<Vec<u8>> {
    let parcel = Parcel::encode(recipe, sent, Effort::Thorough);
    let mut payloads = vec![0; bytes];
    let mut pantry = Stored(pantry.to_vec());
    Parcel::decode(&parcel)?.fill(
        &Ranges::whole(bytes as u32),
        &mut payloads,
        &mut pantry,
        || true,
    )?;
    Some(payloads)
}

#[test]
fn each_operation_makes_what_a_release_holds() {
    let (old, new) = (text(0), text(5));
    let (source, length) = (old.len() as u32, new.len() as u32);
    let frame = pack_frame(&new, None);
    let singles = [&new[..9000], &new[10_000..20_000]].map(|it| pack_chunk(it, None).1).concat();
    let chunks = Operation::PackChunks(vec![9000, -1000, 10_000]);
    let cases = [
        (vec![], new.clone(), &new),
        (
            vec![Operation::Patch { source, length }],
            [&old[..], &with_zstd(&old, &new, 3)].concat(),
            &new,
        ),
        (vec![Operation::UnpackFrame { length }], frame.clone(), &new),
        (
            vec![Operation::UnpackManifest { base: source, length }],
            [&old[..], &pack_manifest(&old, &new)].concat(),
            &new,
        ),
        (vec![Operation::PackFrame(Filter::of_frame(&frame).unwrap())], new.clone(), &frame),
        (vec![chunks.clone()], new.clone(), &singles),
        (vec![Operation::UnpackFrame { length }, chunks], frame.clone(), &singles),
        (vec![Operation::PackManifest], new.clone(), &pack_manifest(&[], &new)),
    ];
    for (operations, input, wanted) in cases {
        let recipe = recipe(vec![stored(input.len())], operations, wanted.len());
        assert_eq!(make(&recipe, &[], &input, wanted.len()).as_ref(), Some(wanted), "{recipe:?}");
        assert_eq!(make(&recipe, &[], &input[1..], wanted.len()), None, "{recipe:?}");
    }
}

#[test]
fn sent_bytes_fill_what_no_step_makes_and_steps_may_read_them() {
    let plain = text(0);
    let frame = pack_frame(&plain, None);
    let own = Input::Own { offset: plain.len() as u32, bytes: frame.len() as u32 };
    let unpack = Operation::UnpackFrame { length: plain.len() as u32 };
    let recipe = recipe(vec![own], vec![unpack], plain.len());
    let wanted = [plain, frame.clone()].concat();
    assert_eq!(make(&recipe, &frame, &[], wanted.len()), Some(wanted.clone()));
    assert_eq!(make(&recipe, &frame[1..], &[], wanted.len()), None);
}

#[test]
fn bytes_are_packed_only_if_they_shrink() {
    let mut noise = vec![0; 30_000];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    assert_eq!(Effort::Quick.unless_wasted_on(&noise), Effort::None);
    assert_eq!(Effort::Quick.unless_wasted_on(&text(0)), Effort::Quick);
    let parcel = |bytes: &[u8]| Parcel::encode(&Recipe::default(), bytes, Effort::Quick).len();
    assert!(parcel(&noise) < noise.len() + 16 && parcel(&text(0)) < text(0).len() / 4);
    assert_eq!(make(&Recipe::default(), &noise, &[], noise.len()), Some(noise));
}

#[test]
fn a_recipe_beyond_the_limits_is_refused_before_any_work() {
    let is_taken =
        |recipe: &Recipe| Parcel::decode(&Parcel::encode(recipe, &[], Effort::None)).is_some();
    let unpack = |length: usize| Operation::UnpackFrame { length: length as u32 };
    let pack = recipe(vec![stored(PLAIN_BYTES_MAX)], vec![Operation::PackFrame(Filter::None)], 1);
    let times = |count, recipe: &Recipe| Recipe {
        steps: vec![recipe.steps[0].clone(); count],
        ..recipe.clone()
    };
    let length = 8 << 20;
    let patch =
        recipe(vec![stored(length as usize)], vec![Operation::Patch { source: 0, length }], 1);
    let copy = recipe(vec![stored(1)], vec![], 1);
    let pairs = [
        [INPUT_BYTES_MAX, INPUT_BYTES_MAX + 1].map(|bytes| recipe(vec![stored(bytes)], vec![], 1)),
        [PLAIN_BYTES_MAX, PLAIN_BYTES_MAX + 1].map(|bytes| recipe(vec![], vec![unpack(bytes)], 1)),
        [2, 3].map(|count| recipe(vec![], vec![unpack(1); count], 1)),
        [TREES_MAX, TREES_MAX + 1]
            .map(|count| Recipe { trees: vec![Hash::ZERO; count], ..copy.clone() }),
        [times(18, &pack), times(19, &pack)],
        [times(12, &patch), times(13, &patch)],
        [times(90_000, &copy), times(100_000, &copy)],
    ];
    for (number, [within, beyond]) in pairs.iter().enumerate() {
        assert_eq!([within, beyond].map(is_taken), [true, false], "pair {number}");
    }
}

#[test]
fn a_step_reaches_nothing_outside_its_tree_and_its_result() {
    let good = recipe(vec![stored(10)], vec![], 10);
    let changed = |change: fn(&mut Step)| {
        let mut recipe = good.clone();
        change(&mut recipe.steps[0]);
        make(&recipe, &[0; 10], &[7; 10], 10)
    };
    assert_eq!(changed(|_| {}), Some(vec![7; 10]));
    assert_eq!(changed(|step| step.outputs[0].from = 1), None);
    assert_eq!(changed(|step| step.outputs[0].to = 1), None);
    assert_eq!(changed(|step| step.outputs[0].to = u32::MAX), None);
    assert_eq!(changed(|step| step.inputs[0] = Input::Own { offset: 1, bytes: 10 }), None);
    assert_eq!(
        changed(|step| step.inputs[0] = Input::Stored { tree: 1, leaf: 0, offset: 0, bytes: 10 }),
        None
    );
    assert_eq!(make(&Recipe::default(), &[0; 1000], &[], 10), None);
}
