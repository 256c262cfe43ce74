mod crowds;
mod defaults;
mod listings;
mod roles;
mod side_by_side;
mod steered;

use super::*;
use crate::{commands::admin::successor, deployment::Rule};
use bulkhead_deployment::{
    cost::{FORECAST_ERROR, most_bids, of_round},
    demand::Demand,
    time,
};
use bulkhead_engine::Engine;
use bulkhead_language::Source;
use bulkhead_protocol::{
    fixtures,
    ledger::{Entry, Ledger},
    load::LoadsVote,
    motion::Schedule,
};
use bulkhead_workload::Tidewater;
use clap::Parser;
use std::collections::BTreeSet;

#[derive(Parser)]
struct Defaults {
    #[command(flatten)]
    compilation: Compilation,
}

/// A ledger whose deployment 1 is this example, with every default.
fn deployed(example: &str) -> (Ledger, Interface) {
    deployed_on_workers(example, 1)
}

/// The same with a shard for each of so many workers.
fn deployed_on_workers(example: &str, workers: usize) -> (Ledger, Interface) {
    let path = format!("{}/../../examples/{example}.bh", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(&path).unwrap();
    let compilation = Defaults::parse_from(["deploy"]).compilation;
    let rule = compilation
        .compile(Source {
            path: &path,
            text: &text,
        })
        .unwrap();
    let program = compilation.describe("rule", &rule, workers).into();
    let mut ledger = fixtures::ledger(1);
    enact(
        &mut ledger,
        Change::Deploy {
            program,
            schedule: Schedule::BY_HAND,
        },
    );
    (ledger, rule.interface().clone())
}

fn enact(ledger: &mut Ledger, change: Change) {
    ledger.replay(&fixtures::motion(ledger, change)).unwrap();
}

/// The rule must have one stage and one shard.
fn close_a_round(ledger: &mut Ledger) -> u64 {
    let shard = ledger.deployments()[1].first_open().shard(0);
    for signer in (0..5).map(OperatorId) {
        ledger
            .apply(&Entry::Seal(fixtures::held_seal(ledger, shard, signer)))
            .unwrap();
    }
    if ledger.deployments()[1].lacks_report_of(shard) {
        for signer in (0..3).map(OperatorId) {
            let vote = fixtures::sign(ledger, signer, LoadsVote::on(shard, &[]));
            ledger.apply(&Entry::LoadsVote(vote)).unwrap();
        }
    }
    shard.window.round
}

fn admit(ledger: &mut Ledger, parties: &[Party], options: QuotaOptions) {
    let deployment = &ledger.deployments()[1];
    let Plan { room, newcomers } = plan(deployment, parties, options).unwrap();
    if let Some(change) = room.change(deployment) {
        enact(ledger, change);
    }
    let bidder = |(party, quota)| Bidder {
        party,
        key: fixtures::bidder_key(party).public().clone(),
        quota,
    };
    enact(
        ledger,
        Change::Admit {
            deployment: 1,
            bidders: newcomers.into_iter().map(bidder).collect(),
        },
    );
}

#[test]
fn tidewater_at_five_times_its_load_fits_the_defaults() {
    five_times_the_load_fits(deployed);
}

#[test]
fn and_the_defaults_that_are_cut_for_ten_minutes_among_distant_operators() {
    five_times_the_load_fits(|example| {
        let (ledger, rule) = deployed_far(&source_of(example), 600);
        (ledger, rule.interface().clone())
    });
}

fn source_of(example: &str) -> String {
    let path = format!("{}/../../examples/{example}.bh", env!("CARGO_MANIFEST_DIR"));
    std::fs::read_to_string(path).unwrap()
}

fn five_times_the_load_fits(deploy: impl Fn(&str) -> (Ledger, Interface)) {
    for example in ["lane", "capacity", "market", "tender"] {
        let (mut ledger, interface) = deploy(example);
        let workload = Tidewater {
            bids: 1000,
            ..Tidewater::default()
        }
        .generate(&interface)
        .unwrap();
        admit(
            &mut ledger,
            &Vec::from_iter(workload.parties()),
            QuotaOptions::default(),
        );
        let quotas = ledger.deployments()[1].quotas(0);

        let mut sent = BTreeMap::<Party, (u64, BTreeSet<u64>)>::new();
        for row in &workload.rows {
            assert!(u16::from(row.slot) < quotas[&row.party].slots, "{example}");
            let (bids, moments) = sent.entry(row.party).or_default();
            *bids += 1;
            moments.insert(row.at_ms);
        }
        for (party, (bids, moments)) in sent {
            let quota = quotas[&party];
            let sheets = moments.len() as u64;
            assert!(
                bids <= quota.bids && sheets <= quota.sheets,
                "{example}: {bids} in {sheets}, {quota:?}"
            );
        }
    }
}

#[test]
fn tidewaters_shippers_can_post_and_change_all_their_loads_within_the_defaults() {
    let (mut ledger, interface) = deployed("lane");
    let workload = Tidewater::default().generate(&interface).unwrap();
    let parties = Vec::from_iter(workload.parties());
    admit(&mut ledger, &parties, QuotaOptions::default());
    let deployment = &ledger.deployments()[1];
    let quotas = deployment.quotas(0);
    for party in parties {
        let is_own =
            |listing: &&bulkhead_workload::Listing| listing.parameters[0] == party.to_word();
        let loads = workload.auctions.iter().filter(is_own).count() as u64;
        let quota = quotas[&party];
        assert!(
            2 * loads <= quota.postings.min(quota.sheets),
            "{loads}, {quota:?}"
        );
        assert_eq!(quota.postings > 0, interface.check_poster(party).is_ok());
    }
    assert!(deployment.bounds(0, &[]).postings <= deployment.auctions_max(0) / 2);
}

#[test]
fn a_poster_that_gives_no_input_has_sheets_and_fits() {
    let source = "committee 7 tolerating 2; family Carrier; family Shipper;
        program haul(shipper: Shipper) posted by shipper {
            input offers: [u8] from Carrier {read: sender, trust: sender};
        }";
    let (mut ledger, _) = deployed_far(source, 600);
    let shippers = (0..1024).map(|number| Party { role: 1, number });
    let parties: Vec<_> = shippers.chain(first_carriers(64)).collect();
    admit(&mut ledger, &parties, QuotaOptions::default());
    let quota = ledger.deployments()[1].quotas(0)[&parties[0]];
    assert!(quota.postings >= 100 && quota.sheets >= 100, "{quota:?}");
}

#[test]
fn a_market_that_grows_with_its_shards_keeps_its_default_quota_of_sheets() {
    let sheets = |shards: u32, numbers_apart: u32| {
        let (mut ledger, interface) = deployed_on_workers("lane", shards as usize);
        let role = interface.role_named("carrier").unwrap();
        let carrier = |index| Party {
            role,
            number: index * numbers_apart,
        };
        let carriers: Vec<_> = (0..64 * shards).map(carrier).collect();
        admit(&mut ledger, &carriers, QuotaOptions::default());
        ledger.deployments()[1].quotas(0)[&carriers[0]].all_sheets()
    };
    assert!(sheets(4, 1) > sheets(1, 1) * 9 / 10);
    // Numbers that all fall into one intake shard are admitted too, and share it.
    assert_eq!(sheets(4, 4), sheets(4, 1) / 4);
}

#[test]
fn members_that_come_one_at_a_time_get_what_they_would_have_got_together() {
    let (mut singly, interface) = deployed("business/netting");
    let mut together = singly.clone();
    let role = interface.role_named("member").unwrap();
    let members: Vec<_> = (0..150).map(|number| Party { role, number }).collect();
    admit(&mut together, &members, QuotaOptions::default());
    for member in &members {
        admit(&mut singly, &[*member], QuotaOptions::default());
    }
    assert_eq!(
        singly.deployments()[1].quotas(2),
        together.deployments()[1].quotas(2)
    );
    assert!(singly.deployments()[1].quotas(0).len() >= 64);
}

#[test]
fn a_quota_that_was_chosen_is_not_lowered_for_newcomers() {
    let (mut ledger, interface) = deployed("lane");
    let role = interface.role_named("carrier").unwrap();
    let carriers: Vec<_> = (0..200).map(|number| Party { role, number }).collect();
    admit(
        &mut ledger,
        &carriers[..1],
        QuotaOptions {
            bids: Some(900_000),
            ..QuotaOptions::default()
        },
    );
    let chosen = ledger.deployments()[1].quotas(2)[&carriers[0]];
    admit(&mut ledger, &carriers[1..], QuotaOptions::default());
    assert_eq!(ledger.deployments()[1].quotas(2)[&carriers[0]], chosen);
}

/// A ledger whose deployment 1 is this rule, for operators who are 60 ms apart, with windows of so
/// many seconds.
fn deployed_far(text: &str, period_s: u64) -> (Ledger, Rule) {
    deployed_for(text, period_s, "60", "1000")
}

fn deployed_for(text: &str, period_s: u64, rtt_ms: &str, mbit: &str) -> (Ledger, Rule) {
    deployed_with(
        text,
        period_s,
        &["deploy", "--for-rtt-ms", rtt_ms, "--for-mbit", mbit],
        1,
    )
}

fn deployed_with(text: &str, period_s: u64, arguments: &[&str], workers: usize) -> (Ledger, Rule) {
    let compilation = Defaults::parse_from(arguments).compilation;
    let rule = compilation
        .compile(Source {
            path: "rule.bh",
            text,
        })
        .unwrap();
    let program = compilation.describe("rule", &rule, workers).into();
    let schedule = Schedule {
        period: Duration::from_secs(period_s),
        ..Schedule::BY_HAND
    };
    let mut ledger = fixtures::ledger(1);
    enact(&mut ledger, Change::Deploy { program, schedule });
    (ledger, rule)
}

fn first_carriers(count: u32) -> Vec<Party> {
    (0..count).map(|number| Party { role: 0, number }).collect()
}

/// With 70 slots, one carrier took a round of this rule from 4 s to 175.
#[test]
fn no_party_gets_the_slots_to_keep_an_auction_going_beyond_its_time() {
    let (mut ledger, rule) = deployed_far(
        include_str!("../../../../../engine/tests/loops/pairs.bh"),
        600,
    );
    let stuffing = QuotaOptions {
        slots: Some(70),
        ..QuotaOptions::default()
    };
    assert!(plan(&ledger.deployments()[1], &first_carriers(1), stuffing).is_err());

    admit(&mut ledger, &first_carriers(10), QuotaOptions::default());
    let largest_auction = ledger.deployments()[1].bounds(0, &[]).largest_auction;
    assert!(rule.engine.auction_time(largest_auction) <= Duration::from_secs(600));
}

fn overrun(ledger: &Ledger) -> Option<String> {
    Windows::of(&ledger.deployments()[1]).unwrap().overrun()
}

/// A second opinion, which shares no search with the code that sets the quotas. It is stricter than
/// [`overrun`], since it adds the forecast's margin to the bound on one auction too.
fn overrun_with_full_margin(engine: &Engine, deployment: &Deployment) -> Option<String> {
    let period = deployment.schedule().period;
    let bounds = deployment.bounds(deployment.first_future_round(), &[]);
    // Windows that are closed by hand have no length.
    if period == Duration::ZERO || bounds.largest_auction == 0 {
        return None;
    }
    // The dearest round spends all the quotas on auctions that are as large as the slots allow.
    let interface = engine.interface();
    let mut bids_per_input = Vec::new();
    let mut bids_per_stage = vec![0; interface.stages.len()];
    for input in &interface.inputs {
        let bids = most_bids(interface, input, u64::MAX)
            .min(bounds.largest_auction)
            .min(bounds.bids);
        bids_per_input.push(bids as usize);
        bids_per_stage[usize::from(input.stage)] += bids;
    }
    let bids = bids_per_stage.into_iter().max()?.max(1);
    let auctions_per_shard = bounds.bids.div_ceil(bids);
    let auctions = auctions_per_shard
        .saturating_mul(deployment.program.shards.into())
        .min(u32::MAX.into());
    let forecast = of_round(engine, auctions as usize, &bids_per_input);
    let forecast_s = forecast.wait.total_s;
    // Bids can steer a rule's loops into more work than made-up ones do.
    let total_s = forecast_s.max(engine.auction_time(bounds.largest_auction).as_secs_f64());
    let period_s = period.as_secs_f64();
    if total_s * (1.0 + FORECAST_ERROR) <= period_s {
        return None;
    }
    Some(format!(
        "the largest round that these quotas allow may not fit its window of {period_s} s: {auctions} auctions of \
         {bids} bids take about {total_s:.0} s on the declared network. List fewer auctions, lower --bids or --slots \
         with `admin limit`, or lengthen the period"
    ))
}

fn with_bids(bids: u64) -> QuotaOptions {
    QuotaOptions {
        bids: Some(bids),
        ..QuotaOptions::default()
    }
}

#[test]
fn quotas_that_could_overrun_the_window_are_refused() {
    let (mut ledger, rule) = deployed_far(&source_of("capacity"), 60);
    let carriers = first_carriers(40);
    let Err(refusal) = plan(&ledger.deployments()[1], &carriers, with_bids(400_000)) else {
        panic!("the quotas could overrun the window, and were admitted");
    };
    assert!(
        refusal
            .to_string()
            .contains("may not fit its window of 60 s")
    );

    admit(&mut ledger, &carriers, with_bids(10_000));
    assert_eq!(overrun(&ledger), None);
    let deployment = &ledger.deployments()[1];
    assert_eq!(overrun_with_full_margin(&rule.engine, deployment), None);
    let mut raised = Vec::from_iter(deployment.quotas(deployment.first_future_round()));
    for (_, quota) in &mut raised {
        quota.bids = 400_000;
    }
    let refusal = check_fit(deployment, deployment.capacity(), &raised).unwrap_err();
    assert!(
        refusal
            .to_string()
            .contains("may not fit its window of 60 s")
    );
}

#[test]
fn so_are_a_period_and_a_network_with_which_they_would() {
    let (mut ledger, _) = deployed_far(&source_of("capacity"), 600);
    admit(&mut ledger, &first_carriers(40), QuotaOptions::default());
    let deployment = &ledger.deployments()[1];
    let windows = Windows::of(deployment).unwrap();
    assert!(windows.check_period(Duration::from_secs(60)).is_err());
    windows.check_period(Duration::from_secs(1200)).unwrap();
    windows.check_period(Duration::ZERO).unwrap();

    let before = deployment.circuits();
    let mut network = before.network;
    network.megabits_per_second = 50;
    let refusal = time::move_to(deployment, before.next(before.hash, network)).unwrap_err();
    assert!(
        refusal
            .to_string()
            .contains("may not fit its window of 600 s"),
        "{refusal}"
    );
}

#[test]
fn the_short_windows_of_a_trial_get_only_a_warning() {
    let (mut ledger, _) = deployed_far(&source_of("lane"), 1);
    admit(&mut ledger, &first_carriers(40), QuotaOptions::default());
    assert!(
        overrun(&ledger)
            .unwrap()
            .contains("may not fit its window of 1 s")
    );
}

#[test]
fn no_round_within_the_default_quotas_overruns_its_window() {
    let (mut ledger, rule) =
        deployed_far(include_str!("../../../../../../examples/market.bh"), 600);
    let workload = Tidewater::default().generate(rule.interface()).unwrap();
    let parties = Vec::from_iter(workload.parties());
    admit(&mut ledger, &parties, QuotaOptions::default());
    let second_opinion = overrun_with_full_margin(&rule.engine, &ledger.deployments()[1]);
    if let Some(reason) = overrun(&ledger).or(second_opinion) {
        panic!("the default quotas admit a round that overruns its window: {reason}");
    }
}

/// Four carriers spend the default quotas of a 60 s window, at 20 Mbit/s, on an input that takes
/// divisions.
fn cost_of_divisions(cheap_inputs: usize) -> bulkhead_compiler::explain::Cost {
    let label = "{read: sender, trust: sender}";
    let mut text = format!(
        "committee 7 tolerating 2; family Carrier; program r(n: u8) {{
         input a: [{{x: u32, y: u32}}] from Carrier {label};"
    );
    for input in 0..cheap_inputs {
        text += &format!("input n{input}: [bool] from Carrier {label};");
    }
    text += "let a = endorse a to {trust: all};
        output s to all = declassify a.map(|o| o.x / (o.y | 1) ^ o.y / (o.x | 1)).sum() to {read: all};";
    for input in 0..cheap_inputs {
        text += &format!(
            "output c{input} to all = declassify (endorse n{input} to {{trust: all}})
             .map(|b| b.value as u32).sum() to {{read: all}};"
        );
    }
    let (mut ledger, rule) = deployed_for(&(text + "}"), 60, "1", "20");
    admit(&mut ledger, &first_carriers(4), QuotaOptions::default());

    let deployment = &ledger.deployments()[1];
    let bounds = deployment.bounds(deployment.first_future_round(), &[]);
    let auctions = bounds.bids.div_ceil(bounds.largest_auction) as usize;
    let mut bids_per_input = vec![0; 1 + cheap_inputs];
    bids_per_input[0] = bounds.bids as usize / auctions;
    of_round(&rule.engine, auctions, &bids_per_input)
}

#[test]
fn the_line_carries_all_of_the_largest_round_within_a_window() {
    let seconds = cost_of_divisions(0).sent_bytes / (20 * 125_000);
    assert!(
        seconds <= 60,
        "the default quotas admit a round that the line cannot carry: {seconds} s"
    );
}

#[test]
fn cheap_inputs_buy_no_quota_for_a_dear_one() {
    let seconds = cost_of_divisions(7).wait.total_s;
    assert!(seconds <= 60.0, "results come after {seconds:.0} s");
}

#[test]
fn an_auction_stays_within_its_time_after_a_move_to_a_slower_network() {
    // Where windows are closed by hand, only the budget for an auction can refuse anything.
    for period_s in [600, 0] {
        move_to_a_slower_network(period_s);
    }
}

fn move_to_a_slower_network(period_s: u64) {
    let (mut ledger, rule) = deployed_far(
        include_str!("../../../../../engine/tests/loops/pairs.bh"),
        period_s,
    );
    let most_bids = ledger.deployments()[1].program.max_auction_bids.unwrap();
    let all_slots = QuotaOptions {
        slots: Some(most_bids as u16),
        ..QuotaOptions::default()
    };
    let carriers = first_carriers(2);
    admit(&mut ledger, &carriers[..1], all_slots);
    let before = ledger.deployments()[1].circuits();
    let mut network = before.network;
    network.round_trip_micros = 300_000;
    let circuits = before.next(before.hash, network);
    let said = time::move_to(&ledger.deployments()[1], circuits)
        .unwrap_err()
        .to_string();
    assert!(
        said.contains("its budget is 600 s. Lower --slots"),
        "{said}"
    );

    let full = ledger.deployments()[1].quotas(0)[&carriers[0]];
    let limit = |slots| Change::Limit {
        deployment: 1,
        capacity: None,
        roles: Vec::new(),
        quotas: vec![(carriers[0], Quota { slots, ..full })],
    };
    let is_enacted =
        |ledger: &mut Ledger, change| ledger.replay(&fixtures::motion(ledger, change)).is_ok();
    let without_a_bound = Change::MoveCircuits {
        deployment: 1,
        circuits,
        auction_bids_max: None,
    };
    assert!(
        !is_enacted(&mut ledger, without_a_bound.clone()),
        "a move that names no bound keeps the slots"
    );
    enact(&mut ledger, limit(1));
    // It would let the slots be raised again afterwards.
    assert!(!is_enacted(&mut ledger, without_a_bound));
    close_a_round(&mut ledger);
    close_a_round(&mut ledger);
    let change = time::move_to(&ledger.deployments()[1], circuits).unwrap();
    // The slots may have been raised again since the motion was made.
    let mut raised_again = ledger.clone();
    enact(&mut raised_again, limit(full.slots));
    assert!(!is_enacted(&mut raised_again, change.clone()));
    enact(&mut ledger, change);

    admit(&mut ledger, &carriers[1..], QuotaOptions::default());
    for slots in 2..=full.slots {
        is_enacted(&mut ledger, limit(slots));
    }
    let deployment = &ledger.deployments()[1];
    assert_eq!(deployment.circuits(), circuits);
    let engine = bulkhead_deployment::tuned(&rule.engine, &deployment.circuits());
    let round = deployment.first_future_round();
    let time = engine.auction_time(deployment.bounds(round, &[]).largest_auction);
    assert!(
        time <= Duration::from_secs(600),
        "on the slower network, an auction can pass its budget: {time:?}"
    );
}

/// A round of `netting` can send far more than its memory holds, and all of that is kept for
/// laggards.
#[test]
fn quotas_that_could_fill_the_disk_are_refused_until_it_is_raised() {
    let (mut ledger, interface) = deployed("business/netting");
    let role = interface.role_named("member").unwrap();
    let members: Vec<_> = (0..64).map(|number| Party { role, number }).collect();
    let many = QuotaOptions {
        bids: Some(100_000),
        ..QuotaOptions::default()
    };
    let Err(refusal) = plan(&ledger.deployments()[1], &members, many) else {
        panic!("the quotas could fill the disk, and were admitted");
    };
    let said = refusal.to_string();
    assert!(
        said.contains("6400000 bids of") && said.contains("--disk"),
        "{said}"
    );

    let larger = resized(&ledger.deployments()[1], None, Some(1 << 50)).unwrap();
    let change = Change::Limit {
        deployment: 1,
        capacity: Some(larger),
        roles: Vec::new(),
        quotas: Vec::new(),
    };
    enact(&mut ledger, change);
    admit(&mut ledger, &members, many);
}

/// The runbook deploys a new version of a rule beside the old one.
#[test]
fn two_versions_of_lane_with_all_of_tidewater_fit_one_worker() {
    let (mut ledger, interface) = deployed("lane");
    let workload = Tidewater::default().generate(&interface).unwrap();
    let parties = Vec::from_iter(workload.parties());
    admit(&mut ledger, &parties, QuotaOptions::default());
    let demand = Demand::of(&ledger.deployments()[1]);
    let worker = Demand {
        memory_bytes: Policy::default().memory_bytes(),
        disk_bytes: Policy::default().disk_bytes(),
    };
    assert!(demand.plus(demand).is_within(worker), "{demand:?}");
}

/// `docs/costs.md` says how low a forecast can be.
#[test]
fn the_default_quotas_allow_for_a_forecast_that_is_as_low_as_any_has_been() {
    let (mut ledger, rule) = deployed_far(&source_of("market"), 600);
    let workload = Tidewater::default().generate(rule.interface()).unwrap();
    let parties = Vec::from_iter(workload.parties());
    admit(&mut ledger, &parties, QuotaOptions::default());

    // A round takes 1 / 0.6 of such a forecast. The check adds its own margin to this period.
    let period = Duration::from_secs(600).mul_f64(0.6 * (1.0 + FORECAST_ERROR));
    let windows = Windows::of(&ledger.deployments()[1]).unwrap();
    if let Err(reason) = windows.check_period(period) {
        panic!("a round whose forecast is 40% low overruns its window: {reason}");
    }
}

#[test]
fn the_open_rounds_stay_within_their_time_after_a_move_to_a_slower_network() {
    let (mut ledger, rule) = deployed_far(
        include_str!("../../../../../engine/tests/loops/pairs.bh"),
        0,
    );
    let most_bids = ledger.deployments()[1].program.max_auction_bids.unwrap();
    let all_slots = QuotaOptions {
        slots: Some(most_bids as u16),
        ..QuotaOptions::default()
    };
    let carriers = first_carriers(1);
    admit(&mut ledger, &carriers, all_slots);
    let full = ledger.deployments()[1].quotas(0)[&carriers[0]];
    let change = Change::Limit {
        deployment: 1,
        capacity: None,
        roles: Vec::new(),
        quotas: vec![(carriers[0], Quota { slots: 1, ..full })],
    };
    enact(&mut ledger, change);
    let before = ledger.deployments()[1].circuits();
    let mut network = before.network;
    network.round_trip_micros = 300_000;
    let circuits = before.next(before.hash, network);
    let with_open_slots = ledger.clone();
    // Their slots may hold saved bids, so the move has to wait for them.
    while time::move_to(&ledger.deployments()[1], circuits).is_err() {
        let round = close_a_round(&mut ledger);
        assert!(round < 2, "the move waits for a round with few slots");
    }
    let change = time::move_to(&ledger.deployments()[1], circuits).unwrap();
    enact(&mut ledger, change.clone());

    let deployment = &ledger.deployments()[1];
    let engine = bulkhead_deployment::tuned(&rule.engine, &circuits);
    for round in deployment.first_open().round..deployment.first_future_round() {
        let bids = deployment.bounds(round, &[]).largest_auction;
        assert!(
            engine.auction_time(bids) <= deployment.program.auction_time,
            "an auction of a round that was open at the move can pass its budget"
        );
    }
    // Nor would a control node have approved that motion sooner.
    let refusal = bulkhead_deployment::side_by_side::check(&with_open_slots, &[], &[change]);
    assert!(refusal.unwrap_err().to_string().contains("round 1 is open"));
}

fn tidewaters_parties() -> Vec<Party> {
    let shippers = (0..600).map(|number| Party { role: 1, number });
    Vec::from_iter(shippers.chain(first_carriers(40)))
}

#[test]
fn the_default_quotas_of_postings_leave_room_for_the_outputs_to_every_carrier() {
    let (mut ledger, _) = deployed("capacity");
    let shippers = (0..1024).map(|number| Party { role: 1, number });
    let parties = Vec::from_iter(shippers.chain(first_carriers(640)));
    admit(&mut ledger, &parties, QuotaOptions::default());
    let deployment = &ledger.deployments()[1];
    let bounds = deployment.bounds(1, &[]);
    assert_eq!(bounds.sender_entries, 640 * bounds.postings);
    assert!(bounds.sender_entries > deployment.capacity().sender_entries / 2);
}

#[test]
fn a_round_with_groups_takes_as_long_and_as_much_memory_with_four_shards_as_with_one() {
    let with_shards = |shards| {
        let (mut ledger, _) = deployed_on_workers("freight", shards);
        let options = QuotaOptions {
            bids: Some(400),
            sheets: Some(1),
            postings: Some(100),
            ..QuotaOptions::default()
        };
        admit(&mut ledger, &tidewaters_parties(), options);
        let period = Duration::from_secs(1);
        let schedule = Schedule {
            period,
            ..Schedule::BY_HAND
        };
        enact(
            &mut ledger,
            Change::Reschedule {
                deployment: 1,
                schedule,
            },
        );
        let memory_bytes = Demand::of(&ledger.deployments()[1]).memory_bytes;
        (overrun(&ledger).unwrap(), memory_bytes)
    };
    assert_eq!(with_shards(4), with_shards(1));
}

#[test]
fn auctions_that_may_be_posted_take_time_and_room_without_any_bid() {
    let (mut ledger, _) = deployed_for(&source_of("capacity"), 60, "60", "20");
    let with_postings = |postings| QuotaOptions {
        bids: Some(1),
        sheets: Some(1),
        postings: Some(postings),
        ..QuotaOptions::default()
    };
    let parties = [Party { role: 1, number: 0 }, first_carriers(1)[0]];
    let Err(refusal) = plan(&ledger.deployments()[1], &parties, with_postings(300_000)) else {
        panic!("300,000 auctions fit a minute at 20 Mbit/s");
    };
    assert!(refusal.to_string().contains("600000 auctions"), "{refusal}");

    let demand_with = |postings| {
        let (mut ledger, _) = deployed("capacity");
        admit(&mut ledger, &parties, with_postings(postings));
        Demand::of(&ledger.deployments()[1])
    };
    let (few, many) = (demand_with(1), demand_with(300_000));
    assert!(many.memory_bytes > few.memory_bytes && many.disk_bytes > few.disk_bytes);
    admit(&mut ledger, &parties, with_postings(100));
}

/// The deployment as it would be under this source as its new version, and whether its quotas fit that.
fn under_new_version(ledger: &Ledger, source: &str) -> (Deployment, Result<()>) {
    let deployment = &ledger.deployments()[1];
    let compilation = successor::Options::default()
        .compilation(deployment)
        .unwrap();
    let rule = compilation
        .compile(Source {
            path: "next.bh",
            text: source,
        })
        .unwrap();
    let comparison =
        bulkhead_deployment::succession::Comparison::new(&deployment.program, &rule.engine)
            .unwrap();
    let succession = successor::plan(deployment, &compilation, "next", &rule, &comparison).unwrap();
    let fitting = successor::check(deployment, &succession);
    let changed = deployment.succeeded(&succession);
    assert!(
        fitting.is_err()
            || ledger
                .allows_change(&Change::Succeed(succession.into()))
                .is_ok()
    );
    (changed, fitting)
}

#[test]
fn a_new_version_gets_defaults_that_fit_its_window_and_no_chosen_quota_that_does_not() {
    let parties = first_carriers(40);
    let with = |options| {
        let (mut ledger, _) = deployed_far(&source_of("lane"), 60);
        admit(&mut ledger, &parties, options);
        let before = ledger.deployments()[1].quotas(2)[&parties[0]];
        (before, under_new_version(&ledger, &source_of("capacity")))
    };
    let (before, (changed, fitting)) = with(QuotaOptions::default());
    fitting.unwrap();
    let default = Windows::of(&changed).unwrap().default_quotas(&parties)[&0];
    assert_eq!(changed.quotas(2)[&parties[0]], default);
    let (_, (_, fitting)) = with(QuotaOptions {
        bids: Some(before.bids),
        ..QuotaOptions::default()
    });
    let refusal = format!("{:#}", fitting.unwrap_err());
    assert!(refusal.contains("do not fit the new version"), "{refusal}");
}

#[test]
fn an_administrator_who_comes_late_to_a_long_file_arrives_at_the_same_motions() {
    let (mut ledger, interface) = deployed("tender");
    let role = interface.role_named("carrier").unwrap();
    let with_key = |number| {
        let party = Party { number, role };
        (party, fixtures::bidder_key(party).public().clone())
    };
    let keys = Vec::from_iter((0..BIDDERS_IN_A_MOTION as u32 + 5).map(with_key));
    let plan_now = |ledger: &Ledger| {
        plan_batches(&ledger.deployments()[1], &keys, QuotaOptions::default()).unwrap()
    };
    let (room, mut batches) = plan_now(&ledger);
    let opening_the_pool = room.change(&ledger.deployments()[1]).unwrap();
    enact(&mut ledger, opening_the_pool);
    assert!(plan_now(&ledger) == (RoomToMake::default(), batches.clone()));
    assert_eq!(batches.len(), 2);
    while !batches.is_empty() {
        let bidders = batches.remove(0);
        enact(
            &mut ledger,
            Change::Admit {
                deployment: 1,
                bidders,
            },
        );
        assert!(plan_now(&ledger) == (RoomToMake::default(), batches.clone()));
    }
}
