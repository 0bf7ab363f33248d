//! Turns the relations between a publish's files into an order of its trees, and a recipe for each.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use ridgeline_durable::blocking;
use ridgeline_proof::limits::{SEGMENT_BYTES, TREE_LEAVES_MAX};
use ridgeline_proof::{Binding, Hash, codec};
use ridgeline_recipe::limits::{RECIPE_BYTES_MAX, TREES_MAX, WORK_MAX};
use ridgeline_recipe::{
    Input, Operation, Output, Recipe, Relation, Relations, Step, Stretch, Turn,
};
use ridgeline_registry_client::NameState;
use ridgeline_upload::Ranges;

use crate::limits::WORK_PER_SAVED_BYTE_MAX;
use crate::plan::{Plan, PlannedTree};
use crate::{Error, Publisher};

/// Which relations a recipe may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Using {
    All,
    /// Those that come out the same under any version of zstd.
    Unpacking,
    None,
}

/// How one origin is to get the bytes that it needs of a tree.
#[derive(Default)]
pub(crate) struct Derivation {
    pub(crate) recipe: Recipe,
    /// The plan's trees that the recipe reads.
    pub(crate) after: Vec<usize>,
    /// The needed bytes that it does not make.
    pub(crate) sent: Ranges,
}

/// The part of a stretch that lies in one tree.
#[derive(Clone, Copy)]
struct Spot {
    root: Hash,
    /// The tree's place in the plan. Any other is taken to be stored.
    tree: Option<usize>,
    leaf: u16,
    offset: u16,
    bytes: u32,
}

/// A plan's relations, by tree.
#[derive(Default)]
pub(crate) struct Derivations {
    relations: Arc<Relations>,
    /// Those of the relations' files that are part of the publish, or bound.
    bindings: Vec<Option<Binding>>,
    places: HashMap<Hash, usize>,
    /// For each tree, the latest turn of its files and the earliest. One that has files and blocks thus
    /// comes between the trees that have only either.
    turns: Vec<(Turn, Turn)>,
    /// For each tree, the relations that give some of it, each with those outputs.
    makers: Vec<Vec<(usize, Vec<Output>)>>,
    /// For each tree, its place in the order of sending.
    ranks: Vec<usize>,
}

impl Publisher {
    /// Gives the plan its derivations. `own` are the bindings of all items, also of those that are live already.
    pub(crate) async fn derive(&self, plan: Plan, own: &[Binding]) -> Result<Plan, Error> {
        let relations = self.relations.clone();
        if relations.list.is_empty() {
            return Ok(plan);
        }
        let own: HashMap<_, _> = own.iter().map(|binding| (&binding.name, binding)).collect();
        let own = relations.files.iter().map(|(name, _)| own.get(name).copied().cloned());
        let mut bindings = Vec::from_iter(own);
        let inputs = relations.list.iter().flat_map(|relation| &relation.inputs);
        let others: HashSet<_> = inputs.map(|input| input.file as usize).collect();
        let others = Vec::from_iter(
            (0..bindings.len()).filter(|file| bindings[*file].is_none() && others.contains(file)),
        );
        let names = Vec::from_iter(others.iter().map(|&file| relations.files[file].0.clone()));
        for (file, state) in others.into_iter().zip(self.registry().look_up_to_bind(&names).await?)
        {
            if let NameState::Bound(binding) = state {
                bindings[file] = Some(binding);
            }
        }
        let derive = move || {
            let derivations = Derivations::new(relations, bindings, &plan.trees);
            Plan { derivations, ..plan }
        };
        Ok(blocking(derive).await)
    }
}

impl Derivations {
    fn new(
        relations: Arc<Relations>,
        bindings: Vec<Option<Binding>>,
        trees: &[PlannedTree],
    ) -> Self {
        let turn_of: HashMap<_, _> =
            relations.files.iter().map(|(name, turn)| (name, *turn)).collect();
        let turn = |tree: &PlannedTree| {
            let turns = tree.layout.runs().iter().map(|run| turn_of.get(&run.name).copied());
            let turns = turns.map(Option::unwrap_or_default);
            (turns.clone().max().unwrap_or_default(), turns.min().unwrap_or_default())
        };
        let mut derivations = Self {
            turns: trees.iter().map(turn).collect(),
            places: trees.iter().enumerate().map(|(at, tree)| (tree.root, at)).collect(),
            relations,
            bindings,
            ..Self::default()
        };
        derivations.makers = derivations.find_makers(trees);
        derivations.ranks = derivations.find_ranks();
        derivations
    }

    /// Whether there are any.
    pub(crate) fn exist(&self) -> bool {
        !self.makers.is_empty()
    }

    /// A tree's place in the order of sending. It comes after all that its recipes may read.
    pub(crate) fn rank(&self, tree: usize) -> usize {
        self.ranks.get(tree).copied().unwrap_or(tree)
    }

    fn find_makers(&self, trees: &[PlannedTree]) -> Vec<Vec<(usize, Vec<Output>)>> {
        let mut starts = HashMap::new();
        let mut makers = vec![Vec::<(usize, Vec<Output>)>::new(); trees.len()];
        for (number, relation) in self.relations.list.iter().enumerate() {
            for &(mut from, stretch) in &relation.outputs {
                for Spot { tree, leaf, offset, bytes, .. } in
                    self.spots(stretch).unwrap_or_default()
                {
                    if let Some(tree) = tree {
                        let starts =
                            starts.entry(tree).or_insert_with(|| leaf_starts(&trees[tree]));
                        let to = starts[usize::from(leaf)] + u32::from(offset);
                        let output = Output { from, to, bytes };
                        match makers[tree].last_mut() {
                            Some((last, outputs)) if *last == number => outputs.push(output),
                            _ => makers[tree].push((number, vec![output])),
                        }
                    }
                    from = from.saturating_add(bytes);
                }
            }
        }
        makers
    }

    /// Each tree comes just before the first that reads it. So origins build while the line carries the next.
    fn find_ranks(&self) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.turns.len());
        order.sort_by_key(|&tree| self.seniority(tree));
        let mut due =
            Vec::from_iter(self.turns.iter().map(|turn| std::cmp::Reverse(*turn)).zip(0..));
        for &tree in order.iter().rev() {
            let relations =
                self.makers[tree].iter().map(|(number, _)| &self.relations.list[*number]);
            for spot in relations.filter_map(|it| self.inputs_for(tree, it)).flatten() {
                if let Some(read) = spot.tree {
                    due[read] = due[read].min(due[tree]);
                }
            }
        }
        order.sort_by_key::<(_, usize), _>(|&tree| due[tree]);
        let mut ranks = vec![0; order.len()];
        order.into_iter().enumerate().for_each(|(rank, tree)| ranks[tree] = rank);
        ranks
    }

    /// A recipe reads only trees that have less of this than its own.
    fn seniority(&self, tree: usize) -> ((Turn, Turn), usize) {
        (self.turns[tree], tree)
    }

    /// `None` if its file is not bound, or is shorter.
    fn spots(&self, Stretch { file, mut offset, bytes }: Stretch) -> Option<Vec<Spot>> {
        let binding = self.bindings.get(file as usize)?.as_ref()?;
        let end = offset.checked_add(bytes.into()).filter(|end| *end <= binding.length)?;
        let (segment, leaves) = (SEGMENT_BYTES as u64, u64::from(TREE_LEAVES_MAX));
        let mut spots = Vec::new();
        while offset < end {
            let leaf = u64::from(binding.first_leaf) + offset / segment;
            let root = binding.trees.get((leaf / leaves) as usize)?.root;
            let bytes = (end - offset).min((leaves - leaf % leaves) * segment - offset % segment);
            spots.push(Spot {
                root,
                tree: self.places.get(&root).copied(),
                leaf: (leaf % leaves) as u16,
                offset: (offset % segment) as u16,
                bytes: bytes as u32,
            });
            offset += bytes;
        }
        Some(spots)
    }

    /// A relation's inputs, if a recipe for `tree` may read them all.
    fn inputs_for(&self, tree: usize, relation: &Relation) -> Option<Vec<Spot>> {
        let mut spots = Vec::new();
        for &input in &relation.inputs {
            spots.extend(self.spots(input)?);
        }
        let is_later = |other: usize| self.seniority(other) > self.seniority(tree);
        (!spots.iter().filter_map(|spot| spot.tree).any(is_later)).then_some(spots)
    }

    /// Has as much of the `needed` bytes of a tree made as is worth it, and fits a recipe. Blocks.
    pub(crate) fn derive(
        &self,
        (at, tree): (usize, &PlannedTree),
        needed: &Ranges,
        using: Using,
    ) -> Derivation {
        let makers = self.makers.get(at).filter(|_| using != Using::None && !needed.is_empty());
        let Some(makers) = makers else {
            return Derivation { sent: needed.clone(), ..Derivation::default() };
        };
        let mut draft = RecipeDraft {
            tree: at,
            starts: leaf_starts(tree),
            open: needed.clone(),
            recipe: Recipe::default(),
            work: 0,
            bytes: 0,
        };
        for (number, outputs) in makers {
            let relation = &self.relations.list[*number];
            let is_allowed =
                using == Using::All || !relation.operations.iter().any(Operation::packs);
            if is_allowed && let Some(inputs) = self.inputs_for(at, relation) {
                draft.consider(&inputs, &relation.operations, outputs);
            }
        }
        let RecipeDraft { recipe, .. } = draft;
        Derivation {
            after: recipe.trees.iter().filter_map(|root| self.places.get(root).copied()).collect(),
            sent: needed.without(&recipe.made()),
            recipe,
        }
    }
}

/// Where each leaf's payload starts.
fn leaf_starts(tree: &PlannedTree) -> Vec<u32> {
    let next = |end: &mut u32, bytes| Some(std::mem::replace(end, *end + bytes));
    tree.layout.slots().map(|slot| slot.bytes as u32).scan(0, next).collect()
}

/// A recipe that is being put together.
struct RecipeDraft {
    tree: usize,
    starts: Vec<u32>,
    /// The needed bytes that no step makes or reads yet.
    open: Ranges,
    recipe: Recipe,
    work: u64,
    /// The length of the steps' encodings.
    bytes: usize,
}

impl RecipeDraft {
    /// Adds a step, if it saves enough and fits.
    fn consider(&mut self, inputs: &[Spot], operations: &[Operation], outputs: &[Output]) {
        let known_trees = self.recipe.trees.len();
        let inputs = Vec::from_iter(inputs.iter().map(|spot| self.input(spot)));
        let own = |input: &Input| match *input {
            Input::Own { offset, bytes } => Some(offset..offset + bytes),
            Input::Stored { .. } => None,
        };
        // What it reads of its own tree must be there by then, so no later step may make that.
        let open = self.open.without(&sorted(inputs.iter().filter_map(own)));
        let clip = |output: &Output| {
            let Output { from, to, .. } = *output;
            open.within(output.range()).map(move |part| Output {
                from: from + (part.start - to),
                to: part.start,
                bytes: part.end - part.start,
            })
        };
        let outputs = outputs.iter().flat_map(clip).collect();
        let step = Step { inputs, operations: operations.to_vec(), outputs };
        let made = sorted(step.outputs.iter().map(Output::range));
        let bytes = codec::encode(&step).len();
        let saved = u64::from(made.bytes()).saturating_sub(bytes as u64);
        let pays =
            |work: &u64| *work <= saved * WORK_PER_SAVED_BYTE_MAX && self.work + work <= WORK_MAX;
        let fits = self.recipe.trees.len() <= TREES_MAX
            && self.bytes + bytes + 2 * TREES_MAX * size_of::<Hash>() <= RECIPE_BYTES_MAX;
        let Some(work) = step.work().filter(|work| fits && pays(work)) else {
            return self.recipe.trees.truncate(known_trees);
        };
        self.open = open.without(&made);
        self.work += work;
        self.bytes += bytes;
        self.recipe.steps.push(step);
    }

    fn input(&mut self, &Spot { root, tree, leaf, offset, bytes }: &Spot) -> Input {
        if tree == Some(self.tree) {
            return Input::Own {
                offset: self.starts[usize::from(leaf)] + u32::from(offset),
                bytes,
            };
        }
        let trees = &mut self.recipe.trees;
        let tree = trees.iter().position(|known| *known == root).unwrap_or_else(|| {
            trees.push(root);
            trees.len() - 1
        });
        Input::Stored { tree: tree as u16, leaf, offset, bytes }
    }
}

fn sorted(ranges: impl Iterator<Item = Range<u32>>) -> Ranges {
    let mut ranges = Vec::from_iter(ranges);
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.into_iter().collect()
}
