//! Signing in the rounds that were open when the party got its key: rule AC9 of `docs/protocol/governance.md`.

use crate::{Client, Error};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    later_key::LATER_KEYS_SINCE,
    sheet::Header,
};
use futures::{StreamExt, stream::FuturesUnordered};

/// Whether the operators take the sheets of a later key.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum LaterKeys {
    #[default]
    NotAsked,
    NotYet,
    Taken,
}

impl Client {
    /// The first round in which no former key of the party has a part. That is 0 if it has had none.
    pub fn first_round_of_key(&self) -> u64 {
        let former = self.0.welcome.former_keys.last();
        former.map_or(0, |it| it.until_round)
    }

    /// The first round in which we can sign, as far as is known. That is 0 from protocol 13 on.
    pub fn first_round_to_sign(&self) -> u64 {
        match *self.0.later_keys.lock() {
            LaterKeys::NotYet => self.first_round_of_key(),
            LaterKeys::NotAsked | LaterKeys::Taken => 0,
        }
    }

    /// Fails if the round was open when the party got our key, and the operators are still on protocol 12.
    pub async fn check_key_signs_in(&self, round: u64) -> Result<(), Error> {
        let first_round = self.first_round_of_key();
        if round >= first_round || *self.0.later_keys.lock() == LaterKeys::Taken {
            return Ok(());
        }
        let are_taken = self.are_later_keys_taken().await;
        let mut known = self.0.later_keys.lock();
        // An older worker would refuse the sheet for good, and it might count after the upgrade all the same.
        if !are_taken && *known != LaterKeys::Taken {
            *known = LaterKeys::NotYet;
            return Err(Error::KeyFromRound(first_round));
        }
        *known = LaterKeys::Taken;
        Ok(())
    }

    /// Whether a sheet of the party is under our key's pads.
    pub(crate) fn is_under_our_key(&self, header: &Header) -> bool {
        match header.later_key() {
            Some(key) => *key == self.0.key.public().to_bytes(),
            None => header.shard.window.round >= self.first_round_of_key(),
        }
    }

    async fn are_later_keys_taken(&self) -> bool {
        let committee = self.committee();
        let request = Request::protocol();
        let is_answer = |reply: &Reply| matches!(reply, Reply::Protocol(_));
        let asking = committee
            .operators()
            .map(|it| self.ask_by_hello(it, &request, is_answer));
        let mut answers = FuturesUnordered::from_iter(asking).take(committee.quorum());
        let mut raised = 0;
        while let Some(answer) = answers.next().await {
            raised += usize::from(matches!(
                answer.as_deref(),
                Some(Reply::Protocol(LATER_KEYS_SINCE..))
            ));
        }
        raised >= committee.one_honest()
    }
}
