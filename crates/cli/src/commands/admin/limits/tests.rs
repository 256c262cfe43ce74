use super::*;
use bulkhead_language::Source;
use bulkhead_protocol::{fixtures, ledger::Ledger, motion::Schedule};
use bulkhead_workload::Tidewater;
use clap::Parser;
use std::collections::BTreeSet;

#[derive(Parser)]
struct Defaults {
    #[command(flatten)]
    compilation: Compilation,
}

/// A ledger whose deployment 1 is this example, with every default.
fn deployed(example: &str) -> (Ledger, Interface) {
    let path = format!("{}/../../examples/{example}.bh", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(&path).unwrap();
    let compilation = Defaults::parse_from(["deploy"]).compilation;
    let rule = compilation.compile(Source { path: &path, text: &text }).unwrap();
    let program = compilation.describe("rule", &rule, 1).into();
    let mut ledger = fixtures::ledger(1);
    enact(&mut ledger, Change::Deploy { program, schedule: Schedule::BY_HAND });
    (ledger, rule.interface().clone())
}

fn enact(ledger: &mut Ledger, change: Change) {
    ledger.replay(&fixtures::motion(ledger, change)).unwrap();
}

fn admit(ledger: &mut Ledger, parties: &[Party], options: QuotaOptions) {
    let Plan { lowered, newcomers } = plan(&ledger.deployments()[1], parties, options).unwrap();
    if !lowered.is_empty() {
        enact(ledger, Change::Limit { deployment: 1, capacity: None, quotas: lowered });
    }
    let bidder = |(party, quota)| Bidder { party, key: fixtures::bidder_key(party).public().clone(), quota };
    enact(ledger, Change::Admit { deployment: 1, bidders: newcomers.into_iter().map(bidder).collect() });
}

#[test]
fn tidewater_at_five_times_its_load_fits_the_defaults() {
    for example in ["lane", "capacity", "market", "tender"] {
        let (mut ledger, interface) = deployed(example);
        let workload = Tidewater { bids: 1000, ..Tidewater::default() }.generate(&interface).unwrap();
        admit(&mut ledger, &Vec::from_iter(workload.parties()), QuotaOptions::default());
        let quotas = ledger.deployments()[1].quotas(0);

        let mut sent = BTreeMap::<Party, (u64, BTreeSet<u64>)>::new();
        for row in &workload.rows {
            assert!(u16::from(row.slot) < quotas[&row.party].slots, "{example}");
            let (bids, moments) = sent.entry(row.party).or_default();
            *bids += 1;
            moments.insert(row.at_ms);
        }
        for (party, (bids, moments)) in sent {
            let quota = quotas[&party];
            let sheets = moments.len() as u64;
            assert!(bids <= quota.bids && sheets <= quota.sheets, "{example}: {bids} in {sheets}, {quota:?}");
        }
    }
}

#[test]
fn members_that_come_one_at_a_time_get_what_they_would_have_got_together() {
    let (mut singly, interface) = deployed("business/netting");
    let mut together = singly.clone();
    let role = interface.role_named("member").unwrap();
    let members: Vec<_> = (0..150).map(|number| Party { role, number }).collect();
    admit(&mut together, &members, QuotaOptions::default());
    for member in &members {
        admit(&mut singly, &[*member], QuotaOptions::default());
    }
    assert_eq!(singly.deployments()[1].quotas(2), together.deployments()[1].quotas(2));
    assert!(singly.deployments()[1].quotas(0).len() >= 64);
}

#[test]
fn a_quota_that_was_chosen_is_not_lowered_for_newcomers() {
    let (mut ledger, interface) = deployed("lane");
    let role = interface.role_named("carrier").unwrap();
    let carriers: Vec<_> = (0..200).map(|number| Party { role, number }).collect();
    admit(&mut ledger, &carriers[..1], QuotaOptions { bids: Some(900_000), ..QuotaOptions::default() });
    let chosen = ledger.deployments()[1].quotas(2)[&carriers[0]];
    admit(&mut ledger, &carriers[1..], QuotaOptions::default());
    assert_eq!(ledger.deployments()[1].quotas(2)[&carriers[0]], chosen);
}
