//! Tells the log which release this operator runs, and puts a new cluster on its protocol (rules I1 and I6).

use super::ControlNode;
use bulkhead_protocol::{ledger::Entry, release::Release, timing};

impl ControlNode {
    /// Its bytes are the same each time, so the log's pool keeps one.
    pub(super) fn announce_release(&self) {
        if !self.rejoin.is_caught_up() {
            return;
        }
        let Some(mut running) = self.workers_releases() else {
            return;
        };
        running.push(&self.context.config.release);
        let me = self.context.me;
        if let Some(release) = news(self.ledger.release(me), &running) {
            let statement = self.ledger.next_release(me, release.clone());
            self.submit(&Entry::Release(self.sign(statement)));
        }
    }

    /// A cluster starts on the protocol of its format, and by itself the ledger leaves that only on the
    /// word of all. One absent operator must not keep a new cluster on rules that have been mended.
    pub(super) fn raise_a_new_cluster(&mut self) {
        let version = self.context.config.release.protocols.newest;
        let committee = self.context.committee;
        let began_with = |operator: &_| self.ledger.began_with(*operator, version);
        // An operator that has upgraded may want to go back, so only its administrator speaks for it.
        let is_due = self.ledger.protocol() < version
            && began_with(&self.context.me)
            && committee.operators().filter(began_with).count() >= committee.quorum();
        if !is_due {
            return;
        }
        let now = self.context.host.now();
        // The others' word is usually on its way, and makes the motion needless.
        if now >= *self.raise_due_since.get_or_insert(now) + timing::SUSPECT_AFTER {
            self.approve_raise(version);
        }
    }

    /// Whether a new cluster's first rule should wait, so that no member and no round of it ever comes
    /// under the older protocol. Founders on an older release may never raise it, so the wait ends.
    pub(super) fn awaits_first_raise(&mut self) -> bool {
        let version = self.context.config.release.protocols.newest;
        if self.ledger.protocol() >= version || !self.ledger.deployments().is_empty() {
            return false;
        }
        let now = self.context.host.now();
        now < *self.raise_awaited_since.get_or_insert(now) + timing::FIRST_RAISE_WAIT
    }
}

/// The oldest of the releases that our processes run, unless the log has it.
fn news<'a>(logged: Option<&Release>, running: &[&'a Release]) -> Option<&'a Release> {
    let is_covered = |release: &&Release| running.iter().all(|other| other.covers(release));
    let mut oldest = running.iter().copied().filter(is_covered);
    if oldest.clone().any(|release| Some(release) == logged) {
        return None;
    }
    oldest.next()
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::Digest;

    #[test]
    fn an_operator_is_as_old_as_its_oldest_process() {
        let old = bulkhead_deployment::this_release();
        let new = &Release {
            circuits: Digest([7; 32]),
            previous_circuits: Some(old.circuits),
            ..old.clone()
        };
        assert_eq!(news(None, &[new, old]), Some(old));
        assert_eq!(news(Some(old), &[new, old]), None);
        assert_eq!(news(Some(old), &[new, new]), Some(new));
        assert_eq!(news(Some(new), &[new, old]), Some(old));
    }
}
