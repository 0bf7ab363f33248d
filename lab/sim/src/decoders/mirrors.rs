//! The operator's orders about mirrors, and the row that launchers get.

use ridgeline_proof::testing::{mirror, mirrors_row, operator};
use ridgeline_proof::{
    Hash, KeyRow, Mirror, MirrorAction, MirrorOrder, MirrorUrl, Mirrors, Signed, Table,
};
use ridgeline_registry_client::MirrorBook;

use super::{Decoder, encode_each, message};

pub const ALL: &[Decoder] = &[
    Decoder { name: "mirror-url", samples: urls, feed: url },
    Decoder { name: "mirror-order", samples: || encode_each(orders()), feed: order },
    Decoder { name: "mirror-book", samples: books, feed: book },
    Decoder { name: "mirror-row", samples: || encode_each(keys().prove(&Mirrors::ROW)), feed: row },
];

fn cdn() -> Mirror {
    let plain = mirror("https://cdn.example/a", "/a/b", 30);
    Mirror { addresses: vec![[127, 0, 0, 1].into()], secret: Some(Hash::of(b"secret")), ..plain }
}

fn urls() -> Vec<Vec<u8>> {
    vec![b"https://CDN.example/a/".to_vec(), b"http://[::1]:8080".to_vec()]
}

fn url(bytes: &[u8]) -> bool {
    let Some(Ok(url)) = str::from_utf8(bytes).ok().map(str::parse::<MirrorUrl>) else {
        return false;
    };
    // It goes into a request's head.
    assert!(url.base().bytes().all(|byte| byte.is_ascii_graphic()));
    assert!(url.base().parse().ok().is_none_or(|again: MirrorUrl| again == url));
    true
}

fn orders() -> [MirrorOrder; 3] {
    let order = |serial, action| MirrorOrder { serial, era: 0, action };
    [
        order(1, MirrorAction::Add(cdn())),
        order(2, MirrorAction::Remove(cdn().url, vec!["/a/c".into()])),
        order(2, MirrorAction::Purged(cdn().url)),
    ]
}

fn order(bytes: &[u8]) -> bool {
    let Some(order) = message::<MirrorOrder>(bytes) else { return false };
    let mut book = MirrorBook::default();
    if book.obey(&operator().sign(&order), 0).is_ok() {
        assert!(book.in_force().all(|mirror| mirror.share <= 100));
    }
    true
}

fn books() -> Vec<Vec<u8>> {
    let mut book = MirrorBook::default();
    let signed: [Signed<_>; 3] = orders().map(|order| operator().sign(&order));
    encode_each(signed.map(|order| {
        book.obey(&order, 0).expect("they are in order");
        book.clone()
    }))
}

fn book(bytes: &[u8]) -> bool {
    let Some(book) = message::<MirrorBook>(bytes) else { return false };
    book.copies_within("/a").for_each(drop);
    MirrorBook::default().leads_to(&book, None, &operator().public())
}

fn keys() -> Table<KeyRow> {
    Table::default().with(mirrors_row(&[cdn()])).expect("there is room")
}

fn row(bytes: &[u8]) -> bool {
    let Ok(mirrors) = Mirrors::check(bytes, &keys().head(), &operator().public()) else {
        return false;
    };
    assert!(mirrors.iter().eq([&cdn()]));
    true
}
