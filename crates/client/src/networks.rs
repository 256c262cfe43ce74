//! Reading and changing the party's networks: rule NW1 of `docs/protocol/inputs.md`.

use crate::{
    Client,
    quorum_rpc::{Answers, repeated},
};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    bidder::{Reply, Request},
    network::{Edit, NetworkChange, NetworkName, Networks, Verdict},
};
use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};

/// The log takes a change within a few round trips.
const PAUSES: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(2);

/// Why a network is not as it was asked to be.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NetworkError {
    /// The rule has no networks.
    #[error(
        "the rule shows every load to all, since none of its inputs says `barred by` its poster"
    )]
    NotInRule,
    /// With the ledger's reason.
    #[error("{0}")]
    Refused(String),
    /// The change may have been made, and undone since.
    #[error(
        "another device has changed your networks at the same time, and this one is not as you asked; look at it, and ask again if need be"
    )]
    Overtaken,
}

impl Client {
    /// The party's networks, as the next listing will take them. They have every change of which this
    /// process has been told.
    pub async fn networks(&self) -> Networks {
        let at_least = *self.0.network_changes.lock();
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::Networks(it) if it.changes >= at_least);
        let committee = self.committee();
        let judge = |answers: &Answers<Reply>| {
            let mut shown = Vec::from_iter(answers.values().filter_map(|reply| match &**reply {
                Reply::Networks(networks) => Some(networks),
                _ => None,
            }));
            // Those who answer first may lack what another device has just changed.
            if shown.len() < committee.quorum() {
                return None;
            }
            shown.sort_by_key(|it| std::cmp::Reverse(it.changes));
            repeated(shown, committee.one_honest()).cloned()
        };
        let inquiry = self
            .0
            .rpc
            .ask_all(&Request::Networks { at_least }, is_answer);
        let networks = inquiry.pausing(PAUSES).until(judge).await;
        self.note_network_changes(networks.changes);
        networks
    }

    /// Gives a network the parties that `wanted` makes of its present ones. On either side, `None` is no network.
    /// If another device's change is known to have taken the place of ours, `wanted` is asked again.
    ///
    /// It returns once the log has the change, which every round that is listed from then on takes.
    pub async fn change_network(
        &self,
        name: &NetworkName,
        wanted: impl Fn(Option<BTreeSet<Party>>) -> Option<BTreeSet<Party>>,
    ) -> Result<Networks, NetworkError> {
        // Or this process's own changes would overtake each other.
        let _turn = self.0.changing_network.lock().await;
        let mut networks = self.networks().await;
        let present = |networks: &Networks| {
            let invited = networks.by_name.get(name)?;
            Some(BTreeSet::from_iter(invited.parties().iter().copied()))
        };
        // Even a change of nothing is sent, since only its place in the log shows that the answer was not an old one.
        loop {
            let old = present(&networks);
            let new = wanted(old.clone());
            let old = old.unwrap_or_default();
            let edit = new.map_or(Edit::Delete, |new| Edit::Amend {
                added: new.difference(&old).copied().collect(),
                removed: old.difference(&new).copied().collect(),
            });
            let expected = networks.after(name, &edit);
            self.press_change(NetworkChange {
                deployment: self.welcome().deployment,
                poster: self.party(),
                serial: networks.changes,
                name: name.clone(),
                edit,
            })
            .await?;
            self.note_network_changes(expected.changes);
            networks = self.networks().await;
            if networks == expected {
                return Ok(networks);
            }
            // The log does not say whose change has which place. Ours may be among several, and to send
            // it again would undo a later one, such as the removal of a party that we have added.
            if networks.changes > expected.changes {
                let now = present(&networks);
                if wanted(now.clone()) != now {
                    return Err(NetworkError::Overtaken);
                }
                return Ok(networks);
            }
        }
    }

    /// Until the log has some change in its place, or will not take it.
    async fn press_change(&self, change: NetworkChange) -> Result<(), NetworkError> {
        let roster = self.roster();
        let digest = change.digest(roster.genesis());
        let request = Request::ChangeNetwork(change.sign(roster.genesis(), &self.0.key).into());
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::NetworkChange(of, _) if *of == digest);
        let committee = self.committee();
        let judge = |answers: &Answers<Reply>| {
            let verdicts = answers.values().filter_map(|reply| match &**reply {
                Reply::NetworkChange(_, verdict) => Some(verdict),
                _ => None,
            });
            let taken = verdicts.clone().filter(|it| **it == Verdict::PlaceTaken);
            if taken.count() >= committee.one_honest() {
                return Some(Ok(()));
            }
            // Fewer could be cheaters, and operators that are behind in the log.
            match repeated(verdicts, committee.quorum())? {
                Verdict::Refused(reason) => Some(Err(NetworkError::Refused(reason.clone()))),
                Verdict::Pending | Verdict::PlaceTaken => None,
            }
        };
        let inquiry = self.0.rpc.ask_all(&request, is_answer);
        inquiry.pausing(PAUSES).until(judge).await
    }

    fn note_network_changes(&self, changes: u64) {
        let mut known = self.0.network_changes.lock();
        *known = changes.max(*known);
    }
}
