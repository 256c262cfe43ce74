//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use crate::{
    BlockName, Evidence, HeldPadKeys, Holders, PadKeys, Seed, Seeds, StockCursor, Template,
    fixture::{Everyone, triples},
    opening::Vector,
    output_keys,
    prf_domain::{PadDomain, PrfDomain},
    proof::{TripleProof, VerifierShares},
};
use bulkhead_primitives::{
    Committee, Digest, Party, SecretKey, Window,
    golden::{GENESIS, Vectors, sample},
};

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.statement::<Vector>();
    vectors.statement::<TripleProof>();
    vectors.statement::<VerifierShares>();
    vectors.encodings::<Evidence>("evidence");
    vectors.encodings::<StockCursor>("stock cursor");
    vectors.encodings::<HeldPadKeys>("held pad keys");
    vectors.digest("tag of a proof", sample::<TripleProof>().tag());
    vectors.value(
        "vector of shares, from its bytes",
        &Vector::of(sample(), &[1; 192]),
    );
    let wirings: Vec<_> = Template::all()
        .map(|template| (template, template.wiring().digest))
        .collect();
    vectors.value("templates and their wirings", &wirings);

    let seeds = Seeds::dealt(GENESIS, Committee::Seven, 5, 6);
    pin_seeds(&mut vectors, &seeds[2]);
    pin_pads(&mut vectors, &seeds);
    pin_triples(&mut vectors);
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}

fn pin_seeds(vectors: &mut Vectors, seeds: &Seeds) {
    vectors.value("one operator's seeds", seeds);
    let seed = Seed::combine(&[Seed::from_bytes([1; 32]), Seed::from_bytes([2; 32])]);
    vectors.value("seed from contributions", &seed);
    vectors.digest(
        "commitment to a seed",
        seed.commitment(5, sample::<Holders>()),
    );

    let (deployment, party, window, block, prover) = sample::<(_, Party, Window, BlockName, _)>();
    vectors.value(
        "early output keys",
        &seeds.early_output_keys(deployment, party),
    );
    for domain in [
        PrfDomain::PadKey { deployment, party },
        PrfDomain::Carry { written_in: window },
        PrfDomain::Random { window },
        PrfDomain::Triples { block },
        PrfDomain::ProofMasks { block, prover },
        PrfDomain::LaterPadKey {
            deployment,
            party,
            key: [7; 32],
        },
        PrfDomain::Resting { deployment, party },
    ] {
        // A new domain fails to compile here. Add it to the list above too.
        let name = match domain {
            PrfDomain::PadKey { .. } => "pad key",
            PrfDomain::Carry { .. } => "carry",
            PrfDomain::Random { .. } => "random bits",
            PrfDomain::Triples { .. } => "triples",
            PrfDomain::ProofMasks { .. } => "proof masks",
            PrfDomain::LaterPadKey { .. } => "later pad key",
            PrfDomain::Resting { .. } => "resting rows",
        };
        vectors.value(&format!("PRSS keys for {name}"), &seeds.derive(&domain));
    }
    for domain in [
        PadDomain::Sheet { header: &GENESIS },
        PadDomain::Output { window, auction: 9 },
        PadDomain::OutputSalt { window, auction: 9 },
        PadDomain::Resting {
            name: &crate::RestingName::of(&GENESIS),
        },
    ] {
        let name = match domain {
            PadDomain::Sheet { .. } => "sheet",
            PadDomain::Output { .. } => "output",
            PadDomain::OutputSalt { .. } => "salt of the output",
            PadDomain::Resting { .. } => "resting",
        };
        vectors.bytes(
            &format!("first counter of the {name} pad"),
            &domain.start().to_le_bytes(),
        );
    }
}

fn pin_pads(vectors: &mut Vectors, everyones: &[Seeds]) {
    // Each pad is longer than one group, so that the step from one counter to the next is pinned
    // too.
    const PAD_BYTES: usize = 400;
    let (deployment, party, window, name) = sample::<(_, Party, Window, Digest)>();

    let held: Vec<_> = everyones
        .iter()
        .map(|seeds| seeds.pad_keys(deployment, party))
        .collect();
    let keys = PadKeys::agreed(Committee::Seven, Committee::Seven.operators().zip(&held)).unwrap();
    vectors.value("pad keys", &keys);
    let mut pad = [0; PAD_BYTES];
    keys.encrypt(&name, &mut pad);
    vectors.bytes("pad of a sheet", &pad);
    let mut pad = [0; PAD_BYTES];
    output_keys::OwnOutputKeys(keys).open_output(window, 9, &mut pad);
    vectors.bytes("pad of an output", &pad);

    let seeds = &everyones[2];
    let mut planes = [[0; PAD_BYTES]; 3];
    seeds
        .carry_pads(window)
        .mask(9, planes.each_mut().map(|plane| &mut plane[..]));
    vectors.bytes("shares of a carry's pad", planes.as_flattened());
    vectors.value(
        "shares of random bits",
        &seeds.random_bits(window).draw(&name, PAD_BYTES / 8).planes,
    );

    let identity = SecretKey::from_seed(&[1; 32]);
    let held = output_keys::KeyPairs::of(seeds).held(deployment, party, identity.public());
    vectors.value("one operator's output keys", &held.unwrap());
}

/// These cover the masks of a block, and the transcript and masks of its proof.
fn pin_triples(vectors: &mut Vectors) {
    let everyone = Everyone::new(Committee::Seven);
    let (products, proof) = everyone.blocks(triples())[2].prove();
    vectors.bytes("products of a block", &products);
    vectors.value("proof of a block", &proof);
    vectors.value(
        "answers to that proof",
        &everyone.answers(&everyone.sign(2, proof), &products),
    );
}
