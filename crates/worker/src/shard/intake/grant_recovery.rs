//! Getting back the grants that an old or empty disk lacks: rule W3 of `docs/protocol/recovery.md`.
//!
//! A range is granted by five operators, as a sheet is saved by five, so the reports that bring back
//! every saved sheet also come from somebody who has each grant. The intake decides which reports
//! are enough. Here each is only held back until we have synced the grants that its sender had when
//! it made it. The party has signed those, so a cheater can only withhold them.
//!
//! Two kinds of window are recovered without reports, and neither needs a grant. If the window is
//! agreed, a bidder reads every sheet that can count. If the window opened after our incarnation, no
//! earlier one has granted a range for it, since none is granted before its round opens.

use super::{
    grantor::Grantor,
    queues::{IntakeEvent, Queues},
};
use crate::{
    account::Room,
    shard::{local::LocalShard, mailbox::Lifecycle},
    wire::Note,
};
use bulkhead_host::{Answers, Latest};
use bulkhead_intake::{BookReport, IntakeMessage};
use bulkhead_primitives::{OperatorId, Party, Window};
use bulkhead_protocol::{incarnation::Incarnation, timing, versions::GrantPage};
use rand::RngExt;
use std::{collections::BTreeMap, sync::Arc};

pub struct GrantRecovery {
    local: Arc<LocalShard>,
    grantor: Arc<Grantor>,
    queues: Arc<Queues>,
    /// Each peer's last for each window, while it waits for the peer's grants.
    reports: Latest<BTreeMap<OperatorId, Reports>>,
    /// Each with the nonce of its question.
    pages: Answers<(u64, GrantPage)>,
}

type Reports = BTreeMap<Window, (BookReport, Room)>;

/// While this stays the same, a peer gains no grant that we could need from it.
fn progress(report: &BookReport) -> (Incarnation, bool, bool) {
    (report.my_incarnation, report.rebuilding, report.recovering)
}

impl GrantRecovery {
    pub fn new(local: &Arc<LocalShard>, grantor: &Arc<Grantor>, queues: &Arc<Queues>) -> Self {
        Self {
            local: local.clone(),
            grantor: grantor.clone(),
            queues: queues.clone(),
            reports: Latest::default(),
            pages: Answers::default(),
        }
    }

    pub fn take_page(&self, from: OperatorId, nonce: u64, page: GrantPage) {
        if page.grants.len() <= GrantPage::GRANTS_MAX {
            self.pages.hear(from, (nonce, page));
        }
    }

    pub fn hold_report(&self, from: OperatorId, window: Window, report: BookReport, room: Room) {
        let mailbox = self.local.mailbox(window);
        if mailbox.is_some_and(|mailbox| !mailbox.read(Lifecycle::is_recovered)) {
            self.reports
                .update(|all| all.entry(from).or_default().insert(window, (report, room)));
        }
    }

    /// Passes one peer's reports on to the intakes, until the task is dropped.
    pub async fn relay_reports(self: Arc<Self>, from: OperatorId) {
        let mut relayed = BTreeMap::new();
        loop {
            self.reports.until(|all| all.contains_key(&from)).await;
            let mut reports = self
                .reports
                .update(|all| all.remove(&from).unwrap_or_default());
            let incarnation = self.incarnation_of(from);
            reports.retain(|_, (report, _)| report.my_incarnation == incarnation);
            let are_repeats = reports
                .iter()
                .all(|(window, (report, _))| relayed.get(window) == Some(&progress(report)));
            if !are_repeats && self.copy_grants(from, incarnation).await.is_none() {
                continue;
            }
            for (window, (report, room)) in reports {
                relayed.insert(window, progress(&report));
                if let Some(queue) = self.queues.get(window) {
                    let event = IntakeEvent::Peer(from, IntakeMessage::Report(report), room);
                    queue.send(event);
                }
            }
        }
    }

    /// `None` if that incarnation of the peer has ended. The next may be on an empty disk.
    async fn copy_grants(&self, from: OperatorId, incarnation: Incarnation) -> Option<()> {
        let mut after = None;
        loop {
            let page = self.fetch_grants(from, incarnation, after).await?;
            after = page.next_after;
            self.grantor.adopt(page).await?;
            if after.is_none() {
                return Some(());
            }
        }
    }

    async fn fetch_grants(
        &self,
        from: OperatorId,
        incarnation: Incarnation,
        after: Option<Party>,
    ) -> Option<GrantPage> {
        let host = &self.local.process.host;
        // An answer to an earlier question may be older than the report.
        let nonce = host.rng().random();
        let pages = self.pages.expect(from);
        let question = Note::WantGrants {
            incarnation,
            nonce,
            after,
        };
        let mut pause = timing::RETRY;
        while self.incarnation_of(from) == incarnation {
            self.local.tell(from, &question);
            let answer = pages.next_if(|(answered, _)| *answered == nonce);
            if let Some((_, page)) = host.timeout(pause, answer).await {
                return Some(page);
            }
            pause = timing::BACKOFF_MAX.min(pause * 2);
        }
        None
    }

    fn incarnation_of(&self, peer: OperatorId) -> Incarnation {
        self.local
            .process
            .view()
            .ledger
            .incarnation(self.local.scope(), peer)
    }
}
