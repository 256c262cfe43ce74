//! The posters' [networks](crate::network), and who is shown which auction: rules NW1, NW2 and NW4.

use super::{Deployment, OPEN_ROUNDS, Rejection, history::History, require, require_now};
use crate::{
    bars::Bars,
    bidder::{Listed, Reach},
    network::{Edit, Invited, MEMBERS_MAX, NETWORKS_MAX, NetworkChange, Networks, SignedChange},
};
use bulkhead_primitives::{AuctionId, Party, Window};
use serde::{Deserialize, Serialize};

/// A change weighs so much, and one more for each party that it names. That bounds what a poster can add to the log.
const CHANGE_WEIGHT: u64 = 16;
/// A poster may make changes of this weight at once, which fills all its networks.
const WEIGHT_AT_ONCE: u64 = 40_000;
/// It earns so much more with each agreed round.
const WEIGHT_A_ROUND: u64 = 512;
/// Any poster's networks may have so many parties together.
const OWN_ROOM: u64 = 128;
/// They grow beyond that only while all posters' have fewer than this. A ledger must fit into a worker's feed.
const COMMON_ROOM: u64 = 4 << 20;
const _: () = assert!(NETWORKS_MAX as u64 * (MEMBERS_MAX as u64 + CHANGE_WEIGHT) < WEIGHT_AT_ONCE);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AllNetworks {
    by_poster: History<OwnNetworks>,
    /// Of them all.
    size: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct OwnNetworks {
    networks: Networks,
    /// A token bucket, kept as the weight that the rounds must have earned for it to be full again.
    rested_at: u64,
}

impl AllNetworks {
    pub fn forget_before(&mut self, window: Window) {
        // A later stage of the round still needs what the first one had.
        self.by_poster.forget_before(Window { stage: 0, ..window });
    }

    fn latest(&self, poster: Party) -> OwnNetworks {
        self.by_poster.latest(poster).cloned().unwrap_or_default()
    }
}

impl Deployment {
    /// As the next listing will take them.
    pub fn networks_of(&self, poster: Party) -> Networks {
        self.networks.latest(poster).networks
    }

    /// The poster and the network of a run that is by invitation. `None` for any other auction.
    pub fn invited_to(&self, round: u64, auction: AuctionId) -> Option<(Party, Invited)> {
        let loads = self.loads_of(round)?;
        let name = loads.networks.get(&auction)?;
        let poster = loads.run_of(auction)?.poster;
        let own = self.networks.by_poster.at(poster, self.start_of(round));
        // A network that is gone must not open its loads to all.
        let invited = own.and_then(|it| it.networks.by_name.get(name));
        Some((poster, invited.cloned().unwrap_or_default()))
    }

    /// The runs that are by invitation, rising.
    pub fn private_runs(&self, round: u64) -> impl Iterator<Item = AuctionId> {
        let loads = self.loads_of(round).into_iter();
        loads.flat_map(|it| it.networks.keys().copied())
    }

    pub fn is_private(&self, round: u64, auction: AuctionId) -> bool {
        self.loads_of(round)
            .is_some_and(|it| it.networks.contains_key(&auction))
    }

    /// Whether a party has its networks' invitations to a round. One that is revoked may be a thief, so
    /// it has none after the round that was open then. It can bid in none of those.
    pub fn heeds_invitations(&self, round: u64, party: Party) -> bool {
        let until_round = self.admission(party).and_then(|it| it.until_round);
        until_round.is_none_or(|until| round.saturating_add(OPEN_ROUNDS) <= until)
    }

    /// An auction as this party is shown it.
    pub fn listed_for(&self, round: u64, auction: AuctionId, party: Party) -> Option<Listed> {
        let parameters = self.auctions(round).get(auction as usize)?;
        let is_invited = |it: &Invited| it.has(party) && self.heeds_invitations(round, party);
        let reach = match self.invited_to(round, auction) {
            None => Reach::Open,
            Some((poster, invited)) if party == poster || is_invited(&invited) => Reach::Invited,
            Some(_) => {
                return Some(Listed {
                    auction,
                    parameters: Vec::new(),
                    load: None,
                    reach: Reach::Hidden,
                });
            }
        };
        Some(Listed {
            auction,
            parameters: parameters.to_vec(),
            load: self.load_in(round, auction),
            reach,
        })
    }

    /// Whose bids count in a window that is agreed, and not forgotten.
    pub fn bars(&self, window: Window) -> Bars {
        let with_network = |auction| Some((auction, self.invited_to(window.round, auction)?));
        let private = self.private_runs(window.round);
        Bars {
            private: private.filter_map(with_network).collect(),
            suspended: self.suspended_in(window).collect(),
        }
    }

    fn start_of(&self, round: u64) -> Window {
        Window {
            round,
            ..Window::first(self.id)
        }
    }

    fn weight_earned(&self) -> u64 {
        self.first_open().round.saturating_mul(WEIGHT_A_ROUND)
    }

    pub(super) fn allows_network_change(&self, signed: &SignedChange) -> Result<(), Rejection> {
        let NetworkChange {
            poster,
            serial,
            name,
            edit,
            ..
        } = &signed.change;
        let admission = self.admission(*poster);
        // A key that has been replaced may be a thief's.
        require_now(
            admission.is_some_and(|it| it.key.to_bytes() == signed.key),
            "that key is not the party's",
        )?;
        let own = self.networks.latest(*poster);
        match serial.cmp(&own.networks.changes) {
            std::cmp::Ordering::Less => return Err(Rejection::Repeated),
            std::cmp::Ordering::Greater => return Err(Rejection::OutOfTurn),
            std::cmp::Ordering::Equal => {}
        }
        require(!self.is_revoked(*poster), "the party is revoked")?;
        let lets_it = |round| {
            let form = &self.program_of(round).form;
            form.has_networks() && form.may_post(*poster)
        };
        require_now(
            lets_it(self.first_open().round) || lets_it(self.rules().latest().first_round),
            "the rule does not let this party keep networks",
        )?;
        require(name.is_well_formed(), "the network's name is malformed")?;
        if let Edit::Amend { added, removed } = edit {
            let is_list = |it: &[Party]| it.len() <= MEMBERS_MAX && it.is_sorted_by(|a, b| a < b);
            require(is_list(added) && is_list(removed), TOO_LARGE)?;
            require_now(
                added.iter().all(|it| self.admission(*it).is_some()),
                "one of the parties is not admitted",
            )?;
        }
        self.has_room_for(&own, &signed.change)
    }

    fn has_room_for(&self, own: &OwnNetworks, change: &NetworkChange) -> Result<(), Rejection> {
        let after = own.networks.after(&change.name, &change.edit);
        require(
            after.by_name.len() <= NETWORKS_MAX,
            "a party has eight networks at most",
        )?;
        let mut networks = after.by_name.values();
        require(
            networks.all(|it| it.parties().len() <= MEMBERS_MAX),
            TOO_LARGE,
        )?;
        require_now(
            after.size() <= own.networks.size().max(OWN_ROOM) || self.networks.size < COMMON_ROOM,
            "the ledger has no room for networks of over 128 parties in all",
        )?;
        // Whoever has added all that it may can still shut a party out.
        let is_removal = change.edit.added().is_empty();
        let most = WEIGHT_AT_ONCE * if is_removal { 2 } else { 1 };
        let debt = own.rested_at.saturating_sub(self.weight_earned());
        require_now(
            debt + weight_of(&change.edit) <= most,
            "the party's networks have changed too much; each round makes room for 500 more additions",
        )
    }

    pub(super) fn change_network(&mut self, change: &NetworkChange) {
        let old = self.networks.latest(change.poster);
        let rested_at = old.rested_at.max(self.weight_earned());
        let new = OwnNetworks {
            networks: old.networks.after(&change.name, &change.edit),
            rested_at: rested_at.saturating_add(weight_of(&change.edit)),
        };
        // Parties have been shown the rounds that are listed, and have bid in them.
        let from = self.start_of(self.last_listed_round() + 1);
        let all = &mut self.networks;
        all.size = all.size.saturating_sub(old.networks.size()) + new.networks.size();
        all.by_poster.set(change.poster, new, from);
    }
}

const TOO_LARGE: &str = "a network has 4,096 parties at most";

fn weight_of(edit: &Edit) -> u64 {
    match edit {
        Edit::Amend { added, removed } => CHANGE_WEIGHT + (added.len() + removed.len()) as u64,
        Edit::Delete => CHANGE_WEIGHT,
    }
}
