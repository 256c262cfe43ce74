//! What a round will cost, by the engine's forecast.

use bulkhead_compiler::explain::{Cost, FullSlots, Wait};
use bulkhead_engine::{Engine, Unevenness};
use bulkhead_language::interface::{Input, Interface, SenderRole};

/// How much longer than its forecast a round may take, as a part of it. No forecast has been more
/// than 40% low.
pub const FORECAST_ERROR: f64 = 1.0 / 0.6 - 1.0;

/// The bids of a stage are spread evenly over those of its inputs that take more than one.
pub fn spread(interface: &Interface, bids: usize) -> Vec<usize> {
    let lists_in = |stage| {
        interface
            .inputs
            .iter()
            .filter(|it| it.stage == stage && !interface.is_single(it))
            .count()
    };
    let each = |input| {
        if interface.is_single(input) {
            1
        } else {
            bids / lists_in(input.stage)
        }
    };
    interface.inputs.iter().map(each).collect()
}

/// From the bids for each input in one auction to those in all.
pub fn in_round(auctions: usize, bids_per_input: &[usize]) -> Vec<usize> {
    let in_all = |bids: &usize| bids.saturating_mul(auctions);
    bids_per_input.iter().map(in_all).collect()
}

pub fn of_mean_round(engine: &Engine, auctions: usize, bids: usize, members: u64) -> Cost {
    let bids_per_input = spread(engine.interface(), bids);
    Cost {
        bids,
        full_slots: full_slots(engine, auctions as u64, members),
        ..forecast(engine, Unevenness::Market, auctions, &bids_per_input)
    }
}

/// `bids_per_input` are those of each auction.
pub fn of_round(engine: &Engine, auctions: usize, bids_per_input: &[usize]) -> Cost {
    forecast(engine, Unevenness::Slight, auctions, bids_per_input)
}

/// `bids_per_input` are those of a mean auction.
fn forecast(
    engine: &Engine,
    unevenness: Unevenness,
    auctions: usize,
    bids_per_input: &[usize],
) -> Cost {
    let in_round = in_round(auctions, bids_per_input);
    let mut cost = Cost {
        auctions,
        ..Cost::default()
    };
    for (estimate, forecast) in engine.forecast(unevenness, auctions, &in_round) {
        cost.and_gates = cost.and_gates.saturating_add(estimate.and_gates);
        cost.opened_bits = cost.opened_bits.saturating_add(estimate.opened_bits);
        cost.depth = cost.depth.saturating_add(estimate.exchanges);
        cost.sent_bytes = cost.sent_bytes.saturating_add(estimate.sent_bytes);
        cost.memory_bytes = cost.memory_bytes.max(estimate.memory_bytes);
        cost.is_upper_bound |= estimate.is_bound;
        if forecast.total().as_secs_f64() > cost.wait.total_s {
            cost.wait = Wait {
                network: engine.program().options.network,
                total_s: forecast.total().as_secs_f64(),
                hops_s: forecast.hops.as_secs_f64(),
                computing_s: forecast.computing.as_secs_f64(),
                delivery_s: forecast.delivery.as_secs_f64(),
            };
        }
    }
    cost
}

fn full_slots(engine: &Engine, auctions: u64, members: u64) -> FullSlots {
    let interface = engine.interface();
    let in_one_auction = interface
        .inputs
        .iter()
        .map(|input| most_bids(interface, input, members))
        .max()
        .unwrap_or(0);
    // With groups, the bound on bids is for the whole round, and bounds its auctions too.
    let auctions = engine.has_groups().then_some(auctions);
    let bids = in_one_auction.saturating_mul(auctions.unwrap_or(1));
    let worst = engine.worst_case(bids.max(auctions.unwrap_or(0)));
    FullSlots {
        members,
        auctions,
        bids,
        depth: worst.exchanges,
        memory_bytes: worst.memory_bytes,
        total_s: worst.time.as_secs_f64(),
    }
}

/// In one auction, if each family has so many members.
pub fn most_bids(interface: &Interface, input: &Input, members: u64) -> u64 {
    let mut parties = 0u64;
    for sender in &input.senders {
        let is_family = match sender {
            SenderRole::Role(role) => interface.roles[usize::from(*role)].family,
            _ => false,
        };
        parties = parties.saturating_add(if is_family { members } else { 1 });
    }
    parties.saturating_mul(input.slots.into())
}
