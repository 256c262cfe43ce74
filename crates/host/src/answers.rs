//! Waiting for peers' answers on a mesh, where they arrive among all their other messages.

use crate::Latest;
use bulkhead_primitives::OperatorId;
use std::collections::BTreeMap;

/// A peer has one place, and only while its answer is awaited. So none can crowd out another's, or
/// make us keep what we have not asked for.
pub struct Answers<T>(Latest<BTreeMap<OperatorId, Option<T>>>);

/// A peer's place, which lasts until this is dropped.
pub struct Awaited<'a, T> {
    answers: &'a Answers<T>,
    peer: OperatorId,
}

impl<T> Default for Answers<T> {
    fn default() -> Self {
        Self(Latest::default())
    }
}

impl<T> Answers<T> {
    /// Call this before the question is sent. Only one task may wait for a peer at a time.
    pub fn expect(&self, peer: OperatorId) -> Awaited<'_, T> {
        self.0.update(|places| places.insert(peer, None));
        Awaited {
            answers: self,
            peer,
        }
    }

    pub fn awaits(&self, peer: OperatorId) -> bool {
        self.0
            .read(|places| matches!(places.get(&peer), Some(None)))
    }

    /// It replaces one that has not been taken.
    pub fn hear(&self, from: OperatorId, answer: T) {
        self.0
            .update(|places| places.get_mut(&from)?.replace(answer));
    }
}

impl<T> Awaited<'_, T> {
    /// It may be a late answer to an earlier question.
    pub async fn next(&self) -> T {
        self.next_if(|_| true).await
    }

    /// Skips the answers that do not fit our question.
    pub async fn next_if(&self, fits: impl Fn(&T) -> bool) -> T {
        let places = &self.answers.0;
        loop {
            places
                .until(|it| matches!(it.get(&self.peer), Some(Some(_))))
                .await;
            if let Some(answer) = places.update(|it| it.get_mut(&self.peer)?.take())
                && fits(&answer)
            {
                return answer;
            }
        }
    }
}

impl<T> Drop for Awaited<'_, T> {
    fn drop(&mut self) {
        self.answers.0.update(|places| places.remove(&self.peer));
    }
}
