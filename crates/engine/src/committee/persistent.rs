//! Which auction gets which carry, and what becomes of the state of keys that a round does not
//! list.
//!
//! The carries of a window are always the whole of a deployment's state: one for every key that has
//! ever been listed. Each window masks them all anew, so no key depends on an old record or on old
//! seeds.

use super::{
    carry::{self, NextCarry, UnmaskedCarry},
    lanes::Place,
};
use crate::{Auction, Engine, Error, bytes};
use bulkhead_language::interface::StateKey;
use bulkhead_mpc_core::{MpcBackend, Rows};
use std::collections::BTreeMap;

/// Dormant state takes several times its size while it is in shares, so it goes in such lots.
const LOT_BYTES: usize = 8 << 20;

/// The state of a key that an earlier round listed, and this one does not.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Dormant {
    pad_number: u64,
    carry: Vec<u8>,
}

impl Dormant {
    /// Gives pads to the dormant carries of shard `index` of `shards`, which has so many
    /// `auctions`.
    ///
    /// A pad that was on two secrets would show their difference. An auction takes the pad of its
    /// own number, and shard `index` has the numbers `index`, `index + shards` and so on. These go
    /// on where its auctions end, so they meet neither those nor any of another shard.
    pub fn numbered(carries: Vec<Vec<u8>>, auctions: usize, index: u16, shards: u16) -> Vec<Self> {
        let mut dormant = Vec::new();
        for (position, carry) in (auctions as u64..).zip(carries) {
            dormant.push(Self {
                pad_number: position * u64::from(shards) + u64::from(index),
                carry,
            });
        }
        dormant
    }
}

impl Engine {
    pub fn has_state(&self) -> bool {
        !self.compiled.program.state.is_empty()
    }

    /// The key whose state a carry holds, in a program that [`Self::has_state`]. It is `None` if the
    /// state is a group's, and lies in the carry of another of its auctions.
    pub fn key_of_carry(&self, carry: &[u8]) -> Result<Option<StateKey>, Error> {
        if self.is_spent(carry) {
            return Ok(None);
        }
        let key = carry::key_of(carry)?;
        Ok(carry::holds_state(&self.compiled, &key).then_some(key))
    }

    /// Whether it is what the later auctions of a group with state leave at the end of a round.
    fn is_spent(&self, carry: &[u8]) -> bool {
        carry.is_empty() && self.interface().groups_own_state()
    }

    /// Gives each auction the carry that was left for its key, and returns the other carries in
    /// their order. Without state, only a round's earlier stage leaves anything, and that had the
    /// same auctions in the same order.
    pub fn hand_out(
        &self,
        carries: Vec<Vec<u8>>,
        auctions: &mut [Auction],
    ) -> Result<Vec<Vec<u8>>, Error> {
        if !self.has_state() {
            for (auction, carry) in auctions.iter_mut().zip(carries) {
                auction.carry = carry;
            }
            return Ok(Vec::new());
        }
        let mut heirs = BTreeMap::new();
        let keys = carry::keys(&self.compiled, auctions);
        for (auction, key) in auctions.iter_mut().zip(keys) {
            if heirs.insert(key, auction).is_some() {
                return Err(Error::Malformed("listing, which has one key twice,"));
            }
        }
        let mut others = Vec::new();
        for carry in carries.into_iter().filter(|it| !self.is_spent(it)) {
            match heirs.get_mut(&carry::key_of(&carry)?) {
                Some(heir) => heir.carry = carry,
                None => others.push(carry),
            }
        }
        Ok(others)
    }

    /// The same state under this window's pads.
    pub async fn pass_on(
        &self,
        dormant: &[Dormant],
        mpc: &mut impl MpcBackend,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let longest = dormant.iter().map(|it| it.carry.len()).max().unwrap_or(0);
        let lot_length = (LOT_BYTES / longest.max(1)).max(1);
        let mut carries = Vec::new();
        for lot in dormant.chunks(lot_length) {
            carries.extend(self.pass_lot_on(lot, mpc).await?);
        }
        Ok(carries)
    }

    async fn pass_lot_on(
        &self,
        dormant: &[Dormant],
        mpc: &mut impl MpcBackend,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let next_carry = NextCarry::unchanged(&self.compiled);
        let mut masked = Rows::default();
        let mut drafts = Vec::new();
        for Dormant { pad_number, carry } in dormant {
            let inheritance = UnmaskedCarry::unmask(self, carry, mpc)?;
            drafts.push(next_carry.write(
                &inheritance,
                Place::default(),
                None,
                *pad_number,
                &mut masked,
                mpc,
            ));
        }
        let opened = bytes::open(&masked, mpc).await;
        Ok(drafts
            .into_iter()
            .map(|draft| draft.encode(&opened))
            .collect())
    }
}
