//! Awards and events. A folder numbered them itself, in batches. Each now gets the id that its place in the record
//! gives it, and keeps its key. What a folder told of its own loads has no such place, since other folders and the
//! exchange may never have known of them. That keeps its old id, in the list of all that the old release has told.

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
        state::{Market, State, deployment_of},
    },
    store::{Shelf, Store},
};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

const VOIDED: &str = "voided-";

/// One event, as the old folder told it.
pub(super) struct Told {
    pub event: Event,
    /// `None` if the folder has no archive of its market.
    pub market: Option<String>,
    pub deployment: String,
    /// `None` if it follows from no record.
    page: Option<Page>,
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

/// As today's type.
fn convert(mut event: Value) -> Result<Event> {
    let mut data = files::with_text_reference(event["data"].take());
    if event["type"] == "posting.dropped" {
        event["type"] = "load.expired".into();
        data["state"] = "expired".into();
        data["span"] = json!({"first_round": data["round"], "last_round": data["round"]});
        data["unread_round"] = data["round"].clone();
    }
    if data["unread_round"].is_u64() {
        data = json!(loads::convert(data)?);
    }
    event["data"] = data;
    Ok(serde_json::from_value(event)?)
}

/// `stage` is the one whose results it was told with.
fn page_of(event: &Event, (round, stage): (u64, u8)) -> Option<Page> {
    match event.news {
        News::AwardOffered(_) | News::AwardDropped(_) | News::AwardMade(_) => {
            Some(Page::stage(round, stage))
        }
        News::RoundLost(_) | News::AwardUnknown(_) => Some(Page::loss(round, stage)),
        _ => None,
    }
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
            // A drop has its offer's stage, and its batch that of the results which decided it.
            let told_in = source.rsplit('-').next().and_then(|it| it.parse().ok());
            let stage = stage.map(|(round, stage)| (round, told_in.unwrap_or(stage as u8)));
            let of_load = data["reference"].as_u64().and_then(|it| loads.get(&it));
            let archive = archive_of(&source, archives)
                .or_else(|| {
                    archives
                        .iter()
                        .find(|it| of_load.is_some_and(|load| load.is_of(it)))
                })
                .or_else(|| archives.iter().find(|it| it.is_named(&deployment, &told)));
            let event = convert(item)
                .with_context(|| format!("cannot understand the events of {source}"))?;
            told.push(Told {
                is_due: delivered.is_some_and(|it| it < event.id),
                market: archive.map(|it| it.market.clone()),
                page: stage.and_then(|it| page_of(&event, it)),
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
                    page: Some(Page::stage(award.round, award.stage)),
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

/// Where among the told events those of each page of a market are, in the order in which any folder tells them.
fn pages_of(told: &[Told], market: Option<&String>) -> BTreeMap<Page, Vec<usize>> {
    let mut pages = BTreeMap::<_, Vec<_>>::new();
    for (place, it) in told.iter().enumerate() {
        if let Some(page) = it.page.filter(|_| it.market.as_ref() == market) {
            pages.entry(page).or_default().push(place);
        }
    }
    for places in pages.values_mut() {
        // Offers come before awards.
        places.sort_by_key(|it| told[*it].event.award().map(|award| award.auction));
    }
    pages
}

fn renumber(page: Page, places: &[usize], told: &[Told]) -> Result<Vec<Event>> {
    events::number(
        page,
        places.iter().map(|it| told[*it].event.clone()).collect(),
    )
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
    let mut reading = Reading::default();
    for (page, places) in pages_of(told, Some(&market.name)) {
        let events = renumber(page, &places, told)?;
        store
            .keep(&market.name, Shelf::Events, page, &events)
            .await?;
        reading.pages.push((page, Summary::of(&events)));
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
    market.delivered = Some(Page::listing(unread).start());
    Ok(())
}

/// Gives each market's events a page before round 0 too, on which the party's other markets show them. The webhook is
/// owed whatever it had not taken, under the ids of the `attended` market.
pub(super) async fn share(
    told: &[Told],
    attended: &str,
    store: &Store,
    state: &mut State,
) -> Result<()> {
    let mut as_shown = Vec::from_iter(told.iter().map(|it| it.event.clone()));
    // An award that had no event has no old id.
    let earlier = Vec::from_iter(as_shown.iter().filter(|it| it.id > 0));
    store
        .keep("", Shelf::Events, Page::EARLIER, &earlier)
        .await?;

    let markets = BTreeSet::from_iter(told.iter().map(|it| it.market.as_ref()));
    let mut markets = Vec::from_iter(markets);
    // Other folders have the same pages for this cluster's markets, so those choose first.
    let cluster = attended.split('-').next();
    markets.sort_by_key(|it| it.and_then(|name| name.split('-').next()) != cluster);
    for market in markets {
        let name = market.map_or("", String::as_str);
        let page = state.import_page(deployment_of(name));
        let page = page.context("the folder has served in too many markets")?;
        let own_pages = pages_of(told, market);
        let mut own = Vec::new();
        for (page, places) in &own_pages {
            own.extend(renumber(*page, places, told)?);
        }
        let events = events::number_imported(page, own.clone());
        store.keep(name, Shelf::Events, page, &events).await?;
        state
            .imported
            .insert(deployment_of(name).into(), (page, Summary::of(&events)));
        let shown = if name == attended { own } else { events };
        for (event, place) in shown.into_iter().zip(own_pages.into_values().flatten()) {
            as_shown[place] = event;
        }
    }
    let due = as_shown.into_iter().zip(told).filter(|(_, it)| it.is_due);
    state.owed = due.map(|(event, _)| event).collect();
    Ok(())
}

/// A version that the owner has left may have more to tell. Only the operators can say, so readers wait for them.
pub(super) fn await_left_versions(state: &mut State) {
    let left = state.moves.keys().filter(|it| **it != state.market.name);
    let pages = left.filter_map(|it| state.import_page(deployment_of(it)));
    state.market.history.growing = pages.collect();
}
