mod bars;
mod budgets;
mod carried;
mod lives;
mod pages;
mod privacy;

use crate::{
    fixtures::*,
    input_schema::{KeyWord, Poster, SenderRole},
    ledger::{Deployment, Entry, Ledger, Rejection},
    limits::Quota,
    load::{
        Ending, LoadRow, LoadsPage, LoadsVote, Obstacle, Offer, Reference, RoundReport, RowRefusal,
        RunEnd, STATE_KEYS_A_POSTING, Span,
    },
    motion::{Bidder, Change, Program},
    sheet::{CheckedSheet, Header, Refusal, Sheet},
};
use Fate::{Ended, Listed};
use bulkhead_primitives::{AuctionId, Committee, OperatorId, Party, Shard, Signed, Window, codec};
use bytes::Bytes;
use std::collections::BTreeMap;

const LANE_MAX: u64 = 0xffff;

/// Has a second deployment, whose auctions have a poster and a lane. `key_words` are those of its
/// persistent state.
fn postable(shards: u16, key_words: Option<&[usize]>) -> Ledger {
    postable_with(shards, key_words, QUOTA, |_| {})
}

fn postable_with(
    shards: u16,
    key_words: Option<&[usize]>,
    quota: Quota,
    adjust: impl FnOnce(&mut Program),
) -> Ledger {
    let mut ledger = ledger_of(Committee::Seven, shards);
    let first = ledger.deployments()[0].clone();
    let words_max = vec![u64::MAX, LANE_MAX];
    let key_word = |index: &usize| KeyWord {
        index: *index,
        max: words_max[*index],
    };
    let mut program = Box::new(first.program.clone());
    program.name = "postable".into();
    program.form.parameters = 2;
    program.form.state_key = key_words.map(|words| words.iter().map(key_word).collect());
    program.form.poster = Some(Poster {
        word: 0,
        role: SenderRole::Role(0),
        words_max,
    });
    adjust(&mut program);
    let schedule = first.schedule();
    enact(&mut ledger, Change::Deploy { program, schedule }).unwrap();
    for party in (0..BIDDERS).map(party).chain([OUTSIDER]) {
        enact(&mut ledger, admit(party, quota)).unwrap();
    }
    ledger
}

/// Its role may not post.
const OUTSIDER: Party = Party { role: 1, number: 0 };

fn enact(ledger: &mut Ledger, change: Change) -> Result<(), Rejection> {
    ledger.apply(&motion(ledger, change))
}

fn admit(party: Party, quota: Quota) -> Change {
    let key = bidder_key(party).public().clone();
    Change::Admit {
        deployment: 1,
        bidders: vec![Bidder { party, key, quota }],
    }
}

fn list(ledger: &mut Ledger, round: u64, parameters: Vec<Vec<u64>>) -> Result<(), Rejection> {
    let change = Change::List {
        deployment: 1,
        round,
        first: ledger.deployments()[1].auctions(round).len() as u32,
        parameters,
    };
    enact(ledger, change)
}

fn shard(round: u64, index: u16) -> Shard {
    let window = Window {
        round,
        ..Window::first(1)
    };
    window.shard(index)
}

fn seal(ledger: &mut Ledger, shard: Shard, signer: u8) -> Result<(), Rejection> {
    ledger.apply(&Entry::Seal(held_seal(ledger, shard, OperatorId(signer))))
}

fn agree(ledger: &mut Ledger, round: u64) {
    for index in 0..ledger.deployments()[1].program.shards {
        for signer in 0..5 {
            seal(ledger, shard(round, index), signer).unwrap();
        }
    }
}

fn load(number: u32, lane: u64) -> Vec<u64> {
    vec![party(number).to_word(), lane]
}

fn deployment(ledger: &Ledger) -> &Deployment {
    &ledger.deployments()[1]
}

/// A row of some round. By default it asks for one run in the next, and has seen all the news.
#[derive(Clone)]
struct Ask {
    party: Party,
    reference: Reference,
    version: u64,
    parameters: Option<Vec<u64>>,
    span: Option<Span>,
    seen: Option<u64>,
    inputs: Vec<u8>,
    stage: u8,
    network: Option<&'static str>,
}

impl Ask {
    fn row(&self, round: u64) -> LoadRow {
        let offer = |parameters| Offer {
            network: self
                .network
                .and_then(|it| crate::network::NetworkName::new(it).ok()),
            parameters,
            span: self.span.unwrap_or(Span::once(round + 1)),
            seen: self.seen.unwrap_or(round),
            inputs: self.inputs.clone(),
        };
        LoadRow {
            reference: self.reference.clone(),
            version: self.version,
            offer: self.parameters.clone().map(offer).map(Box::new),
        }
    }
}

/// Without a lane, it cancels.
fn posting(number: u32, reference: u64, version: u64, lane: Option<u64>) -> Ask {
    Ask {
        party: party(number),
        reference: reference.into(),
        version,
        parameters: lane.map(|lane| load(number, lane)),
        span: None,
        seen: None,
        inputs: Vec::new(),
        stage: 0,
        network: None,
    }
}

/// Its ciphertext counts the bytes, so that each row's part can be told.
fn sheet_of(ledger: &Ledger, shard: Shard, party: Party, asks: &[Ask]) -> Sheet {
    let header = Header {
        bids: Vec::new(),
        loads: asks.iter().map(|it| it.row(shard.window.round)).collect(),
        ..header(shard, party, 0)
    };
    let inputs = asks.iter().flat_map(|ask| &ask.inputs);
    let specs =
        inputs.filter_map(|it| deployment(ledger).program.form.inputs.get(usize::from(*it)));
    let ciphertext = (0..specs.map(|it| it.ciphertext_bytes).sum())
        .map(|it: usize| it as u8)
        .collect();
    let genesis = ledger.roster().genesis();
    Sheet::sign(header, ciphertext, genesis, &bidder_key(party))
}

fn report_on(ledger: &Ledger, sheets: Vec<Sheet>) -> RoundReport {
    let mut by_party = BTreeMap::<_, Vec<_>>::new();
    for sheet in sheets {
        let own = by_party.entry(sheet.header.party).or_default();
        own.push(CheckedSheet::from_own_disk(
            sheet,
            ledger.roster().genesis(),
        ));
    }
    let mut report = RoundReport::default();
    for (party, own) in by_party {
        report
            .rows
            .extend(deployment(ledger).resolve_rows(party, &own));
    }
    report
}

/// Each row is in a sheet of its own.
fn report_of(ledger: &Ledger, shard: Shard, asks: &[Ask]) -> RoundReport {
    let sheet = |ask: &Ask| {
        let window = Window {
            stage: ask.stage,
            ..shard.window
        };
        let asks = std::slice::from_ref(ask);
        sheet_of(ledger, window.shard(shard.index), ask.party, asks)
    };
    report_on(ledger, asks.iter().map(sheet).collect())
}

fn pages(ledger: &Ledger, shard: Shard, asks: &[Ask]) -> Vec<LoadsPage> {
    report_of(ledger, shard, asks).pages(shard, &deployment(ledger).program.form)
}

fn vote(ledger: &mut Ledger, signer: u8, vote: &LoadsVote) -> Result<(), Rejection> {
    let signed = sign(ledger, OperatorId(signer), vote.clone());
    ledger.apply(&Entry::LoadsVote(signed))
}

/// Three votes, and then the pages from the last to the first.
fn submit_report(ledger: &mut Ledger, shard: Shard, report: &RoundReport) {
    let pages = report.pages(shard, &deployment(ledger).program.form);
    assert!(pages.len() as u64 <= deployment(ledger).report_pages_max(shard));
    for signer in 0..3 {
        vote(ledger, signer, &LoadsVote::on(shard, &pages)).unwrap();
    }
    for page in pages.into_iter().rev() {
        ledger.apply(&Entry::LoadsPage(page)).unwrap();
    }
}

fn submit(ledger: &mut Ledger, shard: Shard, asks: &[Ask]) {
    submit_report(ledger, shard, &report_of(ledger, shard, asks));
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fate {
    Listed(AuctionId),
    Ended(Ending),
}

const KEY_TAKEN: Fate = Ended(Ending::Expired(Some(Obstacle::KeyTaken)));
const TOO_MANY_KEYS: Fate = Ended(Ending::Expired(Some(Obstacle::TooManyKeys)));

/// What the latest listing, which is that of this round, has done to the loads that it has made.
fn fates(ledger: &Ledger, round: u64) -> Vec<(u32, u64, Fate)> {
    let deployment = deployment(ledger);
    let made = deployment.loads_of(round).unwrap();
    let mut all = Vec::from_iter(made.ended().map(|end| (&end.load, Ended(end.ending))));
    for live in deployment.loads.live.values().flatten() {
        all.extend(
            made.auction_of(live.load.id)
                .map(|it| (&live.load, Listed(it))),
        );
    }
    all.retain(|(load, _)| load.posted_in.round + 1 == round);
    all.sort_by_key(|(load, _)| load.id);
    let number = |reference: &Reference| reference.as_str().parse().unwrap();
    Vec::from_iter(
        all.iter()
            .map(|(it, fate)| (it.poster.number, number(&it.reference), *fate)),
    )
}

fn refusal(ledger: &Ledger, party: Party, index: u16, asks: &[Ask]) -> Option<Refusal> {
    let sheet = sheet_of(ledger, shard(0, index), party, asks);
    sheet.inspect(ledger).err()
}

#[test]
fn a_party_is_named_as_a_parameter_only_by_its_own_signature() {
    let ledger = postable(1, None);
    let own = [posting(1, 7, 1, Some(3))];
    assert_eq!(refusal(&ledger, party(1), 0, &own), None);
    assert_eq!(
        refusal(&ledger, party(2), 0, &own),
        Some(Refusal::MayNotPost)
    );
    let of_another_role = Ask {
        parameters: Some(vec![OUTSIDER.to_word(), 3]),
        ..own[0].clone()
    };
    assert_eq!(
        refusal(&ledger, OUTSIDER, 0, &[of_another_role]),
        Some(Refusal::MayNotPost)
    );
}

#[test]
fn a_posting_must_fit_its_types_and_come_in_order_to_its_partys_shard() {
    let ledger = postable(2, None);
    let refusal = |index, postings: &[Ask]| refusal(&ledger, party(1), index, postings);
    let good = posting(1, 7, 1, Some(LANE_MAX));
    assert_eq!(refusal(1, std::slice::from_ref(&good)), None);
    for parameters in [load(1, LANE_MAX + 1), vec![party(1).to_word()]] {
        let bad = Ask {
            parameters: Some(parameters),
            ..good.clone()
        };
        assert_eq!(refusal(1, &[bad]), Some(Refusal::MayNotPost));
    }
    let twice = [good.clone(), good.clone()];
    assert_eq!(refusal(1, &twice), Some(Refusal::Malformed));
    assert_eq!(refusal(0, &[good]), Some(Refusal::WrongShard));
}

#[test]
fn postings_follow_the_administrators_auctions_in_an_order_that_follows_from_the_set() {
    let even = [
        posting(2, 5, 1, Some(25)),
        posting(0, 9, 2, Some(92)),
        posting(0, 9, 1, Some(91)),
        posting(0, 3, 1, Some(31)),
        posting(0, 3, 2, None),
    ];
    let odd = [
        posting(1, 4, 1, Some(41)),
        posting(1, 6, 1, Some(61)),
        posting(1, 6, 1, Some(62)),
        posting(1, 6, 2, Some(63)),
    ];
    for order in [[0, 1], [1, 0]] {
        let mut ledger = postable(2, None);
        list(&mut ledger, 1, vec![load(3, 0)]).unwrap();
        agree(&mut ledger, 0);
        for index in order {
            assert!(!ledger.deployments()[1].has_loads_for(1));
            let mut postings = [even.to_vec(), odd.to_vec()][usize::from(index)].clone();
            postings.rotate_left(order[0].into());
            submit(&mut ledger, shard(0, index), &postings);
        }
        assert_eq!(
            ledger.deployments()[1].auctions(1),
            [load(3, 0), load(0, 92), load(1, 41), load(2, 25)]
        );
        let expected = [
            (0, 3, Ended(Ending::Cancelled)),
            (0, 9, Listed(1)),
            (1, 4, Listed(2)),
            (1, 6, Ended(Ending::Refused(RowRefusal::Equivocated))),
            (2, 5, Listed(3)),
        ];
        assert_eq!(fates(&ledger, 1), expected);
    }
}

#[test]
fn a_round_takes_no_seal_until_its_postings_are_listed() {
    let mut ledger = postable(1, None);
    agree(&mut ledger, 0);
    let pages = pages(&ledger, shard(0, 0), &[posting(0, 1, 1, Some(1))]);
    for signer in 0..3 {
        vote(&mut ledger, signer, &LoadsVote::on(shard(0, 0), &pages)).unwrap();
        assert_eq!(seal(&mut ledger, shard(1, 0), 0), Err(Rejection::OutOfTurn));
    }
    let page = Entry::LoadsPage(pages[0].clone());
    ledger.apply(&page).unwrap();
    assert_eq!(ledger.apply(&page), Err(Rejection::OutOfTurn));
    agree(&mut ledger, 1);
    assert_eq!(ledger.deployments()[1].auctions(1), [load(0, 1)]);
}

#[test]
fn two_cheaters_can_neither_drop_a_posting_nor_forge_one() {
    let mut ledger = postable(1, None);
    let shard = shard(0, 0);
    let true_pages = pages(&ledger, shard, &[posting(0, 1, 1, Some(1))]);
    let false_pages = pages(&ledger, shard, &[posting(0, 1, 1, Some(2))]);
    let truth = LoadsVote::on(shard, &true_pages);
    let nothing = LoadsVote::on(shard, &[]);
    assert_eq!(vote(&mut ledger, 0, &nothing), Err(Rejection::OutOfTurn));
    agree(&mut ledger, 0);

    for cheater in [0, 1] {
        vote(&mut ledger, cheater, &nothing).unwrap();
    }
    assert_eq!(vote(&mut ledger, 0, &nothing), Err(Rejection::Repeated));
    let forged = Signed {
        signer: OperatorId(6),
        ..sign(&ledger, OperatorId(0), nothing)
    };
    assert_eq!(
        ledger.apply(&Entry::LoadsVote(forged)),
        Err(Rejection::Unsigned)
    );
    let false_page = Entry::LoadsPage(false_pages[0].clone());
    assert_eq!(ledger.apply(&false_page), Err(Rejection::OutOfTurn));

    for honest in 2..5 {
        vote(&mut ledger, honest, &truth).unwrap();
    }
    assert_eq!(ledger.apply(&false_page), Err(Rejection::Unsigned));
    let beyond = LoadsPage {
        number: 1,
        ..true_pages[0].clone()
    };
    assert_eq!(
        ledger.apply(&Entry::LoadsPage(beyond)),
        Err(Rejection::Unsigned)
    );
    let true_page = Entry::LoadsPage(true_pages[0].clone());
    ledger.apply(&true_page).unwrap();
    assert_eq!(ledger.deployments()[1].auctions(1), [load(0, 1)]);
}

#[test]
fn a_long_list_comes_in_pages_in_any_order_and_survives_a_snapshot() {
    let postings: Vec<_> = (0..20_000)
        .map(|reference| posting(0, reference, 1 << 60, Some(reference)))
        .collect();
    let quota = Quota {
        postings: 20_000,
        ..QUOTA
    };
    let mut ledger = postable_with(1, None, quota, |it| it.capacity.auctions = 80_000);
    agree(&mut ledger, 0);
    let pages = pages(&ledger, shard(0, 0), &postings);
    assert!(pages.len() > 1);
    for signer in 0..3 {
        vote(&mut ledger, signer, &LoadsVote::on(shard(0, 0), &pages)).unwrap();
    }
    for page in pages.into_iter().rev() {
        let page = Entry::LoadsPage(page);
        ledger.apply(&page).unwrap();
        assert!(ledger.apply(&page).is_err());
        let snapshot = codec::decode(&codec::encode(&ledger.snapshot())).unwrap();
        ledger = Ledger::restore(snapshot).unwrap();
    }
    let expected: Vec<_> = (0..20_000).map(|lane| load(0, lane)).collect();
    assert_eq!(ledger.deployments()[1].auctions(1), expected);
}

#[test]
fn the_loser_of_a_clash_of_state_keys_is_told() {
    let postings = [
        posting(0, 1, 1, Some(10)),
        posting(0, 2, 1, Some(10)),
        posting(1, 1, 1, Some(10)),
        posting(1, 2, 1, Some(20)),
    ];
    let fates_with = |key_words| {
        let mut ledger = postable(1, Some(key_words));
        list(&mut ledger, 1, vec![load(3, 20)]).unwrap();
        agree(&mut ledger, 0);
        submit(&mut ledger, shard(0, 0), &postings);
        let fates = fates(&ledger, 1).into_iter();
        fates.map(|(_, _, fate)| fate).collect::<Vec<_>>()
    };
    // With the poster in the key, nobody can take or block another's state.
    assert_eq!(
        fates_with(&[0, 1]),
        [Listed(1), KEY_TAKEN, Listed(2), Listed(3)]
    );
    assert_eq!(
        fates_with(&[1]),
        [Listed(1), KEY_TAKEN, KEY_TAKEN, KEY_TAKEN]
    );
}

#[test]
fn a_key_is_listed_often_only_if_its_auctions_are_one_group_with_one_state() {
    for (group_key, is_shared) in [(vec![0, 1], true), (vec![0], false)] {
        let mut ledger = postable_with(1, Some(&[0, 1]), QUOTA, |program| {
            program.form.group_key = Some(group_key);
        });
        assert_eq!(
            list(&mut ledger, 2, vec![load(3, 20); 2]).is_ok(),
            is_shared
        );
        agree(&mut ledger, 0);
        let postings = [1, 2].map(|reference| posting(0, reference, 1, Some(10)));
        submit(&mut ledger, shard(0, 0), &postings);
        let (_, _, second) = fates(&ledger, 1)[1];
        assert_eq!(second, if is_shared { Listed(1) } else { KEY_TAKEN });
    }
}

#[test]
fn a_poster_of_ever_new_keys_cannot_make_the_state_grow_for_ever() {
    let mut ledger = postable(1, Some(&[0, 1]));
    let post = |ledger: &mut Ledger, round, postings: &[_]| {
        agree(ledger, round);
        submit(ledger, shard(round, 0), postings);
        let fates = fates(ledger, round + 1).into_iter();
        fates.map(|(_, _, fate)| fate).collect::<Vec<_>>()
    };
    for round in 0..STATE_KEYS_A_POSTING {
        let lanes = round * QUOTA.postings..(round + 1) * QUOTA.postings;
        let postings = Vec::from_iter(lanes.map(|lane| posting(0, lane, 1, Some(lane))));
        assert!(!post(&mut ledger, round, &postings).contains(&TOO_MANY_KEYS));
    }

    // Its old keys go on, and so do other posters.
    let postings = [
        posting(0, 1, 1, Some(LANE_MAX)),
        posting(0, 2, 1, Some(0)),
        posting(1, 1, 1, Some(LANE_MAX)),
    ];
    assert_eq!(
        post(&mut ledger, STATE_KEYS_A_POSTING, &postings),
        [TOO_MANY_KEYS, Listed(0), Listed(1)]
    );
}

#[test]
fn the_quotas_of_postings_and_the_administrators_listing_share_the_capacity() {
    let mut ledger = postable(1, None);
    let room = CAPACITY.auctions - u64::from(BIDDERS) * QUOTA.postings;
    let auctions = |count: u64| vec![load(0, 0); count as usize];
    assert!(list(&mut ledger, 5, auctions(room + 1)).is_err());
    list(&mut ledger, 5, auctions(room)).unwrap();
    // Nothing is posted for the first round.
    list(&mut ledger, 0, auctions(CAPACITY.auctions)).unwrap();

    let quota = |postings| Quota { postings, ..QUOTA };
    assert!(enact(&mut ledger, admit(party(9), quota(1))).is_err());
    enact(&mut ledger, admit(party(9), quota(0))).unwrap();
}

#[test]
fn terms_come_only_from_a_poster_that_may_give_them_and_have_their_lengths() {
    let ledger = postable(1, None);
    let with = |inputs: &[u8]| Ask {
        inputs: inputs.to_vec(),
        ..posting(1, 7, 1, Some(3))
    };
    let refusal = |ask| refusal(&ledger, party(1), 0, &[ask]);
    assert_eq!(refusal(with(&[0, 1])), None);
    assert_eq!(refusal(with(&[1, 1])), Some(Refusal::Malformed));
    assert_eq!(refusal(with(&[2])), Some(Refusal::MayNotPost));
    let mut short = sheet_of(&ledger, shard(0, 0), party(1), &[with(&[1])]);
    short.sealed.truncate(3);
    assert_eq!(short.inspect(&ledger).err(), Some(Refusal::Malformed));

    let of_others = postable_with(1, None, QUOTA, |program| {
        program.form.inputs[1].senders = vec![SenderRole::Role(1)];
    });
    let refusal = self::refusal(&of_others, party(1), 0, &[with(&[1])]);
    assert_eq!(refusal, Some(Refusal::MayNotPost));
}

#[test]
fn a_row_needs_a_reference_a_round_to_run_in_and_news_that_exists() {
    let ledger = postable(1, None);
    let good = posting(1, 7, 1, Some(3));
    let with_span = |first_round, every, last_round| Ask {
        span: Some(Span {
            first_round,
            every,
            last_round,
            expires: None,
        }),
        ..good.clone()
    };
    let named = |text: &str| Ask {
        reference: codec::decode(&codec::encode(text)).unwrap(),
        ..good.clone()
    };
    let has_seen_its_own_listing = Ask {
        seen: Some(1),
        ..good.clone()
    };
    for bad in [
        with_span(0, 1, 0),
        with_span(3, 1, 2),
        with_span(1, 0, 2),
        has_seen_its_own_listing,
        named(""),
        named("two\nlines"),
        named(&"x".repeat(65)),
    ] {
        assert_eq!(
            refusal(&ledger, party(1), 0, &[bad]),
            Some(Refusal::Malformed)
        );
    }
    for good in [with_span(0, 9, u64::MAX), named("Bestellung № 4711")] {
        assert_eq!(refusal(&ledger, party(1), 0, &[good]), None);
    }
}
