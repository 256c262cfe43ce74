//! Sparing the clients of one process the checks that another of them has made.
//!
//! An operator signs once for a whole beat of receipts, and once for a window's head. A process that
//! plays thousands of parties would verify those few signatures thousands of times.

use bulkhead_primitives::{Digest, Roster, Signed, Statement};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

/// A signature is of use for a moment only, so all are forgotten once there are so many.
const KEPT_MAX: usize = 4096;

/// A signature, what it signs, and its key.
type Claim = ([u8; 64], Digest, [u8; 32]);

/// Operators' signatures that have been found good. Clones share them, and the default keeps none.
#[derive(Clone, Default)]
pub struct CheckedSignatures(Option<Arc<Mutex<BTreeSet<Claim>>>>);

impl CheckedSignatures {
    /// For the [`Config`](crate::Config) of every client in a process.
    // It gains 45% of a player's processor time for results. It is off because one party sees each
    // signature once. Turn it on where a process runs many parties (journal 3101).
    pub fn shared() -> Self {
        Self(Some(Arc::default()))
    }

    /// Gives what [`Signed::verify`] does.
    pub(crate) fn verify<T: Statement>(&self, signed: &Signed<T>, roster: &Roster) -> bool {
        let Some(good) = &self.0 else {
            return signed.verify(roster);
        };
        let digest = signed.statement.digest_in(roster);
        let mut keys = roster.keys_about(signed.statement.window(), signed.signer);
        keys.any(|key| {
            let claim = (signed.signature.0, digest, key.to_bytes());
            if good.lock().contains(&claim) {
                return true;
            }
            if !key.verify(&digest, &signed.signature) {
                return false;
            }
            let mut good = good.lock();
            if good.len() == KEPT_MAX {
                good.clear();
            }
            good.insert(claim);
            true
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{OperatorId, SecretKey, golden::sample, work};
    use bulkhead_protocol::results::Head;

    fn key(number: u8) -> SecretKey {
        SecretKey::from_seed(&[number; 32])
    }

    fn roster(first_key: u8) -> Roster {
        let keys = (first_key..first_key + 7).map(|it| key(it).public().clone());
        Roster::new(Digest::ZERO, keys.collect()).unwrap()
    }

    #[test]
    fn a_good_signature_is_verified_once_and_vouches_for_nothing_else() {
        let checked = CheckedSignatures::shared();
        let vote = Signed::new(sample::<Head>(), &roster(0), OperatorId(1), &key(1));
        let [first, second] = [checked.clone(), checked.clone()].map(|client| {
            let before = work::spent();
            assert!(client.verify(&vote, &roster(0)));
            work::spent() - before
        });
        assert!(second * 10 < first, "{second:?} after {first:?}");

        let mut other_head = vote.clone();
        other_head.statement.auctions ^= 1;
        let mut other_signer = vote.clone();
        other_signer.signer = OperatorId(2);
        let mut other_signature = vote.clone();
        other_signature.signature.0[0] ^= 1;
        for _ in 0..2 {
            for forged in [&other_head, &other_signer, &other_signature] {
                assert!(!checked.verify(forged, &roster(0)));
            }
            assert!(!checked.verify(&vote, &roster(10)));
        }
    }
}
