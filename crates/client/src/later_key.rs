//! Signing in the rounds that were open when the party got its key: rule AC9 of `docs/protocol/governance.md`.

use crate::{Client, journal::JournalNames, quorum_rpc::QuorumRpc};
use bulkhead_host::{Condition, DiskError, Host};
use bulkhead_mpc_core::{HeldPadKeys, PadKeys};
use bulkhead_primitives::{Committee, PublicKey, Roster, SeedEpoch, codec};
use bulkhead_protocol::{
    account::KeyBytes,
    bidder::{Reply, Request, Welcome},
    ledger::FormerKey,
    sheet::Header,
};
use std::{collections::BTreeMap, sync::Arc};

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
}
