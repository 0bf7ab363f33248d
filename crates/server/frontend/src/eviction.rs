//! Which connection gives its place to a newcomer, when a worker's table is full.
//!
//! Refusing every newcomer would let a flood lock everyone out by holding the table. So one goes
//! that is not downloading, a debtor's first, or a download of whoever holds far more places than the newcomer.
//! An HTTP response that is being read never goes: the newcomer gets a spare place, or is refused.

use std::cmp::Reverse;
use std::time::Duration;

use crate::limits::{FEW_PLACES, LAP_TIME};
use crate::scheduler::{Payer, Places};

/// Whose a connection is, and the places that they hold without the newcomer.
#[derive(Clone, Copy)]
pub(crate) struct Holder {
    pub payer: Payer,
    pub places: Places,
}

impl Holder {
    /// Whether it would still hold over twice as much, had `other` one more. Within one network it is
    /// addresses that are compared.
    fn far_outweighs(self, other: Self) -> bool {
        let is_neighbour = self.payer.network() == other.payer.network();
        let held = |it: Self| if is_neighbour { it.places.address } else { it.places.network };
        held(self) > 2 * (held(other) + 1)
    }

    /// How far it may fill the `spare` places. Half are kept for networks that hold few, so that it
    /// takes hundreds of networks to use them up.
    pub fn part_of(self, spare: usize) -> usize {
        if self.places.network < FEW_PLACES { spare } else { spare / 2 }
    }
}

/// What closing a connection would cost its player.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Loss {
    /// It is between two requests.
    Nothing,
    /// Our own client goes on from where it was, here or elsewhere.
    Time,
    /// An HTTP response would be cut short, whose reader takes less than any line carries.
    Trickle,
    /// Any other HTTP response would be cut short.
    Response,
}

/// What a sample of the table has for a newcomer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Room {
    /// The place of this connection, which is not downloading.
    PlaceOf(usize),
    /// A spare place, or if none is free, the place of this download.
    SpareOr(usize),
    /// A spare place. Those who hold far more have only responses, which must not be cut short.
    Spare,
}

/// What an open connection has to show for its place.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub holder: Holder,
    pub is_debtor: bool,
    pub is_downloading: bool,
    pub loss: Loss,
    /// The bytes of content that it has been handed.
    pub content: u64,
    /// Since it was last sent anything, or opened.
    pub quiet_for: Duration,
}

impl Claim {
    fn yields_to(&self, newcomer: Holder) -> bool {
        // Bots that come back each time that they are closed must not push out a player whose request
        // is still on its way.
        let is_spared =
            !self.is_debtor && self.quiet_for < 2 * LAP_TIME && newcomer.far_outweighs(self.holder);
        self.holder.far_outweighs(newcomer) || !(self.is_downloading || is_spared)
    }

    /// Whether it may be closed for a newcomer who is owed a spare place, and finds none free.
    pub fn frees_a_spare_place(&self) -> bool {
        let has_had_its_chance = self.content > 0 || self.quiet_for >= 2 * LAP_TIME;
        self.loss == Loss::Nothing && has_had_its_chance
    }

    fn strength(&self) -> impl Ord + use<> {
        let Self { holder: Holder { places, .. }, is_debtor, is_downloading, .. } = *self;
        let share = Reverse((places.network, places.address));
        (is_downloading, !is_debtor, share, self.content > 0, Reverse(self.quiet_for))
    }
}

/// Finds the weakest claim that yields to `newcomer`, if any does.
pub(crate) fn choose(
    newcomer: Holder,
    claims: impl Iterator<Item = (usize, Claim)>,
) -> Option<Room> {
    let mut yielding = Vec::new();
    for (key, claim) in claims.filter(|(_, claim)| claim.yields_to(newcomer)) {
        // Each claim costs microseconds to look at, and in a flood most are as weak as this.
        if claim.is_debtor && claim.content == 0 && claim.quiet_for >= 2 * LAP_TIME {
            return Some(Room::PlaceOf(key));
        }
        yielding.push((key, claim));
    }
    let (key, weakest) = yielding.iter().min_by_key(|(_, claim)| claim.strength())?;
    if !weakest.is_downloading {
        return Some(Room::PlaceOf(*key));
    }
    yielding.retain(|(_, claim)| claim.loss != Loss::Response);
    // All are downloads. Each newcomer closes one, so were it any of the largest holder's, none
    // would last long enough to finish. Of holders that are about as large, one goes that loses
    // nothing, or else a debtor's, or else the least advanced of those that lose least.
    let is_large = |holder| !yielding.iter().any(|(_, it)| it.holder.far_outweighs(holder));
    let large = yielding.iter().filter(|(_, claim)| is_large(claim.holder));
    let harm = |it: &Claim| (it.loss > Loss::Nothing, !it.is_debtor, it.loss, it.content);
    let least_harmed = large.min_by_key(|(_, claim)| harm(claim));
    Some(least_harmed.map_or(Room::Spare, |(key, _)| Room::SpareOr(*key)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The only address of its network.
    fn holder(network: u8, held: usize) -> Holder {
        let places = Places { network: held, address: held };
        Holder { payer: Payer::at([10, 0, network, 1].into()), places }
    }

    fn download(holder: Holder) -> Claim {
        let (quiet_for, loss) = (Duration::ZERO, Loss::Trickle);
        Claim { holder, is_debtor: false, is_downloading: true, loss, content: 1 << 20, quiet_for }
    }

    fn silent(holder: Holder, quiet_for: Duration) -> Claim {
        Claim { is_downloading: false, content: 0, quiet_for, ..download(holder) }
    }

    fn chosen<const N: usize>(newcomer: Holder, claims: [Claim; N]) -> Option<usize> {
        match choose(newcomer, claims.into_iter().enumerate())? {
            Room::PlaceOf(key) | Room::SpareOr(key) => Some(key),
            Room::Spare => panic!("none of these is a response that is being read"),
        }
    }

    #[test]
    fn a_response_that_is_being_read_never_goes() {
        let response = Claim { loss: Loss::Response, ..download(holder(1, 900)) };
        let room = |held| choose(holder(9, held), [response].into_iter().enumerate());
        assert_eq!([0, 500].map(room), [Some(Room::Spare), None]);
        assert_eq!(chosen(holder(9, 0), [response, download(holder(2, 100))]), Some(1));
    }

    #[test]
    fn a_download_yields_only_to_one_who_holds_far_less_and_the_largest_holder_first() {
        let claims = [(1, 2), (2, 900), (3, 100)].map(|(at, held)| download(holder(at, held)));
        assert_eq!(chosen(holder(9, 0), claims), Some(1));
        assert_eq!(chosen(holder(9, 500), claims), None);
        assert_eq!(chosen(holder(2, 900), claims), None);
        assert_eq!(chosen(holder(9, 0), [claims[0]]), None);
    }

    #[test]
    fn of_holders_about_as_large_the_download_that_has_had_least_goes() {
        let claims = [(1, 900, 9000), (2, 800, 500), (3, 100, 1)]
            .map(|(at, held, content)| Claim { content, ..download(holder(at, held)) });
        assert_eq!(chosen(holder(9, 0), claims), Some(1));
    }

    #[test]
    fn a_client_that_can_resume_goes_before_a_trickle_unless_its_holder_is_far_smaller() {
        let own = |held| Claim { loss: Loss::Time, content: 1 << 30, ..download(holder(2, held)) };
        assert_eq!(chosen(holder(9, 0), [download(holder(1, 900)), own(800)]), Some(1));
        assert_eq!(chosen(holder(9, 0), [download(holder(1, 900)), own(100)]), Some(0));
    }

    #[test]
    fn a_bots_download_goes_before_its_neighbours_however_much_it_has_had() {
        let bot = holder(1, 900);
        let places = Places { address: 1, ..bot.places };
        let neighbour = Holder { payer: Payer::at([10, 0, 1, 2].into()), places };
        let claims = [Claim { content: 1, ..download(neighbour) }, download(bot)];
        assert_eq!(chosen(holder(9, 0), claims), Some(1));
    }

    #[test]
    fn no_download_is_closed_while_an_idle_connection_can_be() {
        let claims = [download(holder(1, 900)), silent(holder(2, 1), Duration::ZERO)];
        assert_eq!(chosen(holder(9, 0), claims), Some(1));
    }

    #[test]
    fn a_bot_that_comes_back_pushes_out_no_player_who_has_just_come() {
        let (bot, player) = (holder(1, 900), holder(2, 1));
        assert_eq!(chosen(bot, [download(bot), silent(player, LAP_TIME)]), None);
        assert_eq!(chosen(bot, [download(bot), silent(player, 3 * LAP_TIME)]), Some(1));
    }
}
