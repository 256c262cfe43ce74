//! What some operators can work out by pooling their seeds. For tests of secrecy: no node has a use
//! for it.
//!
//! Each method takes off all of a mask that those seeds give. With t operators one seed's part
//! stays on, and what is left must look random. With one more, what is left is the secret.

use crate::{
    BlockName, Seeds,
    gf8::Gf8,
    output_keys,
    prf::{Key, Streams},
    prf_domain::{PadDomain, Part, PrfDomain},
};
use bulkhead_primitives::{AuctionId, DeploymentId, Digest, Party, PublicKey, Window};
use std::collections::BTreeMap;

/// Its members' seeds, all of one epoch.
pub struct Coalition(pub Vec<Seeds>);

impl Coalition {
    /// Tries a party's output keys on one of its sheets, as a thief of its identity key could.
    pub fn try_on_sheet(keys: &output_keys::OwnOutputKeys, header: &Digest, bytes: &mut [u8]) {
        keys.0.encrypt(header, bytes);
    }

    pub fn strip_sheet(
        &self,
        deployment: DeploymentId,
        party: Party,
        header: &Digest,
        bytes: &mut [u8],
    ) {
        self.streams(&PrfDomain::PadKey { deployment, party })
            .add_to(PadDomain::Sheet { header }.start(), [bytes]);
    }

    pub fn strip_output(
        &self,
        window: Window,
        auction: AuctionId,
        party: Party,
        identity: &PublicKey,
        bytes: &mut [u8],
    ) {
        let keys_of = |seeds: &Seeds| {
            let held = output_keys::KeyPairs::of(seeds).held(window.deployment, party, identity);
            held.map(|held| held.0.0).unwrap_or_default()
        };
        self.pool(keys_of)
            .add_to(PadDomain::Output { window, auction }.start(), [bytes]);
    }

    /// Takes the masks off the opened inputs of a block's gates, which lie as they did in the
    /// vectors.
    pub fn strip_inputs(&self, block: BlockName, opened: &mut [u8]) {
        self.streams(&PrfDomain::Triples { block })
            .add_to(Part::InputMask.start(), [opened]);
    }

    /// Takes the masks off a block's corrections.
    pub fn strip_corrections(&self, block: BlockName, corrections: &mut [u8]) {
        self.streams(&PrfDomain::Triples { block })
            .add_to(Part::ProductMask.start(), [corrections]);
    }

    fn streams(&self, label: &PrfDomain) -> Streams {
        self.pool(|seeds| seeds.derive(label))
    }

    fn pool(&self, keys_of: impl Fn(&Seeds) -> Vec<Key>) -> Streams {
        let keys = self
            .0
            .iter()
            .flat_map(|seeds| seeds.iter().map(|(holders, _)| holders).zip(keys_of(seeds)));
        let keys: Vec<_> = keys.collect::<BTreeMap<_, _>>().into_values().collect();
        Streams::new(&keys, keys.iter().map(|_| Gf8::ONE))
    }
}
