//! Any folder of a party resumes any of its readers, and reads only the past that concerns it.

use super::{exchange::Setup, folder::*, *};
use bulkhead_primitives::Party;
use rand::RngExt;
use serde_json::Value;
use std::collections::BTreeSet;

fn id(item: &Value) -> u64 {
    item["id"].as_u64().unwrap()
}

/// Without its time, which a folder takes from its own clock if rounds are closed by hand.
fn told(events: &[Value]) -> Vec<Value> {
    let mut events = events.to_vec();
    for event in &mut events {
        event["data"].as_object_mut().unwrap().remove("time");
    }
    events
}

/// Plays one round of [`CONFIRMED`], in which the carrier confirms the first auction and drops the others.
async fn trade(market: &mut Market, shipper: &Folder, carrier: &Folder) {
    let round = market.window.round;
    let load = |name| json!({"reference": format!("{name}-{round}"), "parameters": {"miles": 5}});
    shipper
        .must("POST", "loads", json!([load("A"), load("B")]))
        .await;
    market.close(2).await;
    market.bid(carrier, json!(9)).await;
    market.close(1).await;
    let path = format!("rounds/{}/confirm", round + 1);
    carrier.must("POST", &path, json!([0])).await;
    market.close(1).await;
}

/// Findings 1726, 1961, 1962, 2001 and 2003.
#[test]
fn a_folder_that_is_restored_or_new_resumes_at_any_id_that_another_has_given() {
    in_market(
        1,
        Setup {
            source: CONFIRMED,
            ..Setup::default()
        },
        async |mut market| {
            let shipper = market.folder(SHIPPER, "office").await;
            let carrier = market.folder(CARRIER, "cab").await;
            trade(&mut market, &shipper, &carrier).await;
            let backups = [shipper.machine.image(), carrier.machine.image()];
            for _ in 0..2 {
                trade(&mut market, &shipper, &carrier).await;
            }
            market.close(16).await;
            trade(&mut market, &shipper, &carrier).await;
            let parties = [(SHIPPER, &shipper, 24), (CARRIER, &carrier, 16)];
            for ((party, first, count), backup) in parties.into_iter().zip(backups) {
                let events = first.events_after(0).await;
                let awards = first.stream("awards/stream?after=0").await;
                assert_eq!((events.len(), awards.len()), (count, 4));
                for disk in [backup, Default::default()] {
                    for (place, event) in events.iter().enumerate().step_by(5) {
                        market.exchange.world.machine("other").restore(&disk);
                        let other = market.folder(party, "other").await;
                        let path = format!("awards/stream?after={}", id(event));
                        let (rest, streamed) =
                            futures::join!(other.events_after(id(event)), other.stream(&path));
                        assert_eq!(told(&rest), told(&events[place + 1..]));
                        let later = awards.iter().map(id).filter(|it| *it > id(event));
                        assert_eq!(column(&streamed, "/id"), Value::from_iter(later));
                    }
                }
            }
            for path in [
                "events?after=41",
                "awards/stream?after=41",
                "events?after=900000000000000",
            ] {
                assert_eq!(carrier.ask("GET", path, Value::Null).await.0, 422, "{path}");
            }
        },
    );
}

/// Finding 3305.
#[test]
fn an_answer_without_a_bid_is_no_lost_bid() {
    let setup = Setup {
        source: CONFIRMED,
        ..Setup::default()
    };
    in_market(1, setup, async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        let load = |name| json!({"reference": name, "parameters": {"miles": 5}});
        shipper
            .must("POST", "loads", json!([load("A"), load("B")]))
            .await;
        market.close(2).await;
        let bid = json!([{"auction": 0, "value": 9}]);
        carrier.must("POST", "rounds/1/bids/offers", bid).await;
        market.close(1).await;
        carrier
            .must("PUT", "rounds/1/bids/confirm/1/0", json!(true))
            .await;
        market.close(1).await;
        let bidder = carrier.context.bidder().await.ok().unwrap();
        let lost = json!(bidder.lost_bids(1).await.ok().unwrap());
        assert_eq!(column(lost.as_array().unwrap(), "/auction"), json!([0]));
    });
}

/// Has a carrier win a load of `lane`, two rounds from now.
async fn award_one(market: &mut Market, shipper: &Folder, carrier: &Folder) {
    let load = json!({"parameters": {"miles": 1}, "inputs": {"terms": {"reserve": 900, "max_transit": 9}}});
    let path = format!("loads/PO-{}", market.window.round);
    shipper.must("PUT", &path, load).await;
    market.close(1).await;
    market
        .bid(carrier, json!({"linehaul": 5, "fuel": 0, "transit": 1}))
        .await;
    market.close(1).await;
}

/// Starts a folder that hears of no results for which `hears` is false.
async fn hearing(
    market: &Market,
    party: Party,
    hears: impl Fn(Window) -> bool + Send + Sync + 'static,
) -> Folder {
    let machine = market.exchange.world.machine(&format!("new {party:?}"));
    let lie: exchange::Flood = Arc::new(move |_, reply| {
        let is_heard = match &reply {
            Reply::Extracts(it) => hears(it.head.statement.window),
            Reply::Results(it) => hears(it.head.statement.window),
            _ => true,
        };
        Vec::from_iter(is_heard.then_some(reply))
    });
    let host = exchange::boot_lied_to(&machine, vec![lie]);
    market.folder_on(party, host, machine).await
}

#[test]
fn a_reader_is_given_nothing_past_a_round_that_the_folder_has_not_read() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        for _ in 0..6 {
            award_one(&mut market, &shipper, &carrier).await;
        }
        let is_hidden = Arc::new(parking_lot::Mutex::new(true));
        let hiding = is_hidden.clone();
        let new = hearing(&market, CARRIER, move |it| it.round != 3 || !*hiding.lock()).await;
        assert_eq!(new.ask("GET", "awards", Value::Null).await.0, 503);
        assert_eq!(new.list("awards?unchecked=true").await.len(), 5);
        let before = new.events_after(0).await;
        assert_eq!(column(&before, "/data/round"), json!([1]));
        assert_eq!(new.stream("awards/stream?after=0").await.len(), 1);
        *is_hidden.lock() = false;
        market.exchange.world.sleep(3 * TIMEOUT).await;
        let rest = new.events_after(id(&before[0])).await;
        assert_eq!(column(&rest, "/data/round"), json!([3, 5, 7, 9, 11]));
    });
}

/// Finding 2123.
#[test]
fn a_new_folder_reads_only_the_rounds_in_which_it_has_an_award() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        for _ in 0..2 {
            award_one(&mut market, &shipper, &carrier).await;
            market.close(20).await;
        }
        for party in [SHIPPER, CARRIER] {
            let read = Arc::new(parking_lot::Mutex::new(BTreeSet::new()));
            let noting = read.clone();
            let new = hearing(&market, party, move |it| {
                noting.lock().insert(it.round);
                true
            });
            let new = new.await;
            assert_eq!(column(&new.list("awards").await, "/round"), json!([23, 1]));
            assert!(new.events_after(0).await.len() >= 2);
            assert_eq!(*read.lock(), [1, 23].into());
        }
    });
}

/// Finding 2123. Each round has an end, and only the latest have no volume in the operators' index.
#[test]
fn a_new_folder_posts_and_lists_its_latest_awards_before_it_has_read_its_past() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        let load = json!({"parameters": {"miles": 1}});
        for _ in 0..2 {
            award_one(&mut market, &shipper, &carrier).await;
            for _ in 0..32 {
                let path = format!("loads/unsold-{}", market.window.round);
                shipper.must("PUT", &path, load.clone()).await;
                market.close(1).await;
            }
        }
        award_one(&mut market, &shipper, &carrier).await;
        let events = shipper.events_after(0).await;
        for worker in workers(&market.exchange) {
            let mut journals = worker.image().folders.into_keys();
            if let Some(record) = journals.find(|it| it.contains("record-d0-r2-")) {
                assert!(worker.rot(&record["journal-".len()..]));
            }
        }

        let is_hidden = Arc::new(parking_lot::Mutex::new(true));
        let hiding = is_hidden.clone();
        let new = hearing(&market, SHIPPER, move |it| {
            it.round != 35 || !*hiding.lock()
        })
        .await;
        assert_eq!(new.ask("PUT", "loads/PO-0", load.clone()).await.0, 409);
        new.must("PUT", "loads/fresh?dry_run=true", load).await;
        assert_eq!(
            new.get("loads").await["counts"],
            json!({"awarded": 3, "expired": 64})
        );
        assert_eq!(
            column(&new.list("awards?limit=1").await, "/round"),
            json!([69])
        );
        assert_eq!(new.ask("GET", "awards?limit=2", Value::Null).await.0, 503);
        let pages = new.machine.image().folders.into_keys();
        assert!(pages.filter(|it| it.contains("-events-")).count() < 8);

        // No copy of round 2's record is whole, so its news has come from the index.
        let later = events
            .iter()
            .position(|it| it["data"]["ended_in"] == 4)
            .unwrap();
        *is_hidden.lock() = false;
        let rest = new.events_after(id(&events[later])).await;
        assert_eq!(told(&rest), told(&events[later + 1..]));
    });
}

/// Finding 2125.
#[test]
fn an_idle_folder_does_not_grow() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        award_one(&mut market, &shipper, &carrier).await;
        let size = |folder: &Folder| {
            let files = Vec::from_iter(folder.machine.image().folders.into_values().flatten());
            (
                files.len(),
                files.iter().map(|(_, it)| it.len()).sum::<usize>(),
            )
        };
        market.close(4).await;
        let before = [&shipper, &carrier].map(size);
        for _ in 0..12 {
            market.close(10).await;
            for ((files, bytes), (files_before, bytes_before)) in
                [&shipper, &carrier].map(size).into_iter().zip(before)
            {
                assert!(files <= files_before, "{files} files");
                assert!(bytes < bytes_before + 24_000, "{bytes} bytes");
            }
        }
    });
}

#[test]
fn a_damaged_page_is_made_again_and_in_an_outage_the_feed_stops_at_it_and_not_before() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        for _ in 0..2 {
            award_one(&mut market, &shipper, &carrier).await;
        }
        let events = shipper.events_after(0).await;
        let mut disk = shipper.machine.image();
        let pages = Vec::from_iter(
            disk.folders
                .keys()
                .filter(|it| it.contains("-events-"))
                .cloned(),
        );
        assert_eq!((events.len(), pages.len()), (4, 4));
        disk.folders.remove(&pages[2]);
        disk.folders.retain(|it, _| !it.contains("-results-"));
        for is_cut_off in [false, true] {
            shipper.machine.restore(&disk);
            if is_cut_off {
                market.cut_off(&shipper);
            }
            let again = market.folder(SHIPPER, "office").await;
            assert!(shipper.machine.rot(&pages[3]["journal-".len()..]));
            if !is_cut_off {
                assert_eq!(told(&again.events_after(0).await), told(&events));
                continue;
            }
            assert_eq!(again.list("events").await, events[..2]);
            let path = format!("events?after={}", id(&events[1]));
            let (status, problem) = again.ask("GET", &path, Value::Null).await;
            let advice = format!("go on after {}", id(&events[2]));
            assert!(
                status == 500 && problem["error"].as_str().unwrap().ends_with(&advice),
                "{problem}"
            );
        }
    });
}

/// One reader follows each party through its folder's kills, power cuts, full disks, restores and lost disks.
#[test]
fn through_faults_each_reader_gets_what_an_undisturbed_folder_has_once_and_in_order() {
    for seed in 0..3 {
        in_market(
            seed,
            Setup {
                source: CONFIRMED,
                ..Setup::default()
            },
            async |mut market| {
                let shipper = market.folder(SHIPPER, "office").await;
                let carrier = market.folder(CARRIER, "cab").await;
                let world = market.exchange.world.clone();
                let configs = [SHIPPER, CARRIER].map(|it| market.exchange.config(it));
                let is_over = std::cell::Cell::new(false);
                let follow = async |number: usize| {
                    let machine = world.machine(&format!("shaken {number}"));
                    let mut rng = world.rng();
                    let mut backup = machine.image();
                    let mut got: Vec<Value> = Vec::new();
                    loop {
                        let is_last = is_over.get();
                        let context = launch_with(machine.boot(), configs[number].clone()).await;
                        machine.set_disk_full(!is_last && rng.random_ratio(1, 6));
                        let reading = async {
                            loop {
                                let after = got.last().map_or(0, id);
                                let events = context.events(after, 3, TIMEOUT).await.unwrap();
                                got.extend(events.iter().map(|it| json!(it)));
                            }
                        };
                        let life = if is_last {
                            60_000
                        } else {
                            rng.random_range(0..3_000)
                        };
                        world
                            .host()
                            .timeout(Duration::from_millis(life), reading)
                            .await;
                        machine.set_disk_full(false);
                        match rng.random_range(0..6) {
                            _ if is_last => return got,
                            0 => machine.restore(&backup),
                            1 => machine.wipe(),
                            2 => backup = machine.image(),
                            3 => drop(machine.kill()),
                            _ => machine.crash(),
                        }
                    }
                };
                let trading = async {
                    for _ in 0..5 {
                        trade(&mut market, &shipper, &carrier).await;
                    }
                    is_over.set(true);
                };
                let (of_shipper, of_carrier, ()) = futures::join!(follow(0), follow(1), trading);
                assert_eq!((of_shipper.len(), of_carrier.len()), (30, 20), "{seed}");
                assert_eq!(
                    told(&of_shipper),
                    told(&shipper.events_after(0).await),
                    "{seed}"
                );
                assert_eq!(
                    told(&of_carrier),
                    told(&carrier.events_after(0).await),
                    "{seed}"
                );
            },
        );
    }
}
