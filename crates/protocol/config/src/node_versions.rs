//! Version 1 of `node.toml`, which is read as if it were version 2.

use std::path::Path;

use serde::de::DeserializeOwned;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::ConfigError;
use crate::file::{self, Mistake};

/// Version 1's section and key, and the key in `[serve]`.
const MOVED: [(&str, &str, &str); 7] = [
    ("udp", "threads", "workers"),
    ("udp", "uplink_mbit", "uplink_mbit"),
    ("udp", "ticket_keys", "ticket_keys"),
    ("udp", "ticket_key_files", "ticket_key_files"),
    ("http", "workers", "workers"),
    ("http", "connections_max", "connections_max"),
    ("http", "access_log", "access_log"),
];

const DROPPED: [(&str, &str); 5] = [
    ("udp", "offload"),
    ("udp", "loss_percent"),
    ("relay", "offload"),
    ("http", "nice"),
    ("filter", "connections_per_address"),
];

/// Reads a `node.toml` of either version. Mistakes name their line in the file as it stands.
pub fn read_node_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    file::read_edited(path, upgrade, Ok)
}

fn upgrade(file: &mut DeTable) -> Result<(), Mistake> {
    let version = file.get("node").and_then(|node| node.get_ref().get("version"));
    match version.map(|version| (integer(version), version.span().start)) {
        None | Some((Some(1), _)) => {}
        Some((Some(2), _)) => return refuse_old_names(file),
        Some((_, at)) => {
            return Err((at, "this program reads the versions 1 and 2, as numbers".into()));
        }
    }
    section(file, "node").map(|node| node.remove("version"));
    for (name, key) in DROPPED {
        section(file, name).map(|section| section.remove(key));
    }
    keep_larger_worker_count(file);
    let mut moved = Vec::new();
    for (name, old, new) in MOVED {
        let entry = section(file, name).and_then(|section| section.remove_entry(old));
        moved.extend(entry.map(|(key, value)| (Spanned::new(key.span(), new.into()), value)));
    }
    if let Some(misspelt) = section(file, "udp").map(std::mem::take) {
        moved.extend(misspelt);
        file.remove("udp");
    }
    let empty = Spanned::new(0..0, DeValue::Table(DeTable::new()));
    file.entry(Spanned::new(0..0, "serve".into())).or_insert(empty);
    for (key, value) in moved {
        let twice = (key.span().start, format!("this is `serve.{key}`, which is also set"));
        if section(file, "serve").and_then(|serve| serve.insert(key, value)).is_some() {
            return Err(twice);
        }
    }
    Ok(())
}

/// Version 1 ran the larger of `udp.threads` and `http.workers`, and gave only the first a range.
fn keep_larger_worker_count(file: &mut DeTable) {
    let mut count = |name, key| integer(section(file, name)?.get(key)?);
    let (threads, Some(workers)) = (count("udp", "threads"), count("http", "workers")) else {
        return;
    };
    if threads.is_some_and(|threads| threads >= workers) {
        section(file, "http").map(|http| http.remove("workers"));
        return;
    }
    section(file, "udp").map(|udp| udp.remove("threads"));
    let nearest = match workers {
        ..1 => "1",
        33.. => "32",
        _ => return,
    };
    let value = section(file, "http").and_then(|http| http.get_mut("workers"));
    *value.expect("it was read") = DeValue::parse(nearest).expect("a number");
}

fn refuse_old_names(file: &DeTable) -> Result<(), Mistake> {
    let moved = MOVED.map(|(name, old, new)| (name, old, format!("is now `serve.{new}`")));
    let dropped = DROPPED.map(|(name, old)| (name, old, "is gone, so delete it".to_owned()));
    for (name, old, advice) in moved.into_iter().chain(dropped) {
        if let Some(value) = file.get(name).and_then(|section| section.get_ref().get(old)) {
            return Err((value.span().start, format!("`{name}.{old}` of version 1 {advice}")));
        }
    }
    Ok(())
}

fn section<'a, 'text>(file: &'a mut DeTable<'text>, name: &str) -> Option<&'a mut DeTable<'text>> {
    match file.get_mut(name)?.get_mut() {
        DeValue::Table(section) => Some(section),
        _ => None,
    }
}

fn integer(value: &Spanned<DeValue>) -> Option<i64> {
    let integer = value.get_ref().as_integer()?;
    i64::from_str_radix(integer.as_str(), integer.radix()).ok()
}

#[cfg(test)]
mod tests {
    use toml::Table;

    use super::*;

    fn read(text: &str) -> Result<Table, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        read_node_file(file.path()).map_err(|error| error.to_string())
    }

    #[test]
    fn the_larger_count_of_workers_is_kept_within_the_range() {
        for (text, workers) in [
            ("udp.threads = 4\nhttp.workers = 2", 4),
            ("udp.threads = 2\nhttp.workers = 4", 4),
            ("http.workers = 64", 32),
            ("http.workers = 0", 1),
        ] {
            assert_eq!(read(text).unwrap()["serve"]["workers"], workers.into(), "{text}");
        }
    }

    #[test]
    fn names_of_two_versions_do_not_mix_in_silence() {
        for (text, cause) in [
            ("serve.workers = 2\nudp.threads = 4", "this is `serve.workers`, which is also set"),
            (
                "node.version = 2\nudp.threads = 4",
                "`udp.threads` of version 1 is now `serve.workers`",
            ),
            ("node.version = 2\nhttp.nice = 4", "`http.nice` of version 1 is gone, so delete it"),
        ] {
            let error = read(text).unwrap_err();
            assert!(error.ends_with(&format!("line 2: {cause}")), "{error}");
        }
    }
}
