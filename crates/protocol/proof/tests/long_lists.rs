//! A list of short items, as a dishonest parent may send it, must not be unpacked into memory.

use bytes::Bytes;
use ridgeline_proof::catalogue::{Entry, Page};
use ridgeline_proof::limits::CHANNELS_MAX;
use ridgeline_proof::{ChannelRow, TablesChanges, codec};

#[test]
fn a_page_of_the_shortest_entries_is_read_and_one_of_empty_entries_is_not() {
    let read = |entry: Bytes, count| {
        let page = Page { entries: vec![entry; count], path: Vec::new() };
        codec::decode::<Page>(&codec::encode(&page)).is_ok()
    };
    let shortest = Bytes::from(codec::encode(&Entry::Retire("/a/b".parse().unwrap())));
    assert!(read(shortest.clone(), (1usize << 20).div_ceil(shortest.len())));
    assert!(!read(Bytes::new(), 1 << 20));
}

#[test]
fn changes_to_a_table_are_at_most_its_rows_and_as_many_deletions() {
    let read = |count| {
        let channels = vec![(0, ChannelRow::deletion("/a/b".parse().unwrap())); count];
        let changes = TablesChanges { channels, ..TablesChanges::default() };
        codec::decode::<TablesChanges>(&codec::encode(&changes)).is_ok()
    };
    assert!(read(2 * CHANNELS_MAX) && !read(2 * CHANNELS_MAX + 1));
}
