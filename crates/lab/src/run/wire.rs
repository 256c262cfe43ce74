//! One process's way out to the network, of a fixed rate, which its links share as TCP flows would.
//! No I/O.
//!
//! The model is generalised processor sharing (Parekh and Gallager, 1993): at every moment, each
//! link that has bytes to send gets an equal part of the rate. A small frame therefore waits for
//! its own link's bytes alone.

use bulkhead_primitives::Time;
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

pub type LinkId = u64;

/// A place in the stream of a link that had never been idle, in bytes. It is the model's virtual
/// time.
type Mark = u64;

#[derive(Default)]
pub struct Wire {
    /// How far the model has been run, in seconds since `epoch`.
    elapsed_s: f64,
    epoch: Option<Time>,
    /// The mark that every busy link has reached.
    progress: f64,
    /// For each busy link, the mark of its last byte.
    busy: BTreeMap<LinkId, Mark>,
    waiting: BTreeMap<(Mark, LinkId), Arc<OnceLock<Time>>>,
}

/// Some bytes that have been put on the wire.
#[derive(Clone)]
pub struct Passage {
    end: Mark,
    departure: Arc<OnceLock<Time>>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Departure {
    /// The last byte left then.
    At(Time),
    /// It depends on what other links send meanwhile.
    NotBefore(Time),
}

impl Wire {
    /// Queues bytes behind those of the same link.
    pub fn send(&mut self, now: Time, bytes_a_second: f64, link: LinkId, bytes: usize) -> Passage {
        self.advance(now, bytes_a_second);
        let end = self
            .busy
            .entry(link)
            .or_insert(self.progress.ceil() as Mark);
        *end += bytes.max(1) as Mark;
        let passage = Passage {
            end: *end,
            departure: Arc::default(),
        };
        self.waiting
            .insert((passage.end, link), passage.departure.clone());
        passage
    }

    /// The answer does not depend on how late it is asked for, so coarse timers cost no bandwidth.
    pub fn departure(&mut self, now: Time, bytes_a_second: f64, passage: &Passage) -> Departure {
        self.advance(now, bytes_a_second);
        if let Some(time) = passage.departure.get() {
            return Departure::At(*time);
        }
        let alone_s = (passage.end as f64 - self.progress) / bytes_a_second;
        Departure::NotBefore(now + Duration::from_secs_f64(alone_s.max(1e-6)))
    }

    /// How many of a link's bytes have yet to leave.
    pub fn backlog(&mut self, now: Time, bytes_a_second: f64, link: LinkId) -> f64 {
        self.advance(now, bytes_a_second);
        self.busy
            .get(&link)
            .map_or(0.0, |end| *end as f64 - self.progress)
    }

    fn advance(&mut self, now: Time, bytes_a_second: f64) {
        let epoch = *self.epoch.get_or_insert(now);
        let now_s = now.since(epoch).as_secs_f64().max(self.elapsed_s);
        while let Some(next) = self.waiting.first_entry() {
            let (end, link) = *next.key();
            let share = bytes_a_second / self.busy.len() as f64;
            let done_s = self.elapsed_s + (end as f64 - self.progress).max(0.0) / share;
            if done_s > now_s {
                self.progress += (now_s - self.elapsed_s) * share;
                break;
            }
            next.remove()
                .get_or_init(|| epoch + Duration::from_secs_f64(done_s));
            self.progress = end as f64;
            self.elapsed_s = done_s;
            if self.busy.get(&link) == Some(&end) {
                self.busy.remove(&link);
            }
        }
        self.elapsed_s = now_s;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f64 = 1024.0;

    fn at(seconds: u64) -> Time {
        Time::default() + Duration::from_secs(seconds)
    }

    #[test]
    fn a_small_frame_does_not_wait_behind_the_bulk_of_another_link() {
        let mut wire = Wire::default();
        let bulk = wire.send(at(0), RATE, 0, 100 * 1024);
        let behind_it = wire.send(at(0), RATE, 0, 1024);
        let small = wire.send(at(10), RATE, 1, 1024);
        assert_eq!(
            wire.departure(at(11), RATE, &small),
            Departure::NotBefore(at(11) + Duration::from_millis(500))
        );
        assert_eq!(wire.departure(at(500), RATE, &small), Departure::At(at(12)));
        assert_eq!(wire.departure(at(500), RATE, &bulk), Departure::At(at(101)));
        assert_eq!(
            wire.departure(at(500), RATE, &behind_it),
            Departure::At(at(102))
        );
    }

    #[test]
    fn links_together_get_the_rate_and_an_idle_wire_saves_none_up() {
        let mut wire = Wire::default();
        wire.send(at(0), RATE, 0, 1024);
        let passages: Vec<_> = (0..4)
            .map(|link| wire.send(at(50), RATE, link, 1024))
            .collect();
        for passage in passages {
            assert_eq!(
                wire.departure(at(99), RATE, &passage),
                Departure::At(at(54))
            );
        }
    }
}
