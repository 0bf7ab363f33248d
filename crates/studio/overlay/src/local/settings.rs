//! The settings that a local cluster adds to its nodes' files.

use anyhow::{Context, Result};
use ridgeline_config::file::{self, Access};
use ridgeline_proof::Label;
use toml::{Table, Value};

use crate::Operator;

impl Operator {
    /// Lays a node's file over the TOML of `defaults`, and that of `settings` over both: tables are
    /// merged, and other values replaced.
    pub(super) fn configure(&self, id: &Label, defaults: &str, settings: &str) -> Result<()> {
        let parse = |text: &str| text.parse().with_context(|| format!("bad settings for {id}"));
        let path = self.node_file(id);
        let (before, mut after): (Table, Table) = (file::read_toml(&path)?, parse(defaults)?);
        merge(&mut after, ridgeline_config::read_node_file(&path)?);
        merge(&mut after, parse(settings)?);
        merge(&mut after, parse("node.version = 2")?);
        if after != before {
            file::write_toml(&path, &format!("The settings of {id}."), &after, Access::Shared)?;
        }
        Ok(())
    }
}

fn merge(base: &mut Table, over: Table) {
    for (key, value) in over {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base)), Value::Table(over)) => merge(base, over),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}
