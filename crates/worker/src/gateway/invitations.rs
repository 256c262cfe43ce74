//! Finding the auctions that a party is invited to, at a cost that grows with those and not with the listing.

use bulkhead_primitives::{AuctionId, DeploymentId, Party};
use bulkhead_protocol::ledger::Deployment;
use std::collections::BTreeMap;

/// By deployment and round. A round's networks are final once its loads are listed.
#[derive(Default)]
pub struct Invitations(BTreeMap<(DeploymentId, u64), Index>);

/// A network counts once, however many loads name it.
#[derive(Default)]
struct Index {
    /// Each party, with the place of each network that has it. Sorted.
    members: Vec<(Party, u32)>,
    /// For each network, its auctions.
    auctions: Vec<Vec<AuctionId>>,
}

impl Invitations {
    pub fn of(&mut self, deployment: &Deployment, round: u64, party: Party) -> Vec<AuctionId> {
        if deployment.private_runs(round).next().is_none()
            || !deployment.heeds_invitations(round, party)
        {
            return Vec::new();
        }
        let key = (deployment.id, round);
        if !self.0.contains_key(&key) {
            self.0.retain(|(id, round), _| {
                *id != deployment.id || !deployment.auctions(*round).is_empty()
            });
        }
        let index = self
            .0
            .entry(key)
            .or_insert_with(|| Index::of(deployment, round));
        let start = index.members.partition_point(|(member, _)| *member < party);
        let own = index.members[start..]
            .iter()
            .take_while(|(member, _)| *member == party);
        own.flat_map(|(_, place)| &index.auctions[*place as usize])
            .copied()
            .collect()
    }
}

impl Index {
    fn of(deployment: &Deployment, round: u64) -> Self {
        let mut by_network = BTreeMap::<_, Vec<AuctionId>>::new();
        if let Some(loads) = deployment.loads_of(round) {
            for (auction, name) in &loads.networks {
                let poster = loads.run_of(*auction).map(|run| run.poster);
                by_network.entry((poster, name)).or_default().push(*auction);
            }
        }
        let mut index = Self::default();
        for (place, auctions) in (0..).zip(by_network.into_values()) {
            if let Some((_, invited)) = deployment.invited_to(round, auctions[0]) {
                index
                    .members
                    .extend(invited.parties().iter().map(|party| (*party, place)));
            }
            index.auctions.push(auctions);
        }
        index.members.sort_unstable();
        index
    }
}
