//! What taking bids keeps from window to window, and the bidders' requests that use it.

use super::{
    appeals::Appeals,
    grant_recovery::GrantRecovery,
    grantor::Grantor,
    leases::PassedLeases,
    queues::{IntakeEvent, Queue, Queues},
};
use crate::{
    account::{Account, Room},
    door::{Door, Submission},
    error::Error,
    shard::{
        local::{LocalShard, Neighbours},
        mirror::owner::{Mirroring, keep_mirrored},
    },
};
use bulkhead_host::Latest;
use bulkhead_primitives::{Instant, Party, Shard, Signed, Window};
use bulkhead_protocol::{
    admin::Word,
    bidder::{Reply, Request},
    feed::Report,
    incarnation::{Incarnation, NewIncarnation},
    ledger::Entry,
    sheet::Refusal,
};
use bulkhead_records::record_reader::Query;
use parking_lot::Mutex;
use std::sync::Arc;

/// What a request for a party's own sheets takes of that party's room, while it waits at an intake
/// driver.
const MY_SHEETS_ROOM_BYTES: u64 = 32 << 10;

/// The same for an appeal.
const APPEAL_ROOM_BYTES: u64 = 32 << 10;

/// What a party is charged for an announcement that it makes us check.
const SIGNATURE_CHECK_BYTES: usize = 16 << 10;

pub struct IntakeRole {
    pub local: Arc<LocalShard>,
    pub(super) door: Arc<Door>,
    pub queues: Arc<Queues>,
    pub mirroring: Mirroring,
    pub grantor: Arc<Grantor>,
    pub grant_recovery: Arc<GrantRecovery>,
    pub appeals: Arc<Appeals>,
    /// What agreed windows have left for those that open in their place.
    pub leases: Arc<PassedLeases>,
    /// When some window last gave no receipts for that reason. This decides only what the worker reports.
    pub suspended_by_fast_clock: Mutex<Instant>,
}

impl IntakeRole {
    pub fn new(
        local: &Arc<LocalShard>,
        door: Arc<Door>,
        neighbours: Neighbours<PassedLeases>,
    ) -> Self {
        let queues = Arc::<Queues>::default();
        let grantor = Arc::new(Grantor::new(local.clone()));
        Self {
            local: local.clone(),
            door,
            mirroring: Mirroring::default(),
            grant_recovery: Arc::new(GrantRecovery::new(local, &grantor, &queues)),
            appeals: Arc::new(Appeals::new(local, &grantor, &queues)),
            leases: Arc::new(PassedLeases::new(local.clone(), neighbours)),
            suspended_by_fast_clock: Mutex::new(Instant::LONG_AGO),
            queues,
            grantor,
        }
    }

    /// Takes a beat's sheets of one window.
    pub fn submit(&self, window: Window, batch: Vec<Submission>) {
        if self.local.archive.is_stored(window) {
            let genesis = self.local.process.roster.genesis_of(window);
            for Submission {
                account,
                sheets,
                room,
                ..
            } in batch
            {
                let ids = sheets.iter().map(|sheet| sheet.id(genesis)).collect();
                self.local
                    .archive
                    .ask(window, Query::Verdicts(account, ids, Box::new(room)));
            }
        } else if let Some(queue) = self.queues.get(window) {
            queue.send(IntakeEvent::Sheets(batch));
        } else if self.local.records.is_lost(window) {
            for Submission {
                account, sheets, ..
            } in batch
            {
                self.local
                    .process
                    .refuse(&account, &sheets, Refusal::Forgotten);
            }
        } else {
            self.local.process.put_off(batch);
        }
    }

    /// Takes a request about versions, or about the party's own sheets.
    pub fn ask(&self, account: Arc<Account>, request: Request) {
        match request {
            Request::Reserve { round, wanted, .. } => self.grantor.reserve(account, round, wanted),
            Request::LastGrant { range, nonce, .. } => {
                if let Some(answer) = self.grantor.last_grant(&account, range) {
                    let reply = Reply::LastGrant { nonce, answer };
                    self.mirroring.answer(move || account.tell(&reply));
                }
            }
            Request::Appeal(appeal) => {
                if let Some((queue, room)) =
                    self.way_of_appeal(&account, appeal.party, appeal.shard)
                {
                    queue.send(IntakeEvent::Appeal(account, appeal, room));
                }
            }
            Request::FactsAppeal(appeal) => {
                if let Some((queue, room)) =
                    self.way_of_appeal(&account, appeal.party, appeal.shard)
                {
                    queue.send(IntakeEvent::FactsAppeal(account, appeal, room));
                }
            }
            Request::Superseded(announcement) => self.submit_unlogged(&account, *announcement),
            Request::MySheets { shard, after } => match self.queues.get(shard.window) {
                Some(queue) => {
                    if let Some(room) = account.try_room(MY_SHEETS_ROOM_BYTES) {
                        queue.send(IntakeEvent::MySheets(account, after, room));
                    }
                }
                None => self
                    .local
                    .archive
                    .ask(shard.window, Query::MySheets(account, after)),
            },
            _ => {}
        }
    }

    /// `None` unless the appeal is the account's own, and about a live window of this shard.
    fn way_of_appeal(
        &self,
        account: &Arc<Account>,
        party: Party,
        shard: Shard,
    ) -> Option<(Arc<Queue>, Room)> {
        if party != account.party || shard != self.local.shard(shard.window) {
            return None;
        }
        Some((
            self.queues.get(shard.window)?,
            account.try_room(APPEAL_ROOM_BYTES)?,
        ))
    }

    /// Bidders take our incarnation for ended, by an announcement that the log may never have had.
    /// Once it has, we begin anew.
    fn submit_unlogged(&self, account: &Account, announcement: Signed<NewIncarnation>) {
        let process = &self.local.process;
        let is_ours =
            announcement.signer == process.me && announcement.statement.scope == self.local.scope();
        let entry = Entry::Incarnation(announcement);
        let view = process.view();
        if !is_ours || view.ledger.allows(&entry).is_err() {
            return;
        }
        account.charge(SIGNATURE_CHECK_BYTES);
        // The control node checks no signature of its own workers'.
        if view.ledger.is_signed(&entry) {
            process.report(&Report::Submit(entry));
        }
    }

    /// The administrator's word for which some window's recovery waits.
    pub fn awaited_word(&self) -> Option<Word> {
        let queues = self.queues.all().into_values();
        queues.filter_map(|it| *it.awaited_word.lock()).min()
    }

    pub fn vouch(&self, word: Word) {
        for queue in self.queues.all().values() {
            queue.send(IntakeEvent::Vouched(word));
        }
    }

    /// Keeps a copy of all that this intake promises with one of the spares. The disk must be whole.
    pub fn mirror(
        &self,
        spares: Arc<Latest<Vec<String>>>,
        incarnation: Incarnation,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let known = self.grantor.known.clone();
        let mirroring = self.mirroring.clone();
        let add_grants = move || known.read(|grants| mirroring.add_grants(grants));
        keep_mirrored(
            self.local.clone(),
            self.mirroring.clone(),
            spares,
            add_grants,
            incarnation,
        )
    }
}
