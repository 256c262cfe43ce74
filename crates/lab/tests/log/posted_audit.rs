//! Audits of rounds that parties post, and whose bids cross from one shard to another.

use super::{
    party_audit::{PATIENCE, party, run},
    struck::{SHIPPER, market, strike},
};
use bulkhead_audit::{LiveAudit, PublicRecord, Unvouched, audit_as_party};
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Scenario, stage},
};
use bulkhead_primitives::codec;
use bulkhead_protocol::{
    bidder::Reply, feed::Report, ledger::Entry, log::Question, record::Record, sheet::Sheet,
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

fn with_terms(rounds: u64) -> Scenario {
    let mut scenario = market(rounds);
    scenario.exchange_mut().has_terms = true;
    scenario
}

fn quick(rounds: u64) -> Scenario {
    let mut scenario = with_terms(rounds);
    scenario.exchange_mut().period = Duration::from_secs(6);
    scenario
}

fn sheets(records: &mut [Record]) -> impl Iterator<Item = &mut Sheet> {
    records.iter_mut().flat_map(|record| &mut record.sheets)
}

fn change_the_postings(records: &mut [Record]) {
    let rows = sheets(records).flat_map(|sheet| &mut sheet.header.loads);
    for offer in rows.flat_map(|row| &mut row.offer) {
        offer.parameters[1] ^= 1;
    }
}

fn drop_the_postings(records: &mut [Record]) {
    for sheet in sheets(records) {
        sheet.header.loads.clear();
    }
}

fn count_the_struck(records: &mut [Record]) {
    for record in records {
        record.sheets.append(&mut record.struck_sheets);
    }
}

fn change_the_listing_in_the_log(record: &mut PublicRecord) {
    let blocks = record.log.iter_mut().flat_map(|lot| &mut lot.blocks);
    for entry in blocks.flat_map(|block| &mut block.entries) {
        if let Ok(Entry::LoadsPage(mut page)) = codec::decode(entry) {
            page.bytes = page.bytes.slice(1..);
            *entry = codec::encode(&Entry::LoadsPage(page));
        }
    }
}

fn change_the_listing_in_the_results(record: &mut PublicRecord) {
    let last_shard = record.shards.last_mut().unwrap();
    last_shard.results.last_mut().unwrap().parameters[1] ^= 1;
}

#[test]
fn a_changed_posting_or_listing_is_refused_and_a_struck_posting_is_not_missed() {
    let scenario = market(2);
    let engine = scenario.exchanges[0].engine.clone();
    let (record, findings) = strike(scenario, SHIPPER).audits.remove(0);
    let agreed: usize = record.shards.iter().map(|it| it.sheets.len()).sum();
    assert_eq!((findings.windows, findings.sheets), (2, agreed as u64));

    record.check_loads(&engine).unwrap();
    for change in [change_the_postings, drop_the_postings, count_the_struck] {
        let mut changed = record.clone();
        change(&mut changed.shards[..2]);
        // This check alone stands against operators that would sign the changed record.
        let error = changed.check_loads(&engine).unwrap_err();
        assert!(
            format!("{error:#}").contains("the log has other loads"),
            "{error:#}"
        );
        assert!(changed.audit(&engine).is_err());
    }
    for change in [
        change_the_listing_in_the_log,
        change_the_listing_in_the_results,
    ] {
        let mut changed = record.clone();
        change(&mut changed);
        assert!(changed.audit(&engine).is_err());
    }
}

#[test]
fn a_follower_finds_what_an_audit_of_the_whole_record_finds() {
    run(quick(4), async |cluster| {
        let client = party(cluster).await;
        let mut audit = LiveAudit::begin(client.clone(), PATIENCE).await.unwrap();
        for round in 0..3 {
            let window = audit.follow(|overdue| panic!("{overdue}")).await.unwrap();
            assert_eq!(window.unwrap().round, round);
        }
        let findings = audit.findings().unwrap();
        assert!(findings.bids > 0 && findings.unvouched.is_empty());
        assert_eq!(findings, audit_as_party(&client, PATIENCE).await.unwrap());
    });
}

#[test]
fn an_audit_from_a_later_round_finds_the_rest_and_needs_no_log_before_the_snapshot() {
    let mut scenario = quick(5);
    scenario.policy.checkpoint_rounds = 1.try_into().unwrap();
    let is_hidden = Arc::new(AtomicBool::new(false));
    let shared = is_hidden.clone();
    let hide = move || Box::new(HideTheStartOfTheLog(shared.clone())) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(hide));
    run(scenario, async |cluster| {
        let client = party(cluster).await;
        let mut whole = LiveAudit::begin(client.clone(), PATIENCE).await.unwrap();
        let mut bids = Vec::new();
        for _ in 0..4 {
            whole.follow(|overdue| panic!("{overdue}")).await.unwrap();
            bids.push(whole.findings().unwrap().bids);
        }
        let begin_at = |round| LiveAudit::begin_at(client.clone(), PATIENCE, round);
        let found = begin_at(1).await.unwrap().check_all().await.unwrap();
        assert_eq!((found.windows, found.bids), (3, bids[3] - bids[0]));

        is_hidden.store(true, Relaxed);
        let mut recent = begin_at(4).await.unwrap();
        for audit in [&mut recent, &mut whole] {
            audit.follow(|overdue| panic!("{overdue}")).await.unwrap();
        }
        let last_bids = whole.findings().unwrap().bids - bids[3];
        assert!(last_bids > 0 && recent.findings().unwrap().bids == last_bids);
        is_hidden.store(false, Relaxed);
    });
}

struct HideTheStartOfTheLog(Arc<AtomicBool>);

impl Meddler for HideTheStartOfTheLog {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        match message {
            Message::Reply(Reply::Log(Question::Lots { after: 0, .. }, _))
                if self.0.load(Relaxed) =>
            {
                Vec::new()
            }
            message => vec![message],
        }
    }
}

struct WithholdVouchersOfShardOne;

impl Meddler for WithholdVouchersOfShardOne {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Report(Report::Submit(Entry::Voucher(voucher))) = &message
            && voucher.statement.cleared.shard.index == 1
        {
            return Vec::new();
        }
        vec![message]
    }
}

#[test]
fn an_audit_reports_the_vouchers_that_the_log_lacks() {
    let mut scenario = quick(3);
    let withhold = || Box::new(WithholdVouchersOfShardOne) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(withhold));
    let lacking = |round| Unvouched {
        round,
        stage: 0,
        shard: 1,
    };
    let mut live = None;
    let staged = stage(0, scenario, async |cluster| {
        let client = party(cluster).await;
        let mut audit = LiveAudit::begin(client, PATIENCE).await.unwrap();
        for _ in 0..2 {
            audit.follow(|overdue| panic!("{overdue}")).await.unwrap();
        }
        live = Some(audit.findings().unwrap().unvouched);
    });
    let (_, offline) = staged.unwrap().audits.remove(0);
    assert_eq!(live, Some(vec![lacking(0)]));
    assert_eq!(offline.unvouched, [lacking(0), lacking(1)]);
}
