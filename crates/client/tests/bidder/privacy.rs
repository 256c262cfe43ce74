//! A rival sees open auctions and its own outcomes, and a party still verifies all that is its own.

use crate::{accounts::private_outputs, *};
use bulkhead_client::{Ending, proof::verify_file};
use bulkhead_host::{Limits, LinkKind};
use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::{
    bidder::{Interest, Packing, Part, Request},
    limits::Quota,
    log::Question,
    motion::Bidder,
    page::PieceName,
    record::WHOLE_PIECE,
    registry::{DirectoryRequest, Lookup},
};
use futures::future::join_all;
use parking_lot::Mutex;

pub const TWO_SIDES: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane(shipper: Shipper, miles: u16) posted by shipper {
    input prices: [u32] once from Carrier {read: sender, trust: sender};
    let prices = endorse prices to {trust: all};
    let best = prices.filter(|it| it.value < 100).min_by(|it| it.value);
    let winner = declassify best.map(|it| it.sender) to {read: operators};
    output awarded to operators = winner;
    output winner to shipper | winner;
}";

/// Every bidder gets an output.
const EACH: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane(shipper: Shipper, miles: u16) {
    input prices: [u32] once from Carrier {read: sender, trust: sender};
    let prices = endorse prices to {trust: all};
    let best = prices.min_by(|it| it.value).map(|it| it.sender);
    output won to each = declassify prices.by_sender(|it, _| best == Some(it)) to {read: each};
}";

const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 8 << 20,
    queue_bytes: 1 << 20,
};

fn carrier(number: u32) -> Party {
    Party { number, ..CARRIER }
}

pub fn price(auction: u32, price: u32) -> Order {
    Order {
        input: 0,
        value: Some(price.into()),
        ..offer(auction, 0)
    }
}

fn under(source: &'static str) -> Setup {
    Setup {
        source,
        ..Setup::default()
    }
}

/// Admits the carriers 1 to 6, and sends each bid: its carrier, its auction and its price.
async fn bid(exchange: &Exchange, bids: &[(u32, u32, u32)]) {
    let bidder = |number| Bidder {
        party: carrier(number),
        key: party_key(carrier(number)).public().clone(),
        quota: Quota::UNLIMITED,
    };
    let admission = Change::Admit {
        deployment: 0,
        bidders: (1..=6).map(bidder).collect(),
    };
    exchange.admin.change(admission).await.unwrap();
    for &(number, auction, value) in bids {
        let client = exchange.client(carrier(number)).await;
        assert_eq!(send(&client, price(auction, value)).await, Fate::Saved);
        exchange.machine(carrier(number)).crash();
    }
}

/// All that a party could ask about the first window.
fn questions() -> Vec<Request> {
    let shard = WINDOW.shard(0);
    let all = Vec::from_iter(0..AUCTIONS as u32);
    let lookup = Lookup::Counterparties(shard, all.clone());
    let mut questions = vec![
        Request::Record {
            shard,
            piece: 0,
            span: WHOLE_PIECE,
        },
        Request::Log(Question::Lots { after: 0, nonce: 0 }),
        Request::Log(Question::Snapshot),
        Request::Directory(DirectoryRequest {
            lookup,
            wants_page: true,
        }),
        Request::Auctions {
            round: 0,
            wanted: all.clone(),
        },
        Request::Loads {
            at_least: 1,
            seen: 0,
            after: 0,
        },
    ];
    for also in [Interest::All, Interest::These(all.clone())] {
        for packing in [Packing::Extracts, Packing::Excerpts] {
            questions.push(Request::Watch {
                window: WINDOW,
                also: also.clone(),
                packing,
            });
        }
    }
    for auction in all {
        questions.push(Request::Voucher { shard, auction });
        questions.push(Request::Page(PieceName {
            shard,
            auctions: vec![auction],
            number: 0,
        }));
    }
    questions
}

/// What one gateway answers to each question, by a key that follows no protocol.
pub async fn answers(
    exchange: &Exchange,
    key: &SecretKey,
    questions: Vec<Request>,
) -> Vec<Vec<Reply>> {
    let host = exchange.world.machine("asker").boot();
    let contact = &exchange.admin.cluster().operators[0];
    let connecting = host.connect(&contact.gateways[0], key, &contact.key, LIMITS);
    let mut link = connecting.await.unwrap();
    let hello = Request::Hello {
        deployment: "lane".into(),
        wants_code: false,
    };
    let mut answers = Vec::new();
    for question in [hello].into_iter().chain(questions) {
        link.sender.send(codec::encode(&question));
        let mut replies = Vec::new();
        let patience = Duration::from_secs(1);
        while let Some(frame) = host.timeout(patience, link.receiver.recv()).await.flatten() {
            replies.push(LIMITS.decode(&frame).unwrap());
        }
        answers.push(replies);
    }
    answers.split_off(1)
}

/// Who has signed, and when, is chance.
fn without_chance(mut reply: Reply) -> Vec<u8> {
    let clear = |head: &mut Head, signatures: &mut Vec<_>| {
        head.closed = None;
        signatures.clear();
    };
    match &mut reply {
        Reply::Results(it) => clear(&mut it.head.statement, &mut it.head.signatures),
        Reply::Extracts(it) => clear(&mut it.head.statement, &mut it.head.signatures),
        Reply::Voucher { excerpt, .. } => {
            clear(&mut excerpt.head.statement, &mut excerpt.head.signatures);
            excerpt.voucher.signatures.clear();
        }
        _ => {}
    }
    codec::encode(&reply).into()
}

/// For each question, the bytes that carrier 0 is sent. `None` is a byte that differs between runs of the same
/// bids, as those of a salted hash do. A hash that a rival could work out from a guess stays as it is.
fn seen_by_a_rival(source: &'static str, bids: &[(u32, u32, u32)]) -> Vec<Vec<Option<u8>>> {
    let run = |seed| {
        Simulation::new(seed).run(|world| async {
            let exchange = Exchange::set_up(world, under(source)).await;
            bid(&exchange, bids).await;
            exchange.admin.close(WINDOW).await;
            exchange.world.sleep(A_WHILE).await;
            let answers = answers(&exchange, &party_key(CARRIER), questions()).await;
            let encode = |all: Vec<_>| all.into_iter().flat_map(without_chance).collect();
            answers.into_iter().map(encode).collect::<Vec<Vec<u8>>>()
        })
    };
    let [first, others @ ..] = [1, 2, 3, 4].map(run);
    let steady = |(question, bytes): (usize, Vec<u8>)| {
        let is_steady = |at, byte| others.iter().all(|it| it[question].get(at) == Some(&byte));
        let bytes = bytes.into_iter().enumerate();
        Vec::from_iter(bytes.map(|(at, byte)| is_steady(at, byte).then_some(byte)))
    };
    first.into_iter().enumerate().map(steady).collect()
}

fn assert_alike(one: &[Vec<Option<u8>>], other: &[Vec<Option<u8>>]) {
    for ((one, other), question) in one.iter().zip(other).zip(questions()) {
        assert_eq!(one.len(), other.len(), "to {question:?}");
        let differ = |pair| matches!(pair, (&Some(one), &Some(other)) if one != other);
        let first = one.iter().zip(other).position(differ);
        assert_eq!(first, None, "to {question:?}");
    }
    // The record, the log, and the vouchers and pages of other auctions.
    assert!(one[..3].iter().chain(&one[12..]).all(Vec::is_empty));
    // Its own result: by each kind of watch, as a page, and with a voucher.
    assert!(one[6..12].iter().all(|bytes| bytes.len() > 50));
}

#[test]
fn a_rivals_frames_are_alike_whoever_else_bids_and_whoever_wins() {
    let nobody_wins = seen_by_a_rival(TWO_SIDES, &[(0, 0, 500)]);
    let one_wins = [(0, 0, 500), (1, 0, 5), (1, 1, 5)];
    let others_win = [(0, 0, 500), (2, 0, 7), (5, 0, 6), (3, 1, 500), (6, 2, 1)];
    for bids in [&one_wins[..], &others_win] {
        assert_alike(&nobody_wins, &seen_by_a_rival(TWO_SIDES, bids));
    }
}

/// The voucher shows how many recipients the whole shard has, so that is the same in both.
#[test]
fn a_rivals_own_output_does_not_show_how_many_others_have_bid_in_its_auction() {
    let crowd_in = |auction| {
        let mut bids = vec![(0, 0, 9), (1, 0, 1)];
        bids.extend((2..=3).map(|number| (number, auction, 5)));
        seen_by_a_rival(EACH, &bids)
    };
    assert_alike(&crowd_in(0), &crowd_in(2));
}

#[test]
fn a_result_goes_only_to_those_whom_it_concerns_and_to_auditors() {
    test_with_four_shards_too(under(TWO_SIDES), async |exchange| {
        bid(&exchange, &[(0, 1, 500), (1, 1, 5), (1, 2, 5)]).await;
        let rival = exchange.client(CARRIER).await;
        let read = async |client: &Client| {
            let published = client.results(WINDOW, &Focus::EVERYTHING).await.unwrap();
            Vec::from_iter(published.results.iter().map(|it| it.auction))
        };
        let closing = async {
            exchange.world.sleep(A_WHILE).await;
            exchange.admin.close(WINDOW).await;
        };
        assert_eq!(futures::join!(read(&rival), closing).0, [1]);
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(read(&rival).await, [1]);
        assert_eq!(read(&exchange.client(carrier(6)).await).await, [0; 0]);
        assert_eq!(read(&exchange.client(SHIPPER).await).await, [0, 1, 2]);
        let refusal = rival.prove_award(WINDOW, 2).await.err();
        assert!(matches!(refusal, Some(Error::NotConcerned(2))));

        let key = party_key(CARRIER).public().clone();
        exchange.admin.name_auditor(&key).await.unwrap();
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(read(&rival).await, [0, 1, 2]);
    });
}

#[test]
fn the_log_and_the_record_go_to_a_key_only_while_a_motion_names_it() {
    test(|exchange| async move {
        exchange.admin.close(WINDOW).await;
        for key in [party_key(CARRIER), SecretKey::from_seed(&[77; 32])] {
            let is_served = async || {
                exchange.world.sleep(A_WHILE).await;
                let answers = answers(&exchange, &key, questions()[..2].into()).await;
                let has = |wanted: fn(&Reply) -> bool| answers.iter().flatten().any(wanted);
                let record = has(|it| matches!(it, Reply::Record(..)));
                assert_eq!(has(|it| matches!(it, Reply::Log(..))), record);
                record
            };
            assert!(!is_served().await);
            for is_named in [true, false] {
                let key = key.public().clone();
                let change = Change::Auditor { key, is_named };
                exchange.admin.change(change).await.unwrap();
                assert_eq!(is_served().await, is_named);
            }
        }
    });
}

/// The loser's view is a true one, and verifies for anybody.
#[test]
fn two_cheaters_cannot_pass_off_a_winners_output_as_none() {
    test_with(under(TWO_SIDES), |exchange| async move {
        bid(&exchange, &[(0, 0, 5), (1, 0, 6)]).await;
        exchange.admin.close(WINDOW).await;
        exchange.world.sleep(A_WHILE).await;
        let watch = Request::Watch {
            window: WINDOW,
            also: Interest::NamingMe,
            packing: Packing::Excerpts,
        };
        let shown = answers(&exchange, &party_key(carrier(1)), vec![watch]).await;
        let Reply::Results(answer) = &shown[0][0] else {
            panic!("the loser has no result");
        };
        let losers: Part = answer.parts[0].1.clone();

        // For a while, only the cheaters send results or vouchers.
        let honest_from = Arc::new(Mutex::new(exchange.world.now() + A_WHILE));
        let (world, from) = (exchange.world.clone(), honest_from.clone());
        let lie = move |operator: OperatorId, mut reply| {
            let is_late = world.now() < *from.lock();
            match (&mut reply, operator.0 < 2) {
                (Reply::Results(answer), true) => answer.parts[0].1 = losers.clone(),
                (Reply::Page { bytes, .. }, true) => *bytes = losers.excerpt.clone()?,
                (Reply::Results(answer), false) if is_late => answer.parts[0].1.excerpt = None,
                (Reply::Page { .. } | Reply::Voucher { .. }, false) if is_late => return None,
                _ => {}
            }
            Some(reply)
        };
        let voucher_only = Arc::new(AtomicBool::new(false));
        let flag = voucher_only.clone();
        let lie = move |operator, reply| match reply {
            Reply::Results(_) if flag.load(Relaxed) => Some(reply),
            reply => lie(operator, reply),
        };
        let winner = exchange.client_hearing(CARRIER, Arc::new(lie)).await;
        let won = json!({"winner": "carrier-0"});
        assert_eq!(private_outputs(&winner, WINDOW).await, [(0, won.clone())]);

        voucher_only.store(true, Relaxed);
        *honest_from.lock() = exchange.world.now() + A_WHILE;
        let proof = winner.prove_award(WINDOW, 0).await.unwrap();
        let operators = exchange.admin.cluster().keys();
        let proves = verify_file(&proof.to_file().unwrap(), &operators).unwrap();
        assert_eq!(proves["private"], won);
    });
}

const STAGES: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane(shipper: Shipper, miles: u16) {
    stage bidding;
    input prices: [u32] once from Carrier {read: sender, trust: sender};
    stage vetoing;
    input veto: u32? from shipper {read: all, trust: shipper};
    if veto.is_some() {
        abort shipper;
    }
}";

#[test]
fn a_bidder_of_an_earlier_stage_is_told_of_a_later_abort_and_a_rival_is_not() {
    test_with_four_shards_too(under(STAGES), async |exchange| {
        bid(&exchange, &[(0, 1, 5)]).await;
        exchange.admin.close(WINDOW).await;
        let later = Window { stage: 1, ..WINDOW };
        let shipper = exchange.client(SHIPPER).await;
        let veto = Order {
            input: 1,
            ..price(1, 0)
        };
        let mut tickets = shipper.submit(later, vec![veto]).await.unwrap();
        assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
        exchange.admin.close(later).await;
        let told = async |number| {
            let client = exchange.client(carrier(number)).await;
            let results = client
                .results(later, &Focus::EVERYTHING)
                .await
                .unwrap()
                .results;
            Vec::from_iter(results.into_iter().map(|it| it.ending))
        };
        let aborted = Ending::Abort { guilty: SHIPPER };
        assert!(join_all([0, 1].map(&told)).await == [vec![aborted], Vec::new()]);
    });
}
