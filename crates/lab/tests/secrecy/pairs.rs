//! Two worlds in which `lane` releases the same, and the honest bids are as different as can be.
//!
//! Operators 0 and 1 pool all that they have with carrier 2, who bids too much and wins nothing.

use super::recording::{FOLDED, Frame, GROUP_BYTES, Recording, WIDE};
use bulkhead_compiler::Network;
use bulkhead_devnet::local::Node;
use bulkhead_lab::simulate::{LANE, Member, Scenario};
use bulkhead_language::interface::Interface;
use bulkhead_mpc_core::{BlockName, CircuitsSerial, Coalition};
use bulkhead_primitives::{OperatorId, Outcome, Party, Window};
use bulkhead_workload::{Listing, Row, Workload};
use std::time::Duration;

pub const WINDOW: Window = Window {
    deployment: 0,
    round: 0,
    stage: 0,
};
const AUCTIONS: u32 = 256;
const CORRUPT: Party = Party { role: 0, number: 2 };
const SHIPPER: Party = Party { role: 1, number: 0 };
/// Two samples of one distribution of bytes differ by more than this about once in 10⁹.
const CHI_SQUARED_MAX: f64 = 415.0;

#[derive(Clone, Copy)]
pub enum World {
    /// Nearly every bit of an honest bid is 0.
    Cheap,
    /// Most are 1.
    Dear,
}

fn workload(world: World, interface: &Interface) -> Workload {
    let (low, high, fuel, transit) = match world {
        World::Cheap => (0, 1, 0, 0),
        World::Dear => (0x3fff_ffff, 0x7fff_ffff, 0xffff, 0xff),
    };
    let row = |auction, input, party, words: &[u64]| Row {
        round: 0,
        auction,
        input,
        party,
        slot: 0,
        version: 1,
        at_ms: 0,
        words: Some(words.into()),
    };
    let rows = |auction: u32| {
        let [winner, loser] =
            [auction % 2, 1 - auction % 2].map(|number| Party { role: 0, number });
        let mut rows = vec![
            row(auction, 0, SHIPPER, &[high, transit]),
            row(auction, 1, winner, &[low, fuel, transit]),
            row(auction, 1, loser, &[high, fuel, transit]),
            row(auction, 1, CORRUPT, &[0xffff_fff0, 0, 0]),
        ];
        if auction % 8 == 7 {
            rows.push(row(auction, 0, SHIPPER, &[low, transit]));
        }
        rows
    };
    let listing = |auction| Listing {
        round: 0,
        auction,
        parameters: vec![SHIPPER.to_word(), 0],
    };
    Workload {
        interface: interface.clone(),
        members: vec![3, 1],
        rounds: 1,
        window_ms: vec![0],
        auctions: (0..AUCTIONS).map(listing).collect(),
        rows: (0..AUCTIONS).flat_map(rows).collect(),
    }
}

/// With an operator dead, all triples take proofs.
pub fn record_on(network: Network, world: World, seed: u64, is_one_dead: bool) -> Recording {
    let scenario = Scenario::calm()
        .deploying_on(network, LANE, |interface| workload(world, interface))
        .unwrap();
    Recording::of(seed, scenario, async |cluster| {
        while cluster.bidders.lock().is_empty() {
            cluster.world.sleep(Duration::from_millis(10)).await;
        }
        let worker = Member::Node(Node {
            operator: OperatorId(6),
            worker: Some(0),
        });
        if is_one_dead {
            cluster.machine(&worker).crash();
            cluster.world.sleep(Duration::from_secs(6)).await;
            cluster.boot(&worker);
        }
    })
}

fn outcomes(recording: &Recording) -> impl Iterator<Item = (u32, &Outcome)> {
    recording.staged.audits[0].0.shards[0]
        .results
        .iter()
        .map(|result| (result.auction, &result.outcome))
}

#[test]
fn the_coalition_gets_frames_of_the_same_sizes_at_the_same_moments_and_sees_the_same_aborts() {
    let local = Network::default();
    for (network, is_one_dead) in [
        (local, false),
        (local, true),
        (FOLDED, false),
        (FOLDED, true),
    ] {
        let [cheap, dear] =
            [World::Cheap, World::Dear].map(|world| record_on(network, world, 0, is_one_dead));
        assert_eq!(cheap.staged.took("joint-proofs") > 0, is_one_dead);

        let seen = |recording: &Recording| -> Vec<_> {
            let outline = |it: &Frame| {
                (
                    it.at,
                    it.operator,
                    it.peer.clone(),
                    it.is_outgoing,
                    it.message.encode().len(),
                )
            };
            recording
                .frames
                .iter()
                .filter(|frame| frame.operator.0 < 2)
                .map(outline)
                .collect()
        };
        let (one, other) = (seen(&cheap), seen(&dear));
        assert_eq!(
            one.iter().zip(&other).find(|(one, other)| one != other),
            None
        );
        assert!(one.len() == other.len() && one.len() > 1000);

        let outline = |(_, outcome): (_, &Outcome)| match outcome {
            Outcome::Abort { guilty } => Err(*guilty),
            Outcome::Result { public, private } => Ok((
                public.clone(),
                private
                    .iter()
                    .map(|(party, bytes)| (*party, bytes.len()))
                    .collect::<Vec<_>>(),
            )),
        };
        assert!(
            outcomes(&cheap)
                .map(outline)
                .eq(outcomes(&dear).map(outline))
        );
        assert_eq!(
            outcomes(&cheap).map(outline).filter(Result::is_err).count(),
            AUCTIONS as usize / 8
        );
    }
}

/// A coalition's own shares follow from its seeds and from these values. With an opened value they
/// fix every other operator's share of it, so the vectors say no more.
fn stripped(recording: &Recording, coalition: &Coalition) -> [(&'static str, Vec<u8>); 4] {
    let (record, mut sheets, mut outputs) = (&recording.staged.audits[0].0, Vec::new(), Vec::new());
    for sheet in record.shards[0]
        .sheets
        .iter()
        .filter(|sheet| sheet.header.party != CORRUPT)
    {
        let (mut bytes, header) = (
            sheet.sealed.to_vec(),
            sheet.header.digest(&record.genesis.statement.id()),
        );
        coalition.strip_sheet(WINDOW.deployment, sheet.header.party, &header, &mut bytes);
        sheets.extend(bytes);
    }
    for (auction, outcome) in outcomes(recording) {
        let Outcome::Result { private, .. } = outcome else {
            continue;
        };
        for (party, mut bytes) in private.iter().cloned() {
            assert_ne!(party, CORRUPT);
            let identity = recording.exchanges[0].keys[&party].public();
            coalition.strip_output(WINDOW, auction, party, identity, &mut bytes);
            outputs.extend(bytes);
        }
    }
    let shape = recording.exchanges[0].program.shape;
    let mut gates = Vec::new();
    let mut across = Vec::new();
    for (template, mut opened) in recording.openings(WINDOW).gates {
        let gate_bytes = template.inputs() * GROUP_BYTES;
        for (index, opened) in
            (0..).zip(opened.chunks_mut(shape.gate_groups(template) * gate_bytes))
        {
            coalition.strip_inputs(
                BlockName::new(
                    WINDOW.shard(0),
                    0,
                    CircuitsSerial(0),
                    shape,
                    0,
                    template,
                    index,
                ),
                opened,
            );
        }
        // One mask on two inputs of a gate would leave each input looking random.
        for inputs in opened.chunks(gate_bytes) {
            across.extend(
                inputs
                    .iter()
                    .zip(&inputs[GROUP_BYTES..])
                    .map(|(one, next)| one ^ next),
            );
        }
        gates.extend(opened);
    }
    [
        ("sheets", sheets),
        ("outputs", outputs),
        ("gates", gates),
        ("both sides of gates", across),
    ]
}

/// Pearson's statistic, with 255 degrees of freedom, for two samples of one size.
fn chi_squared(one: &[u8], other: &[u8]) -> f64 {
    assert!(one.len() == other.len() && one.len() > 10 * 256);
    let mut counts = [[0.0f64; 2]; 256];
    for (side, sample) in [one, other].into_iter().enumerate() {
        sample
            .iter()
            .for_each(|&byte| counts[usize::from(byte)][side] += 1.0);
    }
    counts
        .iter()
        .map(|[one, other]| (one - other).powi(2) / (one + other).max(1.0))
        .sum()
}

#[test]
fn twenty_seeds_cannot_tell_the_worlds_apart_and_all_twenty_one_can() {
    compare_worlds(Network::default());
}

#[test]
fn the_same_holds_with_wide_gates() {
    compare_worlds(WIDE);
}

fn compare_worlds(network: Network) {
    // Two clusters, so that the masks are independent.
    let (cheap, dear) = (
        record_on(network, World::Cheap, 1, false),
        record_on(network, World::Dear, 2, false),
    );
    for (members, can_tell) in [(2, false), (3, true)] {
        let [one, other] =
            [&cheap, &dear].map(|recording| stripped(recording, &recording.coalition(members, 0)));
        for ((what, one), (_, other)) in one.iter().zip(&other) {
            let difference = chi_squared(one, other);
            println!(
                "{members} operators, {} bytes of {what}: {difference:.0}",
                one.len()
            );
            assert_eq!(
                difference > CHI_SQUARED_MAX,
                can_tell,
                "{members} operators, {what}: {difference}"
            );
        }
    }

    // The last opening is of the outputs under their pads. All before it is opened for everyone to
    // see. That includes the lots, so the two worlds must draw the same.
    let dear = record_on(network, World::Dear, 1, false);
    let [cheap, dear] = [cheap, dear].map(|recording| recording.openings(WINDOW).others);
    assert!(cheap.len() > 1 && cheap[..cheap.len() - 1] == dear[..dear.len() - 1]);
}
