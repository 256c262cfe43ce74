//! A bidder that waits for a close gets one frame from each operator, and needs no proofs while five agree.

use crate::{A_WHILE, exchange::*, set_reserves, test, test_with, test_with_four_shards_too};
use bulkhead_client::{Client, Fate, Focus, Published};
use bulkhead_primitives::{Digest, OperatorId, Party, Window, codec};
use bulkhead_protocol::{
    bidder::{Answer, Interest, Reply},
    extract::{Extract, ExtractedResult},
    results::{Head, SignedHead},
};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

type Heard = Arc<Mutex<Vec<Reply>>>;

/// The party's client, and the replies about results that get through `lie` to it.
async fn listener(exchange: &Exchange, party: Party, lie: Flood) -> (Client, Heard) {
    let heard = Heard::default();
    let kept = heard.clone();
    let keep: Flood = Arc::new(move |_, reply| {
        if has_proofs(&reply) || matches!(reply, Reply::Extracts(_)) {
            kept.lock().push(reply.clone());
        }
        vec![reply]
    });
    let machine = exchange.machine(party);
    let client = exchange.client_through(&machine, party, vec![lie, keep]);
    (client.await, heard)
}

fn has_proofs(reply: &Reply) -> bool {
    matches!(
        reply,
        Reply::Results(_) | Reply::Certified(_) | Reply::Page { .. }
    )
}

fn honestly() -> Flood {
    Arc::new(|_, reply| vec![reply])
}

/// Rewrites each answer that has extracts, and sends it as often as `change` says.
fn changing(change: impl Fn(u8, &mut Answer<Extract>) -> usize + Send + Sync + 'static) -> Flood {
    Arc::new(move |operator: OperatorId, mut reply| {
        let mut copies = 1;
        if let Reply::Extracts(answer) = &mut reply {
            copies = change(operator.0, answer);
        }
        vec![reply; copies]
    })
}

async fn winner(exchange: &Exchange, lie: Flood) -> (Client, Heard) {
    set_reserves(exchange, 500).await;
    let (carrier, heard) = listener(exchange, CARRIER, lie).await;
    assert_eq!(send(&carrier, offer(1, 400)).await, Fate::Saved);
    (carrier, heard)
}

pub async fn wait_for_close(exchange: &Exchange, client: &Client, window: Window) -> Published {
    let closing = async {
        exchange.world.sleep(A_WHILE).await;
        exchange.admin.close(window).await;
    };
    let (published, ()) = futures::join!(client.results(window, &Focus::OWN), closing);
    published.unwrap()
}

/// Checks that a late reader, which goes by proofs, gets the same. Gives what the waiting one had heard.
async fn read_both_ways(exchange: &Exchange, (client, heard): (Client, Heard)) -> Vec<Reply> {
    let published = wait_for_close(exchange, &client, WINDOW).await;
    exchange.world.sleep(A_WHILE).await;
    let heard = heard.lock().clone();
    let proved = client.results(WINDOW, &Focus::OWN).await.unwrap();
    assert!(published.head.verify(client.roster()));
    assert_eq!(published.head.statement, proved.head.statement);
    assert!(!proved.results.is_empty());
    assert!(
        published.results == proved.results,
        "believed false results"
    );
    heard
}

fn abort(answer: &mut Answer<Extract>) {
    let aborted = ExtractedResult {
        auction: 1,
        parameters: vec![SHIPPER.to_word(), 100],
        load: None,
        guilty: Some(SHIPPER),
        public: Vec::new(),
        blamed: Vec::new(),
        ciphertext: None,
    };
    answer.parts[0].1 = Extract::Whole(codec::encode(&aborted));
}

#[test]
fn a_winner_gets_one_short_frame_from_each_operator_however_many_shards_there_are() {
    for shards in [1, 12] {
        let setup = Setup {
            shards,
            ..Setup::default()
        };
        test_with(setup, |exchange| async move {
            let heard = read_both_ways(&exchange, winner(&exchange, honestly()).await).await;
            assert_eq!(heard.len(), 7);
            for reply in heard {
                let Reply::Extracts(mut answer) = reply else {
                    panic!("it was sent proofs");
                };
                answer.head.signatures.truncate(1);
                let bytes = codec::encoded_bytes(&answer);
                assert!(bytes <= 220, "{bytes}");
            }
        });
    }
}

#[test]
fn four_operators_cannot_forge_or_hide_a_result_however_often_they_answer() {
    let lies: [fn(&mut Answer<Extract>); 2] = [abort, |answer| answer.parts.clear()];
    for lie in lies {
        test(|exchange| async move {
            let four_lie = changing(move |operator, answer| {
                if operator < 4 {
                    lie(answer);
                }
                2
            });
            let heard = read_both_ways(&exchange, winner(&exchange, four_lie).await).await;
            assert!(heard.iter().any(has_proofs));
        });
    }
}

#[test]
fn seven_equal_extracts_count_for_nothing_under_a_head_that_five_did_not_sign() {
    test(|exchange| async move {
        let unsigned = changing(|_, answer| {
            abort(answer);
            answer.head.statement.shards = Digest::ZERO;
            1
        });
        read_both_ways(&exchange, winner(&exchange, unsigned).await).await;
    });
}

#[test]
fn extracts_for_another_question_are_not_taken() {
    test(|exchange| async move {
        let misdirected = changing(|_, answer| {
            abort(answer);
            answer.question = Interest::All.name();
            1
        });
        let with_the_true_one: Flood = Arc::new(move |operator, reply| match reply {
            Reply::Extracts(_) => [misdirected(operator, reply.clone()), vec![reply]].concat(),
            reply => vec![reply],
        });
        read_both_ways(&exchange, winner(&exchange, with_the_true_one).await).await;
    });
}

#[test]
fn two_cheaters_and_a_dead_worker_cost_a_bidder_less_than_half_a_second() {
    test_with_four_shards_too(Setup::default(), async |exchange| {
        let first_answer = Arc::new(Mutex::new(None));
        let first = first_answer.clone();
        let world = exchange.world.clone();
        let four_are_left = changing(move |operator, answer| {
            first.lock().get_or_insert(world.now());
            if operator == 2 {
                answer.absent = vec![answer.parts.remove(0).0];
            }
            usize::from(operator >= 2)
        });
        let (carrier, _) = winner(&exchange, four_are_left).await;
        let published = wait_for_close(&exchange, &carrier, WINDOW).await;
        assert_eq!(published.results.len(), 1);
        let waited = exchange.world.now().since(first_answer.lock().unwrap());
        assert!(waited < Duration::from_millis(500), "{waited:?}");
    });
}

#[test]
fn two_cheaters_that_answer_before_the_close_make_nobody_ask_for_proofs() {
    test(|exchange| async move {
        let early = Reply::Extracts(Box::new(Answer {
            question: Interest::NamingMe.name(),
            head: SignedHead {
                statement: Head::superseded(WINDOW),
                signatures: Vec::new(),
            },
            absent: Vec::new(),
            parts: Vec::new(),
        }));
        let with_each_reply: Flood = Arc::new(move |operator, reply| match operator.0 {
            0 | 1 => vec![early.clone(), reply],
            _ => vec![reply],
        });
        let heard = read_both_ways(&exchange, winner(&exchange, with_each_reply).await).await;
        assert!(heard.len() > 7 && !heard.iter().any(has_proofs));
    });
}

#[test]
fn a_long_extract_comes_from_three_operators_of_which_two_may_lie() {
    let setup = Setup {
        auctions: vec![vec![SHIPPER.to_word(), 100]; 200],
        ..Setup::default()
    };
    test_with(setup, |exchange| async move {
        let senders = Arc::new(Mutex::new(0));
        let counted = senders.clone();
        let first_two_lie = changing(move |_, answer| {
            if let Extract::Whole(bytes) = &mut answer.parts[0].1 {
                *counted.lock() += 1;
                if *counted.lock() <= 2 {
                    *bytes = vec![0; bytes.len()].into();
                }
            }
            1
        });
        let shipper = listener(&exchange, SHIPPER, first_two_lie).await;
        let heard = read_both_ways(&exchange, shipper).await;
        assert_eq!((heard.len(), *senders.lock()), (7, 3));
    });
}
