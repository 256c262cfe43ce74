//! The promises that are made of loads.

use super::Lives;
use crate::simulate::{exchange::Exchange, history::Facts};
use anyhow::{Context, Result, ensure};
use bulkhead_client::{Ending as Outcome, LoadUpdate};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    ledger::Ledger,
    load::{End, Ending, LoadId, News, RowRefusal, Run, Span},
};
use std::{collections::BTreeMap, sync::Arc};

/// A load is never awarded twice, nor after it was called cancelled or expired. Its reference is awarded
/// again only by a row whose poster had read that end.
///
/// This goes by what parties were told and have verified, and by no rule of the ledger's.
pub fn no_load_is_awarded_twice(exchange: &Exchange, facts: &Facts) -> Result<()> {
    let mut awards = BTreeMap::<LoadId, Run>::new();
    for ((window, _), view) in &facts.results {
        for opened in view
            .results
            .iter()
            .filter(|_| window.deployment == exchange.id)
        {
            let (Some(load), Outcome::Result { public, private }) = (opened.load, &opened.ending)
            else {
                continue;
            };
            let mut outputs = exchange.engine.public(public)?;
            outputs.extend(private.clone().unwrap_or_default());
            let is_sold = outputs.get("sold").is_some_and(|it| it == true);
            if is_sold || outputs.get("winner").is_some_and(|it| !it.is_null()) {
                let run = Run {
                    round: window.round,
                    auction: opened.auction,
                };
                let first = *awards.entry(load).or_insert(run);
                ensure!(
                    first == run,
                    "load {load} was awarded twice, in {first:?} and {run:?}"
                );
            }
        }
    }

    let updates = facts
        .updates
        .iter()
        .filter(|told| told.deployment == exchange.id);
    let all_news = updates.flat_map(|told| &told.update.news);
    let ends =
        all_news.flat_map(|news| news.ends.iter().map(|end| (end.load.id, (news.round, end))));
    let ends: BTreeMap<LoadId, (u64, &End)> = ends.collect();
    for (id, &(round, end)) in &ends {
        let is_awarded = matches!(end.ending, Ending::Awarded(_));
        if !is_awarded || round <= exchange.workload.rounds {
            ensure!(
                awards.get(id).copied() == end.last_run.filter(|_| is_awarded),
                "load {id} was called {:?}, and its award is {:?}",
                end.ending,
                awards.get(id)
            );
        }
        if !end.ending.is_final() {
            continue;
        }
        for (other, &(_, later)) in ends.range(id + 1..) {
            let is_same = (later.load.poster, &later.load.reference)
                == (end.load.poster, &end.load.reference);
            if is_same && awards.contains_key(other) {
                let seen = seen_by(later, facts).context("nobody posted a load")?;
                ensure!(
                    seen >= round,
                    "load {other} was awarded, and its poster had not read that load {id} was {:?}",
                    end.ending
                );
            }
        }
    }
    Ok(())
}

/// Up to which round the load's poster had read its news, by the row that it signed.
fn seen_by(end: &End, facts: &Facts) -> Option<u64> {
    let load = &end.load;
    let headers = facts.sheets.values().map(|it| &it.sheet.header);
    let own = headers.filter(|it| (it.party, it.shard.window) == (load.poster, load.posted_in));
    let rows = own.flat_map(|header| &header.loads);
    let same = rows.filter(|row| row.reference == load.reference && row.version == load.version);
    same.filter_map(|row| Some(row.offer.as_ref()?.seen)).max()
}

/// Each round lists the loads that are due, as they were posted, and each result names its load. What a
/// party reads of its loads is true and whole.
pub fn each_party_was_told_the_truth(
    lives: &Lives,
    exchange: &Exchange,
    facts: &Facts,
    ledger: &Ledger,
) -> Result<()> {
    let deployment = ledger.deployment(exchange.id).context("not deployed")?;
    for round in 0..exchange.workload.rounds {
        let listed = lives.auctions.iter().filter(|it| it.round == round);
        let listing = Vec::from_iter(listed.map(|it| it.parameters.clone()));
        ensure!(
            deployment.auctions(round) == listing,
            "round {round} lists {:?}, and should list {listing:?}",
            deployment.auctions(round)
        );
    }
    for ((window, _), view) in &facts.results {
        for opened in view
            .results
            .iter()
            .filter(|_| window.deployment == exchange.id)
        {
            let run = Run {
                round: window.round,
                auction: opened.auction,
            };
            ensure!(
                opened.load == lives.runs.get(&run).copied(),
                "{run:?} names another load"
            );
        }
    }
    for told in facts
        .updates
        .iter()
        .filter(|it| it.deployment == exchange.id)
    {
        check_update(lives, told.party, told.seen, &told.update)
            .with_context(|| format!("{:?} was misinformed", told.party))?;
    }
    Ok(())
}

/// Leaves out the links, and which of an equivocator's two rows is named.
fn essence(news: &News) -> News {
    let mut news = news.clone();
    news.earlier.clear();
    for end in &mut news.ends {
        if end.ending == Ending::Refused(RowRefusal::Equivocated) {
            let load = Arc::make_mut(&mut end.load);
            load.parameters.clear();
            load.span = Span::once(0);
        }
    }
    news
}

fn check_update(lives: &Lives, party: Party, seen: u64, update: &LoadUpdate) -> Result<()> {
    // The cluster goes on after the workload, in rounds whose sheets nobody looks at.
    let last = update.round.min(lives.listed.len() as u64 - 1);
    let news = update.news.iter().filter(|news| news.round <= last);
    let news = Vec::from_iter(news.map(essence));
    let own = lives
        .news
        .range((party, 0)..=(party, last))
        .map(|(_, news)| news);
    let truth = Vec::from_iter(own.filter(|news| news.round > seen).map(essence));
    ensure!(
        news == truth,
        "its news since round {seen} is {news:?}, and should be {truth:?}"
    );
    if last < update.round {
        return Ok(());
    }
    let live = lives.listed[last as usize]
        .iter()
        .filter(|it| it.load.poster == party);
    let (began, older): (Vec<_>, Vec<_>) = live
        .cloned()
        .partition(|it| it.load.posted_in.round >= seen);
    ensure!(
        update.began == began,
        "it has {:?}, and should have {began:?}",
        update.began
    );
    let runs = older
        .iter()
        .filter_map(|it| Some((it.load.id, it.last_run?)));
    let runs = Vec::from_iter(runs.filter(|(_, run)| run.round > seen));
    ensure!(
        update.runs == runs,
        "its runs are {:?}, and should be {runs:?}",
        update.runs
    );
    Ok(())
}
