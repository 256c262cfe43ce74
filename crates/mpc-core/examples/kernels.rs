//! Times each kernel on one core: `cargo run --release -p bulkhead-mpc-core --example kernels
//! [doublings]`.

use bulkhead_mpc_core::{
    BlockName, CircuitsSerial, Cpu, GROUP_WORDS, Rows, Seeds, Shares, Template, TripleLayout,
    folding::Unfolder,
    opening::{self},
    triples::{Block, Corrections, Span},
};
use bulkhead_primitives::{
    Committee, Digest, OperatorId, Party, Roster, SecretKey, Signed, Window,
};
use std::{hint::black_box, sync::Arc, time::Instant};

// As in the product. A proof takes megabytes, which glibc would hand back to the kernel each time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Prints the best of many runs, which is the figure least disturbed by other work on the machine.
fn time<T>(what: &str, items: u64, mut work: impl FnMut() -> T) {
    let (began, mut best) = (Instant::now(), f64::MAX);
    while began.elapsed().as_millis() < 150 {
        let start = Instant::now();
        black_box(work());
        best = best.min(start.elapsed().as_secs_f64());
    }
    println!("  {what:<38}{:>9.3} ns", best * 1e9 / items as f64);
}

fn triples(seeds: &[Arc<Seeds>], shape: TripleLayout, template: Template) -> Option<()> {
    let (committee, ands) = (Committee::Seven, shape.block_ands());
    let keys: Vec<_> = (0..7)
        .map(|seed| SecretKey::from_seed(&[seed; 32]))
        .collect();
    let roster = Roster::new(
        Digest::ZERO,
        keys.iter().map(|key| key.public().clone()).collect(),
    )?;
    let name = BlockName::new(
        Window::first(0).shard(0),
        0,
        CircuitsSerial(0),
        shape,
        0,
        template,
        0,
    );
    let blocks: Vec<_> = seeds.iter().map(|seeds| Block::new(seeds, name)).collect();
    let (products, claims): (Vec<_>, Vec<_>) = blocks.iter().map(Block::prove).unzip();
    let products: Vec<_> = committee
        .operators()
        .zip(products.iter().map(Vec::as_slice))
        .collect();
    let sign = |claim: bulkhead_mpc_core::proof::TripleProof| {
        Signed::new(
            claim.clone(),
            &roster,
            claim.prover,
            &keys[claim.prover.index()],
        )
    };
    let claims: Vec<_> = claims.into_iter().map(sign).collect();

    time("triple: products", ands, || {
        Block::new(&seeds[0], name).products()
    });
    time("triple: all-seven check", ands, || {
        Corrections::from_all(committee, &products)
    });
    time("triple: products and proof", ands, || blocks[0].prove());
    for provers in [1, 4, 6] {
        time(
            &format!("triple: answering {provers} of the others"),
            ands,
            || {
                let checked = (1..=provers)
                    .filter_map(|at| blocks[0].check(&roster, &claims[at], products[at].1));
                blocks[0].answer(&checked.collect::<Vec<_>>())
            },
        );
    }

    let span = Span {
        groups: 0..name.gate_groups(),
        first_in_block: 0,
    };
    let words = span.groups.len() * GROUP_WORDS;
    let inputs = |at: usize| -> Vec<_> {
        (0..template.inputs() as u8)
            .map(|input| {
                seeds[at]
                    .random_bits(name.shard.window)
                    .draw(&Digest([input; 32]), words)
            })
            .collect()
    };
    let mut vectors = vec![Vec::new(); 5];
    (0..5).for_each(|at| blocks[at].mask(&span, &inputs(at), &mut vectors[at]));
    let vectors: Vec<_> = committee
        .operators()
        .zip(vectors.iter().map(Vec::as_slice))
        .collect();
    let (opened, corrections) = (
        opening::open(committee, &vectors)?,
        Corrections::from_all(committee, &products)?,
    );
    let inputs = inputs(0);
    let mut outputs = vec![Shares::zero(words); template.outputs()];
    time("gate: masking", ands, || {
        blocks[0].mask(&span, &inputs, &mut Vec::new())
    });
    time("gate: hashing", ands, || Digest::of_bytes(vectors[0].1));
    time("gate: opening", ands, || opening::open(committee, &vectors));
    folding(committee, &vectors, ands);
    time("gate: multiplying", ands, || {
        blocks[0].evaluate(&span, (&opened, 0), &corrections, &inputs, &mut outputs)
    });
    Some(())
}

fn folding(committee: Committee, vectors: &[(OperatorId, &[u8])], ands: u64) {
    let fold = |at: usize| Unfolder::new(committee, vectors[at].0, vectors[at].1);
    let mut messages: Vec<_> = (0..vectors.len()).map(|at| fold(at).message()).collect();
    time("gate: folding", ands, || fold(0).message());
    for what in [
        "gate: folding and unfolding",
        "gate: folding, and a set that fails",
    ] {
        let peers: Vec<_> = committee
            .operators()
            .zip(messages.iter().map(Vec::as_slice))
            .collect();
        time(what, ands, || fold(0).open(&peers));
        messages[1][100] ^= 1;
    }
}

fn sheets(seeds: &Seeds) {
    let (party, mut rows) = (Party { number: 0, role: 0 }, Rows::default());
    time("a party's pad keys", 1, || seeds.pad_shares(0, party));
    let pads = seeds.pad_shares(0, party);
    for bytes in [5, 1000] {
        time(
            &format!("a sheet of {bytes} bytes, into shares"),
            100,
            || {
                rows.clear();
                (0..100)
                    .for_each(|_| pads.share_sheet(&Digest::ZERO, &[0; 1000][..bytes], &mut rows));
            },
        );
    }
}

fn main() {
    let doublings = std::env::args()
        .nth(1)
        .and_then(|argument| argument.parse().ok());
    let shape = doublings
        .and_then(|doublings| TripleLayout::new(1, doublings))
        .unwrap_or(TripleLayout::STANDARD);
    let seeds: Vec<_> = Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 0)
        .into_iter()
        .map(Arc::new)
        .collect();
    for cpu in Cpu::available().into_iter().rev() {
        for template in [Template::AND, Template::join(4)] {
            println!(
                "{cpu}, {template:?}, for each of a block's {} products",
                shape.block_ands()
            );
            cpu.run(|| triples(&seeds, shape, template))
                .expect("honest operators agree");
        }
        cpu.run(|| sheets(&seeds[0]));
    }
}
