//! Hearing that an outage has moved a close. Each operator says so unasked, and we believe t + 1.

use bulkhead_primitives::{OperatorId, Time, Window};
use std::collections::BTreeMap;

/// Two rounds are open at a time, and a round has fewer than 256 stages.
const WINDOWS_MAX: usize = 512;

#[derive(Default)]
pub(crate) struct MovedCloses {
    /// What each operator last said.
    claims: BTreeMap<OperatorId, BTreeMap<Window, Time>>,
    believed: BTreeMap<Window, Time>,
}

impl MovedCloses {
    /// Gives the windows that we now believe to close later than we did.
    pub fn hear(
        &mut self,
        operator: OperatorId,
        closes: Vec<(Window, Time)>,
        witnesses: usize,
    ) -> Vec<(Window, Time)> {
        let claim: BTreeMap<Window, Time> = closes.into_iter().take(WINDOWS_MAX).collect();
        self.claims.insert(operator, claim.clone());

        let mut news = Vec::new();
        for (window, close) in claim {
            let agreeing = self.claims.values().filter(|other| other.get(&window) == Some(&close)).count();
            if agreeing >= witnesses && self.get(window) < Some(close) {
                self.believed.insert(window, close);
                news.push((window, close));
            }
        }
        news
    }

    pub fn get(&self, window: Window) -> Option<Time> {
        self.believed.get(&window).copied()
    }

    pub fn forget_before(&mut self, round: u64) {
        self.believed.retain(|window, _| window.round >= round);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_is_news_once_and_only_on_the_word_of_three() {
        let moved = vec![(Window::first(0), Time { unix_micros: 7 })];
        let mut closes = MovedCloses::default();
        let news = [0, 1, 1, 2, 3].map(|operator| closes.hear(OperatorId(operator), moved.clone(), 3).len());
        assert_eq!(news, [0, 0, 0, 1, 0]);
    }
}
