//! What a gateway's bidders are waiting for, and what the shards have said of it so far. There is
//! no I/O here.
//!
//! A bidder's answer leaves when every shard has reported. It does not depend on that: once the
//! reports have paused, it leaves without the shards that are silent, and says which they are. So a
//! dead worker costs its operator's bidders one pause, and only its own shard's results.

use crate::{
    precedence::Claim,
    wire::{Packed, ShardReport, Ticket, Watch},
};
use bulkhead_primitives::{DeploymentId, Digest, Instant, Party, Window};
use bulkhead_protocol::{
    bidder::{Answer, Interest, Packing, Reply},
    page::PAGE_BYTES,
    results::SignedHead,
};
use bulkhead_records::watch::INTERESTS_MAX;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// How many watches one party may have over all windows. This also ends the watches that a dead shard never completes.
const WATCHES_MAX: usize = 32;

/// Replies that are due, each with its bidder.
pub type Replies = Vec<(DeploymentId, Party, Reply)>;

#[derive(Default)]
pub struct Watches {
    next_ticket: Ticket,
    pending: BTreeMap<Ticket, Pending>,
    /// Oldest first.
    by_party: BTreeMap<(DeploymentId, Party), Vec<Ticket>>,
    /// Those that the shards have yet to be told of.
    unsent: BTreeMap<Window, BTreeSet<Ticket>>,
    /// The shard that the next [spot checks](Pending::is_spot_check) go to, before it is reduced.
    turn: usize,
    /// Those with reports that their bidder has yet to be told of.
    holding: BTreeSet<Ticket>,
}

/// What has become of one shard's report on one watch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Awaited,
    Held,
    Told,
}

struct Pending {
    window: Window,
    party: Party,
    /// Names what the bidder asked for, which `also` may go beyond.
    question: Digest,
    also: Interest,
    packing: Packing,
    /// The head that the reports so far were made under.
    head: Option<Arc<SignedHead>>,
    /// By shard.
    progress: Vec<Progress>,
    /// How many shards are [`Progress::Awaited`].
    awaited: usize,
    /// By rising shard.
    parts: Vec<(u16, Packed)>,
    held_bytes: u64,
    /// When the latest of the reports that are held came, if any are.
    last_report: Option<Instant>,
    /// Whether the shards have been told of it before.
    was_sent: bool,
    /// Held until its first answer.
    claim: Option<Claim>,
}

/// What a bidder asks for.
pub struct Wish {
    /// Names what it asked for, which `also` may go beyond.
    pub question: Digest,
    pub also: Interest,
    pub packing: Packing,
}

impl Watches {
    /// Takes a bidder's request, or its repetition.
    pub fn add(&mut self, window: Window, party: Party, wish: Wish, shards: u16, claim: Claim) {
        let Wish {
            question,
            also,
            packing,
        } = wish;
        let own = self.by_party.entry((window.deployment, party)).or_default();
        let mut same_window = own.clone();
        same_window.retain(|ticket| self.pending[ticket].window == window);
        let is_same = |ticket: &&Ticket| {
            let pending = &self.pending[*ticket];
            pending.question == question && pending.packing == packing
        };
        if let Some(&ticket) = same_window.iter().find(is_same) {
            // What we have told it may have been lost. If more is about to leave, it is only early.
            if !self.holding.contains(&ticket)
                && let Some(pending) = self.pending.get_mut(&ticket)
            {
                pending.start_over();
            }
            self.unsent.entry(window).or_default().insert(ticket);
            return;
        }

        let ticket = self.next_ticket;
        self.next_ticket += 1;
        own.push(ticket);
        if same_window.len() == INTERESTS_MAX {
            self.remove(same_window[0]);
        } else if own.len() > WATCHES_MAX {
            let oldest = own[0];
            self.remove(oldest);
        }
        let pending = Pending {
            window,
            party,
            question,
            also,
            packing,
            head: None,
            progress: vec![Progress::Awaited; shards.into()],
            awaited: shards.into(),
            parts: Vec::new(),
            held_bytes: 0,
            last_report: None,
            was_sent: false,
            claim: Some(claim),
        };
        self.pending.insert(ticket, pending);
        self.unsent.entry(window).or_default().insert(ticket);
    }

    /// The windows with watches that the shards have yet to be told of.
    pub fn unsent_windows(&self) -> impl Iterator<Item = Window> {
        self.unsent.keys().copied()
    }

    /// Ends the window's unsent watches whose parties have left. A shard sends a long excerpt only
    /// once, so it must not go to a gateway that the bidder has moved away from.
    pub fn drop_departed(&mut self, window: Window, has_left: impl Fn(Party) -> bool) {
        for ticket in self.unsent.get(&window).cloned().unwrap_or_default() {
            if has_left(self.pending[&ticket].party) {
                self.remove(ticket);
            }
        }
    }

    /// What each shard, by its index, is to be told of a window's watches.
    pub fn take_unsent(
        &mut self,
        window: Window,
        shards: u16,
        shard_of: impl Fn(u32) -> Option<u16>,
    ) -> Vec<Vec<Watch>> {
        let mut by_shard = vec![Vec::<Watch>::new(); shards.into()];
        self.turn += 1;
        let checked = self.turn % by_shard.len();
        for ticket in self.unsent.remove(&window).unwrap_or_default() {
            let Some(pending) = self.pending.get_mut(&ticket) else {
                continue;
            };
            // It may have come before our ledger knew how many shards its round has.
            if pending.progress.len() != by_shard.len() {
                pending.progress = vec![Progress::Awaited; shards.into()];
                pending.awaited = shards.into();
            }
            let is_spot_check = pending.is_spot_check();
            pending.was_sent = true;
            let (also, named) = match &pending.also {
                Interest::These(named) => (Interest::These(Vec::new()), named.as_slice()),
                also => (also.clone(), [].as_slice()),
            };
            let is_asked = |index: usize| {
                pending.progress[index] == Progress::Awaited && (!is_spot_check || index == checked)
            };
            for (index, watches) in by_shard.iter_mut().enumerate() {
                if is_asked(index) {
                    watches.push(Watch {
                        ticket,
                        party: pending.party,
                        also: also.clone(),
                        packing: pending.packing,
                    });
                }
            }
            for &auction in named {
                let possible = shard_of(auction).map_or(0..shards, |index| index..index + 1);
                for index in possible.map(usize::from) {
                    if is_asked(index)
                        && let Some(watch) = by_shard[index].last_mut()
                        && let Interest::These(own) = &mut watch.also
                    {
                        own.push(auction);
                    }
                }
            }
        }
        by_shard
    }

    pub fn hear(&mut self, report: ShardReport, now: Instant) -> Replies {
        let head = Arc::new(report.head);
        let mut parts = report.parts.into_iter().peekable();
        let mut ready = Vec::new();
        for run in report.answered {
            for (&ticket, pending) in self.pending.range_mut(run) {
                // Some of the watches may have ended meanwhile.
                while parts.next_if(|(owner, _)| *owner < ticket).is_some() {}
                let part = parts.next_if(|(owner, _)| *owner == ticket);
                if !pending.hold(report.index, &head, part.map(|(_, part)| part)) {
                    continue;
                }
                if pending.last_report.replace(now).is_none() {
                    self.holding.insert(ticket);
                }
                if pending.awaited == 0 || pending.held_bytes > PAGE_BYTES {
                    ready.push(ticket);
                }
            }
        }
        self.tell(ready)
    }

    /// Passes on a window's certificate to those who have had only our own signature. A bidder may
    /// hear fewer than five of us, or cheaters may have signed only here.
    pub fn certify(&mut self, head: SignedHead) -> Replies {
        let head = Arc::new(head);
        let mut replies = Replies::new();
        let mut complete = Vec::new();
        for (&ticket, pending) in &mut self.pending {
            let has_it = pending.head.as_ref().is_some_and(|it| it.claims_quorum());
            if pending.window != head.statement.window || has_it || !pending.wants_certificate() {
                continue;
            }
            // Also where nothing has been reported: the certificate may overtake the reports.
            pending.adopt(&head);
            if self.holding.contains(&ticket) {
                // The certificate leaves with what is held.
                continue;
            }
            let certified = Reply::Certified(Box::new(SignedHead::clone(&head)));
            replies.push((pending.window.deployment, pending.party, certified));
            if pending.awaited == 0 {
                complete.push(ticket);
            }
        }
        for ticket in complete {
            self.remove(ticket);
        }
        replies
    }

    /// Since when the reports on some watch have paused, if any are held.
    pub fn paused_since(&self) -> Option<Instant> {
        let last_report = |ticket| self.pending[ticket].last_report;
        self.holding.iter().filter_map(last_report).min()
    }

    /// How many auctions the window has whose reports are held.
    pub fn held_auctions(&self) -> u32 {
        let head = self
            .holding
            .first()
            .and_then(|it| self.pending[it].head.as_ref());
        head.map_or(0, |head| head.statement.auctions)
    }

    /// Stops waiting for further shards, where none has reported after `moment`.
    pub fn release(&mut self, moment: Instant) -> Replies {
        let is_due = |ticket: &Ticket| self.pending[ticket].last_report <= Some(moment);
        let due = self.holding.iter().copied().filter(is_due).collect();
        self.tell(due)
    }

    fn tell(&mut self, tickets: Vec<Ticket>) -> Replies {
        let mut replies = Replies::new();
        for ticket in tickets {
            self.holding.remove(&ticket);
            let Some(pending) = self.pending.get_mut(&ticket) else {
                continue;
            };
            let Some(reply) = pending.take_reply() else {
                continue;
            };
            let has_certificate = pending.head.as_ref().is_some_and(|it| it.claims_quorum());
            let is_over = pending.awaited == 0 && (has_certificate || !pending.wants_certificate());
            replies.push((pending.window.deployment, pending.party, reply));
            if is_over {
                self.remove(ticket);
            }
        }
        replies
    }

    fn remove(&mut self, ticket: Ticket) {
        let Some(Pending { window, party, .. }) = self.pending.remove(&ticket) else {
            return;
        };
        self.holding.remove(&ticket);
        if let Some(own) = self.by_party.get_mut(&(window.deployment, party)) {
            own.retain(|other| *other != ticket);
        }
        if let Some(unsent) = self.unsent.get_mut(&window) {
            unsent.remove(&ticket);
            if unsent.is_empty() {
                self.unsent.remove(&window);
            }
        }
    }
}

impl Pending {
    /// Bidders repeat their watches every second while the shards compute. Until some shard has
    /// reported, a repetition therefore goes to one only, each in turn. If they have all lost the
    /// watch, that one's report shows it, and the next repetition goes to all.
    fn is_spot_check(&self) -> bool {
        self.was_sent && self.head.is_none()
    }

    /// Whoever has extracts from a quorum has their signatures too.
    fn wants_certificate(&self) -> bool {
        self.packing == Packing::Excerpts
    }

    fn start_over(&mut self) {
        self.progress.fill(Progress::Awaited);
        self.awaited = self.progress.len();
        self.parts.clear();
        self.held_bytes = 0;
    }

    fn adopt(&mut self, head: &Arc<SignedHead>) {
        let earlier = self.head.replace(head.clone());
        // Our operator has signed a second head (rule H2), and the first counts for nothing.
        if earlier.is_some_and(|earlier| earlier.statement != head.statement) {
            self.start_over();
        }
    }

    /// False if the report brings nothing new.
    fn hold(&mut self, index: u16, head: &Arc<SignedHead>, part: Option<Packed>) -> bool {
        let own = self.head.as_ref();
        let is_certified = own.is_some_and(|own| own.claims_quorum());
        if own.is_none_or(|own| own.statement != head.statement) {
            if is_certified {
                return false;
            }
            self.adopt(head);
        }
        let Some(progress) = self.progress.get_mut(usize::from(index)) else {
            return false;
        };
        // A long excerpt is sent only once, and the answer to a repetition may have overtaken it.
        let has_excerpt = part.as_ref().is_some_and(Packed::has_excerpt);
        if *progress == Progress::Awaited {
            self.awaited -= 1;
        } else if !has_excerpt {
            return false;
        }
        *progress = Progress::Held;
        if !is_certified && head.claims_quorum() {
            self.adopt(head);
        }
        if let Some(part) = part {
            self.held_bytes += part.size_bytes();
            match self.parts.binary_search_by_key(&index, |(it, _)| *it) {
                Ok(place) => self.parts[place].1 = part,
                Err(place) => self.parts.insert(place, (index, part)),
            }
        }
        true
    }

    fn take_reply(&mut self) -> Option<Reply> {
        Some(match self.packing {
            Packing::Extracts => Reply::Extracts(self.take_answer(|part| match part {
                Packed::Extract(extract) => Some(extract),
                Packed::Excerpt(_) => None,
            })?),
            Packing::Excerpts => Reply::Results(self.take_answer(|part| match part {
                Packed::Excerpt(part) => Some(part),
                Packed::Extract(_) => None,
            })?),
        })
    }

    fn take_answer<P>(&mut self, unpack: fn(Packed) -> Option<P>) -> Option<Box<Answer<P>>> {
        let head = SignedHead::clone(self.head.as_ref()?);
        let mut absent = Vec::new();
        for (index, progress) in (0..).zip(&mut self.progress) {
            if *progress == Progress::Held {
                *progress = Progress::Told;
            } else {
                absent.push(index);
            }
        }
        self.held_bytes = 0;
        self.last_report = None;
        self.claim = None;
        let parts = std::mem::take(&mut self.parts).into_iter();
        let parts = parts.map(|(index, part)| Some((index, unpack(part)?)));
        Some(Box::new(Answer {
            question: self.question,
            head,
            absent,
            parts: parts.collect::<Option<_>>()?,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::precedence::Precedence;
    use bulkhead_primitives::{OperatorId, Signature};
    use bulkhead_protocol::{bidder::Part, extract::Extract, results::Head};
    use bytes::Bytes;
    use std::time::Duration;

    const WINDOW: Window = Window {
        deployment: 0,
        round: 0,
        stage: 0,
    };
    const SHARDS: u16 = 3;
    const NOW: Instant = Instant::LONG_AGO;

    impl Watches {
        fn ask(&mut self, window: Window, party: Party, also: Interest) {
            self.ask_for(window, party, also, Packing::Excerpts);
        }

        fn ask_for(&mut self, window: Window, party: Party, also: Interest, packing: Packing) {
            let wish = Wish {
                question: also.name(),
                also,
                packing,
            };
            self.add(
                window,
                party,
                wish,
                SHARDS,
                Precedence::default().claim(window),
            );
        }
    }

    fn party(number: u32) -> Party {
        Party { number, role: 0 }
    }

    fn head(auctions: u32, signers: u8) -> SignedHead {
        let sign = |signer| (OperatorId(signer), Signature([0; 64]));
        SignedHead {
            statement: Head {
                window: WINDOW,
                previous: Digest::ZERO,
                auctions,
                shards: Digest::ZERO,
                branch: None,
            },
            signatures: (0..signers).map(sign).collect(),
        }
    }

    /// Parties 0 and 1 watch, under tickets 0 and 1.
    fn two_watchers() -> Watches {
        let mut watches = Watches::default();
        for number in 0..2 {
            watches.ask(WINDOW, party(number), Interest::NamingMe);
        }
        watches.take_unsent(WINDOW, SHARDS, |_| Some(0));
        watches
    }

    /// Answers both, and has something for party 1 only.
    fn report(index: u16, head: SignedHead, excerpt_bytes: Option<usize>) -> ShardReport {
        let part = Part {
            contents: vec![(index.into(), 1)],
            excerpt: excerpt_bytes.map(|length| Bytes::from(vec![0; length])),
        };
        ShardReport {
            index,
            head,
            answered: vec![0..1, 1..2],
            parts: vec![(1, Packed::Excerpt(part))],
        }
    }

    /// Each answer's party, its signatures, its absent shards, and the shards of its parts.
    fn summary(replies: Replies) -> Vec<(u32, usize, Vec<u16>, Vec<u16>)> {
        let mut summary = Vec::new();
        for (_, party, reply) in replies {
            if let Reply::Results(answer) = reply {
                let parts = answer.parts.iter().map(|(index, _)| *index).collect();
                let signatures = answer.head.signatures.len();
                summary.push((party.number, signatures, answer.absent, parts));
            }
        }
        summary
    }

    #[test]
    fn one_answer_leaves_with_the_last_report_and_the_certificate_ends_the_watch() {
        let mut watches = two_watchers();
        for index in [2, 0, 0] {
            assert!(
                watches
                    .hear(report(index, head(3, 1), None), NOW)
                    .is_empty()
            );
        }
        assert_eq!(
            summary(watches.hear(report(1, head(3, 1), None), NOW)),
            [(0, 1, vec![], vec![]), (1, 1, vec![], vec![0, 1, 2])]
        );
        assert_eq!(watches.paused_since(), None);
        assert_eq!(watches.certify(head(3, 5)).len(), 2);
        assert!(watches.certify(head(3, 5)).is_empty());
        assert!(watches.pending.is_empty());
    }

    #[test]
    fn a_watcher_of_extracts_is_sent_one_frame_and_no_certificate_after_it() {
        let mut watches = Watches::default();
        watches.ask_for(WINDOW, party(0), Interest::NamingMe, Packing::Extracts);
        let mut replies = Replies::new();
        for index in [2, 0, 1] {
            let report = ShardReport {
                parts: vec![(0, Packed::Extract(Extract::TooLong))],
                ..report(index, head(3, 1), None)
            };
            replies.extend(watches.hear(report, NOW));
            replies.extend(watches.certify(head(3, 5)));
        }
        let [(_, _, Reply::Extracts(answer))] = &replies[..] else {
            panic!("there are {} replies", replies.len());
        };
        assert_eq!(answer.parts, [0, 1, 2].map(|it| (it, Extract::TooLong)));
        assert!(watches.pending.is_empty());
    }

    #[test]
    fn a_silent_shard_is_named_as_absent_and_may_still_follow() {
        let mut watches = two_watchers();
        let later = NOW + Duration::from_millis(5);
        watches.hear(report(0, head(3, 1), None), NOW);
        watches.hear(report(2, head(3, 1), None), later);
        assert!(watches.release(NOW).is_empty());
        assert_eq!(
            summary(watches.release(later)),
            [(0, 1, vec![1], vec![]), (1, 1, vec![1], vec![0, 2])]
        );
        assert_eq!(
            summary(watches.hear(report(1, head(3, 5), None), later)),
            [(0, 5, vec![0, 2], vec![]), (1, 5, vec![0, 2], vec![1])]
        );
    }

    #[test]
    fn a_certificate_that_overtakes_the_reports_is_not_lost() {
        let mut watches = two_watchers();
        watches.certify(head(3, 5));
        watches.hear(report(0, head(3, 1), None), NOW);
        assert_eq!(summary(watches.release(NOW))[0].1, 5);
    }

    #[test]
    fn reports_under_two_heads_never_share_an_answer() {
        let mut watches = two_watchers();
        watches.hear(report(0, head(3, 1), None), NOW);
        watches.hear(report(1, head(4, 5), None), NOW);
        watches.hear(report(2, head(3, 1), None), NOW);
        assert_eq!(
            summary(watches.release(NOW))[1],
            (1, 5, vec![0, 2], vec![1])
        );
    }

    #[test]
    fn a_repetition_asks_all_shards_again_unless_an_answer_is_about_to_leave() {
        let mut watches = two_watchers();
        let repeat = |watches: &mut Watches| {
            watches.ask(WINDOW, party(1), Interest::NamingMe);
            let by_shard = watches.take_unsent(WINDOW, SHARDS, |_| Some(0));
            by_shard.iter().map(Vec::len).collect::<Vec<_>>()
        };
        watches.hear(report(0, head(3, 1), None), NOW);
        assert_eq!(repeat(&mut watches), [0, 1, 1]);
        watches.release(NOW);
        assert_eq!(repeat(&mut watches), [1, 1, 1]);
    }

    #[test]
    fn while_the_shards_compute_a_repetition_goes_to_one_of_them_in_turn() {
        let mut watches = two_watchers();
        let repeat = |_| {
            watches.ask(WINDOW, party(1), Interest::NamingMe);
            let by_shard = watches.take_unsent(WINDOW, SHARDS, |_| Some(0));
            by_shard.iter().map(Vec::len).collect::<Vec<_>>()
        };
        assert_eq!([(); 3].map(repeat), [[0, 0, 1], [1, 0, 0], [0, 1, 0]]);
    }

    #[test]
    fn each_shard_is_asked_for_its_own_auctions_only() {
        let mut watches = Watches::default();
        watches.ask(WINDOW, party(0), Interest::These(vec![0, 2, 3]));
        let by_shard = watches.take_unsent(WINDOW, SHARDS, |auction| Some((auction % 3) as u16));
        let asked: Vec<_> = by_shard.iter().map(|it| it[0].also.clone()).collect();
        assert_eq!(asked, [vec![0, 3], vec![], vec![2]].map(Interest::These));
    }

    #[test]
    fn a_large_part_is_not_held() {
        let mut watches = two_watchers();
        let large = report(0, head(3, 1), Some(PAGE_BYTES as usize));
        assert_eq!(
            summary(watches.hear(large, NOW)),
            [(1, 1, vec![1, 2], vec![0])]
        );
    }

    #[test]
    fn a_greedy_party_pushes_out_only_its_own_watches() {
        let mut watches = two_watchers();
        for auction in 0..1000 {
            watches.ask(WINDOW, party(1), Interest::These(vec![auction]));
        }
        assert_eq!(watches.pending.len(), 1 + INTERESTS_MAX);
        for round in 0..1000 {
            watches.ask(Window { round, ..WINDOW }, party(1), Interest::All);
        }
        assert_eq!(watches.pending.len(), 1 + WATCHES_MAX);
        assert_eq!(watches.unsent.len(), WATCHES_MAX);
        assert_eq!(watches.pending[&0].party, party(0));
    }
}
