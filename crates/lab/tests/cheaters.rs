//! Each way of cheating, by two operators at once, in a cluster where nothing else goes wrong.
//!
//! A staged simulation checks that every result arrives and is right, that no honest party is
//! named, and that the record passes the audit. Each test adds that the cheaters really
//! acted, and who is named for it.

use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::{Cheat, bidders::Trick},
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, LANE, Member, Scenario, Staged, stage},
};
use bulkhead_primitives::{OperatorId, Party, codec};
use bulkhead_protocol::{
    feed::Report,
    ledger::{Entry, Rejection},
};
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const TENDER: &str = include_str!("../../../examples/tender.bh");
const CHEATERS: [OperatorId; 2] = [OperatorId(0), OperatorId(1)];
const ROGUE: Party = Party { role: 0, number: 1 };

fn scenario(source: &str, cheats: &[Cheat]) -> Scenario {
    let workload = Arbitrary {
        rounds: 4,
        auctions: 3,
        members: 3,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(source, |interface| workload.generate(interface))
        .unwrap();
    scenario.cheats = CHEATERS.map(|operator| (operator, cheats.to_vec())).into();
    scenario
}

/// Also checks that the cheaters kept no bid out that was sent in good time.
fn withstands(cheat: Cheat, paths: &[&str]) -> Staged {
    withstands_in(scenario(LANE, &[cheat]), paths)
}

fn withstands_in(scenario: Scenario, paths: &[&str]) -> Staged {
    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert_took(&staged, paths);
    assert!(staged.took("sheet-saved") > 0 && staged.took("sheet-refused") == 0);
    staged
}

fn assert_took(staged: &Staged, paths: &[&str]) {
    for path in paths {
        assert!(
            staged.took(path) > 0,
            "{path:?} is not among {:#?}",
            staged.passed.paths
        );
    }
}

fn assert_both_are_named(staged: &Staged) {
    assert_eq!(
        staged.audits[0].1.blamed,
        CHEATERS.map(|operator| operator.to_string())
    );
}

/// The entries that became final in the log and had no effect, each with the reason. Bytes that are
/// no entry are `None`.
fn rejections(staged: &Staged) -> Vec<Option<(Entry, Rejection)>> {
    let record = &staged.audits[0].0;
    let mut ledger =
        bulkhead_protocol::ledger::Ledger::new(record.genesis.statement.clone()).unwrap();
    let mut rejections = Vec::new();
    for bytes in record.log.iter().flat_map(|next| next.entries()) {
        match codec::decode::<Entry>(bytes) {
            Ok(entry) => {
                if let Err(reason) = ledger.apply(&entry) {
                    rejections.push(Some((entry, reason)));
                }
            }
            Err(_) => rejections.push(None),
        }
    }
    rejections
}

/// Honest seals are rejected too, as `Repeated`: both the leader and the author put them in the
/// log.
fn rejected_seals(
    staged: &Staged,
    reason: Rejection,
    is_signer: impl Fn(&OperatorId) -> bool,
) -> usize {
    let is_such = |(entry, why): &(Entry, Rejection)| {
        *why == reason && matches!(entry, Entry::Seal(held) if is_signer(&held.seal.signer))
    };
    rejections(staged)
        .into_iter()
        .flatten()
        .filter(is_such)
        .count()
}

fn is_cheater(operator: &OperatorId) -> bool {
    CHEATERS.contains(operator)
}

fn seals_of_cheaters(staged: &Staged) -> usize {
    let seals = staged.audits[0]
        .0
        .shards
        .iter()
        .flat_map(|shard| &shard.seals);
    seals.filter(|seal| CHEATERS.contains(&seal.signer)).count()
}

/// Waits until the first round's bids are saved, and restarts these processes of operator 6.
async fn restart(cluster: &Cluster, workers: &[Option<u16>], wipe: bool) {
    while cluster.history.facts().fates.is_empty() {
        cluster.world.sleep(Duration::from_millis(100)).await;
    }
    for &worker in workers {
        let member = Member::Node(Node {
            operator: OperatorId(6),
            worker,
        });
        if wipe {
            cluster.machine(&member).wipe();
        }
        cluster.boot(&member);
    }
}

#[test]
fn wrong_shares_triples_proofs_and_pad_keys_are_ignored_and_their_signers_named() {
    assert_both_are_named(&withstands(
        Cheat::Lie,
        &["cheated: gave a wrong pad key", "joint-proofs"],
    ));
}

#[test]
fn lies_to_half_of_the_peers_are_named_too() {
    assert_both_are_named(&withstands(
        Cheat::TwoFaced,
        &["cheated: voted for two results"],
    ));
}

#[test]
fn a_bid_whose_receipts_are_denied_counts() {
    let staged = withstands(Cheat::Omit, &["cheated: gave a receipt and kept no sheet"]);
    assert!(seals_of_cheaters(&staged) > 0);
}

#[test]
fn false_extracts_are_not_believed_and_make_nobody_ask_for_proofs() {
    let lies = [
        "cheated: gave extracts under a head of its own",
        "cheated: hid a party's extracts",
        "cheated: forged an extract",
    ];
    let staged = withstands(Cheat::FalseExtracts, &lies);
    assert_eq!(staged.took("proofs-asked-for"), 0);
}

#[test]
fn falling_silent_halfway_stops_nobody() {
    withstands(Cheat::Silent, &["cheated: fell silent halfway"]);
}

#[test]
fn nor_does_walking_away_from_a_result() {
    withstands(Cheat::SoreLoser, &["cheated: walked away from what it saw"]);
}

#[test]
fn a_book_with_a_forged_copied_or_replayed_sheet_is_never_held() {
    let forgeries = [
        "cheated: forged a header",
        "cheated: forged a withdrawal",
        "cheated: copied a sheet to another party",
        "cheated: replayed a sheet",
    ];
    let staged = withstands(Cheat::Forge, &forgeries);
    assert_eq!(
        (
            staged.took("cheated: had a book of its own making held"),
            seals_of_cheaters(&staged)
        ),
        (0, 0)
    );
    assert!(rejected_seals(&staged, Rejection::Unsigned, is_cheater) > 0);
}

#[test]
fn early_seals_close_no_window_and_leave_no_bid_out() {
    let staged = withstands(Cheat::EarlySeal, &["cheated: sealed early"]);
    assert!(
        rejected_seals(&staged, Rejection::Unsigned, is_cheater) > 0
            && seals_of_cheaters(&staged) > 0
    );
}

#[test]
fn of_two_sealed_books_everyone_finds_the_one_in_the_log() {
    let staged = withstands(
        Cheat::DoubleSeal,
        &["cheated: sealed two books", "search-book"],
    );
    assert!(seals_of_cheaters(&staged) > 0);
}

#[test]
fn a_seal_that_is_kept_back_changes_nothing_later() {
    let staged = withstands(
        Cheat::LateSeal,
        &["cheated: submitted a seal after the agreement"],
    );
    assert!(
        rejected_seals(&staged, Rejection::Repeated, is_cheater) > 0
            && seals_of_cheaters(&staged) == 0
    );
}

#[test]
fn holds_that_are_voided_cost_only_time() {
    let paths = ["cheated: voided its own hold"];
    withstands(Cheat::Fickle, &paths);

    // The announcement is a hop ahead of the seals. It surely wins only where a hop takes longer
    // than a flush.
    let mut apart = scenario(LANE, &[Cheat::Fickle]);
    apart.weather.delay = Duration::from_millis(30)..Duration::from_millis(31);
    apart
        .meddlers
        .push(Box::new(|| Box::<VoidedSeals>::default()));
    withstands_in(apart, &[paths[0], "seal-voided"]);
}

/// Watches an honest worker for a seal that it has submitted and that its ledger then refuses as
/// superseded. No honest leader puts such a seal into the log.
#[derive(Default)]
struct VoidedSeals(Vec<Entry>);

impl Meddler for VoidedSeals {
    fn outgoing(&mut self, insider: &mut Insider, _: &TappedLink, sent: Message) -> Vec<Message> {
        if let Message::Report(Report::Submit(seal @ Entry::Seal(_))) = &sent
            && !is_cheater(&insider.me)
        {
            self.0.push(seal.clone());
        }
        vec![sent]
    }

    fn incoming(&mut self, insider: &mut Insider, _: &TappedLink, heard: Message) -> Vec<Message> {
        if let Some(ledger) = &insider.ledger
            && self
                .0
                .iter()
                .any(|seal| ledger.allows(seal) == Err(Rejection::Superseded))
        {
            tracing::info!(path = "seal-voided");
        }
        vec![heard]
    }
}

#[test]
fn a_leaders_rubbish_has_no_effect_and_what_it_leaves_out_gets_in() {
    let staged = withstands(Cheat::BadLeader, &["cheated: proposed rubbish"]);
    let is_rubbish = |rejection| !matches!(rejection, Some((_, Rejection::Repeated)));
    assert!(rejections(&staged).into_iter().any(is_rubbish));
    let is_replay = |rejection| matches!(rejection, Some((Entry::Motion(_), Rejection::Repeated)));
    assert!(
        rejections(&staged).into_iter().any(is_replay),
        "no motion was replayed"
    );
}

#[test]
fn two_leaders_in_a_row_that_look_alive_and_say_nothing_are_timed_out() {
    let path = "cheated: kept its block to itself";
    assert_eq!(
        withstands(Cheat::MuteLeader, &[path]).took(path),
        CHEATERS.len() as u64
    );
}

#[test]
fn products_that_only_a_few_see_bring_out_proofs() {
    withstands(
        Cheat::Favour,
        &["cheated: showed its products to a few", "joint-proofs"],
    );
}

#[test]
fn nothing_counts_in_a_place_that_it_was_not_signed_for() {
    let replays = [
        "cheated: replayed a vector",
        "cheated: replayed a hold",
        "cheated: replayed a vote",
        "cheated: replayed a head",
        "cheated: replayed a receipt",
        "cheated: replayed results",
        "cheated: relayed an altered claim",
    ];
    withstands(Cheat::Replay, &replays);
}

#[test]
fn false_evidence_gets_into_the_log_and_names_nobody() {
    let staged = withstands(Cheat::Slander, &["cheated: submitted false evidence"]);
    assert!(
        rejections(&staged)
            .iter()
            .any(|rejection| matches!(rejection, Some((Entry::Evidence(_), _))))
    );
    assert!(staged.audits[0].1.blamed.is_empty());
}

/// The cheaters help with nothing, so the cluster stands still until the operator is back.
#[test]
fn an_operator_that_restarts_comes_back_although_two_call_its_disk_old() {
    let mut scenario = scenario(LANE, &[Cheat::Slander, Cheat::LateSeal, Cheat::MuteLeader]);
    scenario.has_administrators = true;
    let staged = stage(0, scenario, async |cluster| {
        restart(cluster, &[None, Some(0)], false).await
    })
    .unwrap();
    assert_took(
        &staged,
        &[
            "cheated: called a current disk old",
            "control-vouched",
            "intake-from-current-disk",
        ],
    );
}

#[test]
fn so_does_one_that_is_killed_and_has_no_administrator() {
    let scenario = scenario(LANE, &[Cheat::Slander, Cheat::LateSeal, Cheat::MuteLeader]);
    let staged = stage(0, scenario, async |cluster| {
        while cluster.history.facts().fates.is_empty() {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        for worker in [None, Some(0)] {
            let operator = OperatorId(6);
            let member = Member::Node(Node { operator, worker });
            cluster.machine(&member).kill();
            cluster.boot(&member);
        }
    })
    .unwrap();
    assert_took(
        &staged,
        &[
            "cheated: called a current disk old",
            "intake-from-current-disk",
        ],
    );
}

#[test]
fn floods_stop_nobody_and_false_certificates_are_checked_once_a_window() {
    let paths = [
        "cheated: flooded a worker",
        "cheated: flooded the log",
        "certificate-forged",
    ];
    let staged = withstands(Cheat::Flood, &paths);
    // Each of six peers may check one from each cheater before every publication, and after the
    // last.
    assert!(staged.took("certificate-forged") <= 6 * 2 * (staged.audits[0].1.windows + 2));
}

#[test]
fn a_spoilt_ceremony_stops_no_renewal_and_wrong_seeds_are_not_taken() {
    let mut scenario = scenario(LANE, &[Cheat::SpoilSeeds]);
    scenario.policy.epoch_s = 2;
    // The lost disk is the second fault.
    scenario.cheats.pop_last();
    let staged = stage(0, scenario, async |cluster| {
        restart(cluster, &[None], true).await
    })
    .unwrap();
    assert_took(
        &staged,
        &[
            "cheated: spoilt a ceremony",
            "cheated: lent wrong seeds",
            "seeds-recovered",
            "new-epoch",
        ],
    );
}

/// Two operators help the bidder, by lying and by giving it receipts for sheets that they drop.
fn bidders_named_for(trick: Trick, source: &str, path: &str) -> Vec<String> {
    let mut scenario = scenario(source, &[Cheat::Omit, Cheat::Lie]);
    scenario.rogues.insert((0, ROGUE), trick);
    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert_took(&staged, &[path]);
    assert_eq!(staged.took("sheet-refused"), 0);
    staged.audits[0].1.named_bidders.iter().cloned().collect()
}

#[test]
fn operators_that_deny_every_sheet_keep_none_out() {
    let paths = ["cheated: denied sheets that it had read", "quorum-had-read"];
    withstands(Cheat::Deny, &paths);
}

#[test]
fn a_bidder_that_tells_two_halves_two_things_is_named() {
    assert_eq!(
        bidders_named_for(Trick::Equivocate, LANE, "cheated: equivocated"),
        ["carrier-1"]
    );
}

#[test]
fn a_bidder_that_commits_falsely_is_dropped_and_named() {
    assert_eq!(
        bidders_named_for(Trick::FalseCommitment, TENDER, "cheated: committed falsely"),
        ["carrier-1"]
    );
}

#[test]
fn a_bidder_that_stops_at_four_receipts_splits_nobody() {
    assert!(
        bidders_named_for(
            Trick::FourReceipts,
            LANE,
            "cheated: stopped short of five receipts"
        )
        .is_empty()
    );
}

#[test]
fn a_bidder_that_floods_keeps_nobody_else_out() {
    assert!(bidders_named_for(Trick::Flood, LANE, "cheated: flooded with bad sheets").is_empty());
}
