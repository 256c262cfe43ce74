//! Real shares: five of seven operators, with sealed bids, triples, proofs and pads.

use crate::{examples::engine, generator::Generator, searches, uneven};
use bulkhead_engine::{Batch, ClearedAuction, CostModel, Engine, rehearse};
use bulkhead_host::Host;
use bulkhead_mpc_core::{
    Evidence, GROUP_BITS, PadCache, PadKeys, Rows, Seeds, Template, TripleLayout,
    mask_ledger::{self, Purpose},
    output_keys::OwnOutputKeys,
};
use bulkhead_mpc_net::{Computation, Config, Sink};
use bulkhead_primitives::{Committee, Digest, OperatorId, Party, Roster, SecretKey, Window};
use bulkhead_simulator::Simulation;
use bulkhead_workload::{Arbitrary, ResultRow, Workload, compare, evaluate};
use bytes::Bytes;
use futures::{StreamExt, channel::mpsc, future::join_all};
use std::sync::Arc;

const PRESENT: usize = 5;

struct Post {
    from: OperatorId,
    frames: mpsc::UnboundedSender<(OperatorId, OperatorId, Bytes)>,
}

impl Sink for Post {
    fn send(&self, to: OperatorId, frame: Bytes) {
        self.frames.unbounded_send((self.from, to, frame)).ok();
    }

    fn accuse(&self, evidence: Evidence) {
        panic!("honest operators computed different things: {evidence:?}");
    }
}

struct Operators {
    host: Host,
    keys: Vec<SecretKey>,
    seeds: Vec<Arc<Seeds>>,
}

impl Operators {
    fn new(host: Host) -> Self {
        let keys = (0..7)
            .map(|seed| SecretKey::from_seed(&[seed; 32]))
            .collect();
        let seeds = Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 1)
            .into_iter()
            .map(Arc::new)
            .collect();
        Self { host, keys, seeds }
    }

    fn output_keys(&self, party: Party) -> OwnOutputKeys {
        let held = |seeds: &Arc<Seeds>| seeds.early_output_keys(0, party);
        let answers: Vec<_> = self.seeds.iter().map(held).collect();
        OwnOutputKeys::agreed(Committee::Seven, Committee::Seven.operators().zip(&answers)).unwrap()
    }

    fn pad_keys(&self, party: Party) -> PadKeys {
        let answers: Vec<_> = self
            .seeds
            .iter()
            .map(|seeds| seeds.pad_keys(0, party))
            .collect();
        PadKeys::agreed(Committee::Seven, Committee::Seven.operators().zip(&answers)).unwrap()
    }

    /// Each operator's view of a batch in which every bid is sealed as a sheet of its own.
    fn deal(&self, engine: &Engine, plain: &Batch) -> Vec<Batch> {
        let mut batches = vec![plain.clone(); PRESENT];
        for (input, bids) in plain.inputs.iter().enumerate() {
            let (length, mut tables) = (
                engine.sizes(input).ciphertext_bytes,
                vec![Rows::default(); PRESENT],
            );
            for (row, &sender) in bids.senders.iter().enumerate() {
                let (header, mut sealed) = (
                    Digest::of("header", &(input, row)),
                    bids.sealed[0][row * length..][..length].to_vec(),
                );
                self.pad_keys(sender).encrypt(&header, &mut sealed);
                for (seeds, table) in self.seeds.iter().zip(&mut tables) {
                    seeds
                        .pad_shares(0, sender)
                        .share_sheet(&header, &sealed, table);
                }
            }
            batches
                .iter_mut()
                .zip(tables)
                .for_each(|(batch, table)| batch.inputs[input].sealed = table.planes);
        }
        batches
    }

    async fn clear(&self, engine: &Engine, plain: &Batch) -> Vec<ClearedAuction> {
        let roster = Roster::new(
            Digest::ZERO,
            self.keys.iter().map(|key| key.public().clone()).collect(),
        )
        .unwrap();
        let (frames, mut post) = mpsc::unbounded();
        let start = |(key, seeds): (&SecretKey, &Arc<Seeds>)| {
            let (host, roster, key, shard) = (
                self.host.clone(),
                roster.clone(),
                key.clone(),
                plain.window.shard(0),
            );
            let config = Config {
                host,
                roster: roster.into(),
                key,
                seeds: seeds.clone(),
                window_seeds: seeds.clone(),
                shard,
                serial: Default::default(),
                shape: TripleLayout::SMALL,
                cursor: bulkhead_mpc_core::StockCursor::founding(shard.window),
                products_max: u64::MAX,
                network: bulkhead_mpc_net::Network::LOCAL,
                prefix: Bytes::new(),
                spool: bulkhead_host::Spool::in_memory(),
            };
            Computation::start(
                config,
                None,
                Post {
                    from: seeds.operator(),
                    frames: frames.clone(),
                },
            )
        };
        let computations: Arc<[_]> = self
            .keys
            .iter()
            .zip(&self.seeds)
            .take(PRESENT)
            .map(start)
            .collect();
        let addressees = computations.clone();
        let _postman = self.host.spawn(async move {
            while let Some((from, to, frame)) = post.next().await {
                addressees
                    .get(to.index())
                    .into_iter()
                    .for_each(|addressee| addressee.deliver(from, frame.clone()));
            }
        });

        let previous = plain.window.previous(engine.interface().stages.len() as u8);
        let run = |((computation, seeds), batch): ((&Computation, &Arc<Seeds>), Batch)| {
            let held = seeds.clone();
            let keys_of = move |party| held.early_output_keys(0, party);
            let pads = Arc::new(PadCache::for_outputs(seeds.clone(), 0, keys_of));
            let engine = engine.clone();
            let mut streams = computation
                .evaluate(
                    Digest::ZERO,
                    pads,
                    previous.map(|window| seeds.carry_pads(window)),
                )
                .unwrap();
            self.host
                .spawn_heavy(async move { engine.clear(&batch, &mut streams[0]).await.unwrap() })
        };
        let mut views = join_all(
            computations
                .iter()
                .zip(&self.seeds)
                .zip(self.deal(engine, plain))
                .map(run),
        )
        .await;
        assert!(
            views.iter().all(|view| *view == views[0]),
            "every operator gets the same bytes"
        );
        views.remove(0)
    }

    async fn play(&self, engine: &Engine, workload: &Workload) -> Vec<ResultRow> {
        let (interface, mut lines, mut carries) = (&workload.interface, Vec::new(), Vec::new());
        for round in 0..workload.rounds {
            let mut of_round: Vec<_> = workload
                .listings(round)
                .iter()
                .map(|listing| ResultRow::new(round, listing.auction))
                .collect();
            for window in (0..interface.stages.len() as u8).map(|stage| Window {
                deployment: 0,
                round,
                stage,
            }) {
                let mut batch = engine.batch_of(workload, window).unwrap();
                // With two rounds, no key that is left over comes back.
                engine
                    .hand_out(std::mem::take(&mut carries), &mut batch.auctions)
                    .unwrap();
                for ((cleared, auction), line) in self
                    .clear(engine, &batch)
                    .await
                    .into_iter()
                    .zip(&batch.auctions)
                    .zip(&mut of_round)
                {
                    let unmask = |party, bytes: &mut [u8]| {
                        self.output_keys(party)
                            .open_output(window, auction.number, bytes)
                    };
                    line.record(
                        interface,
                        engine
                            .verdict(window, auction, cleared.outcome, unmask)
                            .unwrap(),
                    );
                    carries.push(cleared.carry);
                }
            }
            lines.extend(of_round);
        }
        lines
    }
}

#[test]
fn five_operators_give_the_central_results() {
    for seed in 0..8 {
        let engine = Engine::new(Arc::new(Generator::program(seed)));
        let engine = if seed % 2 == 0 {
            engine
        } else {
            engine.with_shape(CostModel::WIDEST)
        };
        let workload = Arbitrary {
            seed,
            equivocate: 0.02,
            ..Arbitrary::default()
        }
        .generate(engine.interface());
        let lines = Simulation::new(seed)
            .run(async |world| Operators::new(world.host()).play(&engine, &workload).await);
        assert_eq!(
            compare(
                &evaluate(&engine.program().program, &workload, 0).unwrap(),
                &lines
            ),
            [],
            "seed {seed}"
        );
    }
}

#[test]
fn no_mask_of_a_search_covers_two_things() {
    let answer = "rows.split_reaching(300, |row| row.key, |row| row.loads).1.map(|it| it.is_below)";
    let engine = engine(&searches::program(24, 8, answer), false);
    let workload = uneven::workload(&engine, 3);
    let engine = engine.with_shape(CostModel::wide(2_000 * workload.rows.len() as u64, 24));
    let usage = &rehearse(&engine, &workload).unwrap().joints[0].usage;
    let templates: Vec<_> = usage.groups().map(|(template, _)| template).collect();
    for template in [
        Template::outer(7),
        Template::spread(4, 7),
        Template::COUNTER,
    ] {
        assert!(
            templates.contains(&template),
            "{template:?} in {templates:?}"
        );
    }

    let (lines, findings) = mask_ledger::record(|| {
        Simulation::new(0)
            .run(async |world| Operators::new(world.host()).play(&engine, &workload).await)
    });
    assert_eq!(
        compare(
            &evaluate(&engine.program().program, &workload, 0).unwrap(),
            &lines
        ),
        []
    );
    assert!(
        findings.values().all(|uses| uses.conflicting == 0),
        "{findings:?}"
    );
    let masked_groups = usage.opened_bits() / GROUP_BITS as u64;
    assert!(findings[&Purpose::GateInput].first >= PRESENT as u64 * masked_groups);
}

#[test]
fn passes_put_no_mask_on_two_values() {
    use crate::passes::{COUNTS, chain, passes, program, workload};
    use bulkhead_mpc_core::mask_ledger::{Purpose, record};

    let ranked = (0..3).map(|seed| passes(seed, &["rows"])[0].clone());
    let sorted = searches::program(4, 3, crate::sorts::SORTED);
    for source in ranked.chain([program(COUNTS), chain(0, 12), sorted]) {
        let engine = crate::examples::engine(&source, false);
        let engine = engine.with_shape(bulkhead_engine::CostModel::WIDEST);
        let workload = workload(&engine, 0, (3, 12, 3));
        let (lines, findings) = record(|| {
            Simulation::new(0)
                .run(async |world| Operators::new(world.host()).play(&engine, &workload).await)
        });
        let central = bulkhead_language::lower(&source).unwrap();
        assert_eq!(
            compare(&evaluate(&central, &workload, 0).unwrap(), &lines),
            []
        );
        assert!(findings[&Purpose::GateInput].first > 0);
        assert!(findings.values().all(|uses| uses.conflicting == 0));
    }
}
