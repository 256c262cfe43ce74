//! What the administrator may ask.

use super::{ControlNode, motions::TimeCheck, publishing::Series};
use crate::Error;
use bulkhead_host::Sender;
use bulkhead_primitives::{Time, Window, codec};
use bulkhead_protocol::{
    admin::{DeploymentStatus, Hindrance, PeerStatus, Reply, Request, Status},
    ledger::Deployment,
    timing,
};

/// How many rounds that are not open yet can be closed in advance.
const CLOSED_AHEAD_MAX: u64 = 16;

impl ControlNode {
    pub(super) async fn obey(&mut self, request: Request, admin: Sender) -> Result<(), Error> {
        let reply = match request {
            Request::Status | Request::Found(_) => Some(Reply::Status(self.status().into())),
            Request::Log(question) => {
                self.read_log_for_admin(question, admin.clone());
                None
            }
            Request::Vouch { start, word } => {
                self.vouch(start, word);
                self.workers.vouch(start, word);
                Some(Reply::Status(self.status().into()))
            }
            _ if !self.rejoin.is_caught_up() => None,
            Request::Approve { motion, attempt } => {
                self.approve(motion, attempt, TimeCheck::Waived, &admin)
            }
            Request::ApproveIfInTime { motion, attempt } => {
                self.approve(motion, attempt, TimeCheck::Wanted, &admin)
            }
            Request::Proposals => Some(Reply::Proposals(self.motions.proposals(&self.ledger))),
            Request::Proposal(motion) => self.fetch_motion(motion, &admin),
            Request::CatchUp { nonce } => {
                self.survey_heights(nonce, admin.clone());
                None
            }
            Request::Close(window) => self.close(window).await?,
            Request::Renew { epoch } => {
                self.call_for_epoch(epoch);
                Some(Reply::Status(self.status().into()))
            }
            Request::Drain { worker, drain } => {
                self.drain(worker, drain).await?;
                Some(Reply::Status(self.status().into()))
            }
        };
        if let Some(reply) = reply {
            admin.send(codec::encode(&reply));
        }
        Ok(())
    }

    async fn close(&mut self, window: Window) -> Result<Option<Reply>, Error> {
        let Some(deployment) = self.ledger.deployment(window.deployment) else {
            return Ok(None);
        };
        let exists = deployment.has_stage(window);
        let is_near = window.round < deployment.first_future_round() + CLOSED_AHEAD_MAX;
        if !exists || !is_near {
            return Ok(None);
        }
        if self.vault.contents.closed.insert(window) {
            self.workers.feed_close(window);
            // A worker that is down must still hear of it, even if we restart first.
            self.vault.save().await?;
        }
        Ok(Some(Reply::Closing(window)))
    }

    async fn drain(&mut self, worker: String, drain: bool) -> Result<(), Error> {
        let is_known = self
            .workers_status()
            .iter()
            .any(|known| known.address == worker);
        let draining = &mut self.vault.contents.layout.draining;
        let changed = if drain {
            is_known && draining.insert(worker)
        } else {
            draining.remove(&worker)
        };
        if changed {
            self.vault.save().await?;
        }
        Ok(())
    }

    fn hindrance(&self) -> Option<Hindrance> {
        if self.context.host.is_disk_hanging() {
            Some(Hindrance::DiskHangs)
        } else if self.is_cut_off() || self.is_unheard() {
            Some(Hindrance::NoQuorum)
        } else if self.log_watch.is_stuck(self.context.host.now()) {
            Some(Hindrance::LogCannotMove)
        } else {
            None
        }
    }

    pub(super) fn status(&self) -> Status {
        let log = self.log.status();
        let peer = |peer: &bulkhead_consensus::PeerStatus| PeerStatus {
            operator: peer.operator,
            round_trip_us: peer.round_trip.map(|span| span.as_micros() as u64),
            folder: self.ledger.control_folder(peer.operator).generation,
            voting: peer.voting,
            log_tip: peer.tip,
        };
        let release = |operator| Some((operator, self.ledger.release(operator)?.clone()));
        Status {
            operator: Some(self.context.me),
            phase: self.phase(),
            hindrance: self.hindrance(),
            genesis: Some(*self.ledger.roster().genesis()),
            folder: Some(self.ledger.control_folder(self.context.me).generation),
            release: Some(self.context.config.release.clone()),
            protocol: self.ledger.protocol(),
            releases: self
                .context
                .committee
                .operators()
                .filter_map(release)
                .collect(),
            epoch: self.ledger.epoch(),
            seeds: self.epochs.held.keys().copied().collect(),
            founding_code: None,
            ceremony_awaits: self.renewal.awaited(),
            leader: Some(bulkhead_consensus::leader(self.context.committee, log.view)),
            log_tip: log.tip,
            log_view: log.view,
            log_pending: log.pending_entries as u64,
            peers: log.peers.iter().map(peer).collect(),
            round_trip_us: log.round_trip.map(|span| span.as_micros() as u64),
            links: self.context.host.link_statuses(self.ledger.roster()),
            workers: self.workers_status(),
            deployments: self
                .ledger
                .deployments()
                .iter()
                .map(|deployment| self.describe(deployment))
                .collect(),
            motions: self.motions.status(),
            motions_awaiting_us: self.motions.count_awaiting_us(&self.ledger),
            blamed: self.ledger.blamed().iter().copied().collect(),
            worker_memory_bytes: self.room_of_a_worker().memory_bytes,
            worker_disk_bytes: self.room_of_a_worker().disk_bytes,
            waiting: Vec::from_iter(
                self.awaited_word()
                    .into_iter()
                    .chain(self.workers.awaited_words()),
            ),
            sent_bytes: self.context.host.sent_bytes(),
        }
    }

    fn describe(&self, deployment: &Deployment) -> DeploymentStatus {
        let open = deployment.first_open();
        let scheduled = deployment.schedules.close_of(open, deployment.rules());
        let close = deployment.close_of(open);
        let closes = if close == Time::NEVER {
            None
        } else {
            Some(close.unix_micros)
        };
        let closes_it = |window: &Window| window.deployment == deployment.id && *window >= open;
        DeploymentStatus {
            id: deployment.id,
            name: deployment.name().to_owned(),
            shards: deployment.most_shards(),
            circuits: deployment.circuits(),
            circuits_since: deployment.circuits_since(),
            open,
            closes,
            period_ms: deployment.schedule().period.as_millis() as u64,
            close_moved_ms: close.since(scheduled).as_millis() as u64,
            last_round: deployment.last_round(),
            auctions: deployment.auctions(open.round).len() as u64,
            published: self.series.get(&deployment.id).and_then(Series::published),
            serials: deployment.serials(),
            motions_in_force: self.motions_in_force(deployment),
            is_closed_by_hand: self.vault.contents.closed.iter().any(closes_it),
            shards_without_quorum: self.shards_without_quorum(deployment),
        }
    }

    fn shards_without_quorum(&self, deployment: &Deployment) -> Vec<u16> {
        if self.is_finished(deployment) {
            return Vec::new();
        }
        let now = self.context.host.now();
        let mut standings = vec![&self.announced];
        for (heard, theirs) in self.standings.values() {
            if now.since(*heard) < timing::GIVE_UP_AFTER {
                standings.push(theirs);
            }
        }
        let lacks_quorum = |index: &u16| {
            let progress = standings
                .iter()
                .filter_map(|it| it.get(deployment.id as usize));
            let serving = progress.filter(|it| it.serving.get(usize::from(*index)) == Some(&true));
            serving.count() < self.context.committee.quorum()
        };
        let round = deployment.first_in_backlog().round.saturating_sub(1);
        (0..deployment.most_shards())
            .filter(|index| !deployment.has_shard_ended(*index, round))
            .filter(lacks_quorum)
            .collect()
    }

    /// No worker goes back to an older ledger, so what a peer has said stays true however long ago.
    fn motions_in_force(&self, deployment: &Deployment) -> u64 {
        let mut followed = vec![self.motions_followed(deployment)];
        for (_, standings) in self.standings.values() {
            let standing = standings.get(deployment.id as usize);
            followed.extend(standing.map(|it| it.motions_followed));
        }
        followed.sort_unstable();
        let lowest_of_quorum = followed
            .iter()
            .nth_back(self.context.committee.quorum() - 1);
        lowest_of_quorum.copied().unwrap_or(0)
    }
}
