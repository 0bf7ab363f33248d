//! Publishes a library, with a tree of its own for each file.

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use ridgeline_config::Config;
use ridgeline_core::Label;
use ridgeline_publisher::{Item, Publisher};
use ridgeline_traffic::library::Library;

use crate::limits::{FILES_PER_PUBLISH, PUBLISHES_AT_ONCE};

/// Each of `publishers` publishes the files that are under its name.
pub async fn fill(config: &Config, library: &Library, publishers: &[Label]) -> Result<()> {
    let mut batches = Vec::new();
    for label in publishers {
        let publisher = Publisher::connect(config, label).await?.with_separate_trees();
        let is_own = |&file: &usize| library.names()[file].publisher() == *label;
        let files: Vec<_> = (0..library.files()).filter(is_own).collect();
        batches.extend(
            files.chunks(FILES_PER_PUBLISH).map(|files| (publisher.clone(), files.to_vec())),
        );
    }
    let publishes = stream::iter(batches).map(|(publisher, files)| async move {
        let item = |file: usize| Item::bytes(library.names()[file].clone(), library.content(file));
        publisher.publish(files.into_iter().map(item).collect()).await.map(drop)
    });
    Ok(publishes.buffer_unordered(PUBLISHES_AT_ONCE).try_collect().await?)
}
