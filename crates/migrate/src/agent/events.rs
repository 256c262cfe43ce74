//! Awards and events. A folder numbered them itself, in batches. Each now gets the id that its place in the record
//! gives it, and keeps its key.

use super::{
    archive::Archive,
    files::{self, OldFolder},
    loads::{self, Entries},
};
use anyhow::{Context, Result};
use bulkhead_agent::{
    model::{
        awards::Award,
        events::{self, Event, LostRound, News},
        history::{Reading, Summary},
        page::{Page, ids_of_rounds},
        state::{Market, State},
    },
    store::{Shelf, Store},
};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// No rule has this stage. So its page, after all of a round's own, takes the events that follow from no record.
const AFTER_THE_ROUND: u8 = u8::MAX - 1;
const VOIDED: &str = "voided-";

/// One event, as the old folder told it.
pub(super) struct Told {
    pub event: Event,
    /// `None` if the folder has no archive of its market.
    pub market: Option<String>,
    pub deployment: String,
    page: Page,
    /// Whether the webhook has yet to get it.
    is_due: bool,
}

/// How far a folder had looked through one market's rounds.
#[derive(Deserialize)]
struct Progress {
    refoundings: usize,
    end: u64,
    gaps: Vec<Range<u64>>,
    #[serde(default)]
    lost: Vec<LostRound>,
}

/// Each source's items, by rising id. `FIRST-LAST-SOURCE.json` has them. One that is damaged has none.
async fn batches(
    old: &(impl OldFolder + ?Sized),
    folder: &str,
) -> Result<Vec<(String, Vec<Value>)>> {
    let mut batches = BTreeMap::new();
    for name in old.list(folder).await? {
        let parts = Vec::from_iter(name.strip_suffix(".json").unwrap_or("").splitn(3, '-'));
        if let [first, _, source] = parts[..]
            && let Ok(first) = first.parse::<u64>()
        {
            let items = files::checked(old, &format!("{folder}/{name}")).await;
            batches.insert(
                first,
                (source.into(), items.ok().flatten().unwrap_or_default()),
            );
        }
    }
    Ok(batches.into_values().collect())
}

/// For a source such as `offers-CLUSTER-d0-ROUND-STAGE`.
fn archive_of<'a>(source: &str, archives: &'a [Archive]) -> Option<&'a Archive> {
    let mut parts = source.rsplit('-').skip(2);
    let deployment = parts.next()?;
    let cluster = parts.next()?;
    archives
        .iter()
        .find(|it| it.deployment == deployment && it.has_cluster(cluster))
}

/// As today's type, with the round after which it is told if no stage's results give it.
fn convert(mut event: Value) -> Result<(Event, Option<u64>)> {
    let mut data = files::with_text_reference(event["data"].take());
    let kind = event["type"].as_str().unwrap_or_default().to_owned();
    let mut round = data["round"].as_u64().filter(|_| kind == "award.voided");
    if kind == "posting.dropped" {
        event["type"] = "load.expired".into();
        data["state"] = "expired".into();
        data["span"] = json!({"first_round": data["round"], "last_round": data["round"]});
        data["unread_round"] = data["round"].clone();
    }
    if let Some(unread) = data["unread_round"].as_u64() {
        round = Some(unread.saturating_sub(1));
        data = json!(loads::convert(data)?);
    }
    event["data"] = data;
    Ok((serde_json::from_value(event)?, round))
}

/// In the order in which they were told. `delivered` is the webhook's position, if there is one.
pub(super) async fn read(
    old: &(impl OldFolder + ?Sized),
    party: &str,
    archives: &[Archive],
    loads: &Entries,
    delivered: Option<u64>,
) -> Result<Vec<Told>> {
    let batches = batches(old, &format!("{party}/events")).await?;
    let void = batches
        .iter()
        .filter_map(|(source, _)| source.strip_prefix(VOIDED));
    let void = BTreeSet::from_iter(void.map(String::from));
    let mut told = Vec::new();
    for (source, items) in batches
        .into_iter()
        .filter(|(source, _)| !void.contains(source))
    {
        for item in items {
            let data = &item["data"];
            let deployment = data["deployment"].as_str().unwrap_or_default().to_owned();
            let stage = data["round"].as_u64().zip(data["stage"].as_u64());
            let of_load = data["reference"].as_u64().and_then(|it| loads.get(&it));
            let archive = archive_of(&source, archives)
                .or_else(|| {
                    archives
                        .iter()
                        .find(|it| of_load.is_some_and(|load| load.is_of(it)))
                })
                .or_else(|| archives.iter().find(|it| it.is_named(&deployment, &told)));
            let (event, round) = convert(item)
                .with_context(|| format!("cannot understand the events of {source}"))?;
            let place = round.map(|it| (it, AFTER_THE_ROUND));
            let (round, stage) = place
                .or(stage.map(|(round, stage)| (round, stage as u8)))
                .unwrap_or_default();
            told.push(Told {
                is_due: delivered.is_some_and(|it| it < event.id),
                market: archive.map(|it| it.market.clone()),
                page: Page::stage(round, stage),
                deployment,
                event,
            });
        }
    }
    add_unannounced_awards(old, party, archives, &void, delivered.is_some(), &mut told).await?;
    Ok(told)
}

/// Awards had batches of their own, and a crash or damage may have left one without its events. Its key then takes
/// the party's name, which only the operators can tell. So these get another, until the agent reads their round again.
async fn add_unannounced_awards(
    old: &(impl OldFolder + ?Sized),
    party: &str,
    archives: &[Archive],
    void: &BTreeSet<String>,
    is_due: bool,
    told: &mut Vec<Told>,
) -> Result<()> {
    let place = |it: &Award| (it.deployment.clone(), it.round, it.stage, it.auction);
    let announced = BTreeSet::from_iter(told.iter().filter_map(|it| it.event.award()).map(place));
    for (source, items) in batches(old, &format!("{party}/awards")).await? {
        for item in items.into_iter().filter(|_| !void.contains(&source)) {
            let award: Award = serde_json::from_value(files::with_text_reference(item))?;
            if !announced.contains(&place(&award)) {
                told.push(Told {
                    market: archive_of(&source, archives).map(|it| it.market.clone()),
                    deployment: award.deployment.clone(),
                    page: Page::stage(award.round, award.stage),
                    is_due,
                    event: Event::new(
                        party,
                        &format!("{source}/{}", award.auction),
                        News::AwardMade(award),
                    ),
                });
            }
        }
    }
    Ok(())
}

/// `None` unless the folder still has every event that it had when it noted this.
async fn progress(
    old: &(impl OldFolder + ?Sized),
    party: &str,
    archive: &Archive,
) -> Result<Option<Progress>> {
    let path = format!("{party}/awards/progress.json");
    let noted = files::checked::<(BTreeMap<String, Progress>, Value)>(old, &path);
    let Ok(Some((mut markets, latest))) = noted.await else {
        return Ok(None);
    };
    let batches = batches(old, &format!("{party}/events")).await?;
    let ids = batches
        .iter()
        .flat_map(|(_, items)| items)
        .map(|it| it["id"].as_u64());
    let whole = (1..)
        .zip(ids)
        .take_while(|(place, id)| Some(*place) == *id)
        .count();
    let is_backed = latest["event"].as_u64() <= Some(whole as u64);
    Ok(markets.remove(&archive.market).filter(|_| is_backed))
}

/// Keeps a market's pages, and sets its history and its webhook's position. The agent reads again whatever rounds
/// the old one is not known to have looked through.
pub(super) async fn import(
    old: &(impl OldFolder + ?Sized),
    party: &str,
    archive: &Archive,
    told: &[Told],
    store: &Store,
    market: &mut Market,
) -> Result<()> {
    let mut pages = BTreeMap::<_, Vec<_>>::new();
    for it in told
        .iter()
        .filter(|it| it.market.as_ref() == Some(&market.name))
    {
        pages.entry(it.page).or_default().push(it);
    }
    let mut reading = Reading::default();
    let mut due = Vec::new();
    for (page, mut told) in pages {
        // Any folder tells a stage's offers before its awards.
        told.sort_by_key(|it| it.event.award().map(|award| award.auction));
        let events = events::number(page, told.iter().map(|it| it.event.clone()).collect())?;
        store
            .keep(&market.name, Shelf::Events, page, &events)
            .await?;
        reading.pages.push((page, Summary::of(&events)));
        let mut ids = told.iter().zip(&events).filter(|(it, _)| it.is_due);
        due.extend(ids.next().map(|(_, event)| event.id - 1));
    }
    let unread = match progress(old, party, archive).await? {
        Some(Progress {
            refoundings,
            end,
            gaps,
            lost,
        }) => {
            let firsts = [0].into_iter().chain(gaps.iter().map(|it| it.end));
            let ends = gaps.iter().map(|it| it.start).chain([end]);
            let read = firsts
                .zip(ends)
                .map(|(first, end)| ids_of_rounds(first..end));
            reading.with_all_events.extend(read);
            reading.lost = lost;
            market.history.ancestors = Some(refoundings);
            gaps.first().map_or(end, |it| it.start)
        }
        None => {
            let archived = archive.files("results").chain(archive.files("all-results"));
            let rounds = BTreeSet::from_iter(archived.map(|it| it.round));
            rounds
                .iter()
                .copied()
                .find(|it| !rounds.contains(&(it + 1)))
                .unwrap_or(0)
        }
    };
    market.history.begin_at(0);
    market.history.take_in(reading);
    market.delivered = due.into_iter().chain([Page::listing(unread).start()]).min();
    Ok(())
}

/// Gives each market's events a page before round 0 too, on which the party's other markets show them.
pub(super) async fn share(told: &[Told], store: &Store, state: &mut State) -> Result<()> {
    let mut by_market = BTreeMap::<_, Vec<_>>::new();
    for it in told {
        by_market
            .entry(it.market.clone().unwrap_or_default())
            .or_default()
            .push(it);
    }
    for (number, (name, told)) in (0..).zip(by_market) {
        let page = Page::imported(number).context("the folder has served in too many markets")?;
        let events = events::number(page, told.iter().map(|it| it.event.clone()).collect())?;
        store.keep(&name, Shelf::Events, page, &events).await?;
        if let Some(place) = told.iter().position(|it| it.is_due) {
            for market in state
                .other_markets
                .values_mut()
                .filter(|it| it.name != name)
            {
                market.delivered = market.delivered.min(Some(events[place].id - 1));
            }
        }
        state.imported.insert(name, (page, Summary::of(&events)));
    }
    Ok(())
}
