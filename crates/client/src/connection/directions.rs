//! Going where the other operators say, when an operator's own gateway has not.
//!
//! Each gateway names our home at every operator. An operator's own word holds, until t + 1 others name a
//! later incarnation. One of those is honest, so the log has ended the worker that we know of, whether that is
//! dead, hung or only cut off. No silence has to be judged for this.

use super::Connection;
use crate::quorum_rpc::repeated;
use bulkhead_host::Latest;
use bulkhead_primitives::{Committee, Instant, OperatorId, codec};
use bulkhead_protocol::{
    bidder::{Directions, Request, ShardHome},
    feed::ADDRESS_BYTES_MAX,
    incarnation::Incarnation,
    timing,
};
use std::collections::BTreeMap;

/// What each operator has last said. All of a client's connections share it.
pub(crate) struct KnownHomes {
    committee: Committee,
    state: Latest<State>,
}

#[derive(Default)]
struct State {
    heard: BTreeMap<OperatorId, Directions>,
    /// The latest that we have gone to on the others' word, by operator and shard. An operator cannot have
    /// us go there twice by understating its own.
    followed: BTreeMap<(OperatorId, u16), Incarnation>,
}

impl State {
    /// Whether the operator's gateway has yet to name the home that the others have.
    fn is_overruled(&self, operator: OperatorId) -> bool {
        self.heard.get(&operator).is_some_and(|own| {
            let followed = self.followed.get(&(operator, own.shard));
            followed > Some(&own.homes[operator.index()].incarnation)
        })
    }

    /// The shard and the operator's home there, if t + 1 others give a later one than we know of.
    fn later_home(&self, operator: OperatorId, committee: Committee) -> Option<(u16, ShardHome)> {
        let own = self.heard.get(&operator);
        let is_later = |&(shard, home): &(u16, &ShardHome)| {
            let followed = self.followed.get(&(operator, shard)).map_or(0, |it| *it);
            let beats = |own: &Directions| {
                own.shard == shard && home.incarnation > own.homes[operator.index()].incarnation
            };
            home.incarnation > followed && own.is_none_or(beats)
        };
        let named = self.heard.values();
        let later = named
            .map(|it| (it.shard, &it.homes[operator.index()]))
            .filter(is_later);
        let is_believed = |named: &(u16, &ShardHome)| {
            let alike = later.clone().filter(|(shard, home)| {
                (*shard, &home.address, home.incarnation)
                    == (named.0, &named.1.address, named.1.incarnation)
            });
            alike.count() >= committee.one_honest()
        };
        let believed = later.clone().filter(is_believed);
        let (shard, home) = believed.max_by_key(|(_, home)| home.incarnation)?;
        Some((shard, home.clone()))
    }
}

impl KnownHomes {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            state: Latest::default(),
        }
    }

    /// Gives the home that the operator names for itself. `None` if the directions are malformed.
    fn hear(&self, from: OperatorId, directions: Directions) -> Option<ShardHome> {
        let is_long = |it: &ShardHome| it.address.len() > ADDRESS_BYTES_MAX;
        if directions.homes.len() != self.committee.size() || directions.homes.iter().any(is_long) {
            return None;
        }
        let own = directions.homes[from.index()].clone();
        self.state
            .update(|state| state.heard.insert(from, directions));
        Some(own)
    }

    /// Whether these directions have a later home of the operator's than its last had.
    fn are_later(&self, from: OperatorId, directions: &Directions) -> bool {
        let incarnation = |it: &Directions| Some(it.homes.get(from.index())?.incarnation);
        self.state.read(|state| {
            state.heard.get(&from).is_none_or(|known| {
                known.shard == directions.shard && incarnation(directions) > incarnation(known)
            })
        })
    }

    /// Waits for a home of the operator's that is not among `known`, and that t + 1 operators have in their own
    /// cluster files. One of those is honest, so no cheater has chosen it.
    async fn until_listed(&self, operator: OperatorId, known: &[String]) -> String {
        let find = |state: &State| {
            let homes = state.heard.values().map(|it| &it.homes[operator.index()]);
            let listed = homes.filter(|it| it.is_listed && !known.contains(&it.address));
            let addresses = listed.map(|it| &it.address);
            repeated(addresses, self.committee.one_honest()).cloned()
        };
        self.state.find(find).await
    }

    async fn until_heard(&self, operator: OperatorId) {
        self.state
            .until(|it| it.heard.contains_key(&operator))
            .await;
    }

    fn is_overruled(&self, operator: OperatorId) -> bool {
        self.state.read(|it| it.is_overruled(operator))
    }

    /// Gives each such home once. Cancelling this loses nothing.
    async fn until_later(&self, operator: OperatorId) -> ShardHome {
        let later = |state: &State| state.later_home(operator, self.committee);
        let (shard, home) = self.state.find(later).await;
        self.state
            .update(|state| state.followed.insert((operator, shard), home.incarnation));
        home
    }
}

impl Connection {
    pub(super) fn hear_directions(&self, directions: Directions) -> Option<()> {
        let home = self.homes.hear(self.operator, directions)?;
        self.note_home(&home.address);
        Some(())
    }

    /// A gateway that we only stand by at may be behind, so its word counts only if it is news.
    pub(super) fn hear_directions_aside(&self, directions: Directions) -> Option<()> {
        if self.homes.are_later(self.operator, &directions) {
            self.hear_directions(directions)?;
        }
        Some(())
    }

    /// Waits until the others name a later home, and takes it for ours. Also says whether its address is new.
    pub(super) async fn until_directed(&self) -> (ShardHome, bool) {
        // At a start its own first word is most likely on its way.
        let first_word = self.homes.until_heard(self.operator);
        self.host.timeout(self.eager_pause(), first_word).await;
        let home = self.homes.until_later(self.operator).await;
        let before = *self.home.remembered.lock();
        let is_new = self
            .index_of(&home.address)
            .is_some_and(|it| Some(it) != before);
        if is_new {
            *self.home.next_attempt.lock() = Instant::LONG_AGO;
        }
        self.note_home(&home.address);
        (home, is_new)
    }

    /// Ends with `true` once the others send us to another address, and with `false` once our link has
    /// proved to lead to a machine that has rebooted.
    pub(super) async fn follow_the_others(&self, present: &str) -> bool {
        loop {
            let (home, is_new) = self.until_directed().await;
            if home.address == present {
                if !self.has_outlasted_restart().await {
                    return false;
                }
            } else if is_new {
                return true;
            }
        }
    }

    /// Waits until our link does not serve, and the operator's home is at an address that our cluster file
    /// lacks. Not sooner, since our file may have another name for it, as a browser's has.
    pub(super) async fn until_file_is_outdated(&self) -> String {
        loop {
            let address = (self
                .homes
                .until_listed(self.operator, &self.contact.gateways))
            .await;
            tokio::select! {
                biased;
                () = self.homes.state.until(|it| it.is_overruled(self.operator)) => {}
                () = self.until_needed() => {}
            }
            self.host.sleep(self.eager_pause()).await;
            if self.rpc.link(self.operator).is_none()
                || self.unresponsive.includes(self.operator)
                || self.homes.is_overruled(self.operator)
            {
                tracing::info!(path = "address-learnt", operator = %self.operator, address, "the cluster file lacks a gateway");
                return address;
            }
        }
    }

    /// Our link may be to the new process, which is busy with all its bidders' handshakes. Otherwise its
    /// machine resets the link, or TCP has backed off too far to find that out.
    async fn has_outlasted_restart(&self) -> bool {
        let patience = self.rpc.timeout(timing::RETRY);
        self.host.sleep(patience).await;
        let Some(link) = self.rpc.link(self.operator) else {
            return true;
        };
        if self.homes.is_overruled(self.operator) {
            link.send(codec::encode(&Request::KeepAlive));
            self.host.sleep(2 * patience).await;
        }
        !self.homes.is_overruled(self.operator) || link.is_acknowledged()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    const LOST: OperatorId = OperatorId(0);

    fn tell(homes: &KnownHomes, from: u8, shard: u16, address: &str, incarnation: Incarnation) {
        let home = ShardHome {
            address: address.into(),
            is_listed: false,
            incarnation,
        };
        let homes_of_all = vec![home; 7];
        let directions = Directions {
            shard,
            homes: homes_of_all,
        };
        homes.hear(OperatorId(from), directions);
    }

    fn directed(homes: &KnownHomes) -> Option<String> {
        Some(homes.until_later(LOST).now_or_never()?.address)
    }

    #[test]
    fn it_takes_three_others_that_agree_on_a_later_home_in_the_same_shard() {
        let homes = KnownHomes::new(Committee::Seven);
        tell(&homes, 0, 0, "owner", 1);
        tell(&homes, 1, 0, "spare", 2);
        tell(&homes, 2, 0, "spare", 2);
        tell(&homes, 3, 0, "elsewhere", 2);
        tell(&homes, 4, 1, "spare", 2);
        tell(&homes, 5, 0, "spare", 1);
        assert_eq!(directed(&homes), None);
        tell(&homes, 5, 0, "spare", 2);
        assert_eq!(directed(&homes).as_deref(), Some("spare"));
    }

    #[test]
    fn an_operator_that_understates_its_incarnation_gains_one_call() {
        let homes = KnownHomes::new(Committee::Seven);
        (1..7).for_each(|from| tell(&homes, from, 0, "owner", 5));
        let calls = (0..10).filter(|turn| {
            tell(&homes, 0, turn % 2, "owner", 0);
            directed(&homes).is_some()
        });
        assert_eq!(calls.count(), 1);
    }
}
