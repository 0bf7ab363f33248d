//! A damaged catalogue is fetched again.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ridgeline_proof::Role;

use crate::scene::{Child, Parent, Registry, edge, scratch, within};

#[tokio::test]
async fn reads_that_meet_the_damage_while_it_is_being_mended_do_not_stop_that() {
    let registry = Registry::new();
    let core = Parent::start("core-0", Role::Core, &registry).await;
    let (size, folder) = (registry.publish(0..4000), scratch());
    let child = Child::start(&edge(), folder.path(), [&core.member]);
    assert!(within(20, || child.caught_up()).await);
    for _ in 0..5 {
        let path = folder.path().join("catalogue/entries");
        let entries = std::fs::File::options().write(true).open(path).unwrap();
        entries.write_all_at(b"rotten", entries.metadata().unwrap().len() - 6).unwrap();

        // Each read hashes all the entries, and meets the damage in the last.
        let is_over = Arc::new(AtomicBool::new(false));
        let readers = [(); 2].map(|()| {
            let (follower, is_over) = (child.clone(), is_over.clone());
            std::thread::spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    let _ = follower.catalogue().current().page(0, size);
                }
            })
        });
        let is_mended =
            within(20, || child.catalogue().entry(size - 1).is_ok() && child.caught_up()).await;
        is_over.store(true, Ordering::Relaxed);
        readers.into_iter().for_each(|reader| reader.join().unwrap());
        assert!(is_mended);
    }
}
