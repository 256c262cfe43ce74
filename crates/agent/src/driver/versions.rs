//! The versions of a market's rule: a [`Bidder`] for each, and the offer of the next.
//!
//! The calendar names a version only on the word of t + 1 operators. The agent then fetches its source, compiles it,
//! and works out the differences itself. Until the owner has accepted it, the client signs nothing in its rounds.

use super::{Bidder, Membership, Version, standing::StandingBids};
use crate::model::{
    problem::{Kind, Problem},
    program::Description,
    successor::{Acceptance, Offer},
};
use anyhow::{Context, Result, anyhow};
use bulkhead_client::{Client, Error};
use bulkhead_host::Host;
use bulkhead_protocol::bidder::Calendar;
use futures::future::try_join_all;
use parking_lot::Mutex;
use std::{convert::Infallible, sync::Arc};
use tokio::sync::Notify;

/// The version that waits for the owner's acceptance, if one does.
#[derive(Default)]
pub struct Upgrade {
    offer: Mutex<Option<(Client, Arc<Offer>)>>,
    /// The coming versions that the owner has accepted.
    accepted: Mutex<Vec<Client>>,
    changed: Notify,
}

impl Upgrade {
    pub fn offer(&self) -> Option<Arc<Offer>> {
        self.offer.lock().as_ref().map(|(_, offer)| offer.clone())
    }

    pub fn has_accepted(&self, name: &str) -> bool {
        self.accepted
            .lock()
            .iter()
            .any(|it| it.program().name == name)
    }
}

impl Membership {
    /// It waits for the operators only to fetch a version for the first time. Of a round that has not opened,
    /// it gives the latest that is known.
    pub(super) async fn under(
        self: &Arc<Self>,
        client: &Client,
        round: u64,
    ) -> Result<Arc<Bidder>> {
        let rule = client.rules().of(round);
        let known = self.versions.lock().get(&rule.first_round).cloned();
        let version = match known {
            Some(version) => version,
            None => {
                let client = client.under_program(rule.program).await?;
                let description = Arc::new(describe(&self.host, &client).await?);
                let mut versions = self.versions.lock();
                let followed = self
                    .store
                    .state()
                    .market
                    .orders(rule.first_round)
                    .following
                    .clone();
                let filter = client.filter(&followed);
                client.follow(filter.map_err(|problem| anyhow!("in what is followed: {problem}"))?);
                let version = Version {
                    client,
                    description,
                    standing: Arc::new(StandingBids::new(self.store.clone(), rule.first_round)),
                };
                versions.entry(rule.first_round).or_insert(version).clone()
            }
        };
        Ok(Arc::new(Bidder {
            client: version.client,
            description: version.description,
            standing: version.standing,
            first_round: rule.first_round,
            membership: self.clone(),
        }))
    }
}

async fn describe(host: &Host, client: &Client) -> Result<Description> {
    let client = client.clone();
    let describing =
        host.compute(move || Description::of(client.program(), client.engine(), client.party()));
    describing
        .await
        .context("cannot describe the rule; it may need a newer release")
}

impl Bidder {
    /// The same under the version of this round.
    pub async fn under(&self, round: u64) -> Result<Arc<Self>> {
        Box::pin(self.membership.under(&self.client, round)).await
    }

    /// The same, once that is certain. This waits for the round to open.
    pub(super) async fn under_opened(&self, round: u64) -> Result<Arc<Self>> {
        self.client.sharding(round).await;
        self.under(round).await
    }

    /// Gives the earliest open round, once that runs a later version.
    pub(super) async fn await_next_version(&self) -> u64 {
        let mut calendar = self.calendar();
        while calendar.rules.of(calendar.open.round).first_round <= self.first_round {
            calendar = self.client.calendar_after(&calendar).await;
        }
        calendar.open.round
    }

    /// It is safe to repeat.
    pub async fn accept(&self, acceptance: &Acceptance) -> Result<(), Problem> {
        let upgrade = &self.upgrade;
        let offered = upgrade
            .offer
            .lock()
            .as_ref()
            .map(|(client, _)| client.clone());
        let mut candidates = Vec::from_iter(offered.clone());
        candidates.extend(upgrade.accepted.lock().iter().cloned());
        candidates.push(self.client.clone());
        let is_meant = |it: &&Client| acceptance.is_of(it.program());
        // A hash says what the owner has read, so it need not wait for the agent to show the offer.
        if acceptance.hash.is_some() && !candidates.iter().any(|it| is_meant(&it)) {
            candidates = self.patiently(self.acceptable_versions()).await?;
        }
        let Some(client) = candidates.iter().find(is_meant).cloned() else {
            if acceptance.hash.is_some() {
                let programs = candidates.iter().map(Client::program);
                let hashes = programs.map(|it| format!("the hash of `{}` is {}", it.name, it.hash));
                let reason = format!(
                    "nothing was accepted: {}",
                    Vec::from_iter(hashes).join(", and ")
                );
                return Err(Problem::new(Kind::Conflict, reason));
            }
            let other = Problem::new(Kind::Conflict, "another version is on offer");
            return Err(offered.map_or_else(none_offered, |_| other));
        };
        // With no offer, the owner has been shown nothing that the name alone could stand for.
        if acceptance.hash.is_none() && offered.is_none() && client.check_rule_accepted().is_err() {
            let reason = "nothing was accepted: give the program's `hash` too";
            return Err(Problem::new(Kind::Conflict, reason));
        }
        client.accept_rule().await.map_err(anyhow::Error::from)?;
        upgrade
            .offer
            .lock()
            .take_if(|(it, _)| acceptance.is_of(it.program()));
        upgrade.accepted.lock().push(client);
        upgrade.changed.notify_one();
        self.standing.look_again();
        Ok(())
    }

    /// The present version, those that are to begin, and the offer.
    async fn acceptable_versions(&self) -> Result<Vec<Client>, Error> {
        let calendar = self.client.calendar().await;
        let present = calendar.rules.index_of(calendar.open.round);
        let begun = calendar.rules.versions()[present..].iter();
        let digests = begun.map(|it| it.program).chain(calendar.offer);
        try_join_all(digests.map(|it| self.client.under_program(it))).await
    }

    /// Keeps the offer up to date. Ends only if a version cannot be read.
    pub async fn offer_successors(&self) -> Result<Infallible> {
        loop {
            let known = self.calendar();
            let news = async {
                let mut calendar = known.clone();
                while (&calendar.rules, calendar.offer) == (&known.rules, known.offer) {
                    calendar = self.client.calendar_after(&calendar).await;
                }
            };
            let offering = async {
                // Whatever is wrong with a version that is yet to come, the present one goes on.
                if let Err(error) = self.renew_offer(&known).await {
                    tracing::error!("the rule's new version cannot be offered: {error:#}");
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self.upgrade.changed.notified() => {}
                () = news => {}
                () = offering => {}
            }
        }
    }

    /// Offers the first version from this one on that is not accepted, beside the last one that is.
    async fn renew_offer(&self, calendar: &Calendar) -> Result<()> {
        let versions = calendar.rules.versions();
        let (past, coming) = versions.split_at(calendar.rules.index_of(self.first_round));
        let begun = coming.iter().map(|it| (it.program, Some(it.first_round)));
        let mut accepted = Vec::new();
        let mut waiting = None;
        for (digest, first_round) in begun.chain(calendar.offer.map(|it| (it, None))) {
            let client = self.client.under_program(digest).await?;
            if client.check_rule_accepted().is_ok() {
                accepted.push(client);
            } else if waiting.is_none() {
                waiting = Some((client, first_round));
            }
        }
        let mut offer = None;
        if let Some((new, first_round)) = waiting {
            let mut known = accepted.first().cloned();
            for version in past.iter().rev() {
                if known.is_none() {
                    let client = self.client.under_program(version.program).await?;
                    known = client.check_rule_accepted().is_ok().then_some(client);
                }
            }
            // Otherwise the rule has taken a lost one's name, and there is nothing to compare it with.
            if let Some(old) = known {
                let old = describe(&self.host, &old).await?;
                let description = describe(&self.host, &new).await?;
                let comparing = move || Offer::between(&old, description, first_round);
                offer = Some((new, Arc::new(self.host.compute(comparing).await)));
            }
        }
        *self.upgrade.accepted.lock() = accepted;
        *self.upgrade.offer.lock() = offer;
        Ok(())
    }
}

pub fn none_offered() -> Problem {
    Problem::new(Kind::NotFound, "no new version is on offer")
}
