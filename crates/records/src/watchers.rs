//! Reporting a shard's results to the gateways whose bidders wait for them.
//!
//! A report answers many watches, and spends no byte on one that the shard has nothing for.

use crate::{
    archive::Attested,
    askers::Subscriber,
    watch::{INTERESTS_MAX, Packed, ShardReport, Ticket, Watch},
};
use bulkhead_host::Host;
use bulkhead_primitives::Party;
use bulkhead_protocol::{bidder::Packing, results::SignedHead};
use parking_lot::Mutex;
use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

/// How many tasks share the reporting.
const REPORTING_TASKS_MAX: usize = 8;
/// A report leaves at this size, so that the first results travel while the last are encoded.
const REPORT_BYTES: u64 = 64 << 10;

/// Those who wait for one window of one shard.
#[derive(Clone, Default)]
pub struct Watchers(Vec<(Subscriber, Arc<Vec<Watch>>)>);

impl Watchers {
    /// A watch that comes again is kept once, and of a party's watches only the latest few are.
    pub fn add(&mut self, subscriber: &Subscriber, new: &[Watch]) {
        self.0.retain(|(known, _)| !known.is_gone());
        let known = self.0.iter().position(|(it, _)| it.is_same(&**subscriber));
        let index = known.unwrap_or_else(|| {
            self.0.push((subscriber.clone(), Arc::default()));
            self.0.len() - 1
        });
        let watches = &mut self.0[index].1;
        let is_known = |watch| watches.binary_search_by_key(&rank(watch), rank).is_ok();
        // This spares a repetition the pass over all of them.
        if !new.iter().all(is_known) {
            keep_latest(Arc::make_mut(watches), new);
        }
    }

    /// In the background, on several threads.
    pub fn report(self, host: &Host, attested: &Attested) {
        let tasks = host.parallelism().min(REPORTING_TASKS_MAX);
        let tasks_a_gateway = tasks.div_ceil(self.0.len().max(1));
        for (subscriber, watches) in self.0 {
            for task in 0..tasks_a_gateway.min(watches.len()) {
                let attested = attested.clone();
                let subscriber = subscriber.clone();
                let watches = watches.clone();
                let work = move || {
                    let share = watches.iter().skip(task).step_by(tasks_a_gateway);
                    let send = |report| subscriber.report(report);
                    report(&attested, share.collect(), |_, _| {}, send);
                };
                host.compute(work).detach();
            }
        }
    }

    pub fn certify(&self, head: &SignedHead) {
        for (subscriber, _) in &self.0 {
            subscriber.certify(head.clone());
        }
    }
}

/// The watches that are answered in reports that have not left yet.
///
/// A long excerpt is sent only once. If the answer to a repetition overtook it, the gateway would
/// end the watch and drop the excerpt. Its bidder would then wait for senders that may be cheaters.
#[derive(Default)]
pub struct Drafting(Mutex<BTreeSet<(Party, Ticket)>>);

impl Drafting {
    /// False if another report is about to answer this watch.
    fn claim(&self, watch: &Watch) -> bool {
        self.0.lock().insert((watch.party, watch.ticket))
    }

    fn release(&self, watches: &[&Watch]) {
        let mut claimed = self.0.lock();
        for watch in watches {
            claimed.remove(&(watch.party, watch.ticket));
        }
    }
}

fn rank(watch: &Watch) -> (Party, Reverse<Ticket>) {
    (watch.party, Reverse(watch.ticket))
}

fn keep_latest(watches: &mut Vec<Watch>, new: &[Watch]) {
    watches.extend_from_slice(new);
    watches.sort_by_key(rank);
    watches.dedup_by_key(|watch| watch.ticket);
    let mut party = None;
    let mut count = 0;
    watches.retain(|watch| {
        if party.replace(watch.party) != Some(watch.party) {
            count = 0;
        }
        count += 1;
        count <= INTERESTS_MAX
    });
}

/// Answers watches that come after the results. A party can repeat those at will, so it pays.
pub fn report_now(attested: &Attested, subscriber: &Subscriber, mut watches: Vec<Watch>) {
    let deployment = attested.attestation.cleared.shard.window.deployment;
    let account = |watch: &Watch| subscriber.account(deployment, watch.party);
    watches.retain(|watch| account(watch).debt().is_zero());
    let charge = |watch: &Watch, bytes| account(watch).charge(bytes);
    let send = |report| subscriber.report(report);
    report(attested, watches.iter().collect(), charge, send);
}

fn report(
    attested: &Attested,
    mut watches: Vec<&Watch>,
    charge: impl Fn(&Watch, usize),
    send: impl Fn(ShardReport),
) {
    let attestation = &attested.attestation;
    let empty = || ShardReport {
        index: attestation.cleared.shard.index,
        head: attestation.head.clone(),
        answered: Vec::new(),
        parts: Vec::new(),
    };
    watches.sort_unstable_by_key(|watch| watch.ticket);
    let index = &attested.result_index;
    let mut report = empty();
    let mut answered = Vec::new();
    let mut size_bytes = 0;
    for watch in watches {
        if watch.packing == Packing::Excerpts {
            if !index.drafting.claim(watch) {
                continue;
            }
            answered.push(watch);
        }
        match report.answered.last_mut() {
            Some(run) if run.end == watch.ticket => run.end += 1,
            _ => report.answered.push(watch.ticket..watch.ticket + 1),
        }
        if let Some((part, work_bytes)) = pack(attested, watch) {
            charge(watch, work_bytes);
            size_bytes += part.size_bytes();
            report.parts.push((watch.ticket, part));
        }
        if size_bytes >= REPORT_BYTES {
            let full = std::mem::replace(&mut report, empty());
            send(full);
            index.drafting.release(&answered);
            answered.clear();
            size_bytes = 0;
        }
    }
    if !report.answered.is_empty() {
        send(report);
        index.drafting.release(&answered);
    }
}

/// What the shard has for a watch, and what that has cost.
fn pack(attested: &Attested, watch: &Watch) -> Option<(Packed, usize)> {
    let index = &attested.result_index;
    match watch.packing {
        Packing::Extracts => {
            let shard = attested.attestation.cleared.shard;
            let (extract, cut_bytes) = index.extract(shard, watch.party, &watch.also)?;
            Some((Packed::Extract(extract), cut_bytes))
        }
        Packing::Excerpts => {
            let part = index.part(&attested.attestation, watch.party, &watch.also)?;
            let size_bytes = part.size_bytes() as usize;
            Some((Packed::Excerpt(part), size_bytes))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::results::ResultIndex;
    use bulkhead_primitives::golden::sample;
    use bulkhead_protocol::{bidder::Interest, results::Attestation};

    /// On a real machine another thread takes the repetition, while this one encodes the excerpt.
    #[test]
    fn the_answer_to_a_repetition_never_overtakes_the_report_with_the_excerpt() {
        let mut attestation = sample::<Attestation>();
        attestation.cleared.shard.index = 0;
        let attested = Attested {
            result_index: Arc::new(ResultIndex::of_one_long_result()),
            attestation,
        };
        let watch = Watch {
            ticket: 1,
            party: Party { number: 0, role: 0 },
            also: Interest::All,
            packing: Packing::Excerpts,
        };
        let has_excerpt = Mutex::new(Vec::new());
        let send = |report: ShardReport| {
            has_excerpt.lock().push(report.parts[0].1.has_excerpt());
        };
        let repeat = || report(&attested, vec![&watch], |_, _| {}, send);
        report(&attested, vec![&watch], |_, _| repeat(), send);
        assert_eq!(*has_excerpt.lock(), [true]);
        repeat();
        assert_eq!(*has_excerpt.lock(), [true, false]);
    }

    #[test]
    fn a_repeated_watch_is_answered_only_after_its_first_report_has_left() {
        let watch = |ticket| Watch {
            ticket,
            party: Party { number: 7, role: 0 },
            also: Interest::All,
            packing: Packing::Excerpts,
        };
        let drafting = Drafting::default();
        assert!(drafting.claim(&watch(1)));
        assert!(!drafting.claim(&watch(1)));
        // The party's other watch has a report of its own.
        assert!(drafting.claim(&watch(2)));
        drafting.release(&[&watch(1)]);
        assert!(drafting.claim(&watch(1)));
    }

    #[test]
    fn a_party_that_keeps_asking_pushes_out_only_its_own_watches() {
        let watch = |ticket, number| Watch {
            ticket,
            party: Party { number, role: 0 },
            also: Interest::All,
            packing: Packing::Excerpts,
        };
        let mut watches = Vec::new();
        for ticket in 1..=100 {
            keep_latest(&mut watches, &[watch(0, 8), watch(ticket, 7)]);
            keep_latest(&mut watches, &[watch(ticket, 7)]);
        }
        let tickets: Vec<_> = watches.iter().map(|watch| watch.ticket).collect();
        assert_eq!(tickets, [100, 99, 98, 97, 0]);
    }
}
