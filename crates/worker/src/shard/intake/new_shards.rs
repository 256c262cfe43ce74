//! Watching the shards that the next round adds: rule J6 of `docs/protocol/governance.md`.
//!
//! A posting waits for its terms, which are a sheet of the next round. So a round's rush needs shards that
//! have no part in its close. Each of them tells one sibling that has such a part whether it is able, and that
//! one answers for both.

use crate::{shard::window::WindowTask, wire::SiblingMessage, worker::Worker};
use bulkhead_primitives::{Instant, Shard, Window};
use bulkhead_protocol::{
    ledger::{Ledger, WindowState},
    release::ProtocolVersion,
};
use std::time::Duration;

/// Under an earlier protocol, a sibling may run a release that tells nothing.
const WATCHED_SINCE: ProtocolVersion = 13;

/// The shard of the round before that answers for this one, while that round takes postings.
pub fn watcher_of(shard: Shard, ledger: &Ledger) -> Option<Shard> {
    let deployment = ledger.deployment(shard.window.deployment)?;
    let before = Window {
        round: shard.window.round.checked_sub(1)?,
        ..shard.window
    };
    let shards_before = deployment.sharding(before.round).count();
    let is_watched = shard.index >= shards_before
        && before.stage == 0
        && deployment.program.form.poster.is_some()
        && [before, shard.window].map(|it| deployment.stand(it)) == [WindowState::Open; 2]
        && ledger.protocol() >= WATCHED_SINCE;
    is_watched.then(|| before.shard(shard.index % shards_before))
}

impl Worker {
    /// Tells the watcher, which may be on this worker or on a sibling.
    pub(super) fn tell_of_new_shard(&self, shard: Shard, watcher: Shard, unable_for: Duration) {
        self.hear_new_shard(shard, unable_for);
        let mail = (
            watcher,
            SiblingMessage::NewShardUnableFor(shard, unable_for),
        );
        self.sibling_mail.update(|waiting| waiting.push(mail));
    }

    pub fn hear_new_shard(&self, shard: Shard, unable_for: Duration) {
        if let Some(watcher) = watcher_of(shard, &self.view().ledger)
            && let Some(server) = self.server(shard.window.deployment, watcher.index)
        {
            let able = self.host.now() - unable_for;
            server
                .intake
                .new_shards_able
                .lock()
                .insert(shard.index, able);
        }
    }
}

/// One window's watch.
#[derive(Default)]
pub struct NewShards {
    /// Silence counts only from then on.
    watched_since: Option<Instant>,
}

impl NewShards {
    /// When all that the window answers for last were able. `None` if there are none.
    pub fn last_able(&mut self, live: &WindowTask, ledger: &Ledger) -> Option<Instant> {
        let server = &live.server;
        let next = Window {
            round: live.window.round + 1,
            ..live.window
        };
        let shards = ledger
            .deployment(next.deployment)?
            .sharding(next.round)
            .shards_of(next);
        let ours = shards.filter(|it| watcher_of(*it, ledger) == Some(server.shard(live.window)));
        let heard = |shard: Shard| {
            server
                .intake
                .new_shards_able
                .lock()
                .get(&shard.index)
                .copied()
        };
        let earliest = ours.map(heard).min()?;
        let since = self.watched_since.get_or_insert(server.worker.host.now());
        earliest.max(Some(*since))
    }
}
