//! Links on which a party dozes: rule D9 of `docs/protocol/inputs.md`.
//!
//! In rounds of seconds most parties have no part in most rounds. A link that dozes is not told that a round has closed
//! when it was due. It is woken by the first listing that has something for its party, and a round without auctions costs
//! nothing here however many doze.

use super::selections::Selector;
use crate::{account::Account, process::Process};
use bulkhead_host::Sender;
use bulkhead_primitives::{AuctionId, DeploymentId, Party, codec};
use bulkhead_protocol::{
    bidder::{Calendar, Doze, Interest, Reply, Selection},
    filter::Filter,
    ledger::Deployment,
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

pub struct Dozers {
    process: Arc<Process>,
    selector: Arc<Selector>,
    /// Whoever holds this may take the gateway's selections, and sends calendars only from a view that it has read since.
    all: Mutex<BTreeMap<DeploymentId, OfDeployment>>,
}

#[derive(Default)]
struct OfDeployment {
    by_party: BTreeMap<Party, Vec<Dozer>>,
    /// Nothing before this concerns any of them.
    checked: Place,
}

struct Dozer {
    link: Sender,
    account: Arc<Account>,
    doze: Doze,
}

/// A round, and how many of its auctions.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    round: u64,
    auctions: AuctionId,
}

/// Ends a link's doze when it is dropped.
pub struct Dozing {
    dozers: Arc<Dozers>,
    account: Arc<Account>,
    link: Sender,
}

impl Place {
    fn end_of(deployment: &Deployment) -> Self {
        let round = deployment.last_listed_round();
        let auctions = deployment.auctions(round).len() as AuctionId;
        Self { round, auctions }
    }
}

impl Dozer {
    /// By the listings from this place on.
    fn is_concerned(&self, selector: &Selector, deployment: &Deployment, from: Place) -> bool {
        let Doze { since, follows } = &self.doze;
        let from = from.max(Place {
            round: *since,
            auctions: 0,
        });
        (from.round..=deployment.last_listed_round()).any(|round| {
            // The round is forgotten, or nobody could post for it.
            let Some(loads) = deployment.loads_of(round) else {
                return true;
            };
            let first = if round == from.round {
                from.auctions
            } else {
                0
            };
            let range = first..deployment.auctions(round).len() as AuctionId;
            let selects = |which, filter: &Filter| {
                let selection = Selection {
                    round,
                    which,
                    filter: filter.clone(),
                    range: range.clone(),
                };
                !range.is_empty() && selector.selects_any(deployment, &selection, &self.account)
            };
            (round > *since && loads.news.contains_key(&self.account.party))
                || selects(Interest::NamingMe, &Filter::default())
                || follows
                    .as_ref()
                    .is_some_and(|it| selects(Interest::All, it))
        })
    }

    fn wake(&self, calendar: &Bytes) {
        let since = self.doze.since;
        let wake = codec::encode(&Reply::Wake { since });
        self.account.charge(calendar.len() + wake.len());
        self.link.send_now([calendar.clone(), wake]);
    }
}

fn calendar_of(deployment: &Deployment) -> Bytes {
    codec::encode(&Reply::Calendar(Calendar::of(deployment)))
}

impl Dozers {
    pub fn new(process: Arc<Process>, selector: Arc<Selector>) -> Self {
        Self {
            process,
            selector,
            all: Mutex::default(),
        }
    }

    /// Whether every link that the party has here dozes.
    pub fn has_all_links_of(&self, account: &Account) -> bool {
        let all = self.all.lock();
        let of_party = all
            .get(&account.deployment)
            .and_then(|it| it.by_party.get(&account.party));
        of_party.is_some_and(|it| it.len() >= account.direct_links() as usize)
    }

    /// `None` if it has woken the link at once.
    pub(super) fn doze(
        self: &Arc<Self>,
        account: &Arc<Account>,
        link: &Sender,
        doze: Doze,
    ) -> Option<Dozing> {
        let mut all = self.all.lock();
        let view = self.process.view();
        let deployment = view.deployment(account.deployment);
        let dozer = Dozer {
            link: link.clone(),
            account: account.clone(),
            doze,
        };
        let is_told_by_listings = deployment.takes_loads(deployment.first_open().round);
        if !is_told_by_listings || dozer.is_concerned(&self.selector, deployment, Place::default())
        {
            dozer.wake(&calendar_of(deployment));
            return None;
        }
        let dozers = all.entry(deployment.id).or_default();
        dozers
            .by_party
            .entry(account.party)
            .or_default()
            .push(dozer);
        Some(Dozing {
            dozers: self.clone(),
            account: account.clone(),
            link: link.clone(),
        })
    }

    /// Wakes those whom the auctions and news since the last call concern.
    pub(super) fn wake(&self) {
        let mut all = self.all.lock();
        let view = self.process.view();
        for deployment in view.ledger.deployments() {
            let dozers = all.entry(deployment.id).or_default();
            let end = Place::end_of(deployment);
            let from = std::mem::replace(&mut dozers.checked, end);
            let is_empty = |round| {
                let has_no_news = deployment
                    .loads_of(round)
                    .is_some_and(|it| it.news.is_empty());
                let listed = deployment.auctions(round).len() as AuctionId;
                (round == from.round && listed == from.auctions) || (has_no_news && listed == 0)
            };
            if dozers.by_party.is_empty() || (from.round..=end.round).all(is_empty) {
                continue;
            }
            let calendar = calendar_of(deployment);
            dozers.by_party.retain(|_, links| {
                for dozer in
                    links.extract_if(.., |it| it.is_concerned(&self.selector, deployment, from))
                {
                    dozer.wake(&calendar);
                }
                !links.is_empty()
            });
        }
    }
}

impl Drop for Dozing {
    /// The link has missed calendars, unless it has been woken.
    fn drop(&mut self) {
        let Account {
            deployment, party, ..
        } = *self.account;
        let mut all = self.dozers.all.lock();
        let by_party = &mut all.entry(deployment).or_default().by_party;
        let Some(links) = by_party.get_mut(&party) else {
            return;
        };
        let was_dozing = links
            .extract_if(.., |it| it.link.is_same(&self.link))
            .count()
            > 0;
        if links.is_empty() {
            by_party.remove(&party);
        }
        if was_dozing {
            let calendar = calendar_of(self.dozers.process.view().deployment(deployment));
            self.account.charge(calendar.len());
            self.link.send(calendar);
        }
    }
}
