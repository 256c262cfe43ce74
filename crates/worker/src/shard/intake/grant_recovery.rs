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

use crate::{
    gateway::Room,
    shard::{ShardServer, intake::driver::IntakeEvent, window::Lifecycle},
    wire::Note,
};
use bulkhead_host::Latest;
use bulkhead_intake::{BookReport, IntakeMessage};
use bulkhead_primitives::{OperatorId, Party, Window, codec};
use bulkhead_protocol::{incarnation::Incarnation, timing, versions::GrantPage};
use rand::RngExt;
use std::{collections::BTreeMap, mem, sync::Arc};

#[derive(Default)]
pub struct GrantRecovery(Latest<BTreeMap<OperatorId, Peer>>);

#[derive(Default)]
struct Peer {
    /// The last for each window, while it waits for the peer's grants.
    reports: BTreeMap<Window, (BookReport, Room)>,
    /// That of the question which is still to be answered.
    nonce: Option<u64>,
    page: Option<GrantPage>,
}

impl GrantRecovery {
    fn update<R>(&self, peer: OperatorId, change: impl FnOnce(&mut Peer) -> R) -> R {
        self.0
            .update(|peers| change(peers.entry(peer).or_default()))
    }

    async fn until(&self, peer: OperatorId, holds: impl Fn(&Peer) -> bool) {
        self.0
            .until(|peers| peers.get(&peer).is_some_and(&holds))
            .await;
    }

    pub fn take_page(&self, from: OperatorId, nonce: u64, page: GrantPage) {
        self.update(from, |peer| {
            if peer.nonce == Some(nonce) && page.grants.len() <= GrantPage::GRANTS_MAX {
                peer.nonce = None;
                peer.page = Some(page);
            }
        });
    }
}

/// While this stays the same, a peer gains no grant that we could need from it.
fn progress(report: &BookReport) -> (Incarnation, bool, bool) {
    (report.my_incarnation, report.rebuilding, report.recovering)
}

impl ShardServer {
    pub(in crate::shard) fn hold_report(
        &self,
        from: OperatorId,
        window: Window,
        report: BookReport,
        room: Room,
    ) {
        let mailbox = self.mailbox(window);
        if mailbox.is_some_and(|mailbox| !mailbox.read(Lifecycle::is_recovered)) {
            self.intake
                .grant_recovery
                .update(from, |peer| peer.reports.insert(window, (report, room)));
        }
    }

    /// Passes one peer's reports on to the intakes, until the task is dropped.
    pub(in crate::shard) async fn relay_reports(self: Arc<Self>, from: OperatorId) {
        let recovery = &self.intake.grant_recovery;
        let mut relayed = BTreeMap::new();
        loop {
            recovery.until(from, |peer| !peer.reports.is_empty()).await;
            let mut reports = recovery.update(from, |peer| mem::take(&mut peer.reports));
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
                if let Some(mailbox) = self.mailbox(window) {
                    let event = IntakeEvent::Peer(from, IntakeMessage::Report(report), room);
                    mailbox.intake_driver.send(event).ok();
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
            self.adopt_grants(page).await?;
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
        let host = &self.worker.host;
        let recovery = &self.intake.grant_recovery;
        // An answer to an earlier question may be older than the report.
        let nonce = host.rng().random();
        recovery.update(from, |peer| {
            peer.nonce = Some(nonce);
            peer.page = None;
        });
        let question = Note::WantGrants {
            incarnation,
            nonce,
            after,
        };
        let mut pause = timing::RETRY;
        while self.incarnation_of(from) == incarnation {
            self.tell(from, &question);
            let answered = recovery.until(from, |peer| peer.page.is_some());
            if host.timeout(pause, answered).await.is_some() {
                return recovery.update(from, |peer| peer.page.take());
            }
            pause = timing::BACKOFF_MAX.min(pause * 2);
        }
        None
    }

    /// Syncs those that their parties have signed. `None` if the shard is no longer served here.
    pub(in crate::shard) async fn adopt_grants(&self, mut page: GrantPage) -> Option<()> {
        let known = self.intake.known_grants.clone();
        known.read(|known| {
            page.grants
                .retain(|(party, grant)| known.is_news(*party, grant))
        });
        if !page.grants.is_empty() {
            let view = self.worker.view();
            let scope = self.scope();
            let verify = move || page.verified(scope, &view.ledger);
            for (party, grant) in self.worker.host.compute(verify).await {
                known.add(party, &grant);
            }
        }
        // Even those that were no news may be on their way to the disk.
        known.sync().await
    }

    /// Gives the bytes that it has sent.
    pub(in crate::shard) fn send_grants(
        &self,
        to: OperatorId,
        incarnation: Incarnation,
        nonce: u64,
        after: Option<Party>,
    ) -> usize {
        if self.incarnation.get() != Some(&incarnation) {
            return 0;
        }
        // A grant that is being made just now may not show the asker's new incarnation.
        let granting = self.intake.grants.lock();
        let page = self.intake.known_grants.read(|known| known.page(after));
        drop(granting);
        let frame = codec::encode(&Note::Grants { nonce, page });
        let frame_bytes = frame.len();
        self.counterparts.send(to, frame);
        frame_bytes
    }

    fn incarnation_of(&self, peer: OperatorId) -> Incarnation {
        self.worker.view().ledger.incarnation(self.scope(), peer)
    }
}
