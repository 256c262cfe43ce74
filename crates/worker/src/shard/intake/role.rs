//! What taking bids keeps from window to window, and the bidders' requests that use it.

use super::{
    appeals::SignedAnswers, driver::IntakeEvent, grant_journal::KnownGrants,
    grant_recovery::GrantRecovery, leases::PassedLeases,
};
use crate::{
    gateway::{Account, Submission},
    shard::{ShardServer, records::record_reader::Query},
};
use bulkhead_intake::Granting;
use bulkhead_primitives::{Instant, Signed, Window};
use bulkhead_protocol::{
    feed::Report,
    incarnation::NewIncarnation,
    ledger::Entry,
    sheet::Refusal,
    versions::{Grants, Reservation, Reserved, VersionRange},
};
use parking_lot::Mutex;
use std::sync::Arc;

/// What a party is charged for an announcement that it makes us check.
const SIGNATURE_CHECK_BYTES: usize = 16 << 10;

pub struct IntakeRole {
    /// The versions that bidders have reserved. `None` until we may grant any.
    pub grants: Mutex<Option<Grants>>,
    pub known_grants: Arc<KnownGrants>,
    pub grant_recovery: GrantRecovery,
    pub(super) signed_answers: Mutex<SignedAnswers>,
    /// What agreed windows have left for those that open in their place.
    pub(super) leases: PassedLeases,
    /// When some window last gave no receipts for that reason. This decides only what the worker reports.
    pub suspended_by_fast_clock: Mutex<Instant>,
}

impl Default for IntakeRole {
    fn default() -> Self {
        Self {
            grants: Mutex::default(),
            known_grants: Arc::default(),
            grant_recovery: GrantRecovery::default(),
            signed_answers: Mutex::default(),
            leases: PassedLeases::default(),
            suspended_by_fast_clock: Mutex::new(Instant::LONG_AGO),
        }
    }
}

impl ShardServer {
    /// Takes a beat's sheets of one window.
    pub fn submit(&self, window: Window, batch: Vec<Submission>) {
        if self.archive.is_stored(window) {
            let genesis = self.worker.roster.genesis_of(window);
            for Submission {
                account,
                sheets,
                room,
                ..
            } in batch
            {
                let ids = sheets.iter().map(|sheet| sheet.id(genesis)).collect();
                self.archive
                    .ask(window, Query::Verdicts(account, ids, Box::new(room)));
            }
        } else if let Some(mailbox) = self.mailbox(window) {
            mailbox.intake_driver.send(IntakeEvent::Sheets(batch)).ok();
        } else if self.records.is_lost(window) {
            for Submission {
                account, sheets, ..
            } in batch
            {
                self.worker.refuse(&account, &sheets, Refusal::Forgotten);
            }
        } else {
            self.worker.put_off(batch);
        }
    }

    pub(in crate::shard) fn granting(&self) -> Granting {
        let Some(start) = self.intake.grants.lock().as_ref().map(Grants::start) else {
            return Granting::NotYet;
        };
        let sync_began = *self.intake.known_grants.sync_began.lock();
        Granting::Since { start, sync_began }
    }

    pub(in crate::shard) fn reserve(
        &self,
        account: Arc<Account>,
        round: u64,
        wanted: Option<Reservation>,
    ) {
        // Held from before the ledger is read until the grant is known, for `send_grants`.
        let mut grants = self.intake.grants.lock();
        let view = self.worker.view();
        // A later incarnation recovers nothing for a round that opens after it.
        if round >= view.deployment(self.deployment).first_future_round() {
            return;
        }
        // A grant anywhere else would order the party's versions with no other.
        if view
            .deployment(self.deployment)
            .sharding(round)
            .intake_shard(account.party)
            .index()
            != self.index
        {
            return;
        }
        let Some(grants) = &mut *grants else {
            return;
        };
        let answer = self
            .intake
            .known_grants
            .read(|known| grants.answer(account.party, wanted, known, &view.ledger));
        if let Some(answer) = answer {
            self.intake
                .known_grants
                .answer_when_synced(account, answer.into());
        }
    }

    /// Bidders take our incarnation for ended, by an announcement that the log may never have had.
    /// Once it has, we begin anew.
    pub(in crate::shard) fn submit_unlogged(
        &self,
        account: &Account,
        announcement: Signed<NewIncarnation>,
    ) {
        let worker = &self.worker;
        let is_ours =
            announcement.signer == worker.me && announcement.statement.scope == self.scope();
        let entry = Entry::Incarnation(announcement);
        let view = worker.view();
        if !is_ours || view.ledger.allows(&entry).is_err() {
            return;
        }
        account.charge(SIGNATURE_CHECK_BYTES);
        // The control node checks no signature of its own workers'.
        if view.ledger.is_signed(&entry) {
            worker.report(&Report::Submit(entry));
        }
    }

    pub fn last_grant(&self, account: &Account, range: VersionRange) -> Option<Box<Reserved>> {
        let view = self.worker.view();
        let mut grants = self.intake.grants.lock();
        let grants = grants.as_mut()?;
        let answer = self
            .intake
            .known_grants
            .read(|known| grants.rival(account.party, range, known, &view.ledger));
        answer.map(Box::new)
    }
}
