//! How a bidder's process gets versions above all that its party has used: rules V1 to V6 of
//! `docs/protocol/inputs.md`.
//!
//! A process cannot know what earlier ones have signed. Its disk may be old or empty, and a cheater
//! may be hiding an unsaved sheet, to bring it out at the close. So before it first chooses a
//! version in a shard, it has a quorum of workers grant it a [`Reservation`]: a range of versions
//! with a number. A worker grants only rising numbers, and two quorums share an honest worker, so a
//! later process gets a higher range. This is the first phase of Paxos (Lamport, 1998).
//!
//! A worker's disk may be old or empty too. A number therefore begins with a height of the log,
//! and a worker grants only heights from its own start to its present one. Its start is an entry of
//! the log, and so above every height that it granted before it restarted.
//!
//! A process signs without asking anybody, so another may have reserved since. While its sheet is on
//! its way it has its range [confirmed](Confirming).
//!
//! Under a strict quota, a reservation also [draws](crate::draws) the rows that the process may sign.

mod granting;
mod reserving;
#[cfg(test)]
mod tests;

pub use granting::{GrantPage, Grants, HighestGrants};
pub use reserving::{Confirming, Reserving};

use crate::{
    draws::Draw,
    incarnation::{Incarnation, NewIncarnation, Scope},
    ledger::{FormerKey, Ledger},
};
use bulkhead_primitives::{Digest, Party, PublicKey, Roster, Signature, Signed};
use serde::{Deserialize, Serialize};

/// A version has 32 bits for a height, these for a count at that height, and [`RANGE_BITS`].
const COUNT_BITS: u32 = 16;
const RANGE_BITS: u32 = 16;
/// How many versions a process has for one slot of one window.
pub const RANGE: u64 = (1 << RANGE_BITS) - 1;

/// The height of the log with which a version begins.
pub fn height_of(version: u64) -> u32 {
    (version >> (COUNT_BITS + RANGE_BITS)) as u32
}

/// Random bytes with which all of one process's nonces begin.
pub type Mark = [u8; 8];

/// The versions that a quorum has granted to one process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionRange {
    /// The version after which the [`RANGE`] begins.
    pub floor: u64,
    pub mark: Mark,
    /// The index of the shard that has granted it. No other knows of its rivals.
    pub shard: u16,
}

impl VersionRange {
    /// Whether a worker that has this start can have granted nothing higher before it.
    pub fn is_remembered_since(self, since: u64) -> bool {
        since <= height_of(self.floor).into()
    }
}

/// A range of versions in the party's intake shard of every window. The party signs it, so that no operator can
/// make one up and use up the party's versions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    number: u64,
    /// Tells the process that asks from an earlier one that asked for the same number.
    nonce: [u8; 16],
    draw: Option<Draw>,
    signature: Signature,
}

impl Reservation {
    pub(crate) fn number(&self) -> u64 {
        self.number
    }

    /// The height of the log with which its number begins.
    pub fn height(&self) -> u64 {
        self.number >> COUNT_BITS
    }

    /// The version after which the [`RANGE`] begins.
    pub fn floor(&self) -> u64 {
        floor_of(self.number)
    }

    /// The rows that the process may sign once it is granted.
    pub fn draw(&self) -> Option<Draw> {
        self.draw
    }

    /// Whether it wants rows that another process may have drawn with `rival`, which may be made up.
    pub(crate) fn clashes_with(&self, rival: &Self) -> bool {
        let draws = self.draw.zip(rival.draw);
        self.mark() != rival.mark() && draws.is_some_and(|(own, other)| own.clashes_with(&other))
    }

    /// Otherwise a party could have a worker keep the draws of any number of stages, and a thief
    /// could draw the rows of rounds that come after its time, or those of a later key.
    pub(crate) fn fits(&self, party: Party, scope: Scope, ledger: &Ledger) -> bool {
        let (Some(draw), Scope::Shard { deployment, .. }) = (self.draw, scope) else {
            return true;
        };
        let deployment = ledger.deployment(deployment);
        deployment.is_some_and(|it| {
            let former_keys = it.admission(party).map_or(&[][..], |it| &it.former_keys);
            draw.stage < it.program_of(draw.round).form.stages
                && draw.round < it.first_future_round()
                && self.draws_as_its_key_may(former_keys)
        })
    }

    fn draws_as_its_key_may(&self, former_keys: &[FormerKey]) -> bool {
        let Some(draw) = self.draw.filter(|it| it.beside.is_some()) else {
            return true;
        };
        let first = former_keys.iter().find(|it| draw.round < it.until_round);
        first.is_some_and(|it| self.height() >= it.until_height)
    }

    /// Whether the party with this key has asked for it, and no operator has made it up.
    #[must_use]
    pub fn verify(&self, roster: &Roster, scope: Scope, key: &PublicKey) -> bool {
        let digest =
            reservation_digest(roster.genesis(), scope, self.number, self.nonce, self.draw);
        key.verify(&digest, &self.signature)
    }

    /// The same, but a draw of a former key counts too, in the rounds in which that key's sheets do.
    #[must_use]
    pub fn is_of_party(
        &self,
        roster: &Roster,
        scope: Scope,
        key: &PublicKey,
        former_keys: &[FormerKey],
    ) -> bool {
        // A thief must take neither a later key's numbers, nor the rows of a later round.
        let former = former_keys
            .iter()
            .find(|it| self.height() < it.until_height);
        let former = former.filter(|it| self.draw.is_some_and(|draw| draw.round < it.until_round));
        self.draws_as_its_key_may(former_keys)
            && self.verify(roster, scope, former.map_or(key, |it| &it.key))
    }

    /// That of the process which has asked for it.
    pub fn mark(&self) -> Mark {
        std::array::from_fn(|index| self.nonce[index])
    }

    /// Whether it is another process's, and higher. It may be made up.
    pub fn outranks(&self, range: VersionRange) -> bool {
        self.mark() != range.mark && self.floor() > range.floor
    }
}

fn floor_of(number: u64) -> u64 {
    number.saturating_mul(1 << RANGE_BITS)
}

/// What the party signs.
pub(crate) fn reservation_digest(
    genesis: &Digest,
    scope: Scope,
    number: u64,
    nonce: [u8; 16],
    draw: Option<Draw>,
) -> Digest {
    let stretch = draw.map(|it| (it.round, it.stage, it.from, it.until));
    let digest = Digest::of(
        "reservation of versions",
        &(genesis, scope, number, nonce, stretch),
    );
    match draw.and_then(|it| it.beside) {
        Some(beside) => Digest::of("reservation of a later key", &(digest, beside)),
        None => digest,
    }
}

/// A worker's answer to a party that asks for a reservation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reserved {
    pub scope: Scope,
    /// The last that this incarnation has granted to the party, but see [`Grants::rival`].
    pub granted: Option<Reservation>,
    /// Those with the party's furthest draws, from this incarnation or before.
    pub drawn: Vec<Reservation>,
    /// The lowest height that the worker grants.
    pub since: u64,
    /// The highest, which is that of its ledger.
    pub height: u64,
    pub incarnation: Incarnation,
    /// As in a [receipt](crate::receipt::Basis::Book).
    pub seen: Vec<Signed<NewIncarnation>>,
}
