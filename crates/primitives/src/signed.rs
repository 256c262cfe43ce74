//! Statements that operators sign, alone and as a quorum.

use crate::{
    Committee, Digest, Lineage, OperatorId, PublicKey, SecretKey, Signature, Term, Window,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Something that can be signed. Its domain keeps it from being taken for any other kind of
/// statement.
pub trait Statement: Serialize {
    const DOMAIN: &'static str;

    /// What is signed: the statement, its kind, and the cluster in which it was made.
    fn digest(&self, genesis: &Digest) -> Digest {
        Digest::of(Self::DOMAIN, &(genesis, self))
    }

    /// The window that it is about, if it must hold for as long as that window is kept.
    fn window(&self) -> Option<Window> {
        None
    }

    /// Its [digest](Self::digest), under the genesis that it belongs to in this cluster.
    fn digest_in(&self, roster: &Roster) -> Digest {
        match self.window() {
            Some(window) => self.digest(roster.genesis_of(window)),
            None => self.digest(roster.genesis()),
        }
    }
}

/// One cluster's operators: all that it takes to check what they sign.
///
/// An operator's key may have been replaced. A statement counts under the present key. One about a
/// [window](Statement::window) also counts under a key that was retired after that window opened.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Roster {
    genesis: Digest,
    origin: Digest,
    lineage: Lineage,
    log_start: Option<Box<LogStart>>,
    committee: Committee,
    keys: Vec<PublicKey>,
    /// In the order of their retirement.
    retired: Vec<RetiredKey>,
}

/// Where the log of a cluster begins that has come from an earlier format.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogStart {
    /// Tells this log from the earlier one, which had the same genesis.
    pub id: Digest,
    pub format: u32,
    /// Who speaks for each operator in its first block, as the ledger encodes that.
    pub epoch_ends: Bytes,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
struct RetiredKey {
    operator: OperatorId,
    key: PublicKey,
    term: Term,
}

impl Roster {
    /// `None` unless there are 4 or 7 keys, all different.
    pub fn new(genesis: Digest, keys: Vec<PublicKey>) -> Option<Self> {
        let committee = Committee::of_size(keys.len())?;
        let distinct = keys
            .iter()
            .enumerate()
            .all(|(index, key)| !keys[..index].contains(key));
        // One key in two positions would let its owner count twice towards a quorum.
        if !distinct {
            return None;
        }
        Some(Self {
            genesis,
            origin: genesis,
            lineage: Lineage::default(),
            log_start: None,
            committee,
            keys,
            retired: Vec::new(),
        })
    }

    pub fn genesis(&self) -> &Digest {
        &self.genesis
    }

    /// The roster of a cluster that has been refounded.
    #[must_use]
    pub fn descended_from(self, origin: Digest, lineage: Lineage) -> Self {
        Self {
            origin,
            lineage,
            ..self
        }
    }

    /// The roster of a cluster that has come from an earlier format.
    #[must_use]
    pub fn migrated(self, start: LogStart) -> Self {
        Self {
            log_start: Some(Box::new(start)),
            ..self
        }
    }

    pub fn log_start(&self) -> Option<&LogStart> {
        self.log_start.as_deref()
    }

    /// Names the log in votes and checkpoints, so that none of an earlier log counts in it.
    pub fn log_id(&self) -> &Digest {
        self.log_start().map_or(&self.genesis, |start| &start.id)
    }

    /// The same cluster and log, in which only these keys count.
    pub fn with_only(&self, keys: Vec<PublicKey>) -> Option<Self> {
        Some(Self {
            log_start: self.log_start.clone(),
            ..Self::new(self.genesis, keys)?
        })
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// The genesis under which a window's sheets, receipts, head and vouchers are signed.
    pub fn genesis_of(&self, window: Window) -> &Digest {
        self.lineage.genesis_of(window).unwrap_or(&self.genesis)
    }

    /// Ends the greeting on each link between two nodes, so that those of an earlier log are not heard.
    /// They have the same keys. It is empty if there has been no such log.
    pub fn link_mark(&self) -> &[u8] {
        if self.lineage.0.is_empty() && self.log_start.is_none() {
            return &[];
        }
        &self.log_id().0[..8]
    }

    /// That genesis, if an earlier cluster may have run a window of the same name.
    pub fn reopened_under(&self, window: Window) -> Option<&Digest> {
        let first = &self.lineage.0.first()?.genesis;
        Some(self.genesis_of(window)).filter(|genesis| *genesis != first)
    }

    /// The id of the cluster's first genesis. It names the cluster in whatever outlasts a refounding:
    /// masks, pads and a party's files. Signatures name a genesis.
    pub fn origin(&self) -> &Digest {
        &self.origin
    }

    pub fn committee(&self) -> Committee {
        self.committee
    }

    pub fn keys(&self) -> &[PublicKey] {
        &self.keys
    }

    pub fn key(&self, operator: OperatorId) -> Option<&PublicKey> {
        self.keys.get(operator.index())
    }

    pub fn operator(&self, key: &PublicKey) -> Option<OperatorId> {
        self.committee
            .operators()
            .find(|&operator| self.key(operator) == Some(key))
    }

    /// Under the signer's present key.
    #[must_use]
    pub fn verify(&self, signer: OperatorId, digest: &Digest, signature: &Signature) -> bool {
        self.verify_about(None, signer, digest, signature)
    }

    #[must_use]
    pub fn verify_about(
        &self,
        window: Option<Window>,
        signer: OperatorId,
        digest: &Digest,
        signature: &Signature,
    ) -> bool {
        let mut keys = self.keys_about(window, signer);
        keys.any(|key| key.verify(digest, signature))
    }

    /// The keys under which an operator's word on a window counts, the present one first.
    pub fn keys_about(
        &self,
        window: Option<Window>,
        signer: OperatorId,
    ) -> impl Iterator<Item = &PublicKey> {
        // A retired key may be a thief's, and so has no say in any later round.
        let counts = move |retired: &&RetiredKey| {
            retired.operator == signer && window.is_some_and(|it| retired.term.covers(it))
        };
        let retired = self.retired.iter().filter(counts).map(|it| &it.key);
        self.key(signer).into_iter().chain(retired)
    }

    /// The roster in which `key` has replaced this operator's, which had that term. `None` if there is
    /// no such operator, or the key is not new.
    pub fn with_key(&self, operator: OperatorId, key: &PublicKey, term: Term) -> Option<Self> {
        if self.has_had(key) {
            return None;
        }
        let mut next = self.clone();
        let key = std::mem::replace(next.keys.get_mut(operator.index())?, key.clone());
        next.retired.push(RetiredKey {
            operator,
            key,
            term,
        });
        Some(next)
    }

    /// As it was before any key was replaced.
    #[must_use]
    pub fn of_founders(&self) -> Self {
        let mut first = self.clone();
        while let Some(retired) = first.retired.pop() {
            first.keys[retired.operator.index()] = retired.key;
        }
        first
    }

    /// How many keys have been replaced.
    pub fn serial(&self) -> usize {
        self.retired.len()
    }

    pub fn has_retired(&self, key: &PublicKey) -> bool {
        self.retired.iter().any(|retired| retired.key == *key)
    }

    pub fn has_had(&self, key: &PublicKey) -> bool {
        self.keys.contains(key) || self.has_retired(key)
    }

    /// Stands for the genesis in a statement that must mean nothing to whoever has missed a change of
    /// keys.
    pub fn genesis_and_serial(&self) -> Digest {
        if self.retired.is_empty() {
            return self.genesis;
        }
        Digest::of("serial of a roster", &(self.genesis, self.serial()))
    }

    /// Covers the genesis, and every key that there has been with its term.
    pub fn id(&self) -> Digest {
        if self.retired.is_empty() {
            return self.genesis;
        }
        Digest::of("roster", &(self.genesis, &self.keys, &self.retired))
    }
}

/// A statement under one operator's signature. Receiving one proves nothing until it is verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub statement: T,
    pub signer: OperatorId,
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    pub fn new(statement: T, roster: &Roster, signer: OperatorId, key: &SecretKey) -> Self {
        let signature = key.sign(&statement.digest_in(roster));
        Self {
            statement,
            signer,
            signature,
        }
    }

    #[must_use]
    pub fn verify(&self, roster: &Roster) -> bool {
        roster.verify_about(
            self.statement.window(),
            self.signer,
            &self.statement.digest_in(roster),
            &self.signature,
        )
    }
}

/// A statement under the signatures of a quorum.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate<T> {
    pub statement: T,
    /// Exactly a quorum, in rising order of operator.
    pub signatures: Vec<(OperatorId, Signature)>,
}

impl<T: Statement> Certificate<T> {
    /// Certifies `statement` if a quorum of these votes, which the caller has verified, are for it.
    pub fn gather<'a>(
        statement: &T,
        votes: impl IntoIterator<Item = &'a Signed<T>>,
        committee: Committee,
    ) -> Option<Self>
    where
        T: Clone + PartialEq + 'a,
    {
        let in_favour = votes
            .into_iter()
            .filter(|vote| vote.statement == *statement);
        let mut signatures: Vec<_> = in_favour
            .map(|vote| (vote.signer, vote.signature))
            .collect();
        signatures.sort_unstable();
        signatures.dedup_by_key(|(signer, _)| *signer);
        signatures.truncate(committee.quorum());
        if signatures.len() < committee.quorum() {
            return None;
        }
        Some(Self {
            statement: statement.clone(),
            signatures,
        })
    }

    #[must_use]
    pub fn verify(&self, roster: &Roster) -> bool {
        let digest = self.statement.digest_in(roster);
        // The order is strict, so that no operator can be counted twice.
        let are_distinct = self
            .signatures
            .is_sorted_by(|(earlier, _), (later, _)| earlier < later);
        if self.signatures.len() != roster.committee().quorum() || !are_distinct {
            return false;
        }
        self.signatures.iter().all(|(signer, signature)| {
            roster.verify_about(self.statement.window(), *signer, &digest, signature)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, Clone, PartialEq, Serialize)]
    struct Claim(u8);

    impl Statement for Claim {
        const DOMAIN: &'static str = "claim";
    }

    fn cluster(genesis: Digest) -> (Roster, Vec<Signed<Claim>>) {
        let keys: Vec<_> = (0..7)
            .map(|seed| SecretKey::from_seed(&[seed; 32]))
            .collect();
        let roster = Roster::new(
            genesis,
            keys.iter().map(|key| key.public().clone()).collect(),
        )
        .unwrap();
        let vote =
            |signer: OperatorId| Signed::new(Claim(1), &roster, signer, &keys[signer.index()]);
        let votes = roster.committee().operators().map(vote).collect();
        (roster, votes)
    }

    #[test]
    fn a_certificate_takes_five_different_operators() {
        let (roster, votes) = cluster(Digest::ZERO);
        let repeated = votes[..4].iter().chain(&votes[..1]);
        assert_eq!(
            Certificate::gather(&Claim(1), repeated, Committee::Seven),
            None
        );

        let mut certificate = Certificate::gather(&Claim(1), &votes, Committee::Seven).unwrap();
        assert!(certificate.verify(&roster));
        certificate.signatures[4] = certificate.signatures[3];
        assert!(!certificate.verify(&roster));
        certificate.signatures.pop();
        assert!(!certificate.verify(&roster));
    }

    #[test]
    fn a_signature_does_not_carry_over_to_another_cluster() {
        let (roster, votes) = cluster(Digest::ZERO);
        assert!(votes[0].verify(&roster));
        assert!(!votes[0].verify(&cluster(Digest([1; 32])).0));
    }
}
