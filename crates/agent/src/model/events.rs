//! What has happened to a party, as it follows from its own results and from the ends of its loads.

use super::{
    awards::Award,
    confirming::{Confirming, OFFERED, WINNER},
    export,
    loads::{Load, LoadState, Loads},
    page::{Page, Source},
    program::Description,
    recognition::is_award_under,
    results::{AuctionResult, Results},
};
use anyhow::{Result, ensure};
use bulkhead_language::interface::Interface;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::collections::{BTreeMap, BTreeSet};
use utoipa::ToSchema;

#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Ids rise, with gaps. Every folder of the party gives an event the same one. A folder that learns of an event when
    /// a reader may be past it also repeats it at the end, under the same key.
    pub id: u64,
    /// Names what has happened. Unlike the id, it differs between parties.
    pub key: String,
    #[serde(flatten)]
    pub news: News,
}

/// Later releases may have more types.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", content = "data")]
pub enum News {
    /// An auction is offered to a carrier, which has yet to confirm it.
    #[serde(rename = "award.offered")]
    AwardOffered(Award),
    /// That carrier has not confirmed it.
    #[serde(rename = "award.dropped")]
    AwardDropped(Award),
    #[serde(rename = "award.made")]
    AwardMade(Award),
    /// The stage that would have decided an offer is lost.
    #[serde(rename = "award.unknown")]
    AwardUnknown(Award),
    #[serde(rename = "load.awarded")]
    LoadAwarded(Load),
    #[serde(rename = "load.expired")]
    LoadExpired(Load),
    #[serde(rename = "load.cancelled")]
    LoadCancelled(Load),
    /// What was posted has made no load, and has changed none. Its reference may have a load that is live or awarded.
    #[serde(rename = "posting.refused")]
    PostingRefused(Load),
    #[serde(rename = "load.ran")]
    LoadRan(Load),
    #[serde(rename = "load.unknown")]
    LoadUnknown(Load),
    #[serde(rename = "round.lost")]
    RoundLost(LostRound),
    /// Only an earlier release has made these: a refounding undid the round of an award or an offer.
    #[serde(rename = "award.voided")]
    AwardVoided(Award),
    /// A load of an earlier release waits for its owner's word: its last auction has left it unsold, and it is a draft.
    #[serde(rename = "load.held")]
    LoadHeld(Load),
}

/// A stage of a round that this folder has no results of, and that the operators cannot give. It may have had awards.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct LostRound {
    pub deployment: String,
    pub round: u64,
    pub stage: u8,
}

/// One stage of one round, with all that its events follow from.
pub struct Stage<'a> {
    pub rule: &'a Description,
    pub interface: &'a Interface,
    /// Tells it from the stages of every cluster and market.
    pub name: String,
    /// Of its close.
    pub time: String,
    pub results: &'a Results,
    /// If this stage decides offers: the results that made them.
    pub offers: Option<&'a Results>,
    pub loads: &'a Loads,
}

/// `subject` tells it from everything else that the party is told.
pub fn key_of(party: &str, subject: &str) -> String {
    let hash = blake3::hash(format!("{party}/{subject}").as_bytes());
    format!("evt_{:.32}", hash.to_string())
}

impl Event {
    /// It has no id yet.
    pub fn new(party: &str, subject: &str, news: News) -> Self {
        let key = key_of(party, subject);
        Self { id: 0, key, news }
    }

    /// `None` unless the load has ended.
    pub fn of_load(market: &str, load: &Load) -> Option<Self> {
        let news = match load.state {
            // That would be an event for each load in each round, and awards would wait behind them.
            LoadState::Waiting | LoadState::Open => return None,
            LoadState::Draft => News::LoadHeld,
            LoadState::Awarded => News::LoadAwarded,
            LoadState::Cancelled => News::LoadCancelled,
            LoadState::Expired => News::LoadExpired,
            LoadState::Refused => News::PostingRefused,
            LoadState::Ran => News::LoadRan,
            LoadState::Unknown => News::LoadUnknown,
        };
        let subject = format!("load/{}", load.id?);
        Some(Self::new(market, &subject, news(load.clone())))
    }

    #[must_use]
    fn with_id(mut self, id: u64) -> Self {
        self.id = id;
        if let News::AwardMade(award) = &mut self.news {
            award.id = id;
        }
        self
    }

    #[must_use]
    pub fn repeated_as(mut self, id: u64) -> Self {
        if let News::AwardMade(award) = &mut self.news {
            award.repeats = Some(award.id);
        }
        self.with_id(id)
    }

    /// The award that it makes.
    pub fn award(&self) -> Option<&Award> {
        match &self.news {
            News::AwardMade(award) => Some(award),
            _ => None,
        }
    }

    /// The award or offer that it is about.
    pub fn subject_mut(&mut self) -> Option<&mut Award> {
        match &mut self.news {
            News::AwardOffered(award)
            | News::AwardDropped(award)
            | News::AwardMade(award)
            | News::AwardUnknown(award) => Some(award),
            _ => None,
        }
    }

    /// Tells it from the other events of its market. An award that was imported may lack its true key.
    pub fn identity(&self) -> String {
        let place = |it: &Award| format!("{}-{}-{}", it.round, it.stage, it.auction);
        self.award().map_or_else(|| self.key.clone(), place)
    }
}

/// Gives a page's events their ids.
pub fn number(page: Page, events: Vec<Event>) -> Result<Vec<Event>> {
    // A folder that has lost a stage's offers cannot count their drops, so what follows those does not depend on them.
    let drops_max = match page.source() {
        Source::Stage { stage: 1.., .. } => page.room() / 2,
        _ => 0,
    };
    let mut place = 0;
    let numbered = |event: Event| {
        if !matches!(event.news, News::AwardDropped(_)) {
            place = drops_max.max(place);
        }
        place += 1;
        event.with_id(page.start() + place)
    };
    let events = events.into_iter().map(numbered).collect();
    ensure!(
        place <= page.room(),
        "a party can have {} events in one stage",
        page.room() - drops_max
    );
    Ok(events)
}

/// Gives another market's events, which have their ids there, those of the page on which this market shows them. None
/// is counted from an earlier stage's, which a folder may lack.
pub fn number_imported(page: Page, events: Vec<Event>) -> Vec<Event> {
    let mut last = page.start();
    let numbered = |event: Event| {
        last = page.place_of_imported(event.id).max(last + 1);
        event.with_id(last)
    };
    events.into_iter().map(numbered).collect()
}

/// An event that has been told keeps its words, although a profile or a schedule has changed since. It only gains
/// a reference that an earlier release has left out.
pub fn as_first_told(events: Vec<Event>, told: Vec<Event>) -> Vec<Event> {
    let mut told = BTreeMap::from_iter(told.into_iter().map(|it| (it.key.clone(), it)));
    let first_told = |mut event: Event| {
        let Some(mut first) = told.remove(&event.key) else {
            return event;
        };
        if let Some((old, new)) = first.subject_mut().zip(event.subject_mut()) {
            old.reference = old.reference.take().or(new.reference.take());
        }
        first
    };
    events.into_iter().map(first_told).collect()
}

impl Stage<'_> {
    /// Offers and drops come before awards. They have no ids yet.
    pub fn events(&self) -> Vec<Event> {
        let party = &self.rule.party;
        let offers = self.offers.iter().flat_map(|it| &it.auctions);
        let offers = offers.filter(|it| self.is_our_offer(it));
        if self.results.is_lost() {
            let news = News::RoundLost(self.as_lost());
            let mut events = vec![Event::new(party, &format!("lost-{}", self.name), news)];
            events.extend(self.tell("lost-", offers, News::AwardUnknown));
            return events;
        }
        let results = self.results.auctions.iter();
        let rule = Confirming::of(self.interface);
        let mut events = if rule.is_some_and(|it| it.offer_stage == self.results.stage) {
            let made = results.clone().filter(|it| self.is_our_offer(it));
            self.tell("offers-", made, News::AwardOffered)
        } else {
            // Whatever does not end in a win is a drop, an abort too.
            let won = results.clone().map(|it| (it.auction, it.named_as(WINNER)));
            let won = BTreeSet::from_iter(won);
            let dropped = offers.filter(|it| !won.contains(&(it.auction, it.named_as(OFFERED))));
            self.tell("offers-", dropped, News::AwardDropped)
        };
        let awards = results.filter(|it| is_award_under(self.interface, self.rule, it));
        events.extend(self.tell("", awards, News::AwardMade));
        events
    }

    pub fn as_lost(&self) -> LostRound {
        LostRound {
            deployment: self.rule.deployment.clone(),
            round: self.results.round,
            stage: self.results.stage,
        }
    }

    fn is_our_offer(&self, result: &AuctionResult) -> bool {
        let party = &self.rule.party;
        let offered = result.named_as(OFFERED);
        offered.is_some_and(|it| it == party || result.is_of(self.interface, party))
    }

    fn tell<'a>(
        &self,
        prefix: &str,
        results: impl Iterator<Item = &'a AuctionResult>,
        news: fn(Award) -> News,
    ) -> Vec<Event> {
        let units = export::units_of(self.rule);
        let mut events = Vec::new();
        for result in results {
            let mut outputs = Map::new();
            for some in [&result.public, &result.private] {
                if let Some(Value::Object(some)) = some {
                    outputs.extend(some.clone());
                }
            }
            let reference = result.load.and_then(|id| self.loads.reference_of(id));
            let award = Award {
                id: 0,
                repeats: None,
                time: self.time.clone(),
                deployment: self.rule.deployment.clone(),
                round: self.results.round,
                stage: self.results.stage,
                auction: result.auction,
                load: result.load,
                reference: reference.map(String::from),
                parameters: result.parameters.clone(),
                outputs,
                units: units.clone(),
                profiles: result.profiles.clone(),
            };
            let subject = format!("{prefix}{}/{}", self.name, result.auction);
            events.push(Event::new(&self.rule.party, &subject, news(award)));
        }
        events
    }
}
