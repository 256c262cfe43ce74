//! What an agent of format 11 or 12 kept in plain files, into today's store. It takes no operator, and removes nothing.
//!
//! Pages are written first, and then the whole state in one step. So it can be killed and repeated.

mod archive;
mod events;
mod files;
mod loads;
#[cfg(test)]
mod tests;

pub use files::OldFolder;

use anyhow::Result;
use archive::Archive;
use bulkhead_agent::{model::state::State, store::Store};
use bulkhead_host::Host;
use bulkhead_primitives::PublicKey;
use serde_json::Value;

/// The name of the journal which says that this party's files are imported. It is not in the store, so that a store
/// which is lost does not bring back the standing bids of that day.
fn mark_of(first_key: &PublicKey) -> String {
    format!("imported-{:.16}", first_key.to_string())
}

/// The same as [`import`] for a folder, on a runtime of its own.
#[cfg(not(target_family = "wasm"))]
pub fn import_folder(
    folder: &std::path::Path,
    first_key: &PublicKey,
    deployment: &str,
) -> Result<()> {
    use bulkhead_host::{Runtime, Threads};
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let work =
        move || runtime.block_on(import(&runtime.host(folder), folder, first_key, deployment));
    // The caller may be on another runtime's thread, which must not start this one.
    let outcome = std::thread::scope(|scope| scope.spawn(work).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Call it before an agent starts on this disk, and hold its lock. `deployment` is the name in the folder's settings.
pub async fn import(
    host: &Host,
    old: &(impl OldFolder + ?Sized),
    first_key: &PublicKey,
    deployment: &str,
) -> Result<()> {
    let mark = mark_of(first_key);
    if host.journals().await?.contains(&mark) {
        return Ok(());
    }
    let archives = Archive::find_all(old).await?;
    let party = format!("party-{:.16}", first_key.to_string());
    let preferences = files::checked(old, &format!("{party}/preferences.json")).await;
    let webhook = files::changes(old, &format!("{party}/webhook.jsonl"))
        .await?
        .pop()
        .unwrap_or_default();
    let mut state = State {
        tokens: files::checked(old, &format!("{party}/tokens.json"))
            .await?
            .unwrap_or_default(),
        // Nothing is bid on them, so the page can start without.
        preferences: preferences.ok().flatten().unwrap_or_default(),
        webhook: serde_json::from_value(webhook.clone())?,
        ..State::default()
    };
    if archives.is_empty()
        && state.tokens.is_empty()
        && state.preferences.is_empty()
        && webhook == Value::Null
    {
        return Ok(());
    }
    let store = Store::open(host, first_key).await?;
    let loads = loads::read(old, &party).await?;
    let told = events::read(
        old,
        &party,
        &archives,
        &loads,
        webhook["delivered"].as_u64(),
    )
    .await?;
    for archive in &archives {
        let mut market = archive.import(old, &store).await?;
        market.loads = loads::import(old, archive, &archives, &loads, &told).await?;
        events::import(old, &party, archive, &told, &store, &mut market).await?;
        state.moves.extend(
            archive
                .successor
                .clone()
                .map(|it| (market.name.clone(), it)),
        );
        state.other_markets.insert(market.name.clone(), market);
    }
    // This is only the market that is shown until the operators have answered.
    let mut attended = archives.iter().filter(|it| it.successor.is_none());
    let configured = attended.clone().find(|it| it.is_named(deployment, &told));
    let shown = configured.or(attended.next_back()).or(archives.last());
    let market = shown.map_or("", |it| &it.market);
    events::share(&told, market, &store, &mut state).await?;
    if shown.is_some() {
        state.enter(market.into());
        events::await_left_versions(&mut state);
    }
    store.replace(state).await?;
    Ok(host.mark_journal(&mark).await?)
}
