//! Networks and suspensions in a simulation: what posters and the registrar do, and whose bids must then count.
//!
//! The rules are stated again here, so that a change to the product's cannot go unnoticed.

use super::{Cluster, bidder::draw_moment, exchange::Exchange, history::Facts, loads::Lives};
use anyhow::{Context, Result, ensure};
use bulkhead_audit::PublicRecord;
use bulkhead_client::account::Registry;
use bulkhead_host::{Host, Rng};
use bulkhead_primitives::{AuctionId, DeploymentId, Party, SecretKey, Time, Window, codec};
use bulkhead_protocol::{
    account::{Appointment, FIRST_NUMBER, Mandate},
    ledger::{Entry, Ledger},
    load::Run,
    motion::{Change, Schedule},
    network::{Edit, NetworkName},
    suspension::Measure,
};
use bulkhead_workload::Row;
use rand::{RngExt, seq::IndexedRandom};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// A rule with both kinds of bar, whose results show every bid that counts.
pub const INVITED: &str = include_str!("invited.bh");
const SUSPENSIONS_MAX: u32 = 2;

/// What a poster makes of one network in one window.
#[derive(Clone)]
pub struct NetworkPlan {
    pub moment: Time,
    pub name: NetworkName,
    /// `None` deletes it.
    pub parties: Option<BTreeSet<Party>>,
}

/// One of so few that loads and changes often meet.
pub fn draw_name(random: &mut Rng) -> Option<NetworkName> {
    NetworkName::new(["a", "b"].choose(random)?).ok()
}

impl Exchange {
    pub(super) fn carriers(&self) -> Vec<Party> {
        let parties = self.keys.keys().copied();
        parties
            .filter(|it| self.program.form.may_invite(it.role))
            .collect()
    }

    pub(super) fn draw_network_plan(
        &self,
        window: Window,
        schedule: Schedule,
        random: &mut Rng,
    ) -> Option<NetworkPlan> {
        let close = schedule.close_of(window, self.program.form.stages);
        let mut parties = BTreeSet::from_iter(self.carriers());
        parties.retain(|_| random.random());
        Some(NetworkPlan {
            moment: draw_moment(close, schedule, random),
            name: draw_name(random)?,
            parties: random.random_ratio(7, 8).then_some(parties),
        })
    }
}

/// Names a registrar, which then makes one decision in each window, most often as that closes.
pub async fn start_registrar(
    cluster: &Cluster,
    exchange: &Arc<Exchange>,
    schedule: Schedule,
) -> Result<()> {
    let host = cluster.world.host();
    let key = SecretKey::generate(&mut host.rng());
    let appointment = Appointment {
        serial: 0,
        mandate: Some(Mandate {
            key: key.public().clone(),
            first_number: FIRST_NUMBER,
            budget: Vec::new(),
            suspensions_max: SUSPENSIONS_MAX,
        }),
        revoke_from: None,
        lifts_suspensions: false,
    };
    let change = Change::Registrar {
        deployment: exchange.id,
        appointment,
    };
    cluster.admin.change(change).await?;
    let registry = Registry::connect(&host, &cluster.contacts, key)?;
    let deciding = decide(host.clone(), registry, exchange.clone(), schedule);
    host.spawn(deciding).detach();
    Ok(())
}

async fn decide(host: Host, registry: Registry, exchange: Arc<Exchange>, schedule: Schedule) {
    let mut suspended = BTreeSet::new();
    for window in exchange.windows() {
        let close = schedule.close_of(window, exchange.program.form.stages);
        let moment = draw_moment(close, schedule, &mut host.rng());
        host.sleep_until_wall_clock(moment).await;
        let party = exchange.carriers().choose(&mut host.rng()).copied();
        let (Some(party), Some(view)) = (party, registry.registrar(&exchange.program.name).await)
        else {
            continue;
        };
        let measure = match suspended.contains(&party) {
            true => Measure::Lift,
            false => Measure::Suspend {
                reason: "fraud".into(),
            },
        };
        if let Ok(view) = registry.decide(&view, party, measure).await {
            let in_force = view.in_force.into_iter();
            let unlifted = in_force.filter(|(_, it)| it.until_round.is_none());
            suspended = unlifted.map(|(party, _)| party).collect();
        }
    }
}

/// Who was barred in which round, going by the order of the log alone. The rule has one stage.
#[derive(Default)]
pub struct Barring {
    networks: BTreeMap<(Party, NetworkName), BTreeSet<Party>>,
    /// With the round in which each one's suspension ends.
    suspended: BTreeMap<Party, u64>,
    /// By round, as they stood when it was listed.
    listed: Vec<BTreeMap<(Party, NetworkName), BTreeSet<Party>>>,
    /// By round, as they stood when it was agreed.
    agreed: Vec<BTreeSet<Party>>,
}

impl Barring {
    pub fn of(exchange: &Exchange, whole_log: &PublicRecord) -> Result<Self> {
        let mut barring = Self::default();
        if !exchange.has_bars {
            return Ok(barring);
        }
        let ledger = Ledger::new(whole_log.genesis.statement.clone());
        let mut ledger = ledger.context("the genesis has no committee")?;
        let entries = whole_log.log.iter().flat_map(|it| it.entries());
        for entry in entries.filter_map(|it| codec::decode(it).ok()) {
            if ledger.apply(&entry).is_ok() {
                barring.follow(exchange.id, &entry, &ledger);
            }
        }
        Ok(barring)
    }

    /// `ledger` has just taken the entry.
    fn follow(&mut self, id: DeploymentId, entry: &Entry, ledger: &Ledger) {
        let Some(deployment) = ledger.deployment(id) else {
            return;
        };
        let open = deployment.first_open().round;
        match entry {
            Entry::Network(signed) if signed.change.deployment == id => {
                let name = (signed.change.poster, signed.change.name.clone());
                let old = self.networks.remove(&name).unwrap_or_default();
                if let Edit::Amend { added, removed } = &signed.change.edit {
                    let kept = old.iter().filter(|it| !removed.contains(it));
                    self.networks
                        .insert(name, kept.chain(added).copied().collect());
                }
            }
            Entry::Decision(signed) if signed.decision.deployment == id => {
                let has_auctions = |round: &u64| !deployment.auctions(*round).is_empty();
                let until = match signed.decision.measure {
                    Measure::Suspend { .. } => u64::MAX,
                    Measure::Lift => (open..open + 2)
                        .rfind(has_auctions)
                        .map_or(open, |it| it + 1),
                };
                self.suspended.insert(signed.decision.party, until);
            }
            _ => {}
        }
        while self.listed.len() as u64 <= deployment.last_listed_round() {
            self.listed.push(self.networks.clone());
        }
        for round in self.agreed.len() as u64..open {
            let in_force = self.suspended.iter().filter(|(_, until)| round < **until);
            self.agreed
                .push(in_force.map(|(party, _)| *party).collect());
        }
    }

    fn shows(&self, lives: &Lives, round: u64, auction: AuctionId, party: Party) -> bool {
        let Some(name @ (poster, _)) = lives.networks.get(&Run { round, auction }) else {
            return true;
        };
        let network = self.listed.get(round as usize).and_then(|it| it.get(name));
        party == *poster || network.is_some_and(|it| it.contains(&party))
    }

    /// Whether a row of an agreed sheet reaches the program.
    pub fn admits(
        &self,
        exchange: &Exchange,
        lives: &Lives,
        row: &Row,
        is_overdrawn: bool,
    ) -> bool {
        let barred_by = exchange.workload.interface.inputs[row.input].barred_by;
        let suspended = self.agreed.get(row.round as usize);
        if barred_by.registrar && suspended.is_some_and(|it| it.contains(&row.party)) {
            tracing::info!(path = "suspended-bid-dropped");
            return false;
        }
        if self.shows(lives, row.round, row.auction, row.party) {
            return true;
        }
        let is_dropped = barred_by.poster || is_overdrawn;
        let path = if is_dropped {
            "uninvited-bid-dropped"
        } else {
            "group-input-went-to-hidden-auction"
        };
        tracing::info!(path);
        !is_dropped
    }

    /// Each party was shown just the auctions that it may see, and the results of no others.
    pub fn check_what_was_shown(
        &self,
        exchange: &Exchange,
        lives: &Lives,
        facts: &Facts,
    ) -> Result<()> {
        let auditor = exchange.keys.keys().next();
        for (&(window, party), published) in &facts.results {
            if window.deployment != exchange.id || Some(&party) == auditor {
                continue;
            }
            for result in &published.results {
                ensure!(
                    self.shows(lives, window.round, result.auction, party),
                    "{party:?} was not invited to auction {} of {window}, and has its result",
                    result.auction
                );
            }
        }
        for (&(window, party), shown) in &facts.listings {
            let listed = lives.auctions.iter().filter(|it| it.round == window.round);
            let due = listed.map(|it| it.auction);
            let due = Vec::from_iter(due.filter(|it| self.shows(lives, window.round, *it, party)));
            ensure!(
                window.deployment != exchange.id || *shown == due,
                "{party:?} was shown the auctions {shown:?} of {window}, and not {due:?}"
            );
        }
        Ok(())
    }
}
