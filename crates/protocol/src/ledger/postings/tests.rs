mod budgets;

use crate::{
    fixtures::*,
    input_schema::{KeyWord, Poster, SenderRole},
    ledger::{Entry, Ledger, Rejection},
    limits::Quota,
    motion::{Bidder, Change, Program},
    posting::{Posting, PostingFate, PostingsPage, PostingsVote, STATE_KEYS_A_POSTING, resolve},
    sheet::{Bid, CheckedSheet, Header, Refusal, Sheet},
    shuffle::{Fragment, Row},
    terms::{PostingId, Terms},
};
use bulkhead_primitives::{Committee, OperatorId, Party, Shard, Signed, Window, codec};
use bytes::Bytes;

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
    let schedule = first.schedule;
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

fn posting(number: u32, reference: u64, version: u64, lane: Option<u64>) -> (Party, Posting) {
    let posting = Posting {
        reference,
        version,
        parameters: lane.map(|lane| load(number, lane)),
    };
    (party(number), posting)
}

fn pages(shard: Shard, postings: &[(Party, Posting)]) -> Vec<PostingsPage> {
    PostingsPage::all_of(shard, &resolve(postings.to_vec()))
}

fn vote(ledger: &mut Ledger, signer: u8, vote: &PostingsVote) -> Result<(), Rejection> {
    let signed = sign(ledger, OperatorId(signer), vote.clone());
    ledger.apply(&Entry::PostingsVote(signed))
}

/// Three votes, and then the pages from the last to the first.
fn submit(ledger: &mut Ledger, shard: Shard, postings: &[(Party, Posting)]) {
    let pages = pages(shard, postings);
    for signer in 0..3 {
        vote(ledger, signer, &PostingsVote::on(shard, &pages)).unwrap();
    }
    for page in pages.into_iter().rev() {
        ledger.apply(&Entry::PostingsPage(page)).unwrap();
    }
}

fn fates(ledger: &Ledger, round: u64) -> Vec<(u32, u64, PostingFate)> {
    let posted = ledger.deployments()[1].posted(round).unwrap();
    let postings = posted.postings.iter();
    postings
        .map(|(party, posted)| (party.number, posted.reference, posted.fate))
        .collect()
}

fn refusal(ledger: &Ledger, party: Party, index: u16, postings: &[Posting]) -> Option<Refusal> {
    let header = Header {
        bids: Vec::new(),
        postings: postings.to_vec(),
        ..header(shard(0, index), party, 0)
    };
    let genesis = ledger.roster().genesis();
    let sheet = Sheet::sign(header, Bytes::new(), genesis, &bidder_key(party));
    sheet.inspect(ledger).err()
}

#[test]
fn a_party_is_named_as_a_parameter_only_by_its_own_signature() {
    let ledger = postable(1, None);
    let (_, own) = posting(1, 7, 1, Some(3));
    let own = [own];
    assert_eq!(refusal(&ledger, party(1), 0, &own), None);
    assert_eq!(
        refusal(&ledger, party(2), 0, &own),
        Some(Refusal::MayNotPost)
    );
    let of_another_role = Posting {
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
    let refusal = |index, postings: &[Posting]| refusal(&ledger, party(1), index, postings);
    let (_, good) = posting(1, 7, 1, Some(LANE_MAX));
    assert_eq!(refusal(1, std::slice::from_ref(&good)), None);
    for parameters in [load(1, LANE_MAX + 1), vec![party(1).to_word()]] {
        let bad = Posting {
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
            assert!(!ledger.deployments()[1].has_postings_for(1));
            let mut postings = [even.to_vec(), odd.to_vec()][usize::from(index)].clone();
            postings.rotate_left(order[0].into());
            submit(&mut ledger, shard(0, index), &postings);
        }
        assert_eq!(
            ledger.deployments()[1].auctions(1),
            [load(3, 0), load(0, 92), load(1, 41), load(2, 25)]
        );
        let expected = [
            (0, 3, PostingFate::Withdrawn),
            (0, 9, PostingFate::Listed(1)),
            (1, 4, PostingFate::Listed(2)),
            (1, 6, PostingFate::Equivocated),
            (2, 5, PostingFate::Listed(3)),
        ];
        assert_eq!(fates(&ledger, 1), expected);
    }
}

#[test]
fn a_round_takes_no_seal_until_its_postings_are_listed() {
    let mut ledger = postable(1, None);
    agree(&mut ledger, 0);
    let pages = pages(shard(0, 0), &[posting(0, 1, 1, Some(1))]);
    for signer in 0..3 {
        vote(&mut ledger, signer, &PostingsVote::on(shard(0, 0), &pages)).unwrap();
        assert_eq!(seal(&mut ledger, shard(1, 0), 0), Err(Rejection::OutOfTurn));
    }
    let page = Entry::PostingsPage(pages[0].clone());
    ledger.apply(&page).unwrap();
    assert_eq!(ledger.apply(&page), Err(Rejection::OutOfTurn));
    agree(&mut ledger, 1);
    assert_eq!(ledger.deployments()[1].auctions(1), [load(0, 1)]);
}

#[test]
fn two_cheaters_can_neither_drop_a_posting_nor_forge_one() {
    let mut ledger = postable(1, None);
    let shard = shard(0, 0);
    let true_pages = pages(shard, &[posting(0, 1, 1, Some(1))]);
    let false_pages = pages(shard, &[posting(0, 1, 1, Some(2))]);
    let truth = PostingsVote::on(shard, &true_pages);
    let nothing = PostingsVote::on(shard, &[]);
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
        ledger.apply(&Entry::PostingsVote(forged)),
        Err(Rejection::Unsigned)
    );
    let false_page = Entry::PostingsPage(false_pages[0].clone());
    assert_eq!(ledger.apply(&false_page), Err(Rejection::OutOfTurn));

    for honest in 2..5 {
        vote(&mut ledger, honest, &truth).unwrap();
    }
    assert_eq!(ledger.apply(&false_page), Err(Rejection::Unsigned));
    let beyond = PostingsPage {
        number: 1,
        ..true_pages[0].clone()
    };
    assert_eq!(
        ledger.apply(&Entry::PostingsPage(beyond)),
        Err(Rejection::Unsigned)
    );
    let true_page = Entry::PostingsPage(true_pages[0].clone());
    ledger.apply(&true_page).unwrap();
    assert_eq!(ledger.deployments()[1].auctions(1), [load(0, 1)]);
}

#[test]
fn a_long_list_comes_in_pages_in_any_order_and_survives_a_snapshot() {
    let postings: Vec<_> = (0..20_000)
        .map(|reference| posting(0, reference, u64::MAX, Some(reference)))
        .collect();
    let quota = Quota {
        postings: 20_000,
        ..QUOTA
    };
    let mut ledger = postable_with(1, None, quota, |it| it.capacity.auctions = 80_000);
    agree(&mut ledger, 0);
    let pages = pages(shard(0, 0), &postings);
    assert!(pages.len() > 2);
    for signer in 0..3 {
        vote(&mut ledger, signer, &PostingsVote::on(shard(0, 0), &pages)).unwrap();
    }
    for page in pages.into_iter().rev() {
        let page = Entry::PostingsPage(page);
        ledger.apply(&page).unwrap();
        assert!(ledger.apply(&page).is_err());
        let snapshot = codec::decode(&codec::encode(&ledger.snapshot())).unwrap();
        ledger = Ledger::restore(snapshot).unwrap();
    }
    let expected: Vec<_> = (0..20_000).map(|lane| load(0, lane)).collect();
    assert_eq!(ledger.deployments()[1].auctions(1), expected);
}

#[test]
fn the_loser_of_a_clash_of_state_keys_is_told_who_has_the_key() {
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
    use PostingFate::{KeyTaken, Listed};
    // With the poster in the key, nobody can take or block another's state.
    assert_eq!(
        fates_with(&[0, 1]),
        [Listed(1), KeyTaken(1), Listed(2), Listed(3)]
    );
    assert_eq!(
        fates_with(&[1]),
        [Listed(1), KeyTaken(1), KeyTaken(1), KeyTaken(0)]
    );
}

#[test]
fn a_key_is_listed_often_only_if_its_auctions_are_one_group_with_one_state() {
    use PostingFate::{KeyTaken, Listed};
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
        assert_eq!(second, if is_shared { Listed(1) } else { KeyTaken(0) });
    }
}

#[test]
fn a_poster_of_ever_new_keys_cannot_make_the_state_grow_for_ever() {
    use PostingFate::{Listed, TooManyKeys};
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
        assert!(!post(&mut ledger, round, &postings).contains(&TooManyKeys));
    }

    // Its old keys go on, and so do other posters.
    let postings = [
        posting(0, 1, 1, Some(LANE_MAX)),
        posting(0, 2, 1, Some(0)),
        posting(1, 1, 1, Some(LANE_MAX)),
    ];
    assert_eq!(
        post(&mut ledger, STATE_KEYS_A_POSTING, &postings),
        [TooManyKeys, Listed(0), Listed(1)]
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
fn nothing_is_collected_after_a_retired_deployments_last_round() {
    let mut ledger = postable(1, None);
    enact(&mut ledger, Change::Retire { deployment: 1 }).unwrap();
    agree(&mut ledger, 0);
    submit(&mut ledger, shard(0, 0), &[]);
    agree(&mut ledger, 1);
    assert_eq!(ledger.deployments()[1].window_to_list(), None);
}

fn terms(number: u32, reference: u64, version: u64, lane: u64) -> Terms {
    Terms {
        posting: PostingId::new(reference, version, &load(number, lane)),
        input: 1,
    }
}

/// Its ciphertext counts the bytes, so that each row's part can be told.
fn sheet_of_terms(ledger: &Ledger, party: Party, terms: &[Terms]) -> Sheet {
    let index = ledger.deployments()[1]
        .program
        .first_sharding()
        .intake_shard(party)
        .index();
    let header = Header {
        bids: Vec::new(),
        terms: terms.to_vec(),
        ..header(shard(1, index), party, 0)
    };
    let ciphertext = (0..4 * terms.len() as u8).collect();
    let genesis = ledger.roster().genesis();
    Sheet::sign(header, ciphertext, genesis, &bidder_key(party))
}

#[test]
fn terms_are_taken_before_the_listing_but_only_from_a_poster_that_may_give_them() {
    let ledger = postable(1, None);
    let refusal = |party, terms: &[Terms]| {
        let sheet = sheet_of_terms(&ledger, party, terms);
        sheet.inspect(&ledger).err()
    };
    let good = terms(1, 7, 1, 3);
    assert_eq!(refusal(party(1), &[good]), None);
    assert_eq!(refusal(party(1), &[good, good]), Some(Refusal::Malformed));
    assert_eq!(refusal(OUTSIDER, &[good]), Some(Refusal::MayNotPost));
    let unknown_input = Terms { input: 2, ..good };
    assert_eq!(
        refusal(party(1), &[unknown_input]),
        Some(Refusal::MayNotPost)
    );
    let mut short = sheet_of_terms(&ledger, party(1), &[good]);
    short.sealed.truncate(3);
    assert_eq!(short.inspect(&ledger).err(), Some(Refusal::Malformed));

    let mut input = ledger.deployments()[1].program.form.inputs[0].clone();
    input.senders = vec![SenderRole::Role(1)];
    assert!(!input.may_come_from_poster(party(1)));
}

#[test]
fn terms_count_only_for_the_very_posting_that_they_name() {
    let mut ledger = postable(2, Some(&[1]));
    let window = shard(1, 0).window;
    agree(&mut ledger, 0);
    submit(&mut ledger, shard(0, 0), &[posting(0, 1, 1, Some(10))]);
    assert!(ledger.deployments()[1].listed_postings(window).is_none());
    let postings = [
        posting(1, 2, 1, Some(20)),
        posting(1, 2, 2, Some(20)),
        posting(1, 3, 1, Some(10)),
        posting(1, 4, 1, Some(40)),
        posting(1, 4, 2, None),
        posting(1, 5, 1, Some(50)),
    ];
    submit(&mut ledger, shard(0, 1), &postings);

    let all = [
        // Another party's posting.
        terms(0, 1, 1, 10),
        // A version that was replaced, the one that is listed, and one that was never saved.
        terms(1, 2, 1, 20),
        terms(1, 2, 2, 20),
        terms(1, 2, 3, 20),
        // Its key of state is taken.
        terms(1, 3, 1, 10),
        // It was withdrawn.
        terms(1, 4, 1, 40),
        // Its version was used again, for another load.
        terms(1, 5, 1, 51),
    ];
    let deployment = &ledger.deployments()[1];
    let listed = deployment.listed_postings(window).unwrap();
    let sheet = sheet_of_terms(&ledger, party(1), &all);
    let sheet = CheckedSheet::from_own_disk(sheet, ledger.roster().genesis());
    let fragments = Fragment::split(
        0,
        &sheet,
        &deployment.routing(window.round).unwrap(),
        &listed,
    )
    .unwrap();
    assert_eq!(Vec::from_iter(fragments.keys()), [&1]);
    let bid = Bid {
        auction: 1,
        input: 1,
        slot: 0,
        version: 0,
        withdrawn: false,
    };
    assert_eq!(fragments[&1].rows, [Row { bid, offset: 8 }]);
    assert_eq!(fragments[&1].ciphertext, [8, 9, 10, 11]);

    // A worker that is far behind must not clear the round as if it had no terms.
    agree(&mut ledger, 1);
    let mut deployment = ledger.deployments()[1].clone();
    deployment.forget_before(shard(2, 0).window);
    assert!(deployment.listed_postings(window).is_none());
}
