//! When the agent [dozes](bulkhead_client::Client::doze): in short rounds, while nobody uses it and no round concerns
//! its party. It then catches up as after any absence, by the party's news.

use super::{AgentContext, Bidder};
use crate::model::standing::live_at;
use anyhow::Result;
use bulkhead_client::{Focus, WakeFor};
use bulkhead_host::Host;
use bulkhead_primitives::{Instant, Window};
use bulkhead_protocol::timing;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// For so long after a request the agent follows each round, and stays ready to bid in an outage.
const AWAKE_AFTER_USE: Duration = Duration::from_secs(60);

/// Whether anybody uses the agent. Clones share everything.
#[derive(Clone)]
pub struct Attention {
    host: Host,
    users: Arc<Mutex<Users>>,
    /// Held during a doze, and until the reader has caught up.
    away: Arc<tokio::sync::Mutex<()>>,
}

struct Users {
    present: usize,
    last_left: Instant,
}

/// The agent begins no doze while this is held.
pub struct Use(Attention);

impl Attention {
    pub fn new(host: &Host) -> Self {
        let users = Users {
            present: 0,
            last_left: host.now(),
        };
        Self {
            host: host.clone(),
            users: Arc::new(users.into()),
            away: Arc::default(),
        }
    }

    fn begin_use(&self) -> Use {
        self.users.lock().present += 1;
        Use(self.clone())
    }

    fn is_unused(&self) -> bool {
        let users = self.users.lock();
        users.present == 0 && self.host.now().since(users.last_left) >= AWAKE_AFTER_USE
    }
}

impl Drop for Use {
    fn drop(&mut self) {
        let mut users = self.0.users.lock();
        users.present -= 1;
        users.last_left = self.0.host.now();
    }
}

impl AgentContext {
    /// For a request. In an outage it goes on with the calendar that it has.
    pub async fn wake(&self) -> Use {
        let in_use = self.attention.begin_use();
        let bidder = self.bidder.borrow().clone();
        if let Some(bidder) = bidder {
            let waking = async {
                bidder.client.wake().await;
                drop(self.attention.away.lock().await);
            };
            self.host.timeout(timing::SUSPECT_AFTER, waking).await;
        }
        in_use
    }
}

impl Bidder {
    /// For whoever waits for a round's results, although it may not concern the party.
    pub(super) async fn stay_awake(&self) -> Use {
        let in_use = self.attention.begin_use();
        self.client.wake().await;
        in_use
    }

    /// Dozes if it may, from the window that is to be read next.
    pub(super) async fn doze_from(&self, unread: Window) -> Result<()> {
        let _away = self.attention.away.lock().await;
        let may_doze = unread.stage == 0
            && self.client.has_short_rounds()
            && self.attention.is_unused()
            && self.focus == Focus::OWN
            && self.is_chained()
            // Its owner must be able to cancel one in an outage.
            && !self.store.state().market.loads.has_live();
        if !may_doze {
            return Ok(());
        }
        let acts_on_loads = {
            let state = self.store.state();
            let standing = &state.market.orders(self.first_round).standing;
            let live = live_at(self.client.exchange_time(), standing);
            live.iter().any(|it| it.wins_left() > 0)
                || state.webhook.as_ref().is_some_and(|it| it.wishes.new_loads)
        };
        let wake_for = match acts_on_loads {
            true => WakeFor::Followed,
            false => WakeFor::Own,
        };
        self.client.doze(unread.round, wake_for).await;
        // The last round's results may not be out yet, and another device may have bid in it.
        let round = self.calendar().open.round.saturating_sub(1);
        if round > unread.round {
            self.follow_chain(round).await?;
            self.awaited.send_replace(Window { round, ..unread });
        }
        Ok(())
    }
}
