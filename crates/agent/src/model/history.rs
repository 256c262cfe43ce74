//! Which pages a folder has, and how far it can be sure that no other has anything for its party.

use super::{
    events::{Event, LostRound},
    page::{Page, Source, ids_of_rounds, last_page_before, position_after, round_at},
};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// The party's chain of ends and wins shows which rounds have awards. An offer that was dropped is in no chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Feed {
    Awards,
    Events,
}

/// The last ids on a page, or 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    last_event: u64,
    last_award: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// Only those that have events.
    pages: BTreeMap<Page, Summary>,
    /// The ids among which no award is missing.
    with_all_awards: RangeSet<u64>,
    /// The ids among which no event is.
    with_all_events: RangeSet<u64>,
    /// The rounds whose listings have ended some loads, and have no page yet. These lack events, whoever has read their
    /// results.
    unpaged: RangeSet<u64>,
    /// These count as read, and are asked for once more at each start.
    lost: BTreeSet<LostRound>,
    /// The pages of the rule's other versions on which some event is still due. No reader is let past one.
    pub growing: BTreeSet<Page>,
    /// By the page that they follow.
    #[serde(default)]
    repeats: BTreeMap<Page, Vec<Event>>,
    /// How many clusters came before the one whose rounds these are. Only a folder of an earlier release can be behind.
    pub ancestors: Option<usize>,
}

/// What has been learnt of some rounds. Its pages are on disk by then.
#[derive(Default, Serialize, Deserialize)]
pub struct Reading {
    pub pages: Vec<(Page, Summary)>,
    /// Ids among which the folder now has every award.
    pub with_all_awards: Vec<Range<u64>>,
    /// Ids among which it has every event, and so every award.
    pub with_all_events: Vec<Range<u64>>,
    /// Rounds whose listings' ends are known, and whose pages are left for later.
    pub unpaged: Vec<u64>,
    /// Those whose pages have been made since.
    pub paged: Vec<u64>,
    pub lost: Vec<LostRound>,
    /// Lost stages that have turned up.
    pub found: Vec<LostRound>,
    /// Those of its events that the webhook may be past.
    pub late: Vec<Event>,
    /// Those that a reader of the feed may be past.
    #[serde(default)]
    pub missed: Vec<Event>,
}

impl Summary {
    pub fn of(events: &[Event]) -> Self {
        let last_award = events.iter().rfind(|it| it.award().is_some());
        Self {
            last_event: events.last().map_or(0, |it| it.id),
            last_award: last_award.map_or(0, |it| it.id),
        }
    }

    /// Whether a page that has been read is the one that the state names.
    pub fn is_of(self, events: &[Event]) -> bool {
        Self::of(events) == self
    }

    pub fn last(self, feed: Feed) -> u64 {
        match feed {
            Feed::Awards => self.last_award,
            Feed::Events => self.last_event,
        }
    }
}

impl Reading {
    pub fn extend(&mut self, other: Self) {
        self.pages.extend(other.pages);
        self.with_all_awards.extend(other.with_all_awards);
        self.with_all_events.extend(other.with_all_events);
        self.unpaged.extend(other.unpaged);
        self.paged.extend(other.paged);
        self.lost.extend(other.lost);
        self.found.extend(other.found);
        self.late.extend(other.late);
        self.missed.extend(other.missed);
    }
}

impl History {
    /// The rounds before have nothing for the party.
    pub fn begin_at(&mut self, first_round: u64) {
        self.take_in(Reading {
            with_all_events: Vec::from_iter(Some(0..Page::listing(first_round).start())),
            ..Reading::default()
        });
    }

    /// Forgets the rounds that have run again in a later cluster, and gives the position before them. `first_rounds`
    /// has the first round after each of the present cluster's ancestors.
    pub fn follow_lineage(&mut self, first_rounds: &[u64]) -> Option<u64> {
        let known = self.ancestors.replace(first_rounds.len())?;
        let round = *first_rounds.iter().skip(known).min()?;
        let first = Page::listing(round);
        self.pages.split_off(&first);
        self.with_all_awards.remove(first.start()..u64::MAX);
        self.with_all_events.remove(first.start()..u64::MAX);
        self.lost.retain(|it| it.round < round);
        Some(first.start())
    }

    pub fn take_in(&mut self, reading: Reading) {
        self.repeat(reading.missed);
        for (page, summary) in reading.pages {
            if summary == Summary::default() {
                self.pages.remove(&page);
            } else {
                self.pages.insert(page, summary);
            }
        }
        let is_some = |ids: &Range<u64>| !ids.is_empty();
        for ids in reading.with_all_events.into_iter().filter(is_some) {
            self.with_all_awards.insert(ids.clone());
            self.with_all_events.insert(ids);
        }
        for ids in reading.with_all_awards.into_iter().filter(is_some) {
            self.with_all_awards.insert(ids);
        }
        for round in reading.unpaged {
            self.unpaged.insert(round..round + 1);
        }
        for round in reading.paged {
            self.unpaged.remove(round..round + 1);
        }
        self.lost.extend(reading.lost);
        self.lost.retain(|it| !reading.found.contains(it));
    }

    /// Tells again those of these new events that are before the last that a reader can have been given.
    fn repeat(&mut self, mut events: Vec<Event>) {
        let is_reached = |page: &&Page| self.growing.first().is_none_or(|held| *page <= held);
        let Some(&page) = self.pages.keys().rfind(is_reached) else {
            return;
        };
        let last = self.last_on(page, Feed::Events);
        let repeated = BTreeSet::from_iter(self.repeats.values().flatten().map(|it| &it.key));
        events.retain(|it| it.id < last && !repeated.contains(&it.key));
        events.sort_by_key(|it| it.id);
        let ids = page.repeats().start.max(last + 1)..page.repeats().end;
        for (id, event) in ids.zip(events) {
            let repeats = self.repeats.entry(page).or_default();
            repeats.push(event.repeated_as(id));
        }
    }

    pub fn repeats_after(&self, page: Page) -> &[Event] {
        self.repeats.get(&page).map_or(&[], Vec::as_slice)
    }

    /// `None` unless the id is a repeat's.
    pub fn repeat_with(&self, id: u64) -> Option<&Event> {
        let (_, repeats) = self.repeats.range(..=last_page_before(id)?).next_back()?;
        let place = repeats.binary_search_by_key(&id, |it| it.id).ok()?;
        Some(&repeats[place])
    }

    /// With its repeats.
    fn last_on(&self, page: Page, feed: Feed) -> u64 {
        let of_repeats = Summary::of(self.repeats_after(page));
        of_repeats.last(feed).max(self.summary(page).last(feed))
    }

    fn whole(&self, feed: Feed) -> &RangeSet<u64> {
        match feed {
            Feed::Awards => &self.with_all_awards,
            Feed::Events => &self.with_all_events,
        }
    }

    pub fn lost(&self) -> &BTreeSet<LostRound> {
        &self.lost
    }

    pub fn summary(&self, page: Page) -> Summary {
        self.pages.get(&page).copied().unwrap_or_default()
    }

    pub fn has_page(&self, page: Page) -> bool {
        self.pages.contains_key(&page)
    }

    pub fn is_unpaged(&self, round: u64) -> bool {
        self.unpaged.contains(&round)
    }

    /// The highest id that the folder has, or 0.
    pub fn latest(&self, feed: Feed) -> u64 {
        let mut ids = self.pages.keys().rev().map(|it| self.last_on(*it, feed));
        ids.find(|id| *id > 0).unwrap_or(0)
    }

    /// The position after all that has been read.
    pub fn end(&self) -> u64 {
        let end = self.with_all_events.last().map_or(0, position_after);
        end.max(self.latest(Feed::Events))
    }

    /// The round and stage after the last that has been read.
    pub fn next_stage(&self) -> (u64, u8) {
        let end = self.with_all_events.last().map_or(0, |ids| ids.end);
        match Page::of(end).source() {
            Source::Import => (0, 0),
            Source::Listing { round } => (round, 0),
            Source::Stage { round, stage } | Source::Loss { round, stage } => (round, stage),
        }
    }

    /// The rounds among these of which the folder may lack something, rising.
    pub fn missing(&self, feed: Feed, rounds: Range<u64>) -> Vec<Range<u64>> {
        if rounds.is_empty() {
            return Vec::new();
        }
        let ids = ids_of_rounds(rounds.clone());
        let gaps = self.whole(feed).gaps(&ids);
        let gaps = gaps.map(|gap| round_at(gap.start)..round_at(gap.end - 1) + 1);
        RangeSet::from_iter(gaps.chain(self.unpaged_among(feed, rounds)))
            .into_iter()
            .collect()
    }

    /// No listing's page has an award.
    fn unpaged_among(&self, feed: Feed, rounds: Range<u64>) -> Vec<Range<u64>> {
        if feed == Feed::Awards || rounds.is_empty() {
            return Vec::new();
        }
        let unpaged = self.unpaged.overlapping(&rounds);
        Vec::from_iter(unpaged.map(|it| it.start.max(rounds.start)..it.end.min(rounds.end)))
    }

    /// The next page with something for a reader at this position. Nothing is given past a round that is not read,
    /// since the reader would never come back for that. `listed` is the last round whose listing has been read.
    pub fn next_page(&self, feed: Feed, after: u64, listed: u64) -> Option<Page> {
        let mut pages = self.pages.range(Page::of(after)..);
        let (&page, _) = pages.find(|(page, _)| self.last_on(**page, feed) > after)?;
        if self.growing.range(Page::of(after)..page).next().is_some() {
            return None;
        }
        let passed = round_at(after)..round_at(page.start()) + 1;
        if page.source() != Source::Import && !self.unpaged_among(feed, passed).is_empty() {
            return None;
        }
        let horizon = self.whole(feed).get(&after).map_or(after, |ids| ids.end);
        let is_next = match page.source() {
            // A listing is read before its round's results.
            Source::Listing { round } if round <= listed => page.start() <= horizon,
            _ => page.start() < horizon && self.whole(feed).contains(&page.start()),
        };
        is_next.then_some(page)
    }

    /// The first round from this one on that has an award or was lost, or whose awards are not known.
    pub fn next_round_with_awards(&self, round: u64) -> u64 {
        let first = Page::listing(round);
        let known = self.with_all_awards.get(&first.start());
        let mut pages = self.pages.range(first..);
        let awarded = pages.find(|(_, summary)| summary.last_award > 0);
        let lost = self
            .lost
            .iter()
            .map(|it| it.round)
            .filter(|it| *it >= round);
        let awarded = awarded.map(|(page, _)| round_at(page.start()));
        let unknown = known.map_or(round, |ids| round_at(ids.end));
        lost.chain(awarded).fold(unknown, u64::min)
    }

    /// The last page that has an award, and may have one with a lower id than this.
    pub fn awards_before(&self, id: u64) -> Option<Page> {
        let mut pages = self.pages.range(..=last_page_before(id)?);
        let (&page, _) = pages.rfind(|(_, summary)| summary.last_award > 0)?;
        Some(page)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Finding 4202. The listing of round 5 is left for later, and another reader then takes in that round's results.
    #[test]
    fn no_reader_is_let_past_a_listing_that_has_no_page_yet() {
        let with_an_award = |page: Page| {
            let id = page.start() + 1;
            let summary = Summary {
                last_event: id,
                last_award: id,
            };
            (page, summary)
        };
        let (listing, stage) = (Page::listing(5), Page::stage(5, 0));
        let mut history = History::default();
        history.take_in(Reading {
            unpaged: vec![5],
            ..Reading::default()
        });
        history.take_in(Reading {
            pages: vec![with_an_award(stage)],
            with_all_events: Vec::from_iter(Some(0..Page::listing(9).start())),
            ..Reading::default()
        });
        assert_eq!(history.next_page(Feed::Events, 0, 9), None);
        assert_eq!(
            history.missing(Feed::Events, 0..9),
            Vec::from_iter(Some(5..6))
        );
        assert_eq!(history.next_page(Feed::Awards, 0, 9), Some(stage));

        history.take_in(Reading {
            pages: vec![with_an_award(listing)],
            paged: vec![5],
            ..Reading::default()
        });
        assert_eq!(history.next_page(Feed::Events, 0, 9), Some(listing));
        assert_eq!(history.missing(Feed::Events, 0..9), []);
    }
}
