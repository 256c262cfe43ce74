//! An agent that nobody uses, in rounds of ten seconds.

use super::{exchange::Setup, folder::*, *};
use crate::model::{history::Feed, state::State};
use parking_lot::Mutex;
use serde_json::Value;

const PERIOD: Duration = Duration::from_secs(10);
/// By then every agent dozes.
const A_WHILE: Duration = Duration::from_secs(95);

type Heard = Arc<Mutex<Vec<Reply>>>;

async fn start_the_clock(market: &Market) {
    let schedule = Schedule {
        round: 0,
        close: market.exchange.world.now() + PERIOD,
        period: PERIOD,
    };
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    market.exchange.admin.change(change).await.unwrap();
}

/// Two operators cheat: they tell it to wake whenever they say anything, and never when they should.
async fn overheard(market: &Market, party: Party, name: &str) -> (Folder, Heard) {
    let heard = Heard::default();
    let noted = heard.clone();
    let lie: exchange::Flood = Arc::new(move |operator, reply| {
        noted.lock().push(reply.clone());
        match reply {
            _ if operator.0 >= 2 => vec![reply],
            Reply::Wake { .. } | Reply::Receipt(_) => Vec::new(),
            reply => [reply]
                .into_iter()
                .chain((0..12).map(|since| Reply::Wake { since }))
                .collect(),
        }
    });
    let machine = market.exchange.world.machine(name);
    let host = exchange::boot_lied_to(&machine, vec![lie]);
    (market.folder_on(party, host, machine).await, heard)
}

/// Gives the round in which it runs.
async fn post(shipper: &Folder, reference: &str, miles: u32) -> u64 {
    let terms = json!({"reserve": 900, "max_transit": 24});
    let load = json!({"parameters": {"miles": miles}, "inputs": {"terms": terms}});
    shipper
        .must("PUT", &format!("loads/{reference}"), load)
        .await;
    shipper.get("status").await["posting_round"]
        .as_u64()
        .unwrap()
}

/// It makes no request, which would wake the agent.
async fn has_award_within(folder: &Folder, time: Duration) -> bool {
    let has_one = |state: &State| (state.market.history.latest(Feed::Awards) > 0).then_some(());
    let context = &folder.context;
    context
        .host
        .timeout(time, context.store.until(has_one))
        .await
        .is_some()
}

#[test]
fn rounds_that_do_not_concern_a_party_cost_it_nothing_and_its_next_request_is_answered_rightly() {
    in_market(1, Setup::default(), async |market| {
        let world = &market.exchange.world;
        start_the_clock(&market).await;
        let (carrier, heard) = overheard(&market, CARRIER, "cab").await;
        world.sleep(A_WHILE).await;
        heard.lock().clear();
        let shipper = market.folder(SHIPPER, "office").await;
        post(&shipper, "unsold", 100).await;
        world.sleep(30 * PERIOD).await;
        // What is left are answers to the tests of its links, which go by time and not by rounds.
        let heard = std::mem::take(&mut *heard.lock());
        assert!(heard.iter().all(|it| matches!(it, Reply::Calendar(_))));
        assert!(heard.len() < 7 * 30 / 2, "{} calendars", heard.len());

        let status = carrier.get("status").await;
        assert_eq!(status["window"]["round"], 39);
        assert!(status["latest_results"]["round"].as_u64() >= Some(37));
        assert_eq!(carrier.list("rounds/30/results").await.len(), 1);
        assert_eq!(carrier.list("awards").await, Vec::<Value>::new());
    });
}

#[test]
fn a_load_that_it_follows_wakes_a_standing_bid_in_time_and_no_other_does() {
    in_market(1, Setup::default(), async |market| {
        let world = &market.exchange.world;
        start_the_clock(&market).await;
        let (carrier, heard) = overheard(&market, CARRIER, "cab").await;
        carrier
            .must("PUT", "following", json!({"miles": [7]}))
            .await;
        let terms = json!({
            "input": "offers", "value": {"linehaul": 400, "fuel": 0, "transit": 1}, "limits": {},
            "wins_max": 1, "expires": "2999-01-01T00:00:00Z",
        });
        carrier
            .must("PUT", "standing-bids/lane?unmatched=true", terms)
            .await;
        world.sleep(A_WHILE).await;
        heard.lock().clear();
        let shipper = market.folder(SHIPPER, "office").await;
        post(&shipper, "elsewhere", 8).await;
        world.sleep(30 * PERIOD).await;
        assert!(
            heard
                .lock()
                .iter()
                .all(|it| matches!(it, Reply::Calendar(_)))
        );

        post(&shipper, "urgent", 7).await;
        assert!(
            has_award_within(&carrier, 2 * PERIOD).await,
            "it has slept through its load"
        );
    });
}

#[test]
fn a_device_that_dozes_tells_at_once_of_what_another_has_won_or_sold() {
    in_market(1, Setup::default(), async |mut market| {
        start_the_clock(&market).await;
        let (carriers_office, _) = overheard(&market, CARRIER, "carrier's office").await;
        let (shippers_office, _) = overheard(&market, SHIPPER, "shipper's office").await;
        market.exchange.world.sleep(A_WHILE).await;
        let shipper = market.folder(SHIPPER, "laptop").await;
        market.window.round = post(&shipper, "urgent", 7).await;
        market.exchange.world.sleep(PERIOD).await;
        let carrier = market.folder(CARRIER, "cab").await;
        market
            .bid(&carrier, json!({"linehaul": 400, "fuel": 0, "transit": 1}))
            .await;
        for office in [carriers_office, shippers_office] {
            assert!(
                has_award_within(&office, PERIOD).await,
                "it has slept through an award"
            );
        }
    });
}
