//! Exact counts for any rules, 60 ms apart at 1 Gbit/s, beside what `bulkhead explain` estimates.
//!
//! The auctions and the senders are as uneven as Tidewater's, and the bids are drawn from their
//! types. The lists of a stage share an auction's bids.
//!
//! ```text
//! cargo run --release -p bulkhead-engine --example counts -- 2000 200 examples/*.bh
//! ```

use bulkhead_compiler::{Network, Options, compile};
use bulkhead_engine::{BATCH_BYTES_MAX, Engine, RoundSize, STREAM_BIDS_MIN, Unevenness, rehearse};
use bulkhead_language::{
    bundle,
    interface::{Input, Interface, SenderRole},
};
use bulkhead_primitives::Party;
use bulkhead_workload::{Arbitrary, Row, Tidewater, Workload};
use std::{error::Error, path::Path, sync::Arc};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const FAR: Network = Network {
    round_trip_micros: 60_000,
    megabits_per_second: 1_000,
};

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [auctions, bids, rules @ ..] = &arguments[..] else {
        return Err("give the auctions, the bids in a mean one, and the rules".into());
    };
    let round = Tidewater {
        auctions: auctions.parse()?,
        bids: bids.parse()?,
        ..Tidewater::default()
    };
    println!("| rule | exchanges | estimated | products | estimated | opened bits | estimated |");
    for rule in rules.iter().map(Path::new) {
        let folder = rule.with_file_name("");
        let text = std::fs::read_to_string(rule)?;
        let (source, _) = bundle::gather(&text, |path| bundle::read_import(&folder, path));
        let figures = count(&engine(&source)?, round)?.map(|figure| figure.to_string());
        let name = rule.file_stem().unwrap_or_default().display();
        println!("| {name} | {} |", figures.join(" | "));
    }
    Ok(())
}

fn engine(source: &str) -> Result<Engine> {
    let options = Options {
        network: FAR,
        ..Options::default()
    };
    let compiled = compile(source, options).map_err(|errors| format!("{errors:?}"))?;
    Ok(Engine::new(Arc::new(compiled)))
}

/// The figures of one line, for all stages together. A stage waits for its slowest stream.
fn count(engine: &Engine, round: Tidewater) -> Result<[u64; 6]> {
    let interface = engine.interface();
    let auctions = round.auctions as usize;
    let in_round = |input| match crowd_of(interface, input) {
        Some(_) => auctions * bids_of(interface, input, round) as usize,
        None => auctions,
    };
    let bids_per_input: Vec<_> = interface.inputs.iter().map(in_round).collect();
    let bids = bids_per_input.iter().sum::<usize>() / interface.stages.len();
    let streams = engine.busy_streams(engine.streams(), STREAM_BIDS_MIN, auctions, bids);
    let streams = u32::from(streams);
    let bytes = bids as u64 * engine.bytes_a_bid(round.bids.into()).max(1);
    let mut batches = round
        .auctions
        .min(streams * bytes.div_ceil(u64::from(streams) * BATCH_BYTES_MAX) as u32);
    if engine.has_groups() {
        batches = 1;
    }
    let engine = engine.for_shard(RoundSize { auctions, bids });

    let mut exchanges = vec![vec![0; streams as usize]; interface.stages.len()];
    let mut products = 0;
    let mut opened_bits = 0;
    for number in 0..batches {
        let batch = Tidewater {
            auctions: (round.auctions + number) / batches,
            seed: number.into(),
            ..round
        };
        let stages = rehearse(&engine, &workload(interface, batch)?)?.joints;
        for (by_stream, stage) in exchanges.iter_mut().zip(stages) {
            by_stream[(number % streams) as usize] += stage.exchanges;
            products += stage.ands;
            opened_bits += stage.opened_bits_in_whole_groups;
        }
    }
    let forecasts = engine.forecast(Unevenness::Market, auctions, &bids_per_input);
    let estimates: Vec<_> = forecasts
        .into_iter()
        .map(|(estimate, _)| estimate)
        .collect();
    Ok([
        exchanges.iter().flat_map(|stage| stage.iter().max()).sum(),
        estimates.iter().map(|stage| stage.exchanges).sum(),
        products,
        estimates.iter().map(|stage| stage.and_gates).sum(),
        opened_bits,
        estimates.iter().map(|stage| stage.opened_bits).sum(),
    ])
}

/// The family that gives an input, if each auction has a list of its own.
fn crowd_of(interface: &Interface, input: &Input) -> Option<u8> {
    let &SenderRole::Role(role) = input.senders.first()? else {
        return None;
    };
    (interface.roles[usize::from(role)].family && !input.of_group).then_some(role)
}

/// Of a list, in a mean auction.
fn bids_of(interface: &Interface, input: &Input, round: Tidewater) -> u32 {
    let in_stage = interface.inputs.iter().filter(|it| it.stage == input.stage);
    round.bids / in_stage.filter_map(|it| crowd_of(interface, it)).count() as u32
}

/// Gives every list the senders and slots that `tender` would have in this traffic.
fn workload(interface: &Interface, traffic: Tidewater) -> Result<Workload> {
    let tender = engine(include_str!("../../../examples/tender.bh"))?;
    let plan = Arbitrary {
        rounds: 1,
        auctions: traffic.auctions,
        members: traffic.carriers,
        slots: 1,
        seed: traffic.seed,
        ..Arbitrary::default()
    };
    let drawn = plan.generate(interface);
    let has_crowd = |row: &Row| crowd_of(interface, &interface.inputs[row.input]).is_some();
    let mut workload = drawn.keeping(|row| !has_crowd(row));
    for (index, input) in interface.inputs.iter().enumerate() {
        let Some(role) = crowd_of(interface, input) else {
            continue;
        };
        let bids = bids_of(interface, input, traffic);
        let places = Tidewater { bids, ..traffic }
            .generate(tender.interface())?
            .rows;
        let bids = drawn.rows.iter().filter(|row| row.input == index);
        for (place, bid) in places
            .iter()
            .zip(bids.filter(|row| row.version == 1).cycle())
        {
            // What a sender has no slot for comes from further senders.
            let slot = u16::from(place.slot);
            let number = place.party.number + u32::from(slot / input.slots) * traffic.carriers;
            workload.rows.push(Row {
                input: index,
                party: Party { role, number },
                slot: (slot % input.slots) as u8,
                words: bid.words.clone(),
                ..*place
            });
        }
    }
    Ok(workload)
}
