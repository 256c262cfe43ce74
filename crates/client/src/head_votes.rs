//! Gathering the signatures on a window's head.
//!
//! An operator signs the head as soon as it knows the results, before it has heard from its peers.
//! One such signature proves nothing. A head counts once a quorum of different operators have
//! signed that very head, whether each has sent its own signature or somebody shows them all.

use crate::{CheckedSignatures, Error};
use bulkhead_primitives::{Certificate, OperatorId, Roster, Signed, Window};
use bulkhead_protocol::results::{Head, SignedHead};
use std::collections::BTreeMap;

pub(crate) struct HeadVotes {
    window: Window,
    checked: CheckedSignatures,
    /// Each operator's latest, checked.
    votes: BTreeMap<OperatorId, Signed<Head>>,
    certificate: Option<Certificate<Head>>,
}

impl HeadVotes {
    pub fn new(window: Window, checked: CheckedSignatures) -> Self {
        Self {
            window,
            checked,
            votes: BTreeMap::new(),
            certificate: None,
        }
    }

    pub fn certificate(&self) -> Option<&Certificate<Head>> {
        self.certificate.as_ref()
    }

    /// True if this is what certifies the head. It is a fork only if a whole quorum has signed
    /// another.
    pub fn count(
        &mut self,
        from: OperatorId,
        shown: &SignedHead,
        roster: &Roster,
    ) -> Result<bool, Error> {
        let is_known = self
            .certificate
            .as_ref()
            .is_some_and(|known| known.statement == shown.statement);
        if is_known || shown.statement.window != self.window {
            return Ok(false);
        }
        let Some(certificate) = self.complete(from, shown, roster) else {
            return Ok(false);
        };
        if self.certificate.is_some() {
            return Err(Error::Fork(self.window));
        }
        self.certificate = Some(certificate);
        Ok(true)
    }

    /// The certificate that `shown` is, or that it completes.
    fn complete(
        &mut self,
        from: OperatorId,
        shown: &SignedHead,
        roster: &Roster,
    ) -> Option<Certificate<Head>> {
        let statement = shown.statement.clone();
        // A single signature is its sender's vote. Any other number must be a whole certificate.
        let [(signer, signature)] = shown.signatures[..] else {
            let certificate = Certificate {
                statement,
                signatures: shown.signatures.clone(),
            };
            if !certificate.verify(roster) {
                return None;
            }
            return Some(certificate);
        };
        let vote = Signed {
            statement,
            signer,
            signature,
        };
        // An operator sends the same signature with every answer, and it is checked only once.
        if signer != from
            || self.votes.get(&signer) == Some(&vote)
            || !self.checked.verify(&vote, roster)
        {
            return None;
        }
        self.votes.insert(signer, vote);
        Certificate::gather(&shown.statement, self.votes.values(), roster.committee())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{Digest, SecretKey};

    const WINDOW: Window = Window {
        deployment: 0,
        round: 3,
        stage: 0,
    };

    fn key(signer: u8) -> SecretKey {
        SecretKey::from_seed(&[signer; 32])
    }

    fn roster() -> Roster {
        Roster::new(
            Digest::ZERO,
            (0..7).map(|signer| key(signer).public().clone()).collect(),
        )
        .unwrap()
    }

    fn head(auctions: u32) -> Head {
        Head {
            window: WINDOW,
            previous: Digest::ZERO,
            auctions,
            shards: Digest::ZERO,
            branch: None,
            closed: None,
        }
    }

    fn signed(head: &Head, signers: &[u8]) -> SignedHead {
        let sign = |&signer: &u8| {
            let vote = Signed::new(head.clone(), &roster(), OperatorId(signer), &key(signer));
            (vote.signer, vote.signature)
        };
        SignedHead {
            statement: head.clone(),
            signatures: signers.iter().map(sign).collect(),
        }
    }

    fn certifies(votes: &mut HeadVotes, from: u8, shown: &SignedHead) -> bool {
        votes.count(OperatorId(from), shown, &roster()).unwrap()
    }

    #[test]
    fn it_takes_five_different_operators_on_one_head() {
        let mut votes = HeadVotes::new(WINDOW, CheckedSignatures::default());
        for signer in [0, 1, 2, 3, 3, 0] {
            assert!(!certifies(&mut votes, signer, &signed(&head(1), &[signer])));
        }
        assert!(
            !certifies(&mut votes, 5, &signed(&head(2), &[5])),
            "another head"
        );
        assert!(
            !certifies(&mut votes, 5, &signed(&head(1), &[3])),
            "a signature passed on"
        );
        let forged = SignedHead {
            statement: head(1),
            ..signed(&head(2), &[6])
        };
        assert!(!certifies(&mut votes, 6, &forged), "a false signature");
        assert!(votes.certificate().is_none());

        assert!(certifies(&mut votes, 4, &signed(&head(1), &[4])));
        assert!(votes.certificate().unwrap().verify(&roster()));
    }

    #[test]
    fn a_whole_certificate_is_taken_from_anyone_but_only_for_its_window() {
        let mut votes = HeadVotes::new(WINDOW, CheckedSignatures::default());
        let earlier = Head {
            window: Window { round: 2, ..WINDOW },
            ..head(1)
        };
        assert!(!certifies(
            &mut votes,
            6,
            &signed(&earlier, &[0, 1, 2, 3, 4])
        ));
        assert!(!certifies(&mut votes, 6, &signed(&head(1), &[0, 1, 2, 3])));
        assert!(!certifies(
            &mut votes,
            6,
            &signed(&head(1), &[5, 5, 6, 6, 6])
        ));
        assert!(certifies(
            &mut votes,
            6,
            &signed(&head(1), &[0, 1, 2, 3, 4])
        ));
    }

    #[test]
    fn only_a_second_quorum_is_a_fork() {
        let mut votes = HeadVotes::new(WINDOW, CheckedSignatures::default());
        assert!(certifies(
            &mut votes,
            0,
            &signed(&head(1), &[0, 1, 2, 3, 4])
        ));
        for cheater in [5, 6] {
            assert!(!certifies(
                &mut votes,
                cheater,
                &signed(&head(2), &[cheater])
            ));
        }
        let second = votes.count(
            OperatorId(6),
            &signed(&head(2), &[2, 3, 4, 5, 6]),
            &roster(),
        );
        assert!(matches!(second, Err(Error::Fork(WINDOW))));
    }
}
