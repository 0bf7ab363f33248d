//! What has become of each mirror. The registry keeps one such book, and the operator's folder another,
//! which outlasts a rewind.

use std::collections::BTreeSet;

use ridgeline_proof::limits::{MIRRORS_BYTES_MAX, MIRRORS_MAX};
use ridgeline_proof::{
    KeyRow, Mirror, MirrorAction, MirrorOrder, MirrorUrl, Mirrors, Name, Paywall, PublicKey,
    Signed, codec,
};
use serde::{Deserialize, Serialize};

use crate::limits::{MIRROR_BOOK_BYTES_MAX, MIRROR_FOLDERS_MAX};
use crate::{Answer, Change, Error, Query, Refusal, RegistryClient};

/// Every URL that the operator has given an order for, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorBook(Vec<MirrorEntry>);

/// One URL's past.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorEntry {
    /// As in its last order.
    pub url: MirrorUrl,
    /// That of its last addition or removal.
    pub serial: u64,
    /// That order.
    order: Signed<MirrorOrder>,
    /// False after a removal, or a recovery that may have lost one.
    is_in_force: bool,
    /// The folders that it no longer carries, and may still have copies of.
    pub unpurged: BTreeSet<String>,
}

impl MirrorEntry {
    /// What it carries now.
    pub fn in_force(&self) -> Option<Mirror> {
        self.order.peek_unverified().ok()?.into_mirror().filter(|_| self.is_in_force)
    }

    /// Every folder that it may have copies of.
    pub fn folders(&self) -> impl Iterator<Item = String> {
        let carried = self.in_force().into_iter().flat_map(|mirror| mirror.folders);
        carried.chain(self.unpurged.iter().cloned())
    }

    /// Those of them that the registry of this era may have forgotten, and that its `entry` lacks.
    pub fn folders_unknown_to(&self, era: u64, entry: Option<&Self>) -> Vec<String> {
        let known = Vec::from_iter(entry.into_iter().flat_map(Self::folders));
        let is_unknown = |own: &String| !known.iter().any(|folder| is_within(own, folder));
        self.folders().filter(|own| self.era() != Some(era) && is_unknown(own)).collect()
    }

    fn take_off(&mut self) {
        self.unpurged = self.folders().collect();
        self.is_in_force = false;
    }

    fn keep_unpurged(&mut self, earlier: impl IntoIterator<Item = String>) {
        let known = Vec::from_iter(self.folders());
        let is_left = |old: &String| !known.iter().any(|folder| is_within(old, folder));
        self.unpurged.extend(earlier.into_iter().filter(is_left));
    }

    fn era(&self) -> Option<u64> {
        self.order.peek_unverified().ok().map(|order| order.era)
    }
}

impl MirrorBook {
    /// The entries.
    pub fn entries(&self) -> &[MirrorEntry] {
        &self.0
    }

    /// That of one URL.
    pub fn find(&self, url: &MirrorUrl) -> Option<&MirrorEntry> {
        self.0.iter().find(|entry| entry.url == *url)
    }

    /// The mirrors in force.
    pub fn in_force(&self) -> impl Iterator<Item = Mirror> {
        self.0.iter().filter_map(MirrorEntry::in_force)
    }

    /// What edges and launchers get.
    pub fn row(&self) -> KeyRow {
        let in_force = self.0.iter().filter(|entry| entry.is_in_force);
        Mirrors::row(in_force.map(|entry| entry.order.clone()).collect())
    }

    /// Takes an order whose signature the caller checks, in the registry of this era. An addition of another era
    /// only shows what its mirror may hold.
    pub fn obey(&mut self, signed: &Signed<MirrorOrder>, era: u64) -> Result<(), Refusal> {
        let order = signed.peek_unverified().or(Err(Refusal::Malformed))?;
        let url = order.url();
        let known = self.find(url);
        if known.is_some_and(|it| it.order == *signed) {
            return Ok(());
        }
        let is_next = match order.action {
            // It says nothing of a folder that a later order took away.
            MirrorAction::Purged(_) => known.is_some_and(|it| it.serial == order.serial),
            _ => known.is_none_or(|it| it.serial < order.serial),
        };
        if !is_next {
            return Err(Refusal::MirrorChanged(url.clone()));
        }
        let has_unpurged = known.is_some_and(|it| !it.unpurged.is_empty());
        if matches!(order.action, MirrorAction::Purged(_)) && has_unpurged && order.era != era {
            return Err(Refusal::MirrorOfOtherEra(url.clone()));
        }
        self.note(signed);
        match order.action {
            MirrorAction::Add(_) if order.era == era => return self.check(url),
            // It may have been in force, and been removed.
            MirrorAction::Add(_) => {
                self.0.iter_mut().filter(|it| it.url == *url).for_each(MirrorEntry::take_off);
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes an order, whatever came before it.
    pub fn note(&mut self, signed: &Signed<MirrorOrder>) {
        let Ok(order) = signed.peek_unverified() else { return };
        let place = self.0.iter().position(|entry| entry.url == *order.url());
        if matches!(order.action, MirrorAction::Purged(_)) {
            place.inspect(|&at| self.0[at].unpurged.clear());
            return;
        }
        let mut entry = MirrorEntry {
            url: order.url().clone(),
            serial: order.serial,
            order: signed.clone(),
            is_in_force: matches!(order.action, MirrorAction::Add(_)),
            unpurged: BTreeSet::new(),
        };
        if let MirrorAction::Remove(_, held) = order.action {
            entry.keep_unpurged(held);
        }
        let Some(at) = place else { return self.0.push(entry) };
        entry.keep_unpurged(self.0[at].folders());
        self.0[at] = entry;
    }

    /// Whether the addition of `url` has left it within its limits. A removal must always succeed.
    fn check(&self, url: &MirrorUrl) -> Result<(), Refusal> {
        let all = Vec::from_iter(self.in_force());
        let Mirror { folders, .. } = all.iter().find(|it| it.url == *url).expect("it was added");
        let is_folder = |folder: &String| format!("{folder}/x").parse::<Name>().is_ok();
        if !(1..=MIRROR_FOLDERS_MAX).contains(&folders.len()) || !folders.iter().all(is_folder) {
            return Err(Refusal::Malformed);
        }
        if all.len() > MIRRORS_MAX
            || codec::encode(&self.row()).len() > MIRRORS_BYTES_MAX
            || codec::encode(self).len() > MIRROR_BOOK_BYTES_MAX
        {
            return Err(Refusal::TooManyMirrors);
        }
        for folder in all.iter().flat_map(|mirror| &mirror.folders) {
            let has_it = |it: &&Mirror| it.folders.iter().any(|own| is_within(folder, own));
            let percent = all.iter().filter(has_it).map(|it| u32::from(it.share)).sum();
            if percent > 100 {
                return Err(Refusal::SharesOverAll { folder: folder.clone(), percent });
            }
        }
        Ok(())
    }

    /// For a recovery that may have lost a removal.
    pub fn take_all_off(&mut self) {
        self.0.iter_mut().for_each(MirrorEntry::take_off);
    }

    /// Takes those entries of `other` that are later than its own.
    pub fn catch_up(&mut self, other: &Self) {
        for entry in &other.0 {
            match self.0.iter_mut().find(|own| own.url == entry.url) {
                Some(own) if own.serial < entry.serial => {
                    // A rewind in between may have made the other book forget.
                    let kept = Vec::from_iter(own.folders().filter(|_| own.era() != entry.era()));
                    *own = entry.clone();
                    own.keep_unpurged(kept);
                }
                Some(_) => {}
                None => self.0.push(entry.clone()),
            }
        }
    }

    /// Whether `next` can have come of this book by the operator's orders, in this `era` if one is given.
    pub fn leads_to(&self, next: &Self, era: Option<u64>, anchor: &PublicKey) -> bool {
        let is_signed = |entry: &MirrorEntry| {
            let order = entry.order.open(anchor);
            let is_added = entry.is_in_force
                && self.find(&entry.url).is_none_or(|old| old.order != entry.order);
            order.is_ok_and(|order| (order.url(), order.serial) == (&entry.url, entry.serial))
                && !(is_added && era.is_some() && era != entry.era())
        };
        let goes_on = |old: &MirrorEntry| {
            next.find(&old.url).is_some_and(|new| {
                old.serial < new.serial
                    || (&old.order, old.is_in_force) == (&new.order, new.is_in_force)
            })
        };
        self.0.iter().all(goes_on) && next.0.iter().all(|it| self.0.contains(it) || is_signed(it))
    }

    /// Refuses a paywall that closes, for the first time, names that a mirror may have.
    pub fn check_paywall(&self, old: Option<&Paywall>, new: &[String]) -> Result<(), Refusal> {
        let was_paid = |folder: &String| {
            old.is_some_and(|old| old.folders.iter().any(|paid| is_within(folder, paid)))
        };
        for folder in new.iter().filter(|folder| !was_paid(folder)) {
            let closed = Paywall { folders: vec![folder.clone()], ..Paywall::default() };
            let has_some = |held: String| is_within(folder, &held) || is_all_paid(&held, &closed);
            if let Some(entry) = self.0.iter().find(|entry| entry.folders().any(has_some)) {
                return Err(Refusal::Mirrored { folder: folder.clone(), url: entry.url.clone() });
            }
        }
        Ok(())
    }

    /// For each mirror that may have names within `path`, the narrowest folders that hold them.
    pub fn copies_within(&self, path: &str) -> impl Iterator<Item = (&MirrorUrl, String)> {
        self.0.iter().flat_map(move |entry| {
            let mut found = BTreeSet::from_iter(entry.folders());
            if found.iter().any(|folder| is_within(path, folder)) {
                found = [path.to_owned()].into();
            }
            let found = found.into_iter().filter(move |folder| is_within(folder, path));
            found.map(|folder| (&entry.url, folder))
        })
    }
}

/// Whether every name under `folder` needs a ticket.
pub fn is_all_paid(folder: &str, paywall: &Paywall) -> bool {
    let inside = format!("{folder}/x").parse();
    paywall.folders.iter().any(|paid| is_within(folder, paid))
        || folder.contains(Name::PARTS_FOLDER) && inside.is_ok_and(|name| paywall.covers(&name))
}

/// Like [`Name::is_within`], for what may be just `/publisher`.
fn is_within(path: &str, folder: &str) -> bool {
    path.strip_prefix(folder).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

impl RegistryClient {
    /// Delivers the operator's order about a mirror. Doing that twice is harmless.
    pub async fn order_mirror(&self, order: Signed<MirrorOrder>) -> Result<(), Error> {
        self.change(Change::Mirror(order)).await
    }

    /// The registry's book.
    pub async fn mirrors(&self) -> Result<MirrorBook, Error> {
        match self.query(Query::Mirrors).await? {
            Answer::Mirrors(book) => Ok(book),
            _ => Err(Error::Unexpected),
        }
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{mirror, operator, secret};

    use super::*;

    const URL: &str = "https://cdn.example";

    fn order(serial: u64, era: u64, action: MirrorAction) -> Signed<MirrorOrder> {
        operator().sign(&MirrorOrder { serial, era, action })
    }

    fn add(serial: u64, folder: &str) -> Signed<MirrorOrder> {
        order(serial, 0, MirrorAction::Add(mirror(URL, folder, 0)))
    }

    fn remove(serial: u64) -> Signed<MirrorOrder> {
        order(
            serial,
            0,
            MirrorAction::Remove("HTTPS://cdn.example:443/".parse().unwrap(), Vec::new()),
        )
    }

    fn purged(serial: u64) -> Signed<MirrorOrder> {
        order(serial, 0, MirrorAction::Purged(URL.parse().unwrap()))
    }

    /// As the registry does: a refusal changes nothing.
    fn after(book: &MirrorBook, order: &Signed<MirrorOrder>, era: u64) -> MirrorBook {
        let mut next = book.clone();
        if next.obey(order, era).is_ok() { next } else { book.clone() }
    }

    fn book(orders: &[Signed<MirrorOrder>]) -> MirrorBook {
        orders.iter().fold(MirrorBook::default(), |book, order| after(&book, order, 0))
    }

    fn may_sell(book: &MirrorBook, folder: &str) -> bool {
        book.check_paywall(None, &[folder.to_owned()]).is_ok()
    }

    #[test]
    fn in_whatever_order_they_are_replayed_no_removal_is_undone_and_no_copy_forgotten() {
        let signed = [add(1, "/s/a"), remove(2), purged(2), add(3, "/s/a"), remove(4)];
        for mut sequence in 0..5usize.pow(6) {
            let (mut book, mut seen) = (MirrorBook::default(), [false; 5]);
            let mut has_carried_again = false;
            for _ in 0..6 {
                let next = after(&book, &signed[sequence % 5], 0);
                seen[sequence % 5] = true;
                sequence /= 5;
                book = next;
                let is_in_force = book.in_force().next().is_some();
                assert_eq!(is_in_force, !seen[4] && (seen[3] || seen[0] && !seen[1]));
                has_carried_again |= is_in_force && seen[3];
                assert!(!has_carried_again || !may_sell(&book, "/s/a"));
            }
        }
    }

    #[test]
    fn after_a_rewind_only_a_new_order_puts_a_mirror_in_force() {
        let mut rewound = book(&[add(1, "/s/a")]);
        rewound.take_all_off();
        assert!(matches!(rewound.obey(&purged(1), 7), Err(Refusal::MirrorOfOtherEra(_))));
        for lost in [add(1, "/s/a"), add(3, "/s/c")] {
            assert_eq!(rewound.obey(&lost, 7), Ok(()));
            assert_eq!(rewound.in_force().count(), 0);
        }
        assert!(!may_sell(&rewound, "/s/a") && !may_sell(&rewound, "/s/c"));
        assert_eq!(rewound.obey(&remove(4), 7), Ok(()));
        assert_eq!(
            rewound.obey(&order(5, 7, MirrorAction::Add(mirror(URL, "/s/b", 0))), 7),
            Ok(())
        );
        assert_eq!(rewound.in_force().count(), 1);
    }

    #[test]
    fn a_folder_can_be_sold_once_no_mirror_may_have_any_of_it() {
        let carried = book(&[add(1, "/s/game/1")]);
        for (folder, is_free_of_it) in [
            ("/s", false),
            ("/s/game/1", false),
            ("/s/game/1/maps", false),
            ("/s/game/10", true),
            ("/s/game/2", true),
        ] {
            assert_eq!(may_sell(&carried, folder), is_free_of_it, "{folder}");
        }
        // A release's blocks have bytes of all its files.
        assert!(!may_sell(&book(&[add(1, "/s/game/1/.ridgeline")]), "/s/game/1/maps"));
        let sold = Paywall { folders: vec!["/s/game".into()], ..Paywall::default() };
        assert_eq!(carried.check_paywall(Some(&sold), &["/s/game/1".into()]), Ok(()));

        assert!(!may_sell(&book(&[add(1, "/s/a"), purged(1)]), "/s/a"));
        assert!(!may_sell(&book(&[add(1, "/s/a"), remove(2)]), "/s/a"));
        assert!(!may_sell(&book(&[add(1, "/s/a"), add(2, "/s/b")]), "/s/a"));
        assert!(may_sell(&book(&[add(1, "/s/a"), remove(2), purged(2)]), "/s/a"));
        assert!(may_sell(&book(&[add(1, "/s"), add(2, "/s/b"), purged(2)]), "/s/a"));
    }

    #[test]
    fn shares_and_the_list_have_limits_that_no_removal_meets() {
        let adding = |number: usize, folder: &str, share| {
            order(1, 0, MirrorAction::Add(mirror(&format!("http://m{number}"), folder, share)))
        };
        let mut book = book(&[adding(0, "/s/a", 60), adding(1, "/s/b", 70), adding(2, "/s", 30)]);
        let over = Refusal::SharesOverAll { folder: "/s/b".into(), percent: 101 };
        assert_eq!(book.clone().obey(&adding(3, "/s", 1), 0), Err(over));
        assert_eq!(book.clone().obey(&adding(3, "s/", 0), 0), Err(Refusal::Malformed));
        (3..MIRRORS_MAX).for_each(|number| book.obey(&adding(number, "/t", 0), 0).unwrap());
        assert_eq!(book.clone().obey(&add(1, "/t"), 0), Err(Refusal::TooManyMirrors));
        assert_eq!(book.obey(&remove(1), 0), Ok(()));
    }

    #[test]
    fn a_stolen_leaders_book_neither_goes_back_nor_invents() {
        let anchor = operator().public();
        let (added, removed) = (book(&[add(1, "/s")]), book(&[add(1, "/s"), remove(2)]));
        assert!(
            added.leads_to(&removed, Some(0), &anchor) && added.leads_to(&added, Some(0), &anchor)
        );
        assert!(!removed.leads_to(&added, Some(0), &anchor));
        assert!(!removed.leads_to(&MirrorBook::default(), Some(0), &anchor));
        let lost_by_a_rewind = after(&removed, &add(3, "/s"), 0);
        assert!(!removed.leads_to(&lost_by_a_rewind, Some(7), &anchor));
        let forged = secret("registry-0").sign(&add(3, "/s").peek_unverified().unwrap());
        assert!(!removed.leads_to(&after(&removed, &forged, 0), Some(0), &anchor));
    }

    #[test]
    fn the_operators_book_takes_anothers_word_on_a_purge_only_within_one_era() {
        for (era, is_free) in [(0, true), (7, false)] {
            let mut own = book(&[add(1, "/s/a")]);
            let theirs = order(2, era, MirrorAction::Add(mirror(URL, "/s/b", 0)));
            own.catch_up(&after(&MirrorBook::default(), &theirs, era));
            assert_eq!((may_sell(&own, "/s/a"), may_sell(&own, "/s/b")), (is_free, false));
        }
    }

    #[test]
    fn a_purge_covers_what_each_mirror_may_have_of_a_path() {
        let book = book(&[add(1, "/s/a"), add(2, "/s/b")]);
        let found = |path| Vec::from_iter(book.copies_within(path).map(|(_, folder)| folder));
        assert_eq!(found("/s"), ["/s/a", "/s/b"]);
        assert_eq!(found("/s/a/1"), ["/s/a/1"]);
        assert!(found("/s/ab").is_empty());
    }
}
