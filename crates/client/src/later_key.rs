//! Signing in the rounds that were open when the party got its key: rule AC9 of `docs/protocol/governance.md`.

use crate::{Client, Error, journal::JournalNames, quorum_rpc::QuorumRpc};
use bulkhead_host::{Condition, DiskError, Host};
use bulkhead_mpc_core::{HeldPadKeys, PadKeys};
use bulkhead_primitives::{Committee, PublicKey, Roster, SeedEpoch, codec};
use bulkhead_protocol::{
    account::KeyBytes,
    bidder::{Reply, Request, Welcome},
    later_key::LATER_KEYS_SINCE,
    ledger::FormerKey,
    sheet::Header,
};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeMap, sync::Arc};

/// Whether the operators take the sheets of a later key.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum LaterKeys {
    #[default]
    NotAsked,
    NotYet,
    Taken,
}

/// The pad keys that a folder fetched while it had each former key.
pub(crate) type FormerPadKeys = BTreeMap<KeyBytes, BTreeMap<SeedEpoch, Arc<PadKeys>>>;

pub(crate) async fn read_former_pad_keys(
    host: &Host,
    roster: &Roster,
    welcome: &Welcome,
) -> Result<FormerPadKeys, DiskError> {
    let mut all = FormerPadKeys::new();
    for FormerKey { key, .. } in &welcome.former_keys {
        let names = JournalNames::new(host.clone(), roster, welcome, key);
        if host.check_journal(names.keys_journal()).await? == Condition::Whole {
            all.insert(key.to_bytes(), names.pad_keys().await?);
        }
    }
    Ok(all)
}

/// Whether it has signed this sheet of the party's.
pub(crate) fn is_of_present_key(
    header: &Header,
    former: &[FormerKey],
    present: &PublicKey,
) -> bool {
    let round = header.shard.window.round;
    FormerKey::signer(former, present, round, header.later_key()) == Some(present)
}

/// Those of the present key, for a sheet that is signed again.
pub(crate) async fn fetch_pad_keys(
    rpc: &Arc<QuorumRpc<Reply>>,
    committee: Committee,
    epoch: SeedEpoch,
) -> PadKeys {
    let is_answer =
        move |reply: &Reply| matches!(reply, Reply::PadKeys { epoch: of, .. } if *of == epoch);
    let mut inquiry = rpc.ask_all(&Request::PadKeys { epoch }, is_answer);
    let mut held = BTreeMap::<_, HeldPadKeys>::new();
    loop {
        let (operator, reply) = inquiry.next().await;
        if let Reply::PadKeys { keys, .. } = &*reply
            && let Ok(keys) = codec::decode(keys)
        {
            held.insert(operator, keys);
        }
        let shown = held.iter().map(|(operator, keys)| (*operator, keys));
        if let Some(keys) = PadKeys::agreed(committee, shown) {
            return keys;
        }
    }
}

impl Client {
    /// The first round in which no former key of the party has a part. That is 0 if it has had none.
    pub fn first_round_of_key(&self) -> u64 {
        let former = self.0.welcome.former_keys.last();
        former.map_or(0, |it| it.until_round)
    }

    /// The first round in which we can sign, as far as is known. That is 0 from protocol 13 on.
    pub fn first_round_to_sign(&self) -> u64 {
        match *self.0.later_keys.lock() {
            LaterKeys::NotYet => self.first_round_of_key(),
            LaterKeys::NotAsked | LaterKeys::Taken => 0,
        }
    }

    /// Fails if the round was open when the party got our key, and the operators are still on protocol 12.
    pub async fn check_key_signs_in(&self, round: u64) -> Result<(), Error> {
        let first_round = self.first_round_of_key();
        if round >= first_round || *self.0.later_keys.lock() == LaterKeys::Taken {
            return Ok(());
        }
        let are_taken = self.are_later_keys_taken().await;
        let mut known = self.0.later_keys.lock();
        // An older worker would refuse the sheet for good, and it might count after the upgrade all the same.
        if !are_taken && *known != LaterKeys::Taken {
            *known = LaterKeys::NotYet;
            return Err(Error::KeyFromRound(first_round));
        }
        *known = LaterKeys::Taken;
        Ok(())
    }

    /// Whether a sheet of the party is under our key's pads.
    pub(crate) fn is_under_our_key(&self, header: &Header) -> bool {
        is_of_present_key(header, &self.0.welcome.former_keys, self.0.key.public())
    }

    /// Those of a sheet that a former key has signed, if this folder has them.
    pub(crate) fn former_pad_keys(&self, header: &Header) -> Option<Arc<PadKeys>> {
        let (former, present) = (&self.0.welcome.former_keys, self.0.key.public());
        let round = header.shard.window.round;
        let signer = FormerKey::signer(former, present, round, header.later_key())?;
        let of_signer = self.0.former_pad_keys.get(&signer.to_bytes())?;
        of_signer.get(&header.seed_epoch()).cloned()
    }

    async fn are_later_keys_taken(&self) -> bool {
        let committee = self.committee();
        let request = Request::protocol();
        let is_answer = |reply: &Reply| matches!(reply, Reply::Protocol(_));
        let asking = committee
            .operators()
            .map(|it| self.ask_by_hello(it, &request, is_answer));
        let mut answers = FuturesUnordered::from_iter(asking).take(committee.quorum());
        let mut raised = 0;
        while let Some(answer) = answers.next().await {
            raised += usize::from(matches!(
                answer.as_deref(),
                Some(Reply::Protocol(LATER_KEYS_SINCE..))
            ));
        }
        raised >= committee.one_honest()
    }
}
