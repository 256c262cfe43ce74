//! Two cheaters and a worker that is cut off from its control node book a sheet that a revoked party
//! signs after the administrators have been told that it is in force.

use super::{CHEATERS, rounds_of_lane};
use bulkhead_audit::fetch_ledger;
use bulkhead_devnet::local::Node;
use bulkhead_intake::IntakeMessage;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, stage},
};
use bulkhead_primitives::{OperatorId, Time};
use bulkhead_protocol::{
    bidder::Request, motion::Change, record::Record, sighting::CheckedSighting,
};
use bulkhead_worker::wire::Note;
use std::time::Duration;

pub const LAGGARD: OperatorId = OperatorId(6);

/// Tells the laggard that every sheet came in time.
pub struct SightEverything;

impl Meddler for SightEverything {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if CHEATERS.contains(&insider.me)
            && let Message::Request(Request::Submit(sheets)) = &message
            && let Some(ledger) = &insider.ledger
        {
            let signer = (ledger.roster(), insider.me, &insider.identity.key);
            for sheet in sheets {
                let shard = sheet.header.shard;
                let stamp = sheet.stamp_in(ledger.roster());
                let group = CheckedSighting::sign(&[stamp], shard, signer).to_group();
                let note = Note::Intake(shard.window, IntakeMessage::Sighting(group));
                insider.tell(LAGGARD, shard, note);
            }
        }
        vec![message]
    }
}

/// The simulator checks the verdicts, the results and every operator's record, and runs the audit.
#[test]
fn a_revoked_partys_later_sheet_is_struck_from_a_sealed_book() {
    let mut scenario = rounds_of_lane(1);
    // All bids are made 30 s before the close.
    let exchange = scenario.exchange_mut();
    exchange.period = Duration::from_secs(60);
    let party = exchange.workload.rows.last().unwrap().party;
    scenario.cheats = CHEATERS.map(|cheater| (cheater, Vec::new())).into();
    scenario
        .meddlers
        .push(Box::new(|| Box::new(SightEverything)));
    let script = async |cluster: &Cluster| {
        let host = cluster.world.host();
        let admin = &cluster.admin;
        let unix_micros = admin.agreed(|it| it.deployments.first()?.closes).await;
        let close = Time { unix_micros };
        let until_left =
            |seconds| host.sleep_until_wall_clock(close - Duration::from_secs(seconds));
        let machine = |operator, worker| cluster.machine(&Member::Node(Node { operator, worker }));
        let [control, worker] = [None, Some(0)].map(|worker| machine(LAGGARD, worker));

        until_left(45).await;
        cluster.world.cut(&control, &worker);
        let revocation = Change::Revoke {
            deployment: 0,
            party,
        };
        admin.change(revocation).await.unwrap();
        until_left(35).await;
        let ledger = fetch_ledger(admin).await.unwrap();
        assert!(ledger.is_party_sealed(0, party));
        until_left(25).await;
        cluster.world.mend(&control, &worker);

        // So the laggard's seal is among the five.
        until_left(1).await;
        let away = [4, 5].map(|operator| machine(OperatorId(operator), Some(0)));
        // The bidders would end the run before the script has.
        let bidder = cluster.machine(&cluster.members().pop().unwrap());
        for machine in away.iter().chain([&bidder]) {
            machine.pause();
        }
        host.sleep(Duration::from_secs(5)).await;
        for machine in &away {
            machine.resume();
        }
        // On an empty disk, a worker takes the record from a peer.
        host.sleep(Duration::from_secs(10)).await;
        worker.wipe();
        cluster.boot(&Member::Node(Node {
            operator: LAGGARD,
            worker: Some(0),
        }));
        while !cluster.has_rejoined(LAGGARD).await {}
        bidder.resume();
    };
    let mut staged = stage(0, scenario, script).unwrap();
    assert!(staged.took("record-adopted") > 0);
    let (public, _) = staged.audits.remove(0);
    let record = &public.shards[0];
    let counts = record.sheets.iter().any(|it| it.header.party == party);
    assert!(!counts, "the revoked party's later bid counts");
    assert!(!record.sheets.is_empty() && !record.struck_sheets.is_empty());

    // No source of the record can pass a struck sheet off as agreed, or the reverse.
    let ledger = public.ledger().unwrap();
    let mut swapped = record.clone();
    std::mem::swap(&mut swapped.sheets[0], &mut swapped.struck_sheets[0]);
    let count = (record.sheets.len() + record.struck_sheets.len()) as u32;
    let (first, first_struck) = (count, count + record.sheets.len() as u32);
    for index in swapped.books.iter_mut().flatten() {
        if *index == first || *index == first_struck {
            *index = first + first_struck - *index;
        }
    }
    let mut moved = record.clone();
    moved.sheets.append(&mut moved.struck_sheets);
    let is_sound = |it: &Record| it.verify(&ledger, &mut rand::rng()).is_ok();
    assert_eq!(
        [record, &swapped, &moved].map(is_sound),
        [true, false, false]
    );
}
