use super::*;
use crate::{
    fixtures,
    load::{LoadRun, SealedTerms, TermsRow},
    shards::ShardPlan,
    sheet::Bid,
    shuffle::Row,
};

const POSTER: Party = Party { role: 0, number: 1 };
const LOAD: LoadId = 7;

fn routing(shards: u16) -> Routing {
    let mut program = fixtures::ledger(1).deployments()[0].program.clone();
    program.shards = shards;
    program.form.poster = Some(crate::input_schema::Poster {
        word: 0,
        role: crate::input_schema::SenderRole::Role(POSTER.role),
        words_max: Vec::new(),
    });
    program.form.inputs[0].plaintext_bytes = 0;
    program.form.inputs[0].ciphertext_bytes = 1;
    let sharding = ShardPlan::default().sharding(&program, 0);
    Routing::new(sharding, &program.form, Default::default())
}

/// The load runs in auction 0.
fn listed(is_last: bool) -> RoundLoads {
    let row = TermsRow {
        load: LOAD,
        input: 0,
        offset: 0,
        plaintext: Bytes::new(),
        ciphertext: vec![10].into(),
    };
    RoundLoads {
        runs: vec![LoadRun {
            id: LOAD,
            poster: POSTER,
            is_last,
        }],
        terms: vec![SealedTerms {
            party: POSTER,
            pad: PadStart::of(&Digest::ZERO),
            later_key: None,
            rows: vec![row],
        }],
        ..RoundLoads::default()
    }
}

/// One sheet's bid in auction 0. `None` withdraws.
fn bid(party: Party, slot: u8, version: u64, ciphertext: Option<u8>) -> Fragment {
    let bid = Bid {
        auction: 0,
        input: 0,
        slot,
        version,
        withdrawn: ciphertext.is_none(),
    };
    Fragment {
        sheet: 0,
        party,
        header: Digest::of("header", &version),
        rows: vec![Row { bid, offset: 0 }],
        plaintext: Vec::new(),
        ciphertext: ciphertext.into_iter().collect(),
        is_overdrawn: false,
    }
}

/// What rests after a run with each of these sets of bids, or `None` if the last has spent the load.
fn after_runs(runs: &[&[Fragment]]) -> Option<Vec<u8>> {
    let routing = routing(1);
    let listed = listed(false);
    let mut kept = Keeper::new(&listed, &routing, 0).posted();
    let mut left = RestingLoad::default();
    for (run, bids) in (1..).zip(runs) {
        let mut changes = Changes::default();
        for fragment in *bids {
            changes.add(fragment, &listed, routing.form(), &[true]);
        }
        if kept.amend(&listed, changes) == [0] {
            assert_eq!((run, kept.hand_on()), (runs.len(), Carry::default()));
            return None;
        }
        left = RestingLoad::decode(&std::mem::take(&mut kept).hand_on().0[0]).unwrap();
        kept.inherit(left.clone());
    }
    Some(
        left.rows
            .iter()
            .flat_map(|row| row.ciphertext.to_vec())
            .collect(),
    )
}

#[test]
fn only_the_posters_latest_bid_in_slot_0_replaces_its_terms() {
    let rival = Party {
        number: 2,
        ..POSTER
    };
    let twice = [bid(POSTER, 0, 2, Some(12)), bid(POSTER, 0, 1, Some(11))];
    assert_eq!(after_runs(&[&[], &[]]), Some(vec![10]));
    assert_eq!(after_runs(&[&twice, &[]]), Some(vec![12]));
    assert_eq!(after_runs(&[&[bid(rival, 0, 1, Some(11))]]), Some(vec![10]));
    assert_eq!(
        after_runs(&[&[bid(POSTER, 1, 1, Some(11))]]),
        Some(vec![10])
    );
    assert_eq!(after_runs(&[&[bid(POSTER, 0, 1, None)], &[]]), Some(vec![]));
}

#[test]
fn the_third_run_with_any_change_is_the_last() {
    let raised = [bid(POSTER, 0, 1, Some(11))];
    let withdrawn = [bid(POSTER, 0, 1, None)];
    let in_another_slot = [bid(POSTER, 1, 1, Some(11))];
    assert_eq!(
        after_runs(&[&raised, &[], &raised, &[], &[]]),
        Some(vec![11])
    );
    assert_eq!(after_runs(&[&raised, &raised, &[], &raised]), None);
    assert_eq!(after_runs(&[&withdrawn, &in_another_slot, &raised]), None);
}

#[test]
fn a_poster_that_equivocates_gets_no_further_run() {
    let both = [bid(POSTER, 0, 1, Some(11)), bid(POSTER, 0, 1, Some(12))];
    assert_eq!(after_runs(&[&both]), None);
}

#[test]
fn a_last_run_gets_its_terms_and_leaves_nothing() {
    let listed = listed(true);
    let mut kept = Keeper::new(&listed, &routing(1), 0).posted();
    assert_eq!(kept.of_runs(&listed).count(), 1);
    assert!(kept.amend(&listed, Changes::default()).is_empty());
    assert_eq!(kept.hand_on(), Carry::default());
}

#[test]
fn one_shard_takes_each_load_whichever_had_it() {
    let listed = listed(false);
    for shards in 1..=4 {
        let routing = routing(shards);
        for (load, from) in [LOAD, LOAD + 1]
            .into_iter()
            .flat_map(|load| (0..6).map(move |it| (load, it)))
        {
            let takes = |index: &u16| Keeper::new(&listed, &routing, *index).takes(load, from);
            let keeper = if load == LOAD { 0 } else { from % shards };
            assert_eq!(Vec::from_iter((0..shards).filter(takes)), [keeper]);
        }
    }
}

/// A cheating poster can sign two ciphertexts under one header, and after a disaster either could count.
#[test]
fn two_values_never_have_one_name() {
    let pad = SheetPad {
        start: PadStart::of(&Digest::ZERO),
        later_key: None,
        offset: 0,
    };
    let names = BTreeSet::from([
        pad.name(&[1]),
        pad.name(&[2]),
        SheetPad { offset: 1, ..pad }.name(&[1]),
        SheetPad {
            start: PadStart::of(&Digest::of("header", &0)),
            ..pad
        }
        .name(&[1]),
    ]);
    assert_eq!(names.len(), 4);
}

#[test]
fn a_later_stage_can_award_a_spent_load_and_never_takes_an_award_back() {
    let awarded = RunEnd::Awarded(Some(POSTER));
    for ends in [[RunEnd::TermsSpent, awarded], [awarded, RunEnd::TermsSpent]] {
        let mut record = LoadRecord::default();
        for end in ends {
            record.end_runs(&listed(false), [(0, end)]);
        }
        assert_eq!(record.run_ends, [(0, awarded)]);
    }
}

#[test]
fn the_prices_cover_the_longest_encodings() {
    let row = RestingRow {
        party: Party {
            role: u8::MAX,
            number: Party::NUMBER_MAX,
        },
        input: u8::MAX,
        slot: u8::MAX,
        name: RestingName::of(&Digest::ZERO),
        plaintext: vec![0; 1 << 15].into(),
        ciphertext: vec![0; 1 << 15].into(),
    };
    let load = RestingLoad {
        load: u64::MAX,
        changes: CHANGES_MAX,
        rows: vec![row],
    };
    let entry_bytes = codec::encoded_bytes(&codec::encode(&load)) as u64;
    assert!(entry_bytes <= RestingLoad::BYTES_MAX + RestingRow::BYTES_MAX + (2 << 15));
}

/// A shard that fetches terms has only this digest to go by.
#[test]
fn a_shards_result_covers_all_that_it_records_of_loads() {
    let entry = || Carry(vec![vec![1].into()]);
    let mut records = [(); 5].map(|()| LoadRecord::default());
    records[1].news.push((POSTER, Bytes::new()));
    records[2].run_ends.push((0, RunEnd::Untold));
    records[3].resting = entry();
    records[4].resting.0.push(vec![2].into());
    let digests = records
        .iter()
        .map(|it| HandOver::of(&Carry::default(), it, ShardSalt::default()).digest());
    let as_state = HandOver::of(&entry(), &records[0], ShardSalt::default()).digest();
    assert_eq!(BTreeSet::from_iter(digests.chain([as_state])).len(), 6);
}
