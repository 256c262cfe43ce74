//! The store under the simulator's disk faults.

use super::*;
use crate::model::page::Page;
use bulkhead_primitives::SecretKey;
use bulkhead_simulator::{Machine, Simulation};
use rand::RngExt;
use serde_json::{Map, json};
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

const MARKET: &str = "m";

async fn open(host: &Host) -> Result<Store> {
    Store::open(host, SecretKey::from_seed(&[1; 32]).public()).await
}

/// The number of the last step, which the two halves of the state must agree on.
fn step_of(store: &Store) -> u64 {
    let state = store.state();
    let step = state.market.delivered.unwrap_or(0);
    let other = state.preferences.get("step").and_then(|it| it.as_u64());
    assert_eq!(other.unwrap_or(0), step, "half of a change is there");
    step
}

/// Keeps a page, and then names it in two changes at once. A few steps fill a generation.
async fn take_step(store: &Store, step: u64) -> Result<()> {
    let page = Page::listing(step);
    store.keep(MARKET, Shelf::Events, page, &step).await?;
    let fields = [("step", json!(step)), ("bulk", json!("x".repeat(5_000)))];
    let preferences = Map::from_iter(fields.map(|(name, value)| (name.into(), value)));
    let changes = vec![
        Change::Preferences(preferences),
        Change::Delivered(Some(step)),
    ];
    store.change(|_| Ok(changes)).await
}

fn generations(machine: &Machine) -> Vec<String> {
    let folders = machine.image().folders.into_keys();
    folders.filter(|it| it.contains("-state-")).collect()
}

#[test]
fn whatever_was_shown_outlasts_power_cuts_kills_and_disks_that_fail() {
    for seed in 0..40 {
        Simulation::new(seed).run(|world| async move {
            let machine = world.machine("bidder");
            let mut rng = world.rng();
            let shown = Arc::new(AtomicU64::new(0));
            for _ in 0..25 {
                let host = machine.boot();
                let writing = {
                    let (host, shown) = (host.clone(), shown.clone());
                    async move {
                        let store = open(&host).await?;
                        let found = step_of(&store);
                        assert!(found >= shown.load(Relaxed), "a change is lost");
                        for step in found.. {
                            shown.store(step, Relaxed);
                            take_step(&store, step + 1).await?;
                        }
                        anyhow::Ok(())
                    }
                };
                host.spawn(writing).detach();
                let mut pause = || world.sleep(Duration::from_micros(rng.random_range(0..60_000)));
                pause().await;
                match world.rng().random_range(0..5) {
                    0 => machine.set_disk_full(true),
                    1 => machine.set_syncs_failing(true),
                    2 => machine.set_removals_failing(Some("journal-agent")),
                    _ => {}
                }
                pause().await;
                if world.rng().random() {
                    machine.crash();
                } else {
                    machine.kill();
                }
                machine.set_disk_full(false);
                machine.set_syncs_failing(false);
                machine.set_removals_failing(None);
            }
            machine.crash();
            let store = open(&machine.boot()).await.unwrap();
            let last = step_of(&store);
            assert!(last >= shown.load(Relaxed) && last > 10, "{seed}: {last}");
            for step in 1..=last {
                let page = store.read(MARKET, Shelf::Events, Page::listing(step));
                assert_eq!(page.await, Some(step), "{seed}: a page is lost");
            }
            assert_eq!(generations(&machine).len(), 1);
        });
    }
}

#[test]
fn a_change_that_failed_is_not_shown_and_none_follows_it() {
    Simulation::new(1).run(|world| async move {
        let machine = world.machine("bidder");
        let store = open(&machine.boot()).await.unwrap();
        take_step(&store, 1).await.unwrap();
        machine.set_syncs_failing(true);
        assert!(store.make(Change::Delivered(Some(2))).await.is_err());
        machine.set_syncs_failing(false);
        assert!(take_step(&store, 2).await.is_err());
        assert_eq!(step_of(&store), 1);
        assert!(store.failed().await.to_string().contains("state-0"));
    });
}

#[test]
fn damage_to_the_state_is_refused_and_a_damaged_page_counts_as_missing() {
    Simulation::new(1).run(|world| async move {
        let machine = world.machine("bidder");
        let store = open(&machine.boot()).await.unwrap();
        take_step(&store, 1).await.unwrap();
        let page = Page::listing(1);
        let folders = machine.image().folders.into_keys();
        let journals =
            Vec::from_iter(folders.filter_map(|it| Some(it.strip_prefix("journal-")?.to_owned())));
        assert!(journals.len() == 2 && journals.iter().all(|it| machine.rot(it)));
        assert_eq!(store.read::<u64>(MARKET, Shelf::Events, page).await, None);
        store.keep(MARKET, Shelf::Events, page, &7).await.unwrap();
        assert_eq!(store.read(MARKET, Shelf::Events, page).await, Some(7));
        let error = open(&machine.boot()).await.err().unwrap();
        assert!(format!("{error:#}").contains("state-0"), "{error:#}");
    });
}

#[test]
fn a_webhook_that_is_removed_leaves_no_address_on_the_disk() {
    Simulation::new(1).run(|world| async move {
        let machine = world.machine("bidder");
        let store = open(&machine.boot()).await.unwrap();
        let is_on_disk = || {
            let mut files = machine.image().folders.into_values().flatten();
            files.any(|(_, bytes)| bytes.windows(7).any(|it| it == b"hunter2"))
        };
        let endpoint = crate::model::webhook::Endpoint {
            url: "https://tms.example/?token=hunter2".into(),
            secret: [0; 32],
            user: None,
            wishes: Default::default(),
        };
        store.make(Change::Webhook(Some(endpoint))).await.unwrap();
        assert!(is_on_disk());
        store.make(Change::Webhook(None)).await.unwrap();
        assert!(!is_on_disk());
    });
}

#[test]
fn a_caller_that_hangs_up_hides_no_change_on_the_disk() {
    Simulation::new(1).run(|world| async move {
        let store = open(&world.machine("bidder").boot()).await.unwrap();
        let changing = store.make(Change::Delivered(Some(7)));
        assert!(futures::FutureExt::now_or_never(changing).is_none());
        store.at_rest().await;
        assert_eq!(store.state().market.delivered, Some(7));
    });
}
