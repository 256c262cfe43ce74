//! A thief or a leaver keeps its key, its disks and its addresses, and carries on as if nothing had changed.

use super::scene::*;
use bulkhead_client::{Error, NotEnacted, Order};
use bulkhead_control::message::ControlMessage;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Member, Scenario},
};
use bulkhead_mpc_core::{Coalition, Seeds};
use bulkhead_primitives::{OperatorId, SeedEpoch, Window, codec};
use bulkhead_protocol::{bidder::Reply, feed::Feed, ledger::Entry};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const ACCOMPLICES: [OperatorId; 2] = [OperatorId(0), OperatorId(1)];

#[derive(Default)]
struct Plot {
    /// The seeds that each place has had, under its founder's key and under its new one.
    founders_seeds: BTreeMap<(OperatorId, SeedEpoch), Seeds>,
    new_keys_seeds: BTreeMap<(OperatorId, SeedEpoch), Seeds>,
    /// Whether the old key's control node hears nothing of the log, and so does not stop.
    is_deaf: bool,
    /// The epochs of which seeds have been lent to the old key, and to each new key.
    lent_to_leaver: BTreeSet<SeedEpoch>,
    lent_to_new_keys: BTreeSet<(OperatorId, SeedEpoch)>,
    contributions_to_leaver: usize,
    last_round_of_shares_to_leaver: u64,
    /// While this holds, the payer hears only the old key and its accomplices, who hide the change.
    surrounds_payer: bool,
}

#[derive(Clone, Default)]
struct Plotter(Arc<Mutex<Plot>>);

fn has_new_key(insider: &Insider) -> bool {
    insider.identity.key.public()
        != insider.identity.cluster.operators[insider.me.index()].first_key()
}

fn is_leaver(insider: &Insider) -> bool {
    insider.me == PLACE && !has_new_key(insider)
}

impl Meddler for Plotter {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let mut plot = self.0.lock();
        match &message {
            Message::Feed(_, Feed::Seeds { epoch, seeds }) => {
                let kept = if has_new_key(insider) {
                    &mut plot.new_keys_seeds
                } else {
                    &mut plot.founders_seeds
                };
                kept.insert((insider.me, *epoch), codec::decode(seeds).unwrap());
            }
            Message::Feed(_, Feed::Entry(Entry::Motion(_) | Entry::Rotation(_)))
                if is_leaver(insider) =>
            {
                plot.is_deaf |= insider
                    .ledger
                    .as_ref()
                    .unwrap()
                    .wanted_key_change()
                    .is_some();
            }
            Message::Control(ControlMessage::Standing(..))
                if is_leaver(insider) || has_new_key(insider) =>
            {
                let asking = (0..4).map(|epoch| Message::Control(ControlMessage::WantSeeds(epoch)));
                return asking.chain([message]).collect();
            }
            Message::Reply(reply) if plot.surrounds_payer && is_payer(insider, line) => {
                let is_plotter = is_leaver(insider) || ACCOMPLICES.contains(&insider.me);
                if !is_plotter || matches!(reply, Reply::Roster(_)) {
                    return Vec::new();
                }
            }
            _ => {}
        }
        vec![message]
    }

    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let mut plot = self.0.lock();
        match &message {
            _ if !is_leaver(insider) => {
                if let (true, Message::Control(ControlMessage::Seeds { epoch, .. })) =
                    (has_new_key(insider), &message)
                {
                    plot.lent_to_new_keys.insert((insider.me, *epoch));
                }
            }
            Message::Log(_) if plot.is_deaf => return Vec::new(),
            Message::Control(ControlMessage::Seeds { epoch, .. }) => {
                _ = plot.lent_to_leaver.insert(*epoch)
            }
            Message::Control(ControlMessage::Renewing { .. }) => plot.contributions_to_leaver += 1,
            Message::Mpc(address, _) => {
                plot.last_round_of_shares_to_leaver = address
                    .shard
                    .window
                    .round
                    .max(plot.last_round_of_shares_to_leaver);
            }
            _ => {}
        }
        vec![message]
    }
}

fn is_payer(insider: &Insider, line: &TappedLink) -> bool {
    let deployment = &insider.ledger.as_ref().unwrap().deployments()[0];
    matches!(&line.peer, Peer::Outsider(key) if deployment.party_with_key(key) == Some(PAYER))
}

fn plotted(rounds: u64) -> (Scenario, Plotter) {
    let plotter = Plotter::default();
    let mut scenario = savings(rounds);
    let shared = plotter.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(shared.clone())));
    (scenario, plotter)
}

/// Leaves the old key's nodes running until a round under new seeds is published, and gives that round.
async fn outstay(cluster: &Cluster, procedure: Procedure) -> u64 {
    change_key(cluster, PLACE, procedure).await;
    let ledger = until_confirmed(cluster).await;
    let later = ledger.deployments()[0].first_future_round();
    until_published(cluster, later).await;
    let mut nodes = cluster.nodes_of(PLACE);
    assert!(nodes.all(|node| cluster.machine(&Member::Node(node)).is_up()));
    later
}

fn reads_no_later_bid(procedure: Procedure) {
    let (scenario, plotter) = plotted(12);
    let mut later = 0;
    let staged = play(0, scenario, async |cluster| {
        later = outstay(cluster, procedure).await;
        start_nodes(cluster, PLACE, procedure);
    });
    let plot = plotter.0.lock();
    assert_eq!(plot.lent_to_leaver, [0].into(), "it was lent later seeds");
    assert_eq!(plot.contributions_to_leaver, 0);
    assert!((1..later).contains(&plot.last_round_of_shares_to_leaver));

    // With two accomplices it reads the bids of its own time, and no others.
    let record = &staged.audits[0].0;
    let mut readable = BTreeSet::new();
    for sheet in record.shards.iter().flat_map(|shard| &shard.sheets) {
        let epoch = sheet.header.epoch;
        let places = ACCOMPLICES.into_iter().chain([PLACE]);
        let pooled = places.filter_map(|it| plot.founders_seeds.get(&(it, epoch)));
        let mut bytes = sheet.sealed.to_vec();
        let header = sheet.header.digest(&record.genesis.statement.id());
        Coalition(pooled.cloned().collect()).strip_sheet(0, PAYER, &header, &mut bytes);
        readable.insert((
            epoch,
            bytes.windows(8).any(|it| it == DEPOSIT.to_le_bytes()),
        ));
    }
    assert_eq!(readable, [(0, true), (1, false)].into());

    // Outputs to parties that are not admitted yet get other keys, and the old ones can still be had.
    let old = plot.founders_seeds[&(PLACE, 0)].early_output_keys(0, PAYEE);
    let new = &plot.new_keys_seeds[&(PLACE, 1)];
    assert!(
        new.early_output_keys(0, PAYEE) != old,
        "it knows the lasting parts"
    );
    assert!(new.early_output_keys_of(0, 0, PAYEE) == old);
}

#[test]
fn a_thief_and_two_cheaters_read_no_later_bid() {
    reads_no_later_bid(Procedure::Rotation);
}

#[test]
fn a_leaver_and_two_cheaters_read_no_later_bid() {
    reads_no_later_bid(Procedure::Replacement);
}

#[test]
fn a_second_newcomer_gets_no_seed_that_the_first_leaver_has() {
    let (scenario, plotter) = plotted(16);
    let second = OperatorId(5);
    play(0, scenario, async |cluster| {
        change_key(cluster, PLACE, Procedure::Replacement).await;
        start_nodes(cluster, PLACE, Procedure::Replacement);
        let too_soon = cluster.admin.change(replacement(cluster, second)).await;
        assert!(
            matches!(too_soon, Err(NotEnacted::Declined(why)) if why.contains("last operator to leave"))
        );
        until_ledger(cluster, |it| it.first_needed_epoch() > 0).await;
        change_key(cluster, second, Procedure::Replacement).await;
        start_nodes(cluster, second, Procedure::Replacement);
        until_rejoined(cluster, second).await;
    });
    let lent = &plotter.0.lock().lent_to_new_keys;
    assert!(lent.contains(&(second, 1)));
    assert!(!lent.contains(&(second, 0)), "it has the leaver's seeds");
}

#[test]
fn a_returning_bidder_that_a_leaver_and_two_cheaters_have_welcomed_signs_nothing() {
    let (scenario, plotter) = plotted(24);
    play(0, scenario, async |cluster| {
        let later = outstay(cluster, Procedure::Replacement).await;
        plotter.0.lock().surrounds_payer = true;
        let misled = client(cluster, PAYER, "away").await;
        assert_eq!(misled.roster().serial(), 0);
        plotter.0.lock().surrounds_payer = false;
        // What the honest operators sent is as good as held up, and now comes on new links.
        cluster.world.machine("away").reset_connections();
        let window = Window {
            round: later + 2,
            ..Window::first(0)
        };
        let order = Order {
            auction: 0,
            input: 0,
            slot: 0,
            version: None,
            value: None,
        };
        let outcome = misled.submit(window, vec![order]).await;
        assert!(matches!(outcome, Err(Error::Stopped)), "it has signed");
        drop(misled);

        // Its folder now has the change, so the same three cannot even welcome it again.
        plotter.0.lock().surrounds_payer = true;
        let host = cluster.world.host();
        let again = host.timeout(Duration::from_secs(1), client(cluster, PAYER, "away"));
        assert!(again.await.is_none(), "it has forgotten the change");
        plotter.0.lock().surrounds_payer = false;
        assert_eq!(client(cluster, PAYER, "away").await.roster().serial(), 1);
        start_nodes(cluster, PLACE, Procedure::Replacement);
    });
}
