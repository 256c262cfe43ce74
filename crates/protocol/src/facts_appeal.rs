//! Getting the calendar and the pad keys from operators that do not answer the bidder: rules A5 and A6 of
//! `docs/protocol/inputs.md`.
//!
//! A fresh calendar takes a quorum's word, and a pad key that of t + 1 of its holders. As with
//! [versions](crate::appeal), a bidder that lacks them has the workers ask for it. No worker may see a key
//! of a seed that it does not hold, so the operators sign hashes. A worker can tell whether those agree,
//! and with them the bidder needs each key from one holder only.

use crate::bidder::Calendar;
use bulkhead_mpc_core::{HeldPadKeys, Holders, PadKeyHashes, PadKeys};
use bulkhead_primitives::{Digest, OperatorId, Party, Roster, Shard, Signed, Statement};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// "Ask the others for the calendar, and for the hashes of my pad keys in this shard's round." To answer it
/// changes nothing, so it is not signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FactsAppeal {
    pub shard: Shard,
    pub party: Party,
    /// Shows that the calendar was stated after the bidder had asked.
    pub nonce: [u8; 16],
}

/// One worker's answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    pub appeal: FactsAppeal,
    /// The [hash](Calendar::digest) of its ledger's.
    pub calendar: Digest,
    pub pad_keys: PadKeyHashes,
}

impl Statement for Facts {
    const DOMAIN: &'static str = "facts for a bidder";

    /// Cheaters could pass it on to a bidder from whom they hide a change of the roster.
    fn digest_in(&self, roster: &Roster) -> Digest {
        self.digest(&roster.genesis_and_serial())
    }
}

/// How such an appeal has ended. The bidder checks it, and needs it from one worker only.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FactsRuling {
    pub appeal: FactsAppeal,
    pub calendar: Calendar,
    pub answers: Vec<Signed<Facts>>,
}

impl FactsAppeal {
    pub(crate) fn digest(&self, genesis: &Digest) -> Digest {
        Digest::of("appeal for facts", &(genesis, self))
    }

    /// `held` must be the party's, in the seed epoch of the shard's round.
    pub fn answer(self, calendar: &Calendar, held: &HeldPadKeys, roster: &Roster) -> Facts {
        Facts {
            appeal: self,
            calendar: calendar.digest(),
            pad_keys: held.hashes(&self.digest(roster.genesis())),
        }
    }

    /// Whether this is its signer's answer to this very appeal.
    pub fn is_answered_by(&self, answer: &Signed<Facts>, roster: &Roster) -> bool {
        answer.statement.appeal == *self
            && answer.statement.pad_keys.is_whole(roster.committee())
            && answer.verify(roster)
    }

    /// A ruling for this calendar, if a quorum of the answers make one. Each must have passed
    /// [`Self::is_answered_by`]. A cheater that lies spoils only the sets which it is in.
    pub fn ruling(
        self,
        calendar: Calendar,
        answers: &BTreeMap<OperatorId, Signed<Facts>>,
        roster: &Roster,
    ) -> Option<FactsRuling> {
        let digest = calendar.digest();
        for quorum in Holders::all(roster.committee()) {
            let chosen = quorum.members().filter_map(|member| answers.get(&member));
            let chosen = chosen.filter(|answer| answer.statement.calendar == digest);
            if agreed_hashes(chosen.clone(), roster).is_some() {
                return Some(FactsRuling {
                    appeal: self,
                    calendar,
                    answers: chosen.cloned().collect(),
                });
            }
        }
        None
    }
}

fn agreed_hashes<'a>(
    answers: impl Iterator<Item = &'a Signed<Facts>>,
    roster: &Roster,
) -> Option<BTreeMap<Holders, Digest>> {
    let stated = answers.map(|answer| (answer.signer, &answer.statement.pad_keys));
    PadKeyHashes::agreed(roster.committee(), &stated.collect())
}

/// What a quorum has signed in answer to an appeal.
pub struct AgreedFacts {
    pub calendar: Calendar,
    hashes: BTreeMap<Holders, Digest>,
    context: Digest,
}

impl FactsRuling {
    /// `None` unless a quorum has signed its calendar in answer to this appeal, and agrees on every key.
    pub fn check(&self, appeal: &FactsAppeal, roster: &Roster) -> Option<AgreedFacts> {
        if self.answers.len() != roster.committee().quorum() {
            return None;
        }
        let calendar = self.calendar.digest();
        for answer in &self.answers {
            if answer.statement.calendar != calendar || !appeal.is_answered_by(answer, roster) {
                return None;
            }
        }
        Some(AgreedFacts {
            calendar: self.calendar.clone(),
            hashes: agreed_hashes(self.answers.iter(), roster)?,
            context: appeal.digest(roster.genesis()),
        })
    }
}

impl AgreedFacts {
    /// The party's pad keys, once each is in the answer of some holder.
    pub fn pad_keys(
        &self,
        answers: &[(OperatorId, HeldPadKeys)],
        roster: &Roster,
    ) -> Option<PadKeys> {
        PadKeys::matching(roster.committee(), answers, &self.hashes, &self.context)
    }
}
