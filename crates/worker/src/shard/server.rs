//! The parts of one shard together, as the gateway and the feed reach them.

use super::{
    clearing::role::ClearingRole,
    intake::role::IntakeRole,
    local::LocalShard,
    mailbox::Event,
    news,
    reach::Reach,
    seat::{handover::Inheritance, succession::Succession},
};
use crate::{account::Account, process::Process, wire::SIBLING_LIMITS};
use bulkhead_host::{Latest, Link};
use bulkhead_primitives::{Shard, Window};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    feed::Report,
    page,
    registry::Lookup,
    results::{Attestation, Publication},
    timing,
    view::FeedState,
};
use bulkhead_records::{piece_reader::PieceQuery, record_reader::Query};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

pub struct ShardServer {
    pub local: Arc<LocalShard>,
    pub intake: Arc<IntakeRole>,
    pub clearing: Arc<ClearingRole>,
    pub reach: Arc<Reach>,
    pub succession: Arc<Succession>,
    pub inheritance: Arc<Inheritance>,
    has_rejoined: AtomicBool,
    /// A stored window whose result the control node has asked for.
    wanted_result: Latest<Option<Window>>,
}

impl ShardServer {
    pub fn new(
        local: Arc<LocalShard>,
        intake: IntakeRole,
        clearing: ClearingRole,
        reach: Arc<Reach>,
    ) -> Self {
        let intake = Arc::new(intake);
        let succession = Arc::<Succession>::default();
        Self {
            local,
            inheritance: Arc::new(Inheritance::new(intake.clone(), succession.clone())),
            intake,
            clearing: Arc::new(clearing),
            reach,
            succession,
            has_rejoined: AtomicBool::new(false),
            wanted_result: Latest::default(),
        }
    }

    /// Takes any request about this shard but for sheets.
    pub fn ask(&self, account: &Arc<Account>, request: Request) {
        let LocalShard {
            records, archive, ..
        } = &*self.local;
        let account = account.clone();
        match request {
            Request::IsLost(shard) => {
                if records.is_lost(shard.window) {
                    account.tell(&Reply::Lost(shard));
                }
            }
            Request::Record { shard, piece, span } => {
                let query = PieceQuery::Party(account, piece, span);
                archive.ask_for_piece(shard.window, query);
            }
            Request::Voucher { shard, auction } => {
                archive.ask(shard.window, Query::Voucher(account, auction))
            }
            Request::Page(name) if page::is_one_page(name.auctions.len(), 0) => {
                archive.send_piece(account, name);
            }
            Request::Directory(request) => {
                if let Lookup::Counterparties(shard, _) = request.lookup {
                    records.tell_counterparties(shard.window, account, request);
                }
            }
            Request::News(question) => news::tell(&self.local, account, question),
            request => self.intake.ask(account, request),
        }
    }

    pub fn take_attestation(&self, attestation: Attestation) {
        if let Some(mailbox) = self.local.mailbox(attestation.cleared.shard.window) {
            mailbox.handle(Event::Attested(attestation));
        }
    }

    pub fn take_publication(&self, publication: Publication) {
        if let Some(mailbox) = self.local.mailbox(publication.cleared.shard.window) {
            mailbox.handle(Event::Published(publication));
        }
    }

    /// The control node lacks this window's result. A live window reports for itself.
    pub fn want_result(&self, window: Window) {
        if self.local.archive.is_stored(window) {
            self.wanted_result.update(|wanted| *wanted = Some(window));
        }
    }

    pub async fn report_stored_results(self: Arc<Self>) {
        loop {
            self.wanted_result.until(Option::is_some).await;
            let Some(window) = self.wanted_result.update(Option::take) else {
                continue;
            };
            let announcement = self.local.archive.announcement(window).await;
            let result = announcement.publication.cleared.clone();
            self.local.process.report(&Report::Computed(result));
        }
    }

    /// Answers [`offer`](super::seat::record_handover::offer).
    pub async fn take_offer_of_records(&self, mut link: Link) {
        link.receiver.limit_frames(SIBLING_LIMITS.frame_bytes);
        if self.has_caught_up() {
            self.local.records.decline_offer(link).await;
        } else {
            self.local.records.keep_offer(link);
        }
    }

    /// This disk again has all that earlier incarnations answered for.
    pub fn set_rejoined(&self) {
        self.has_rejoined.store(true, Ordering::Relaxed);
    }

    /// A worker that has rejoined can lack a record or a voucher again: one turns out to be damaged, or the log
    /// has run far ahead. Its peers must not count on it until it has that one too.
    pub fn has_caught_up(&self) -> bool {
        self.has_rejoined.load(Ordering::Relaxed) && self.local.records.is_complete()
    }

    pub fn is_serving(&self) -> bool {
        let Process { roster, host, .. } = &*self.local.process;
        let suspended = *self.intake.suspended_by_fast_clock.lock();
        let is_clock_fast = host.now().since(suspended) < timing::OUTAGE_AFTER;
        self.has_caught_up()
            && !is_clock_fast
            && self.reach.has_quorum(roster.committee(), host.now())
    }

    /// The first window of the backlog whose record or voucher is not on this disk. Its seeds are
    /// still needed.
    pub fn first_unstored(&self) -> Shard {
        let view = self.local.process.view();
        let deployment = view.deployment(self.local.deployment);
        let is_done = |window| {
            self.local.archive.is_stored(window)
                || (window < deployment.first_open() && !self.local.is_in(&view, window))
        };
        let mut window = deployment.first_in_backlog();
        let now = self.local.process.host.now();
        while window.round < deployment.first_future_round()
            && is_done(window)
            && !self.local.records.holds_seeds_of(window, now)
            && !self.owes_last_voucher(&view, window)
        {
            window = self.local.records.after(window);
        }
        self.local.shard(window)
    }

    /// Later rounds wait for the voucher with which a shard ends, so its seeds must not go without it.
    fn owes_last_voucher(&self, view: &FeedState, window: Window) -> bool {
        self.local.is_in(view, window)
            && !self.local.is_in(view, self.local.records.after(window))
            && view
                .deployment(self.local.deployment)
                .takes_voucher_of(self.local.shard(window))
    }
}
