//! The agent behind its routes, against real operators in the simulator.

mod clock;
mod dozing;
#[expect(dead_code, reason = "the client's tests use the rest")]
#[path = "../../client/tests/bidder/exchange.rs"]
mod exchange;
mod folder;
mod groups;
mod joining;
mod load_orders;
mod loads;
mod random_orders;
mod readers;
mod signing;
mod standing;

use crate::{
    driver::{
        AgentContext, Bidder, Duty, TIMEOUT,
        arrivals::{Arrivals, Position},
        sending::BidRequest,
    },
    model::{bids::BidStatus, orders, problem::Problem},
};
use axum::response::IntoResponse;
use bulkhead_client::{Client, Config, Fate, Focus};
use bulkhead_host::Host;
use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::{
    bidder::Reply,
    motion::{Change, Schedule},
};
use bulkhead_simulator::{Machine, Simulation};
use exchange::{CARRIER, Exchange, SHIPPER, WINDOW, send, terms};
use futures::future::join3;
use serde_json::json;
use std::{sync::Arc, time::Duration};

/// Starts the carrier's agent, in place of any earlier one.
async fn start(exchange: &Exchange) -> Arc<Bidder> {
    launch(exchange).await.bidder().await.ok().unwrap()
}

/// For round 0.
fn request_of(input: u8, rows: orders::Rows) -> BidRequest {
    BidRequest {
        name: None,
        round: 0,
        input,
        rows,
        upload: None,
    }
}

/// Starts an agent of the carrier that hears only what `hearing` leaves of each reply.
async fn start_hearing(
    exchange: &Exchange,
    machine: &Machine,
    hearing: fn(Reply) -> Option<Reply>,
) -> Arc<Bidder> {
    let lie: exchange::Flood = Arc::new(move |_, reply| Vec::from_iter(hearing(reply)));
    let context = launch_on(exchange::boot_lied_to(machine, vec![lie]), exchange).await;
    context.bidder().await.ok().unwrap()
}

/// Leaves the agent with its own clock.
fn no_time(reply: Reply) -> Option<Reply> {
    Some(reply).filter(|it| !matches!(it, Reply::Clock { .. }))
}

async fn launch(exchange: &Exchange) -> Arc<AgentContext> {
    launch_on(exchange.machine(CARRIER).boot(), exchange).await
}

async fn launch_on(host: Host, exchange: &Exchange) -> Arc<AgentContext> {
    launch_as(CARRIER, host, exchange).await
}

async fn launch_as(party: Party, host: Host, exchange: &Exchange) -> Arc<AgentContext> {
    launch_with(host, exchange.config(party)).await
}

async fn launch_with(host: Host, config: Config) -> Arc<AgentContext> {
    let context = Arc::new(
        AgentContext::open(host.clone(), config, None)
            .await
            .unwrap(),
    );
    let attending = context.clone();
    host.spawn(async move { attending.attend(Focus::OWN, Duty::Standing).await })
        .detach();
    context
}

async fn offer(agent: &Bidder, wait: Duration) -> BidStatus {
    let body = br#"[{"auction": 0, "value": {"linehaul": 400, "fuel": 0, "transit": 1}}]"#;
    let rows = orders::from_json(body).ok().unwrap();
    let arrival = Arrivals::default().add(Position::next());
    let sent = agent.send(arrival, request_of(1, rows), wait).await;
    sent.ok().unwrap().status
}

#[test]
fn the_same_request_again_leaves_one_bid_in_force() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            assert_eq!(
                send(&exchange.client(SHIPPER).await, terms(0, 500)).await,
                Fate::Saved
            );

            // It is repeated while it is on its way, and again after a crash.
            let agent = start(&exchange).await;
            assert!(offer(&agent, Duration::ZERO).await == BidStatus::Pending);
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
            let agent = start(&exchange).await;
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
            let bids = json!(agent.bids_in_folder(0).await.unwrap());
            assert_eq!(
                (bids.as_array().unwrap().len(), &bids[0]["status"]),
                (1, &json!("saved"))
            );

            // Nobody is named, and a lone offer is paid the reserve.
            let won = json!([{"winner": "carrier-0"}, {"price": 500, "transit": 1}]);
            assert_eq!(
                exchange.results(&exchange.client(CARRIER).await).await,
                [(0, won)]
            );
        });
}

/// Finding 285. Nothing can be saved any more, and only an agent that has ended is started again.
#[test]
fn an_agent_ends_as_soon_as_a_write_has_failed() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let machine = exchange.machine(CARRIER);
            let host = machine.boot();
            let config = exchange.config(CARRIER);
            let context = AgentContext::open(host.clone(), config, None)
                .await
                .unwrap();
            let attending = context.attend(Focus::OWN, Duty::Standing);
            let failing = async {
                let agent = context.bidder().await.ok().unwrap();
                assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
                machine.set_syncs_failing(true);
                let amendment = vec![exchange::offer(0, 300)];
                agent.client.submit(WINDOW, amendment).await.ok();
                host.sleep(TIMEOUT).await;
            };
            tokio::select! {
                biased;
                Err(error) = attending => assert!(machine.are_syncs_failing(), "{error:#}"),
                () = failing => panic!("the agent lingers"),
            }

            machine.set_syncs_failing(false);
            let agent = start(&exchange).await;
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
        });
}

#[test]
fn a_bid_that_another_process_outranks_is_not_shown_as_saved() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let world = &exchange.world;
            let agent = start(&exchange).await;
            agent.client.take_stock(WINDOW).await;
            world.sleep(Duration::from_secs(1)).await;

            let carrier = exchange.machine(CARRIER);
            let workers = (0..7).flat_map(|operator| [(operator, 1), (operator, 2)]);
            let workers: Vec<_> = workers
                .map(|(it, number)| exchange.node(it, number))
                .collect();
            for worker in &workers {
                world.cut(worker, &carrier);
            }
            let spare = world.machine("spare").boot();
            let other = Client::start(spare, exchange.config(CARRIER))
                .await
                .unwrap();
            assert_eq!(send(&other, exchange::offer(0, 900)).await, Fate::Saved);
            assert!(offer(&agent, Duration::ZERO).await == BidStatus::Pending);
            for worker in &workers {
                world.mend(worker, &carrier);
            }

            world.sleep(TIMEOUT).await;
            let bids = json!(agent.bids_in_folder(0).await.unwrap());
            assert_eq!(bids[0]["status"], "contested");
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
        });
}

/// Finding 232. One slot has four versions, which are given every mixture of fates.
#[test]
fn the_list_hides_no_version_that_may_count() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let agent = start(&exchange).await;
            for price in 1..=4 {
                send(&agent.client, exchange::offer(0, price)).await;
            }
            let mut sheets = agent.client.sheets(0).await.unwrap();
            sheets.sort_by_key(|it| std::cmp::Reverse(it.sheet.sheet.header.bids[0].version));
            let late = bulkhead_protocol::sheet::Refusal::Late;
            let fates = [
                (Some(Fate::Saved), "saved"),
                (Some(Fate::Contested), "contested"),
                (Some(Fate::Refused(late)), "refused"),
                (Some(Fate::Forgotten), "unknown"),
                (None, "pending"),
            ];
            for mut mixture in 0..fates.len().pow(4) {
                let mut expected = Vec::new();
                let mut is_outranked = false;
                for (progress, price) in sheets.iter_mut().zip([4, 3, 2, 1]) {
                    let (fate, status) = fates[mixture % fates.len()];
                    mixture /= fates.len();
                    progress.fate = fate;
                    if price == 4 || (!is_outranked && status != "refused") {
                        expected.push(json!([price, status]));
                    }
                    is_outranked |= ["saved", "contested"].contains(&status);
                }

                let bid = &json!(agent.latest_bids(0, &sheets))[0];
                let mut shown = vec![bid];
                shown.extend(bid["undecided"].as_array().into_iter().flatten());
                shown.extend(Some(&bid["earlier"]).filter(|it| !it.is_null()));
                let shown = shown.iter();
                let shown = shown.map(|it| json!([it["value"]["linehaul"], it["status"]]));
                assert_eq!(shown.collect::<Vec<_>>(), expected);
            }
        });
}

/// Finding 178. The first request must ask the operators about an auction, and the others need not.
#[test]
fn a_request_that_waits_is_overtaken_only_in_other_slots() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let agent = start(&exchange).await;
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
            exchange.world.sleep(TIMEOUT).await;
            let new = exchange::AUCTIONS as u32;
            let auctions = vec![vec![SHIPPER.to_word(), 100]];
            exchange.admin.list(0, 0, new, auctions).await.unwrap();
            exchange.world.sleep(TIMEOUT).await;

            let arrivals = Arrivals::default();
            let request = async |body: serde_json::Value| {
                let rows = orders::from_json(body.to_string().as_bytes()).ok().unwrap();
                let sent = agent
                    .send(
                        arrivals.add(Position::next()),
                        request_of(1, rows),
                        Duration::ZERO,
                    )
                    .await;
                assert!(sent.is_ok());
                exchange.world.now()
            };
            let value = json!({"linehaul": 400, "fuel": 0, "transit": 1});
            let bid = |auction| json!({"auction": auction, "value": value});
            let (first_done, _, third_done) = join3(
                request(json!([bid(0), bid(new)])),
                request(json!([{"auction": 0, "withdraw": true}])),
                request(json!([bid(1)])),
            )
            .await;

            let bids = json!(agent.bids_in_folder(0).await.unwrap());
            assert_eq!(bids[0]["withdrawn"], true, "the earlier request stands");
            assert!(third_done < first_done, "another slot was held up");
        });
}

/// Finding 176.
#[test]
fn the_list_of_bids_has_a_withdrawal_from_another_folder() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let agent = start(&exchange).await;
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);

            let spare = exchange.world.machine("spare").boot();
            let other = Client::start(spare, exchange.config(CARRIER)).await;
            let withdrawal = bulkhead_client::Order {
                value: None,
                ..exchange::offer(0, 0)
            };
            assert_eq!(send(&other.unwrap(), withdrawal).await, Fate::Saved);
            let bids = json!(agent.open_bids(0).await.ok().unwrap());
            assert_eq!(bids[0]["withdrawn"], true, "a withdrawn bid is listed");
        });
}

async fn on_another_folder(exchange: &Exchange) -> Client {
    let spare = exchange.world.machine("spare").boot();
    let client = Client::start(spare, exchange.config(CARRIER)).await;
    client.unwrap()
}

fn workers(exchange: &Exchange) -> Vec<Machine> {
    let of_operator = |operator| [1, 2].map(|number| exchange.node(operator, number));
    (0..7).flat_map(of_operator).collect()
}

/// Finding 207. It is told either in the answer to the bid, or in the list.
#[test]
fn a_bid_that_was_called_saved_is_still_so_after_a_crash() {
    for is_listed in [false, true] {
        Simulation::new(1)
            .time_limit(Duration::from_secs(600))
            .run(|world| async {
                let exchange = Exchange::open(world).await;
                let agent = start(&exchange).await;
                if is_listed {
                    offer(&agent, Duration::ZERO).await;
                    while agent.client.sheets(0).await.unwrap()[0].fate.is_none() {
                        exchange.world.sleep(Duration::from_millis(1)).await;
                    }
                    let bids = json!(agent.open_bids(0).await.ok().unwrap());
                    assert_eq!(bids[0]["status"], "saved");
                } else {
                    assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
                }
                exchange.machine(CARRIER).crash();
                on_another_folder(&exchange).await.take_stock(WINDOW).await;

                let agent = start(&exchange).await;
                exchange.world.sleep(TIMEOUT).await;
                let bids = json!(agent.open_bids(0).await.ok().unwrap());
                assert_eq!(bids[0]["status"], "saved");
            });
    }
}

/// Finding 206.
#[test]
fn the_list_has_a_saved_withdrawal_that_was_made_while_the_agent_was_out_of_reach() {
    list_after_a_missed_withdrawal(TIMEOUT);
}

/// Finding 217. Links that were being dialled anew were taken for an outage.
#[test]
fn also_if_it_is_asked_for_before_the_links_are_back() {
    list_after_a_missed_withdrawal(Duration::ZERO);
}

fn list_after_a_missed_withdrawal(pause: Duration) {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let mut exchange = Exchange::open(world).await;
            let world = exchange.world.clone();
            let agent = start(&exchange).await;
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);

            let carrier = exchange.machine(CARRIER);
            for worker in workers(&exchange) {
                world.cut(&worker, &carrier);
                world.cut(&carrier, &worker);
            }
            // No link is left that could tell of the other process later.
            exchange.restart();
            let withdrawal = bulkhead_client::Order {
                value: None,
                ..exchange::offer(0, 0)
            };
            let other = on_another_folder(&exchange).await;
            assert_eq!(send(&other, withdrawal).await, Fate::Saved);
            world.sleep(TIMEOUT).await;
            for worker in workers(&exchange) {
                world.mend(&worker, &carrier);
                world.mend(&carrier, &worker);
            }
            world.sleep(pause).await;

            let bids = json!(agent.open_bids(0).await.ok().unwrap());
            assert_eq!(bids[0]["withdrawn"], true, "a withdrawn bid is listed");
            assert_eq!(bids[0]["status"], "saved");
        });
}

/// Has the agent miss all that happens, until [`bring_back`].
fn take_out_of_reach(exchange: &mut Exchange) {
    let carrier = exchange.machine(CARRIER);
    for worker in workers(exchange) {
        exchange.world.cut(&worker, &carrier);
        exchange.world.cut(&carrier, &worker);
    }
    exchange.restart();
}

fn bring_back(exchange: &Exchange) {
    let carrier = exchange.machine(CARRIER);
    for worker in workers(exchange) {
        exchange.world.mend(&worker, &carrier);
        exchange.world.mend(&carrier, &worker);
    }
}

/// Finding 233.
#[test]
fn the_revision_of_the_bids_moves_when_the_agent_may_have_missed_one() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let mut exchange = Exchange::open(world).await;
            let context = launch(&exchange).await;
            let agent = context.bidder().await.ok().unwrap();
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
            exchange.world.sleep(TIMEOUT).await;
            take_out_of_reach(&mut exchange);
            let other = on_another_folder(&exchange).await;
            assert_eq!(send(&other, exchange::offer(0, 300)).await, Fate::Saved);
            exchange.world.sleep(TIMEOUT).await;

            let revision = || json!(context.status(None))["bids_revision"].clone();
            let before = revision();
            bring_back(&exchange);
            exchange.world.sleep(TIMEOUT * 2).await;
            assert_eq!(json!(context.status(None))["cluster"], "connected");
            assert_ne!(revision(), before, "nothing says to list the bids anew");
        });
}

fn status_of<T>(answer: Result<T, Problem>) -> u16 {
    answer.map(drop).into_response().status().as_u16()
}

/// Finding 217.
#[test]
fn in_an_outage_nothing_that_the_folder_knows_passes_for_the_operators_word() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let mut exchange = Exchange::open(world).await;
            let agent = start(&exchange).await;
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
            exchange.world.sleep(TIMEOUT).await;
            take_out_of_reach(&mut exchange);
            let new = exchange::AUCTIONS as u32;
            let auctions = vec![vec![SHIPPER.to_word(), 100]];
            exchange.admin.list(0, 0, new, auctions).await.unwrap();
            exchange.world.sleep(TIMEOUT * 3).await;

            let withdrawal = json!([{"auction": new, "withdraw": true}]).to_string();
            let rows = orders::from_json(withdrawal.as_bytes()).ok().unwrap();
            let sending = agent.send(
                Arrivals::default().add(Position::next()),
                request_of(1, rows),
                TIMEOUT,
            );
            let statuses = [
                status_of(sending.await),
                status_of(agent.listing(0).await),
                status_of(agent.open_bids(0).await),
                // By the calendar that it knows, this round has not opened.
                status_of(agent.open_bids(2).await),
            ];
            assert_eq!(statuses, [503; 4]);
        });
}

/// Finding 217.
#[test]
fn a_round_that_opened_while_the_agent_was_out_of_reach_is_not_listed_as_empty() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let mut exchange = Exchange::open(world).await;
            let carrier = exchange.client(CARRIER).await;
            carrier.catch_up(2).await.unwrap();
            take_out_of_reach(&mut exchange);
            let auctions = vec![vec![SHIPPER.to_word(), 100]];
            exchange.admin.list(0, 2, 0, auctions).await.unwrap();
            exchange.admin.close(WINDOW).await;
            let window = Window { round: 2, ..WINDOW };
            let other = on_another_folder(&exchange).await;
            let tickets = other.submit(window, vec![exchange::offer(0, 400)]).await;
            let verdict = tickets.unwrap().remove(0).verdict().await;
            assert_eq!(verdict.unwrap().fate, Fate::Saved);

            bring_back(&exchange);
            carrier.catch_up(2).await.unwrap();
            assert_eq!(
                carrier.sheets(2).await.unwrap().len(),
                1,
                "a bid is missing"
            );
        });
}

const TWO_STAGES: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program stages() {
    stage opening;
    input openings: [u32] once from Carrier {read: sender, trust: sender};
    let openings = endorse openings to {trust: all};
    output first to all = declassify openings.min() to {read: all};

    stage closing;
    input finals: [u32] once from Carrier {read: sender, trust: sender};
    let finals = endorse finals to {trust: all};
    output second to all = declassify finals.min() to {read: all};
}";

/// Finding 208.
#[test]
fn a_bid_that_is_signed_in_an_outage_is_listed_though_the_rule_has_stages() {
    let setup = exchange::Setup {
        source: TWO_STAGES,
        auctions: vec![Vec::new()],
        ..Default::default()
    };
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::set_up(world, setup).await;
            let agent = start(&exchange).await;
            let bid = async |wait| {
                let rows = orders::from_json(br#"[{"auction": 0, "value": 9}]"#);
                let sent = agent.send(
                    Arrivals::default().add(Position::next()),
                    request_of(0, rows.ok().unwrap()),
                    wait,
                );
                sent.await.ok().unwrap().status
            };
            assert!(bid(TIMEOUT).await == BidStatus::Saved);
            workers(&exchange).iter().for_each(Machine::crash);
            assert!(bid(Duration::ZERO).await == BidStatus::Pending);

            let bids = agent.bids_in_folder(0).await.expect("there is no list");
            assert_eq!(json!(bids)[0]["status"], "pending");
        });
}

/// Finding 216. Workers that have restarted cannot confirm the range, so the first bid's check gives it up.
#[test]
fn a_bid_that_was_saved_after_a_restart_of_the_workers_can_be_amended_in_an_outage() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let mut exchange = Exchange::open(world).await;
            let agent = start(&exchange).await;
            exchange.world.sleep(TIMEOUT).await;
            exchange.restart();
            exchange.world.sleep(TIMEOUT).await;
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);

            workers(&exchange).iter().for_each(Machine::crash);
            assert!(offer(&agent, Duration::ZERO).await == BidStatus::Pending);
        });
}

/// Finding 247. The operators keep their keys and addresses, and nothing else.
#[test]
fn an_agent_does_not_take_a_cluster_that_is_founded_anew_for_its_own() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let agent = start(&exchange).await;
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);

            for operator in 0..7 {
                for number in 0..3 {
                    exchange.node(operator, number).wipe();
                }
            }
            let exchange = Exchange::open(exchange.world.clone()).await;
            exchange.world.sleep(TIMEOUT * 3).await;
            let status = status_of(agent.open_bids(0).await);
            assert_eq!(status, 503, "a bid in the old cluster is listed as saved");
            assert!(!agent.client.is_in_touch());

            let agent = start(&exchange).await;
            assert_eq!(json!(agent.open_bids(0).await.ok().unwrap()), json!([]));
        });
}

/// Finding 250.
#[test]
fn and_so_can_one_whose_request_did_not_wait() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let mut exchange = Exchange::open(world).await;
            let agent = start(&exchange).await;
            exchange.world.sleep(TIMEOUT).await;
            exchange.restart();
            exchange.world.sleep(TIMEOUT).await;
            assert!(offer(&agent, Duration::ZERO).await == BidStatus::Pending);
            exchange.world.sleep(TIMEOUT).await;

            workers(&exchange).iter().for_each(Machine::crash);
            assert!(offer(&agent, Duration::ZERO).await == BidStatus::Pending);
        });
}

/// Terms go into the round that their posting is for, which opens only once an earlier one is agreed.
#[test]
fn a_round_that_is_due_by_the_clock_is_waited_for_and_a_later_one_is_refused() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let schedule = Schedule {
                round: 0,
                close: exchange.world.now() + Duration::from_secs(10),
                period: Duration::from_secs(600),
            };
            let change = Change::Reschedule {
                deployment: 0,
                schedule,
            };
            exchange.admin.change(change).await.unwrap();
            exchange.machine(CARRIER).set_skew_millis(30_000);
            let agent = start_hearing(&exchange, &exchange.machine(CARRIER), no_time).await;
            let of_round = |round| Window { round, ..WINDOW };

            assert_eq!(status_of(agent.check_open(of_round(3)).await), 409);
            assert_eq!(agent.calendar().open, WINDOW);
            assert!(agent.check_open(of_round(2)).await.is_ok());
        });
}
