//! Granting ranges of versions to bidders, and telling others what has been granted.

use super::grant_journal::KnownGrants;
use crate::{account::Account, shard::local::LocalShard, wire::Note};
use bulkhead_intake::Granting;
use bulkhead_primitives::{OperatorId, Party, codec};
use bulkhead_protocol::{
    incarnation::Incarnation,
    versions::{GrantPage, Grants, Reservation, Reserved, VersionRange},
};
use parking_lot::Mutex;
use std::sync::Arc;

pub struct Grantor {
    local: Arc<LocalShard>,
    /// The versions that bidders have reserved. `None` until we may grant any.
    pub(super) grants: Mutex<Option<Grants>>,
    pub known: Arc<KnownGrants>,
}

impl Grantor {
    pub fn new(local: Arc<LocalShard>) -> Self {
        Self {
            local,
            grants: Mutex::default(),
            known: Arc::default(),
        }
    }

    /// From now on it grants.
    pub fn begin(&self, incarnation: Incarnation) {
        let process = &self.local.process;
        let grants = Grants::new(
            self.local.scope(),
            process.me,
            incarnation,
            &process.view().ledger,
        );
        *self.grants.lock() = Some(grants);
    }

    pub fn granting(&self) -> Granting {
        let Some(start) = self.grants.lock().as_ref().map(Grants::start) else {
            return Granting::NotYet;
        };
        let sync_began = *self.known.sync_began.lock();
        Granting::Since { start, sync_began }
    }

    pub fn reserve(&self, account: Arc<Account>, round: u64, wanted: Option<Reservation>) {
        // Held from before the ledger is read until the grant is known, for `send_grants`.
        let mut grants = self.grants.lock();
        let view = self.local.process.view();
        // A later incarnation recovers nothing for a round that opens after it.
        if round >= view.deployment(self.local.deployment).first_future_round() {
            return;
        }
        // A grant anywhere else would order the party's versions with no other.
        if view
            .deployment(self.local.deployment)
            .sharding(round)
            .intake_shard(account.party)
            .index()
            != self.local.index
        {
            return;
        }
        let Some(grants) = &mut *grants else {
            return;
        };
        let answer = self
            .known
            .read(|known| grants.answer(account.party, wanted, known, &view.ledger));
        if let Some(answer) = answer {
            self.known.answer_when_synced(account, answer.into());
        }
    }

    pub fn last_grant(&self, account: &Account, range: VersionRange) -> Option<Box<Reserved>> {
        let view = self.local.process.view();
        let mut grants = self.grants.lock();
        let grants = grants.as_mut()?;
        let answer = self
            .known
            .read(|known| grants.rival(account.party, range, known, &view.ledger));
        answer.map(Box::new)
    }

    /// Syncs those that their parties have signed. `None` if the shard is no longer served here.
    pub async fn adopt(&self, mut page: GrantPage) -> Option<()> {
        let known = self.known.clone();
        known.read(|known| {
            page.grants
                .retain(|(party, grant)| known.is_news(*party, grant))
        });
        if !page.grants.is_empty() {
            let view = self.local.process.view();
            let scope = self.local.scope();
            let verify = move || page.verified(scope, &view.ledger);
            for (party, grant) in self.local.process.host.compute(verify).await {
                known.add(party, &grant);
            }
        }
        // Even those that were no news may be on their way to the disk.
        known.sync().await
    }

    /// Gives the bytes that it has sent.
    pub fn send_grants(
        &self,
        to: OperatorId,
        incarnation: Incarnation,
        nonce: u64,
        after: Option<Party>,
    ) -> usize {
        if self.local.incarnation.get() != Some(&incarnation) {
            return 0;
        }
        // A grant that is being made just now may not show the asker's new incarnation.
        let granting = self.grants.lock();
        let page = self.known.read(|known| known.page(after));
        drop(granting);
        let frame = codec::encode(&Note::Grants { nonce, page });
        let frame_bytes = frame.len();
        self.local.counterparts.send(to, frame);
        frame_bytes
    }
}
