//! Counting the operators that give the same extract. There is no I/O here.

use bulkhead_primitives::{Committee, Instant, OperatorId};
use bulkhead_protocol::{bidder::Answer, extract::Extract, page, results::Head, timing};
use bytes::Bytes;
use std::{collections::BTreeSet, time::Duration};

pub(super) struct Tally {
    committee: Committee,
    shards: u16,
    /// How many [spreads](timing::delivery_spread) this bidder waits beyond its patience.
    pub spreads: f64,
    /// At most one for each operator, in the order of their first answers.
    speakers: Vec<Speaker>,
    /// With the moment at which we learnt of it.
    certified: Option<(Head, Instant)>,
}

struct Speaker {
    operator: OperatorId,
    /// That of its first answer. What it says under another counts for nothing.
    head: Head,
    since: Instant,
    /// By shard, its first word.
    words: Vec<Option<Word>>,
}

#[derive(Clone)]
struct Word {
    name: Extract,
    bytes: Option<Bytes>,
}

/// An extract that a quorum have given.
pub(super) struct Agreed {
    pub sender: OperatorId,
    pub bytes: Bytes,
}

impl Tally {
    pub fn new(committee: Committee, shards: u16) -> Self {
        Self {
            committee,
            shards,
            spreads: 1.0,
            speakers: Vec::new(),
            certified: None,
        }
    }

    pub fn speakers(&self) -> impl Iterator<Item = OperatorId> {
        self.speakers.iter().map(|speaker| speaker.operator)
    }

    pub fn has_heard(&self, operator: OperatorId) -> bool {
        self.speakers().any(|speaker| speaker == operator)
    }

    /// Each operator with each shard that it has not spoken for.
    pub fn unheard(&self) -> BTreeSet<(OperatorId, u16)> {
        let mut unheard = BTreeSet::new();
        for operator in self.committee.operators() {
            let speaker = self.speakers.iter().find(|it| it.operator == operator);
            for index in 0..self.shards {
                if speaker.is_none_or(|it| it.words[usize::from(index)].is_none()) {
                    unheard.insert((operator, index));
                }
            }
        }
        unheard
    }

    pub fn hear(&mut self, operator: OperatorId, answer: Answer<Extract>, now: Instant) {
        // An operator counts once, however many answers it sends on however many links.
        let known = self.speakers().position(|speaker| speaker == operator);
        let place = known.unwrap_or(self.speakers.len());
        if known.is_none() {
            self.speakers.push(Speaker {
                operator,
                head: answer.head.statement.clone(),
                since: now,
                words: vec![None; self.shards.into()],
            });
        }
        let speaker = &mut self.speakers[place];
        if speaker.head != answer.head.statement {
            return;
        }
        let nothing = Extract::Whole(Bytes::new());
        for (index, word) in (0..).zip(&mut speaker.words) {
            // An operator with a dead worker does not say that the shard has nothing for us.
            let is_absent = answer.absent.binary_search(&index).is_ok();
            if word.is_some() || is_absent {
                continue;
            }
            let part = answer.parts.binary_search_by_key(&index, |(it, _)| *it);
            let extract = part.map_or(&nothing, |part| &answer.parts[part].1);
            *word = Some(Word::of(extract, self.shards));
        }
    }

    pub fn certify(&mut self, head: Head, now: Instant) {
        self.certified.get_or_insert((head, now));
    }

    /// Every shard's extract, once none is in doubt.
    pub fn agreed(&self) -> Option<Vec<Agreed>> {
        let (head, _) = self.certified.as_ref()?;
        let shards = 0..usize::from(self.shards);
        shards.map(|shard| self.agreed_in(head, shard)).collect()
    }

    fn agreed_in(&self, head: &Head, shard: usize) -> Option<Agreed> {
        for (sender, word) in self.words(head, shard) {
            let Some(bytes) = &word.bytes else {
                continue;
            };
            // Fewer operators cannot certify a false head, and so must not pass off false results.
            if self.supporters(head, shard, word) >= self.committee.quorum() {
                let bytes = bytes.clone();
                return Some(Agreed { sender, bytes });
            }
        }
        None
    }

    /// When to ask for proofs. That is never, until an honest operator is known to have results.
    pub fn deadline(
        &self,
        patience: Duration,
        reachable: impl FnOnce() -> Vec<OperatorId>,
    ) -> Instant {
        let Some((head, since)) = self.honest_head() else {
            return Instant::NEVER;
        };
        let mut awaited = reachable();
        awaited.retain(|operator| !self.has_heard(*operator));
        if (0..self.shards.into()).any(|shard| self.is_hopeless(head, shard, awaited.len())) {
            return Instant::LONG_AGO;
        }
        since + patience + timing::delivery_spread(head.auctions).mul_f64(self.spreads)
    }

    /// A head that some honest operator has signed, and since when the others' answers are due.
    fn honest_head(&self) -> Option<(&Head, Instant)> {
        // Fewer could all be cheaters, who would then have every bidder ask for proofs.
        let one_honest = self.committee.one_honest();
        for speaker in &self.speakers {
            if let Some(last) = self.under(&speaker.head).nth(one_honest - 1) {
                return Some((&last.head, last.since));
            }
        }
        let (head, certified) = self.certified.as_ref()?;
        let latest = self.under(head).last();
        Some((head, latest.map_or(*certified, |speaker| speaker.since)))
    }

    /// Whether no quorum can agree, even with the `awaited` and those who have named the shard as absent.
    fn is_hopeless(&self, head: &Head, shard: usize, awaited: usize) -> bool {
        let words = self.words(head, shard).map(|(_, word)| word);
        let usable = words.filter(|word| word.name != Extract::TooLong);
        let most = usable.map(|word| self.supporters(head, shard, word)).max();
        let absent = self.under(head).filter(|it| it.words[shard].is_none());
        most.unwrap_or(0) + absent.count() + awaited < self.committee.quorum()
    }

    fn under<'a>(&'a self, head: &'a Head) -> impl Iterator<Item = &'a Speaker> {
        self.speakers.iter().filter(move |it| it.head == *head)
    }

    fn words<'a>(
        &'a self,
        head: &'a Head,
        shard: usize,
    ) -> impl Iterator<Item = (OperatorId, &'a Word)> {
        self.under(head)
            .filter_map(move |it| Some((it.operator, it.words[shard].as_ref()?)))
    }

    fn supporters(&self, head: &Head, shard: usize, word: &Word) -> usize {
        let words = self.words(head, shard);
        words.filter(|(_, other)| other.name == word.name).count()
    }
}

impl Word {
    fn of(extract: &Extract, shards: u16) -> Self {
        // This bounds what a cheater can leave with us.
        if extract.size_bytes() > page::unasked_bytes_max(shards) {
            return Self::of(&Extract::TooLong, shards);
        }
        let bytes = match extract {
            Extract::Whole(bytes) => Some(bytes.clone()),
            Extract::Hash(_) | Extract::TooLong => None,
        };
        let name = extract.name(shards);
        Self { name, bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{Digest, Window};
    use bulkhead_protocol::results::SignedHead;

    const SHARDS: u16 = 2;
    const PATIENCE: Duration = timing::RETRY;

    fn at(millis: u64) -> Instant {
        Instant::LONG_AGO + Duration::from_millis(1000 + millis)
    }

    fn head(name: &str) -> Head {
        Head {
            window: Window::first(0),
            previous: Digest::ZERO,
            auctions: 0,
            shards: Digest::of(name, &()),
            branch: None,
        }
    }

    fn long(byte: u8) -> Extract {
        Extract::Whole(vec![byte; 2000].into())
    }

    /// Shard 1 has nothing for the party.
    fn answer(extract: Extract) -> Answer<Extract> {
        Answer {
            question: Digest::ZERO,
            head: SignedHead {
                statement: head("true"),
                signatures: Vec::new(),
            },
            absent: Vec::new(),
            parts: vec![(0, extract)],
        }
    }

    fn certified() -> Tally {
        let mut tally = Tally::new(Committee::Seven, SHARDS);
        tally.certify(head("true"), at(0));
        tally
    }

    impl Tally {
        /// Operator n is heard at n ms.
        fn hear_all(&mut self, operators: &[u8], answer: &Answer<Extract>) {
            for &operator in operators {
                self.hear(OperatorId(operator), answer.clone(), at(operator.into()));
            }
        }

        fn believed(&self) -> Option<Extract> {
            Some(Extract::Whole(self.agreed()?.remove(0).bytes))
        }

        fn deadline_with_all_links(&self) -> Instant {
            self.deadline(PATIENCE, || Committee::Seven.operators().collect())
        }
    }

    #[test]
    fn it_takes_five_different_operators_under_the_certified_head() {
        let mut tally = certified();
        tally.hear_all(&[0, 1, 2, 3, 3, 0], &answer(long(1)));
        assert_eq!(tally.believed(), None);
        let mut under_another = answer(long(1));
        under_another.head.statement = head("false");
        tally.hear_all(&[4], &under_another);
        assert_eq!(tally.believed(), None);
        tally.hear_all(&[5], &answer(long(1)));
        assert_eq!(tally.believed(), Some(long(1)));
    }

    #[test]
    fn nothing_is_believed_until_the_head_is_certified() {
        let mut tally = Tally::new(Committee::Seven, SHARDS);
        tally.hear_all(&[0, 1, 2, 3, 4, 5, 6], &answer(long(1)));
        assert_eq!(tally.believed(), None);
    }

    #[test]
    fn two_lying_senders_neither_pass_nor_push_out_the_third() {
        let mut tally = certified();
        tally.hear_all(&[0, 1], &answer(long(2)));
        tally.hear_all(&[3, 4, 5, 6], &answer(long(1).name(SHARDS)));
        assert_eq!(tally.believed(), None);
        tally.hear_all(&[2], &answer(long(1)));
        assert_eq!(tally.believed(), Some(long(1)));
    }

    #[test]
    fn an_absent_shard_is_not_an_empty_one_and_each_shard_may_have_another_five() {
        let mut tally = certified();
        let without = |shard| Answer {
            absent: vec![shard],
            ..answer(long(1))
        };
        tally.hear_all(&[0, 1, 2, 3, 4], &without(1));
        assert_eq!(tally.believed(), None);
        tally.hear_all(&[2, 3, 4, 5, 6], &without(0));
        assert_eq!(tally.believed(), Some(long(1)));
    }

    #[test]
    fn patience_runs_from_the_third_answer_under_one_head() {
        let mut tally = Tally::new(Committee::Seven, SHARDS);
        tally.hear_all(&[0, 1, 0, 1], &answer(Extract::TooLong));
        assert_eq!(tally.deadline_with_all_links(), Instant::NEVER);
        tally.hear_all(&[4, 5], &answer(long(1)));
        assert_eq!(tally.deadline_with_all_links(), at(4) + PATIENCE);
    }

    #[test]
    fn nobody_waits_for_a_quorum_that_cannot_come() {
        let mut tally = certified();
        tally.hear_all(&[0, 1, 2], &answer(Extract::TooLong));
        assert_eq!(tally.deadline_with_all_links(), Instant::LONG_AGO);

        let mut tally = certified();
        tally.hear_all(&[0, 1, 2], &answer(long(1)));
        let four = || (0..4).map(OperatorId).collect();
        assert_eq!(tally.deadline(PATIENCE, four), Instant::LONG_AGO);
    }

    #[test]
    fn an_overlong_extract_is_not_kept() {
        let mut tally = certified();
        let bytes = Bytes::from(vec![0; page::unasked_bytes_max(SHARDS) as usize + 1]);
        tally.hear_all(&[0], &answer(Extract::Whole(bytes.clone())));
        assert!(bytes.is_unique());
    }
}
