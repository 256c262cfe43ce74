//! A poster's networks, and the directory in which it finds their parties. The ledger has both, so the folder
//! keeps neither, and every device sees the same.

use super::{AgentContext, Bidder, TIMEOUT};
use crate::model::{
    load_rows::Row,
    networks::{DirectoryEntry, Found, Network, NetworkSummary, normal_name, stored_name},
    party_list::{Holders, PartyList},
    problem::{Kind, Problem},
};
use bulkhead_client::{NetworkError, Post};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    network::{NetworkName, Networks},
    registry::{DIRECTORY_PAGE, Lookup},
};
use std::{collections::BTreeSet, sync::Arc};

/// What a request does with its parties.
#[derive(Clone, Copy)]
pub enum Amendment {
    Set,
    Add,
    Remove,
}

fn no_such(name: &NetworkName) -> String {
    format!("you have no network called `{name}`")
}

impl AgentContext {
    pub async fn keeper_of_networks(&self) -> Result<Arc<Bidder>, Problem> {
        let bidder = self.poster().await?;
        if !bidder.interface().has_networks() {
            return Err(Problem::new(
                Kind::Forbidden,
                NetworkError::NotInRule.to_string(),
            ));
        }
        Ok(bidder)
    }

    pub async fn delete_network(&self, name: &NetworkName) -> Result<(), Problem> {
        let bidder = self.keeper_of_networks().await?;
        let networks = bidder.own_networks().await?;
        let name = &stored_name(&networks, name);
        let unlisted = self.unlisted_rows(true).await?;
        let in_use = {
            let state = self.store.state();
            let mut loads = state.market.loads.all(&unlisted);
            loads.find(|it| {
                it.state.is_live() && !it.cancel_requested && it.network.as_ref() == Some(name)
            })
        };
        if let Some(load) = in_use {
            let reason = format!(
                "nothing was done, because load {} is still offered to that network",
                load.reference
            );
            return Err(Problem::new(Kind::Conflict, reason));
        }
        if !networks.by_name.contains_key(name) {
            return Err(Problem::new(Kind::NotFound, no_such(name)));
        }
        bidder.change_network(name, |_| None).await.map(drop)
    }
}

impl Bidder {
    async fn in_time<T>(&self, reading: impl Future<Output = T>) -> Result<T, Problem> {
        let outcome = self.host.timeout(TIMEOUT, reading).await;
        outcome.ok_or_else(Problem::unreachable)
    }

    async fn own_networks(&self) -> Result<Networks, Problem> {
        self.in_time(self.client.networks()).await
    }

    fn may_invite(&self, party: Party) -> bool {
        self.client.program().form.may_invite(party.role)
    }

    pub async fn networks(&self) -> Result<Vec<NetworkSummary>, Problem> {
        let networks = self.own_networks().await?.by_name.into_iter();
        let summaries = networks.map(|(name, invited)| NetworkSummary {
            name: name.to_string(),
            size: invited.parties().len(),
            notes: Vec::new(),
        });
        Ok(summaries.collect())
    }

    pub async fn network(&self, name: &NetworkName) -> Result<Network, Problem> {
        let networks = self.own_networks().await?;
        let name = &stored_name(&networks, name);
        let invited = networks.by_name.get(name);
        let invited = invited.ok_or_else(|| Problem::new(Kind::NotFound, no_such(name)))?;
        let parties = BTreeSet::from_iter(invited.parties().iter().copied());
        let mut profiles = self.in_time(self.client.profiles(&parties)).await?;
        let entry = |party| DirectoryEntry::new(self.interface(), party, profiles.remove(&party));
        Ok(Network {
            name: name.to_string(),
            parties: parties.into_iter().map(entry).collect(),
        })
    }

    pub async fn amend_network(
        &self,
        name: &NetworkName,
        amendment: Amendment,
        list: PartyList,
    ) -> Result<NetworkSummary, Problem> {
        let networks = self.own_networks().await?;
        let name = &stored_name(&networks, name);
        let numbers = list.carrier_numbers();
        let mut directory = Holders::default();
        for numbers in numbers.chunks(DIRECTORY_PAGE) {
            let lookup = Lookup::CarrierNumbers(numbers.into());
            let found = self.in_time(self.client.directory(lookup)).await?.profiles;
            directory.extend(found.into_iter().filter(|(it, _)| self.may_invite(*it)));
        }
        let may_invite = |party| self.may_invite(party);
        let (given, notes) = if let Amendment::Remove = amendment {
            let invited = networks.by_name.get(name);
            let invited = invited.ok_or_else(|| Problem::new(Kind::NotFound, no_such(name)))?;
            // The directory leaves out a member that is revoked, and may give its number to another.
            let mut members = Holders::default();
            if !numbers.is_empty() {
                let parties = BTreeSet::from_iter(invited.parties().iter().copied());
                members.extend(self.in_time(self.client.profiles(&parties)).await?);
            }
            list.to_remove(invited, &members, &directory, may_invite, self.interface())?
        } else {
            list.to_add(&directory, may_invite, self.interface())?
        };
        let wanted = |old: Option<BTreeSet<Party>>| match amendment {
            Amendment::Set => Some(given.clone()),
            Amendment::Add => Some(&old.unwrap_or_default() | &given),
            Amendment::Remove => Some(&old? - &given),
        };
        let networks = self.change_network(name, wanted).await?;
        let invited = networks.by_name.get(name);
        let invited = invited.ok_or_else(|| Problem::new(Kind::NotFound, no_such(name)))?;
        Ok(NetworkSummary {
            name: name.to_string(),
            size: invited.parties().len(),
            notes,
        })
    }

    async fn change_network(
        &self,
        name: &NetworkName,
        wanted: impl Fn(Option<BTreeSet<Party>>) -> Option<BTreeSet<Party>>,
    ) -> Result<Networks, Problem> {
        self.check_admitted()?;
        let changing = self.client.change_network(name, wanted);
        let doubt = "too few operators have answered; the change may still be made, so look at the network again";
        let outcome = self.host.timeout(TIMEOUT, changing).await;
        let outcome = outcome.ok_or_else(|| Problem::new(Kind::Undecided, doubt))?;
        outcome.map_err(|error| match error {
            NetworkError::Overtaken => Problem::new(Kind::Conflict, error.to_string()),
            _ => Problem::invalid(format!("nothing was done, because {error}")),
        })
    }

    /// Gives each unusual spelling its [`stored_name`], so that a row can be compared with its load. Rows without
    /// one need no operator.
    pub async fn respell_networks(&self, rows: &mut [Row]) -> Result<(), Problem> {
        let mut unusual = Vec::from_iter(rows.iter_mut().filter_map(Row::named_network));
        unusual.retain(|name| normal_name(name) != **name);
        if unusual.is_empty() || !self.interface().has_networks() {
            return Ok(());
        }
        let networks = self.own_networks().await?;
        for name in unusual {
            *name = stored_name(&networks, name);
        }
        Ok(())
    }

    /// A load that is offered to nobody would run, and never be awarded. Each gets its network's [`stored_name`].
    pub(super) async fn check_networks_of(&self, posts: &mut [Post]) -> Result<(), Problem> {
        let named = posts.iter_mut();
        let named = Vec::from_iter(named.filter_map(|it| it.load.as_mut()?.network.as_mut()));
        if named.is_empty() || !self.interface().has_networks() {
            return Ok(());
        }
        let networks = self.own_networks().await?;
        for name in named {
            *name = stored_name(&networks, name);
            let reason = match networks.by_name.get(name) {
                None => no_such(name),
                Some(it) if it.parties().is_empty() => {
                    format!("your network `{name}` has nobody in it")
                }
                Some(_) => continue,
            };
            return Err(Problem::invalid(format!(
                "nothing was sent, because {reason}"
            )));
        }
        Ok(())
    }

    /// Those whom a network can have.
    pub async fn search_directory(&self, text: &str) -> Result<Found, Problem> {
        let lookup = match self.interface().party_named(&text.to_lowercase()) {
            Some(party) => Lookup::Parties(vec![party]),
            None => Lookup::Search(text.into()),
        };
        let page = self.in_time(self.client.directory(lookup)).await?;
        let found = page
            .profiles
            .into_iter()
            .filter(|(party, _)| self.may_invite(*party));
        let entry = |(party, profile)| DirectoryEntry::new(self.interface(), party, Some(profile));
        Ok(Found {
            parties: found.map(entry).collect(),
            has_more: page.is_full,
        })
    }
}
