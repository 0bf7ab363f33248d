//! The crate's imports run one way.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use walkdir::WalkDir;

/// Each may import those before it.
const LAYERS: [&str; 8] = ["base", "record", "fetch", "survey", "stage", "plan", "commit", "call"];

/// A layer's number, and one of its modules.
type Module = (usize, String);

fn module<'a>(mut path: impl Iterator<Item = &'a str>) -> Option<Module> {
    let layer = path.next()?;
    Some((LAYERS.iter().position(|it| *it == layer)?, path.next()?.to_owned()))
}

fn imports() -> BTreeMap<Module, BTreeSet<Module>> {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut imports = BTreeMap::<_, BTreeSet<_>>::new();
    for file in WalkDir::new(&source).into_iter().map(Result::unwrap) {
        let path = file.path().strip_prefix(&source).unwrap().with_extension("");
        let own = module(path.iter().map(|part| part.to_str().unwrap()));
        let Some(own) = own.filter(|_| file.file_type().is_file()) else { continue };
        let text = std::fs::read_to_string(file.path()).unwrap();
        let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
        let paths = code.flat_map(|line| line.split("crate::").skip(1));
        let used = paths.filter_map(|path| path.split_once("::")).flat_map(|(layer, rest)| {
            let list = rest.strip_prefix('{').map_or(vec![rest], |it| it.split(", ").collect());
            let is_gap = |it: char| !it.is_alphanumeric() && it != '_';
            list.into_iter()
                .filter_map(move |it| module([layer].into_iter().chain(it.split(is_gap))))
        });
        imports.entry(own.clone()).or_default().extend(used.filter(|it| *it != own));
    }
    imports
}

#[test]
fn no_module_imports_a_later_layer_or_is_in_a_circle() {
    let mut left = imports();
    assert!(left.values().flatten().count() > 100, "the imports were not found");
    for (own, used) in &left {
        assert!(used.iter().all(|(layer, _)| *layer <= own.0), "{own:?} imports {used:?}");
    }
    while let Some((leaf, _)) =
        left.iter().find(|(_, used)| used.iter().all(|it| !left.contains_key(it)))
    {
        left.remove(&leaf.clone());
    }
    assert!(left.is_empty(), "these are in a circle, or import one: {:?}", left.keys());
}
