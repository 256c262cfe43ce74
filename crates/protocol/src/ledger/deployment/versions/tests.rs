use super::*;
use crate::{
    fixtures::*,
    input_schema::{KeyWord, Poster, SenderRole},
    ledger::{Entry, Ledger},
    load::{Ending, LoadRow, LoadsVote, Offer, RoundReport, Span},
    motion::{Bidder, Change, Schedule},
    sheet::{CheckedSheet, Header, Refusal, Sheet},
};
use bulkhead_primitives::{OperatorId, Time, codec};
use std::time::Duration;

fn enact(ledger: &mut Ledger, change: Change) -> Result<(), Rejection> {
    ledger.apply(&motion(ledger, change))?;
    let copy = Ledger::restore(codec::decode(&codec::encode(&ledger.snapshot())).unwrap());
    assert_eq!(copy.unwrap().snapshot(), ledger.snapshot());
    Ok(())
}

fn begin(ledger: &mut Ledger, succession: Succession) -> Result<(), Rejection> {
    enact(ledger, Change::Succeed(succession.into()))
}

fn succeed(ledger: &mut Ledger, adjust: impl FnOnce(&mut Program)) -> Result<(), Rejection> {
    begin(ledger, succession(ledger, 0, adjust))
}

fn market(ledger: &Ledger) -> &Deployment {
    &ledger.deployments()[0]
}

fn window(round: u64, stage: u8) -> Window {
    Window {
        deployment: 0,
        round,
        stage,
    }
}

/// Agrees the first open window, in which party 0 has posted so many auctions.
fn close(ledger: &mut Ledger, postings: u64) -> Window {
    let shard = market(ledger).first_open().shard(0);
    for signer in (0..5).map(OperatorId) {
        ledger
            .apply(&Entry::Seal(held_seal(ledger, shard, signer)))
            .unwrap();
    }
    if market(ledger).lacks_report_of(shard) {
        let round = shard.window.round;
        let row = |index: u64| LoadRow {
            reference: (10 * round + index).into(),
            version: 1,
            offer: Some(Box::new(Offer {
                network: None,
                parameters: vec![party(0).to_word()],
                span: Span {
                    last_round: round + 2,
                    ..Span::once(round + 1)
                },
                seen: round,
                inputs: Vec::new(),
            })),
        };
        let header = Header {
            bids: Vec::new(),
            loads: (0..postings).map(row).collect(),
            ..header(shard, party(0), 0)
        };
        let own = CheckedSheet::from_own_disk(sheet(ledger, header), ledger.roster().genesis());
        let report = RoundReport {
            rows: market(ledger).resolve_rows(party(0), &[own]),
            ..RoundReport::default()
        };
        let pages = report.pages(shard, &market(ledger).program_of(round).form);
        for signer in (0..3).map(OperatorId) {
            let vote = sign(ledger, signer, LoadsVote::on(shard, &pages));
            ledger.apply(&Entry::LoadsVote(vote)).unwrap();
        }
        for page in pages {
            ledger.apply(&Entry::LoadsPage(page)).unwrap();
        }
    }
    assert!(Ledger::restore(ledger.snapshot()).is_some());
    shard.window
}

fn list(ledger: &mut Ledger, round: u64, word: u64) -> Result<(), Rejection> {
    let first = market(ledger).auctions(round).len() as u32;
    let parameters = vec![vec![word]];
    enact(
        ledger,
        Change::List {
            deployment: 0,
            round,
            first,
            parameters,
        },
    )
}

fn refusal(ledger: &Ledger, window: Window, program: Digest) -> Option<Refusal> {
    let header = Header {
        program,
        ..header(window.shard(0), party(0), 1)
    };
    let sheet: Sheet = sheet(ledger, header);
    sheet.inspect(ledger).err()
}

#[test]
fn an_open_round_keeps_its_version_and_a_sheet_counts_only_under_its_rounds() {
    let mut ledger = ledger(1);
    let old = market(&ledger).program.hash;
    succeed(&mut ledger, |it| it.form.stages = 2).unwrap();
    let new = market(&ledger).program.hash;
    // An operator that is behind must not call a later version's stage malformed.
    assert_eq!(
        refusal(&crate::fixtures::ledger(1), window(2, 1), new),
        Some(Refusal::NotReady)
    );
    close(&mut ledger, 0);
    for round in [1, 2] {
        list(&mut ledger, round, party(0).to_word()).unwrap();
    }
    let verdicts = [1, 2].map(|round| [old, new].map(|it| refusal(&ledger, window(round, 0), it)));
    let wrong = Some(Refusal::WrongProgram);
    assert_eq!(verdicts, [[None, wrong], [wrong, None]]);

    let closed = [(); 4].map(|()| close(&mut ledger, 0));
    assert_eq!(
        closed,
        [window(1, 0), window(2, 0), window(2, 1), window(3, 0)]
    );
    for name in ["fixture", "fixture-2"] {
        assert_eq!(
            ledger.deployment_named(name).unwrap().admissions().len(),
            BIDDERS as usize
        );
    }
}

#[test]
fn other_stages_move_no_close_of_an_open_round() {
    let mut ledger = ledger(1);
    let period = Duration::from_secs(60);
    let schedule = Schedule {
        round: 9,
        close: Time::default() + 1000 * period,
        period,
    };
    // It counts back only in a ledger that was migrated, or deployed so.
    ledger.state.deployments[0].schedules = schedule.into();
    let closes = |ledger: &Ledger| [0, 1, 2].map(|round| market(ledger).close_of(window(round, 0)));
    let before = closes(&ledger);
    succeed(&mut ledger, |it| it.form.stages = 3).unwrap();
    assert_eq!(closes(&ledger), before);
    assert_eq!(
        market(&ledger).close_of(window(3, 0)),
        before[2] + 3 * period
    );
}

#[test]
fn more_stages_cannot_run_into_a_later_schedule() {
    let mut ledger = ledger(1);
    let period = Duration::from_secs(60);
    let set = |ledger: &mut Ledger, round, minutes| {
        let close = Time::default() + minutes * period;
        let change = Change::Reschedule {
            deployment: 0,
            schedule: Schedule {
                round,
                close,
                period,
            },
        };
        enact(ledger, change).unwrap();
    };
    set(&mut ledger, 0, 100);
    set(&mut ledger, 4, 104);
    assert!(succeed(&mut ledger, |it| it.form.stages = 3).is_err());
    set(&mut ledger, 4, 108);
    succeed(&mut ledger, |it| it.form.stages = 3).unwrap();
}

fn posted_by_carriers(program: &mut Program) {
    program.form.poster = Some(Poster {
        word: 0,
        role: SenderRole::Role(0),
        words_max: vec![u64::MAX],
    });
}

#[test]
fn no_load_crosses_into_another_version_whether_or_not_that_takes_loads() {
    let mut ledger = ledger(1);
    let mut fates = Vec::new();
    let versions: [fn(&mut Program); 4] = [
        posted_by_carriers,
        |_| {},
        |it| it.form.poster = None,
        posted_by_carriers,
    ];
    for adjust in versions {
        succeed(&mut ledger, adjust).unwrap();
        for _ in 0..3 {
            let round = close(&mut ledger, 1).round + 1;
            let ends = market(&ledger)
                .loads_of(round)
                .into_iter()
                .flat_map(|it| it.ended());
            let ended = ends.filter(|it| it.ending == Ending::NewVersion).count();
            fates.push((market(&ledger).auctions(round).len(), ended));
        }
    }
    // Each round's runs and ends. A load runs twice, so a version ends an old one and a new one.
    let expected = [
        [(0, 0), (0, 0), (1, 0)],
        [(2, 0), (0, 2), (1, 0)],
        [(2, 0), (0, 2), (0, 0)],
        [(0, 0), (0, 0), (1, 0)],
    ];
    assert_eq!(fates, expected.concat());
}

#[test]
fn a_motion_begins_a_version_only_after_the_one_that_it_was_checked_against() {
    let mut ledger = ledger(1);
    let rival = succession(&ledger, 0, |it| it.name = "rival".into());
    succeed(&mut ledger, |_| {}).unwrap();
    assert!(matches!(
        succeed(&mut ledger, |_| {}),
        Err(Rejection::NotNow(_))
    ));
    (0..3).for_each(|_| _ = close(&mut ledger, 0));
    let stale = Rejection::Invalid("the rule has got another version since");
    assert_eq!(begin(&mut ledger, rival), Err(stale));
    assert!(matches!(
        succeed(&mut ledger, |it| it.shards = 2),
        Err(Rejection::Invalid(_))
    ));
    succeed(&mut ledger, |_| {}).unwrap();
    enact(&mut ledger, Change::Retire { deployment: 0 }).unwrap();
    assert_eq!(
        succeed(&mut ledger, |_| {}),
        Err(Rejection::Invalid("the deployment is retired"))
    );
}

#[test]
fn an_offer_changes_no_round_and_its_name_never_stands_for_another_program() {
    let mut ledger = ledger(1);
    let offered = succession(&ledger, 0, |_| {});
    let other = succession(&ledger, 0, |it| it.hash = Digest::ZERO);
    let offer = |program: Option<&Program>| Change::Offer {
        deployment: 0,
        program: program.cloned().map(Box::new),
    };
    enact(&mut ledger, offer(Some(&offered.program))).unwrap();
    let digest = market(&ledger).offer_digest().unwrap();
    assert_eq!(
        market(&ledger).program_with(&digest),
        Some(&offered.program)
    );
    assert_eq!(market(&ledger).program_of(9).name, "fixture");

    enact(&mut ledger, offer(None)).unwrap();
    let taken = Err(Rejection::Invalid(
        "another program has been offered under that name",
    ));
    assert_eq!(enact(&mut ledger, offer(Some(&other.program))), taken);
    assert_eq!(begin(&mut ledger, other), taken);
    begin(&mut ledger, offered).unwrap();
}

#[test]
fn default_quotas_follow_the_new_version_and_chosen_ones_must_fit_it() {
    let mut ledger = ledger(1);
    let default = Quota {
        is_default: true,
        ..QUOTA
    };
    let quotas = vec![(party(0), default), (party(1), default)];
    enact(
        &mut ledger,
        Change::Limit {
            deployment: 0,
            capacity: None,
            roles: Vec::new(),
            quotas,
        },
    )
    .unwrap();
    let smaller = Quota { bids: 1, ..default };
    let with_room = |ledger: &Ledger, bids| Succession {
        defaults: [(0, smaller)].into(),
        ..succession(ledger, 0, |it| it.capacity.bids = bids)
    };
    let chosen_bids = 2 * QUOTA.bids;
    let refusal =
        ledger.allows_change(&Change::Succeed(with_room(&ledger, chosen_bids + 1).into()));
    assert!(matches!(refusal, Err(Rejection::NotNow(_))));
    let fitting = with_room(&ledger, chosen_bids + 3);
    begin(&mut ledger, fitting).unwrap();
    let bids = |round| Vec::from_iter(market(&ledger).quotas(round).values().map(|it| it.bids));
    assert_eq!(
        [bids(1), bids(2)],
        [[QUOTA.bids; 4], [1, 1, QUOTA.bids, QUOTA.bids]]
    );
    assert_eq!(market(&ledger).former_capacity(1), Some(CAPACITY));

    let key = bidder_key(party(9)).public().clone();
    let bidders = vec![Bidder {
        party: party(9),
        key,
        quota: smaller,
    }];
    enact(
        &mut ledger,
        Change::Admit {
            deployment: 0,
            bidders,
        },
    )
    .unwrap();
    assert_eq!(
        market(&ledger).admission(party(9)).unwrap().first_quota().0,
        2
    );
}

#[test]
fn auctions_that_are_listed_ahead_stay_only_if_their_parameters_keep_their_meaning() {
    let mut ledger = ledger(1);
    list(&mut ledger, 3, 7).unwrap();
    list(&mut ledger, 3, 7).unwrap();
    assert!(matches!(
        succeed(&mut ledger, |_| {}),
        Err(Rejection::NotNow(_))
    ));
    let keeping = |ledger: &Ledger, adjust: fn(&mut Program)| Succession {
        keeps_parameters: true,
        ..succession(ledger, 0, adjust)
    };
    let keyed = keeping(&ledger, with_state);
    assert!(
        begin(&mut ledger, keyed).is_err(),
        "two auctions would start from one state"
    );
    let grouped = keeping(&ledger, |it| it.form.group_key = Some(vec![0]));
    begin(&mut ledger, grouped).unwrap();
    assert_eq!(market(&ledger).first_of_group(3, 1), Some(0));
}

fn with_state(program: &mut Program) {
    program.form.state_key = Some(vec![KeyWord {
        index: 0,
        max: u64::MAX,
    }]);
}

#[test]
fn keys_of_state_keep_their_room_for_as_long_as_their_state_lasts() {
    for (kept_state, keys) in [(vec!["total".to_owned()], 2), (Vec::new(), 1)] {
        let mut ledger = ledger(1);
        succeed(&mut ledger, with_state).unwrap();
        (0..3).for_each(|_| _ = close(&mut ledger, 0));
        list(&mut ledger, 3, 7).unwrap();
        let next = Succession {
            kept_state,
            ..succession(&ledger, 0, |_| {})
        };
        begin(&mut ledger, next).unwrap();
        list(&mut ledger, 5, 8).unwrap();
        let used = |ledger: &Ledger| CAPACITY.auctions - market(ledger).state_keys_spare(5);
        assert_eq!(used(&ledger), 2);
        (0..2).for_each(|_| _ = close(&mut ledger, 0));
        assert_eq!(used(&ledger), keys);
        assert_eq!(market(&ledger).inherits_state(5), keys == 2);
    }
}
