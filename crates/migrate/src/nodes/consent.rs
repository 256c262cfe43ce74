//! An operator's signatures on a plan.

use anyhow::{Result, ensure};
use bulkhead_primitives::{Digest, OperatorId, Roster, Signature};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// On the new genesis. From format 11, also on each carried head, and then on the sighting of each group
/// of sheets.
#[derive(Clone, Serialize, Deserialize)]
pub struct Consent {
    pub signer: OperatorId,
    pub signatures: Vec<Signature>,
}

/// Those of exactly a quorum that have signed all these digests, in rising order of operator.
pub fn quorum_of<'a>(
    consents: &'a [Consent],
    digests: &[Digest],
    roster: &Roster,
) -> Result<Vec<&'a Consent>> {
    let mut whole = BTreeMap::new();
    for consent in consents {
        let mut pairs = digests.iter().zip(&consent.signatures);
        // A cheater could sign the genesis truly, and spoil one head's certificate.
        if consent.signatures.len() == digests.len()
            && pairs.all(|(digest, it)| roster.verify(consent.signer, digest, it))
        {
            whole.insert(consent.signer, consent);
        }
    }
    let quorum = roster.committee().quorum();
    ensure!(
        whole.len() >= quorum,
        "it takes {quorum} operators' signatures on this plan, and there are {}",
        whole.len()
    );
    Ok(whole.into_values().take(quorum).collect())
}
