//! Cheaters withhold the grants or the facts that a bidder needs before it can sign.

use super::*;

/// Operators 5 and 6 grant no versions, and say in their heartbeats that all is well.
struct GrantNothing;

impl Meddler for GrantNothing {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if insider.me.0 >= 5 && matches!(message, Message::Request(Request::Reserve { .. })) {
            return Vec::new();
        }
        vec![message]
    }
}

/// Finding 187.
#[test]
fn two_cheaters_that_grant_nothing_beside_one_dead_operator_cost_no_bid() {
    let mut scenario = reserving();
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario.meddlers.push(Box::new(|| Box::new(GrantNothing)));
    let script = async |cluster: &Cluster| pause(&Clock::of(cluster).await, 0..1, -12.0..3.0).await;
    let staged = stage(0, scenario, script).unwrap();
    assert!(
        staged.took("sheet-refused") == 0 && staged.took("sheet-saved") > 0,
        "bids that could not be signed in the rush were refused"
    );
}

/// Operators 5 and 6 never see the messages that this picks out, and deny every outage.
fn ignoring(is_ignored: fn(&TappedLink, &Message) -> bool) -> Scenario {
    struct Ignore(fn(&TappedLink, &Message) -> bool);

    impl Meddler for Ignore {
        fn incoming(
            &mut self,
            insider: &mut Insider,
            line: &TappedLink,
            message: Message,
        ) -> Vec<Message> {
            if insider.me.0 >= 5 && self.0(line, &message) {
                return Vec::new();
            }
            vec![message]
        }
    }

    let mut scenario = reserving();
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Ignore(is_ignored))));
    scenario.meddlers.push(Box::new(|| Box::new(Deny(None))));
    scenario
}

fn is_about_grants(message: &Message) -> bool {
    matches!(
        message,
        Message::Request(Request::Reserve { .. } | Request::Appeal(_))
            | Message::Note(Note::Intake(_, IntakeMessage::WantGrant(_)))
    )
}

#[test]
fn if_they_grant_the_workers_nothing_either_the_close_moves() {
    for away in [0..1, 0..2] {
        let script =
            async |cluster: &Cluster| pause(&Clock::of(cluster).await, away, -12.0..3.0).await;
        let scenario = ignoring(|_, message| is_about_grants(message));
        let staged = stage(0, scenario, script).unwrap();
        assert_every_bid_got_in(&staged);
        assert_eq!(moves(&staged).len(), 1);
    }
}

/// That worker sees no outage, and with the cheaters it refutes the other three.
#[test]
fn if_they_grant_to_one_worker_alone_the_bidders_have_their_ranges_from_it() {
    let scenario = ignoring(|line, message| {
        is_about_grants(message) && line.peer != Peer::Operator(OperatorId(3))
    });
    let script = async |cluster: &Cluster| pause(&Clock::of(cluster).await, 0..1, -12.0..3.0).await;
    let staged = stage(0, scenario, script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}

/// Operator 4 is the only one that is up to which they grant truly.
#[test]
fn nor_do_answers_that_a_bidder_cannot_use_cost_a_bid() {
    for away in [0..1, 4..5] {
        let mut scenario = ignoring(|_, _| false);
        for cheats in scenario.cheats.values_mut() {
            cheats.push(Cheat::Stingy);
        }
        let script = async |cluster: &Cluster| {
            let clock = Clock::of(cluster).await;
            futures::join!(
                pause(&clock, 0..1, -12.0..3.0),
                pause(&clock, away, -12.0..3.0)
            );
        };
        let staged = stage(0, scenario, script).unwrap();
        assert!(staged.took("cheated: said that an appeal had outbid itself") > 0);
        assert!(staged.took("cheated: said that every other grant had ended") > 0);
        assert_every_bid_got_in(&staged);
    }
}

/// No bidder hears of a grant, so all of them appeal.
struct HideGrants;

impl Meddler for HideGrants {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, mut message: Message) -> Vec<Message> {
        if let Message::Reply(Reply::Reserved(answer)) = &mut message {
            answer.granted = None;
        }
        vec![message]
    }
}

#[test]
fn appeals_move_no_close_while_five_honest_operators_are_up() {
    let mut scenario = with_two_cheaters(reserving());
    for cheats in scenario.cheats.values_mut() {
        cheats.push(Cheat::Stingy);
    }
    scenario.meddlers.push(Box::new(|| Box::new(HideGrants)));
    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert!(staged.took("range-appealed") > 0);
    assert_every_bid_got_in(&staged);
    assert_eq!(
        (moves(&staged).len(), staged.took("close-suspended")),
        (0, 0)
    );
}

/// Operators 5 and 6 never send a bidder the replies that this picks out.
struct Withhold(fn(&Reply) -> bool);

impl Meddler for Withhold {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        match &message {
            Message::Reply(reply) if insider.me.0 >= 5 && self.0(reply) => Vec::new(),
            _ => vec![message],
        }
    }
}

#[track_caller]
fn assert_new_bidders_lose_no_bid_without(is_withheld: fn(&Reply) -> bool) {
    new_bidders_lose_no_bid(ignoring(|_, _| false), is_withheld);
}

/// The bidders start on empty folders while operator 0 is away. Gives how often the close moved.
#[track_caller]
fn new_bidders_lose_no_bid(mut scenario: Scenario, is_withheld: fn(&Reply) -> bool) -> usize {
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Withhold(is_withheld))));
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let start_anew = async {
            clock.at(-11.0).await;
            let bidders = cluster.bidders.lock().clone();
            for bidder in bidders.into_iter().map(Member::Bidder) {
                cluster.machine(&bidder).wipe();
                cluster.boot(&bidder);
            }
        };
        futures::join!(pause(&clock, 0..1, -12.0..3.0), start_anew);
    };
    let staged = stage(0, scenario, script).unwrap();
    assert!(
        staged.took("sheet-refused") == 0 && staged.took("sheet-saved") > 0,
        "bids that could not be signed in the rush were refused"
    );
    moves(&staged).len()
}

#[test]
fn a_new_process_on_an_empty_folder_can_appeal_too() {
    assert_new_bidders_lose_no_bid_without(|reply| matches!(reply, Reply::Reserved(_)));
}

/// Finding 230, like the next.
#[test]
fn two_cheaters_that_give_no_pad_keys_beside_one_dead_operator_cost_no_bid() {
    assert_new_bidders_lose_no_bid_without(|reply| matches!(reply, Reply::PadKeys { .. }));
}

#[test]
fn nor_do_two_that_show_a_new_process_no_sheets() {
    assert_new_bidders_lose_no_bid_without(|reply| matches!(reply, Reply::MySheets { .. }));
}

fn is_about_facts(message: &Message) -> bool {
    matches!(
        message,
        Message::Request(Request::FactsAppeal(_))
            | Message::Note(Note::Intake(_, IntakeMessage::WantFacts(_)))
    )
}

fn is_needed_to_sign(reply: &Reply) -> bool {
    matches!(
        reply,
        Reply::Calendar(_) | Reply::PadKeys { .. } | Reply::MySheets { .. } | Reply::Reserved(_)
    )
}

#[test]
fn if_they_state_no_facts_to_the_workers_either_the_close_moves() {
    let scenario = ignoring(|_, message| is_about_facts(message));
    assert_eq!(new_bidders_lose_no_bid(scenario, is_needed_to_sign), 1);
}

#[test]
fn if_they_state_them_to_one_worker_alone_the_bidders_have_them_from_it() {
    let scenario = ignoring(|line, message| {
        is_about_facts(message) && line.peer != Peer::Operator(OperatorId(3))
    });
    assert_eq!(new_bidders_lose_no_bid(scenario, is_needed_to_sign), 0);
}
