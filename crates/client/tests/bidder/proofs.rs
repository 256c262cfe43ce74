//! Proofs of awards and of saved bids, attempts to forge them, and what an auditor may ask.

use crate::{
    away::{erase, quick_to_erase},
    exchange::*,
    set_reserves, test, test_with,
};
use bulkhead_client::{
    Admin, Client, Config, Error, Fate, Focus, LogSource,
    proof::{Claim, Proof, Unproven, VouchedResult, verify_file},
};
use bulkhead_compiler::compile;
use bulkhead_mpc_core::Holders;
use bulkhead_primitives::{
    Certificate, Committee, Digest, OperatorId, Outcome, PublicKey, Signed, Statement, Window,
    codec,
};
use bulkhead_protocol::{
    bidder::Reply,
    log::{Answer, Question},
    receipt::{Basis, Receipt},
    sheet::Sheet,
    voucher::{self, Disclosure},
};
use serde_json::{Value as Json, json};
use std::{sync::Arc, time::Duration};

/// Two cheaters, and an operator whose key has been retired and stolen.
const FORGERS: [OperatorId; 3] = [OperatorId(0), OperatorId(1), OperatorId(2)];

fn keys(exchange: &Exchange) -> Vec<PublicKey> {
    exchange.admin.cluster().keys()
}

pub fn proves(exchange: &Exchange, proof: &Proof) -> Json {
    verify_file(&proof.to_file().unwrap(), &keys(exchange)).unwrap()
}

/// The carrier wins auctions 0 and 1 at 500.
pub async fn win(exchange: &Exchange) -> Client {
    set_reserves(exchange, 500).await;
    let carrier = exchange.client(CARRIER).await;
    for auction in [0, 1] {
        assert_eq!(send(&carrier, offer(auction, 400)).await, Fate::Saved);
    }
    carrier
}

fn award(proof: &mut Proof) -> (&mut VouchedResult, &mut Option<Disclosure>) {
    let Claim::Award { result, disclosure } = &mut proof.claim else {
        panic!("it is no award")
    };
    (result, disclosure)
}

/// Changes the price by way of the one seed that the three forgers could outvote its other holders
/// on.
fn falsify_pad(disclosure: &mut Disclosure) {
    let mut seeds = Holders::all(Committee::Seven);
    let seed = seeds.position(|holders| FORGERS.iter().all(|it| holders.contains(*it)));
    let (part, _) = &mut disclosure.parts[seed.unwrap()];
    *part.stream.last_mut().unwrap() ^= 1;
}

/// Replaces the forgers' signatures, and keeps those of two honest operators.
fn sign_again<T: Statement + Clone>(certificate: &mut Certificate<T>, client: &Client) {
    let mut signatures = Vec::new();
    for forger in FORGERS {
        let statement = certificate.statement.clone();
        let vote = Signed::new(statement, client.roster(), forger, &operator_key(forger));
        signatures.push((forger, vote.signature));
    }
    let honest = certificate.signatures.iter();
    signatures.extend(honest.filter(|(it, _)| !FORGERS.contains(it)).take(2));
    certificate.signatures = signatures;
}

#[test]
fn a_party_two_cheaters_and_a_retired_key_cannot_prove_a_false_award() {
    test(|exchange| async move {
        let carrier = win(&exchange).await;
        exchange.admin.close(WINDOW).await;
        let true_proof = carrier.prove_award(WINDOW, 1).await.unwrap();
        let proved = proves(&exchange, &true_proof);
        assert_eq!(proved["private"], json!({"price": 500, "transit": 1}));
        assert_eq!(proved["public"]["winner"], "carrier-0");
        assert_eq!(
            proved["parameters"],
            json!({"shipper": "shipper-0", "miles": 100})
        );
        assert_eq!(
            json!([proved["rule"]["name"], proved["round"], proved["auction"]]),
            json!(["lane", 0, 1])
        );

        let refusal = |forge: &dyn Fn(&mut Proof)| {
            let mut proof = true_proof.clone();
            forge(&mut proof);
            proof.verify(&keys(&exchange)).unwrap_err()
        };
        let false_pad = |proof: &mut Proof| falsify_pad(award(proof).1.as_mut().unwrap());
        assert_eq!(refusal(&false_pad), Unproven::Pad);
        let no_pad = |proof: &mut Proof| *award(proof).1 = None;
        assert_eq!(refusal(&no_pad), Unproven::Pad);
        let as_the_shipper = |proof: &mut Proof| proof.subject.party = SHIPPER;
        assert_eq!(refusal(&as_the_shipper), Unproven::Result);
        let mut other_award = carrier.prove_award(WINDOW, 0).await.unwrap();
        let other_pad = award(&mut other_award).1.clone();
        let pad_of_another_auction = |proof: &mut Proof| *award(proof).1 = other_pad.clone();
        assert_eq!(refusal(&pad_of_another_auction), Unproven::Pad);

        let false_voucher = |proof: &mut Proof| {
            false_pad(proof);
            let (result, Some(disclosure)) = award(proof) else {
                panic!("it has no pad")
            };
            let mut roots = Vec::new();
            for (part, path) in &disclosure.parts {
                let shown = (disclosure.output, part.commitment(WINDOW, 1));
                roots.push(path.root([shown]).unwrap());
            }
            let leaf = voucher::leaf(CARRIER, &roots);
            result.voucher.statement.pads = disclosure.place.root(leaf).unwrap();
            sign_again(&mut result.voucher, &carrier);
        };
        assert_eq!(refusal(&false_voucher), Unproven::Voucher);

        let false_ciphertext = |proof: &mut Proof| {
            let outcome = &mut award(proof).0.proved.results[0].outcome;
            if let Outcome::Result { private, .. } = outcome {
                *private[0].1.last_mut().unwrap() ^= 1;
            }
        };
        assert_eq!(refusal(&false_ciphertext), Unproven::Result);
        let false_miles = |proof: &mut Proof| award(proof).0.proved.results[0].parameters[1] = 9;
        assert_eq!(refusal(&false_miles), Unproven::Result);
        let false_head = |proof: &mut Proof| {
            let head = &mut award(proof).0.head;
            head.statement.previous = Digest([1; 32]);
            sign_again(head, &carrier);
        };
        assert_eq!(refusal(&false_head), Unproven::Result);
        let false_rule =
            |proof: &mut Proof| proof.subject.program.source += "// Prices are in gold.";
        assert_eq!(refusal(&false_rule), Unproven::Rule);

        let next = Window { round: 1, ..WINDOW };
        let listing = vec![vec![SHIPPER.to_word(), 7]];
        exchange.admin.list(0, 1, 0, listing).await.unwrap();
        exchange.admin.close(next).await;
        let mut later = carrier.prove_award(next, 0).await.unwrap();
        // A party could make just such a proof of an auction that it has won.
        let without_output = proves(&exchange, &later);
        assert!(without_output.get("private").is_none() && without_output["limits"].is_string());
        let later_voucher = award(&mut later).0.voucher.clone();
        let voucher_of_another_round = |proof: &mut Proof| {
            award(proof).0.voucher = later_voucher.clone();
        };
        assert_eq!(refusal(&voucher_of_another_round), Unproven::Voucher);

        let file = true_proof.to_file().unwrap();
        let edited = file.replace("\"price\": 500", "\"price\": 900");
        assert_eq!(
            verify_file(&edited, &keys(&exchange)),
            Err(Unproven::Misstated)
        );
        // The release is named only to explain a failure, so a sound proof needs no true one.
        let of_another_release = file.replace(&bulkhead_deployment::release(), "0.0.1");
        assert_eq!(
            verify_file(&of_another_release, &keys(&exchange)),
            Ok(proved)
        );
        let unreadable = of_another_release.replace("bulkhead proof 2", "bulkhead proof 0");
        let refused = verify_file(&unreadable, &keys(&exchange)).unwrap_err();
        assert!(refused.to_string().contains(r#"try release "0.0.1""#));
        let mut strangers = keys(&exchange);
        strangers[6] = party_key(CARRIER).public().clone();
        assert_eq!(verify_file(&file, &strangers), Err(Unproven::OtherCluster));
        assert!(matches!(
            carrier.prove_award(WINDOW, 3).await,
            Err(Error::NoSuchAuction(3))
        ));
    });
}

#[test]
fn an_award_can_be_proved_after_the_seeds_are_erased_and_every_disk_has_been_replaced() {
    test_with(quick_to_erase(), |exchange| async move {
        drop(win(&exchange).await);
        exchange.machine(CARRIER).crash();
        erase(&exchange, 1, 0).await;

        // Two at a time, and each pair has time to catch up.
        for pair in [0, 1, 2, 3, 4, 5, 6].chunks(2) {
            for operator in pair {
                exchange.replace_worker_disks(OperatorId(*operator));
            }
            exchange.world.sleep(Duration::from_secs(30)).await;
        }
        for party in [CARRIER, SHIPPER] {
            let client = exchange.client(party).await;
            let proof = client.prove_award(WINDOW, 0).await.unwrap();
            assert_eq!(proves(&exchange, &proof)["private"]["price"], 500);
        }
    });
}

#[test]
fn five_operators_vouch_by_themselves_and_two_liars_do_not_stop_an_export() {
    test(|exchange| async move {
        drop(win(&exchange).await);
        for operator in [5, 6] {
            for number in 0..=2 {
                exchange.node(operator, number).crash();
            }
        }
        exchange.admin.close(WINDOW).await;
        let lie = Arc::new(|from: OperatorId, mut reply| {
            if let Reply::Voucher { excerpt, .. } = &mut reply {
                match from.0 {
                    0 => excerpt.outputs.truncate(1),
                    1 => excerpt.outputs[0].1 = u64::MAX,
                    _ => {}
                }
            }
            Some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        // Each export asks the operators in an order of its own.
        for _ in 0..8 {
            let proof = carrier.prove_award(WINDOW, 0).await.unwrap();
            assert_eq!(proves(&exchange, &proof)["private"]["price"], 500);
        }
    });
}

fn first_sheet(proof: &mut Proof) -> &mut (Sheet, Vec<Receipt>) {
    let Claim::Bids { sheets, .. } = &mut proof.claim else {
        panic!("it is not of bids")
    };
    &mut sheets[0]
}

#[test]
fn only_a_saved_bid_can_be_proved() {
    test(|exchange| async move {
        let carrier = win(&exchange).await;
        let true_proof = carrier.prove_bids(0, 1).await.unwrap();
        let proved = proves(&exchange, &true_proof);
        assert_eq!(proved["bids"].as_array().unwrap().len(), 1);
        assert_eq!(proved["bids"][0]["input"], "offers");
        assert_eq!(
            proved["bids"][0]["receipts_of"].as_array().unwrap().len(),
            5
        );
        assert!(matches!(
            carrier.prove_bids(0, 2).await,
            Err(Error::NoSavedBid(2))
        ));

        let refusal = |forge: &dyn Fn(&mut Proof)| {
            let mut proof = true_proof.clone();
            forge(&mut proof);
            proof.verify(&keys(&exchange)).unwrap_err()
        };
        let one_receipt_twice = |proof: &mut Proof| {
            let (_, receipts) = first_sheet(proof);
            receipts[4] = receipts[0].clone();
        };
        assert_eq!(refusal(&one_receipt_twice), Unproven::Receipts);
        let other_value = |proof: &mut Proof| first_sheet(proof).0.sealed = vec![0; 9].into();
        assert_eq!(refusal(&other_value), Unproven::Receipts);
        let forgers_sign_for_five = |proof: &mut Proof| {
            other_value(proof);
            let (sheet, receipts) = first_sheet(proof);
            let named = vec![((), sheet.id(carrier.roster().genesis()))];
            receipts.clear();
            for signer in (0..5).map(OperatorId) {
                let key = operator_key(FORGERS[signer.index() % 3]);
                let signer = (carrier.roster(), signer, &key);
                let shard = sheet.header.shard;
                let mut issued = Receipt::issue(named.clone(), shard, Basis::AgreedSet, signer);
                receipts.push(issued.remove(0).1);
            }
        };
        assert_eq!(refusal(&forgers_sign_for_five), Unproven::Receipts);
        let as_the_shipper = |proof: &mut Proof| proof.subject.party = SHIPPER;
        assert_eq!(refusal(&as_the_shipper), Unproven::Sheet);

        // Loading this code would fail with another refusal.
        let own_code = |proof: &mut Proof| {
            proof.subject.program.compiled = Some(vec![0xff; 9].into());
            proof.subject.program.hash = Digest([1; 32]);
        };
        assert_eq!(refusal(&own_code), Unproven::Rule);
        let in_the_sheet_too = |proof: &mut Proof| {
            own_code(proof);
            first_sheet(proof).0.header.program = Digest([1; 32]);
        };
        assert_eq!(refusal(&in_the_sheet_too), Unproven::Receipts);

        // No voucher covers the rule's text yet, so only what its hash covers may be shown.
        assert!(proved["rule"]["name"].is_null() && proved["rule"]["source"].is_null());
        assert!(proved["limits"].as_str().unwrap().contains("later"));
        for (name, other) in [("offers", "gifts"), ("Carrier", "Broker")] {
            let in_the_source = |proof: &mut Proof| {
                let program = &mut proof.subject.program;
                program.source = program.source.replace(name, other);
                program.compiled = None;
            };
            assert!(matches!(refusal(&in_the_source), Unproven::Program(_)));
            let in_the_code = |proof: &mut Proof| {
                let program = &mut proof.subject.program;
                let options = codec::decode(&program.options).unwrap();
                let compiled = compile(&program.source.replace(name, other), options).unwrap();
                program.compiled = Some(codec::encode(&compiled));
            };
            assert!(matches!(refusal(&in_the_code), Unproven::Program(_)));
            // Beside the true code, the source has no say.
            let mut beside = true_proof.clone();
            let source = &mut beside.subject.program.source;
            *source = source.replace(name, other);
            assert_eq!(proves(&exchange, &beside), proved);
        }

        // The journal still takes sheets, and outlasts the reading of the round's results.
        assert_eq!(send(&carrier, offer(1, 390)).await, Fate::Saved);
        exchange.admin.close(WINDOW).await;
        let mut other_award = carrier.prove_award(WINDOW, 0).await.unwrap();
        let other_result = award(&mut other_award).0.clone();
        carrier
            .mark_read(&other_result.head.statement)
            .await
            .unwrap();
        let proved = proves(&exchange, &carrier.prove_bids(0, 1).await.unwrap());
        assert_eq!(proved["bids"].as_array().unwrap().len(), 2);
        assert_eq!(proved["parameters"]["miles"], 100);

        let parameters_of_another_auction = |proof: &mut Proof| {
            if let Claim::Bids { result, .. } = &mut proof.claim {
                *result = Some(Box::new(other_result.clone()));
            }
        };
        assert_eq!(refusal(&parameters_of_another_auction), Unproven::Result);
    });
}

#[test]
fn an_operators_key_reads_the_log_and_has_no_other_power() {
    test(|exchange| async move {
        let carrier = win(&exchange).await;
        exchange.results(&carrier).await;
        let host = exchange.world.machine("auditor").boot();
        let config = Config {
            key: operator_key(OperatorId(3)),
            ..exchange.config(CARRIER)
        };
        let auditor = Client::start(host.clone(), config).await.unwrap();
        let genesis = auditor.ask_about_log(OperatorId(0), Question::Genesis);
        assert_eq!(
            genesis.await,
            Answer::Genesis(exchange.admin.genesis().await)
        );
        let question = Question::Lots { after: 0, nonce: 0 };
        let answer = auditor.ask_about_log(OperatorId(0), question).await;
        assert!(matches!(answer, Answer::Lots { lots, .. } if !lots.is_empty()));

        let minute = Duration::from_secs(60);
        let watching = auditor.results(WINDOW, &Focus::EVERYTHING);
        assert!(host.timeout(minute, watching).await.is_none());

        // A gateway asks its control node for the log under this key.
        let own = [(OperatorId(3), operator_key(OperatorId(3)))];
        let impostor = Admin::new(&host, exchange.admin.cluster(), own.into()).unwrap();
        assert!(
            host.timeout(minute, impostor.close(Window { round: 1, ..WINDOW }))
                .await
                .is_none()
        );
    });
}
