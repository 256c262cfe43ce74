//! Workers stand still or are cut off in the last seconds, for too short a time to be an outage. Every sheet that left
//! its client a second before the close counts all the same, and none that left after the close that stands.

use super::{
    overload::{TENDER, amendment, start_client},
    *,
};
use bulkhead_client::Fate;
use bulkhead_primitives::{Party, Window};
use futures::future::join_all;

/// Each has a moment of its own, since a link's later frames wait for the first that is lost.
const CARRIERS: u32 = 11;
const CARRIERS_APART: f64 = 0.2;
/// It allows for the client's flush.
const LAST_TIMELY: f64 = -1.01;
const FIRST_LATE: f64 = 0.01;

#[derive(Debug, Clone, Copy)]
enum Trouble {
    Pause,
    /// From the other operators and from all bidders.
    Cut,
}

/// Whom the trouble hits, and what the others do.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Victims {
    OneBesideTwoDown,
    ThreeBesideTwoDown,
    TwoBesideTwoCheaters,
    ThreeBesideTwoCheaters,
    AllSeven,
}

impl Victims {
    fn operators(self) -> Range<u8> {
        match self {
            Self::OneBesideTwoDown => 0..1,
            Self::TwoBesideTwoCheaters => 0..2,
            Self::ThreeBesideTwoDown | Self::ThreeBesideTwoCheaters => 0..3,
            Self::AllSeven => 0..7,
        }
    }

    fn down(self) -> Range<u8> {
        match self {
            Self::OneBesideTwoDown | Self::ThreeBesideTwoDown => 5..7,
            _ => 0..0,
        }
    }

    fn has_cheaters(self) -> bool {
        matches!(
            self,
            Self::TwoBesideTwoCheaters | Self::ThreeBesideTwoCheaters
        )
    }
}

/// Operators 5 and 6 take no sheets, so their last words deny them all.
struct TakeNoSheets;

impl Meddler for TakeNoSheets {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if insider.me.0 >= 5 && matches!(message, Message::Request(Request::Submit(_))) {
            return vec![];
        }
        vec![message]
    }
}

/// Gives whether its timely sheet was saved, and whether the one was that it sent after the scheduled close.
async fn bid(clock: &Clock<'_>, party: Party) -> [bool; 2] {
    let client = start_client(clock, &clock.cluster.scenario.exchanges[0], party).await;
    client.prepare_now().await;
    let timely = LAST_TIMELY - CARRIERS_APART * f64::from(party.number);
    let mut tickets = Vec::new();
    // The first looks the auction up.
    for (version, moment) in (0..).zip([-6.0, timely, FIRST_LATE]) {
        clock.at(moment).await;
        let submitted = client.submit(Window::first(0), amendment(version)).await;
        tickets.push(submitted.map(|mut tickets| tickets.remove(0)));
    }
    let mut are_saved = Vec::new();
    for ticket in tickets {
        are_saved.push(match ticket {
            Ok(ticket) => ticket.verdict().await.unwrap().fate == Fate::Saved,
            Err(_) => false,
        });
    }
    [are_saved[1], are_saved[2]]
}

async fn interrupt(clock: &Clock<'_>, operators: Range<u8>, seconds: Range<f64>) {
    let cluster = clock.cluster;
    let carriers = (0..CARRIERS).map(|it| cluster.world.machine(&format!("load-{it}")));
    let carriers = Vec::from_iter(carriers);
    let mut lines = Vec::new();
    for victim in operators {
        let others = [machines(cluster, victim + 1..7), carriers.clone()].concat();
        for ours in machines(cluster, victim..victim + 1) {
            lines.extend(others.iter().map(|theirs| (ours.clone(), theirs.clone())));
        }
    }
    clock.at(seconds.start).await;
    let span = Duration::from_secs_f64(seconds.end - seconds.start);
    let lines = lines.iter();
    join_all(lines.map(|(one, other)| cluster.world.interrupt(one, other, span))).await;
}

/// Gives by how much the close has moved.
fn assert_in_time_counts(victims: Victims, trouble: Trouble, seconds: Range<f64>) -> Duration {
    let case = format!("{trouble:?} of {victims:?} at {seconds:.1?}");
    let workload = Arbitrary {
        rounds: 1,
        auctions: 1,
        members: CARRIERS,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(TENDER, |interface| workload.generate(interface))
        .unwrap();
    scenario.exchange_mut().period = PERIOD;
    if victims.has_cheaters() {
        scenario.cheats = [5, 6].map(|it| (OperatorId(it), Vec::new())).into();
        scenario.meddlers.push(Box::new(|| Box::new(Deny(None))));
        scenario.meddlers.push(Box::new(|| Box::new(TakeNoSheets)));
    }
    let mut are_saved = Vec::new();
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(-12.0).await;
        // The bidders would end the run before the script has.
        let mut absent = machines(cluster, victims.down());
        absent.push(cluster.machine(&cluster.members().pop().unwrap()));
        let faults = async {
            clock.at(-7.0).await;
            absent.iter().for_each(Machine::pause);
            cluster.world.set_distances(|from, to| {
                let is_local = from.split(':').next() == to.split(':').next();
                Duration::from_millis(if is_local { 0 } else { 30 })
            });
            match trouble {
                Trouble::Pause => pause(&clock, victims.operators(), seconds).await,
                Trouble::Cut => interrupt(&clock, victims.operators(), seconds).await,
            }
        };
        let parties = cluster.scenario.exchanges[0].keys.keys();
        (are_saved, ()) = tokio::join!(join_all(parties.map(|it| bid(&clock, *it))), faults);
        absent.iter().for_each(Machine::resume);
    };
    let staged = stage(0, scenario, script).unwrap_or_else(|error| panic!("{case}: {error:#}"));
    let moves = moves(&staged);
    let moved_by = |it: &MoveClose| it.new_close().since(it.reports[0].statement.close);
    let moved: Duration = moves.iter().map(moved_by).sum();
    println!("{case}: {} moves, by {moved:.1?}", moves.len());
    assert!(are_saved.len() >= CARRIERS as usize);
    assert!(
        are_saved.iter().all(|[timely, _]| *timely),
        "{case}: a timely sheet was refused"
    );
    assert!(
        !moves.is_empty() || are_saved.iter().all(|[_, late]| !late),
        "{case}: a late sheet counts"
    );
    assert!(moves.len() <= 1, "{case}: the close has moved again");
    moved
}

#[test]
fn workers_that_stand_still_across_the_close_lose_no_timely_sheet() {
    for victims in [Victims::ThreeBesideTwoDown, Victims::ThreeBesideTwoCheaters] {
        let moved = assert_in_time_counts(victims, Trouble::Pause, -1.1..0.2);
        assert!(moved < Duration::from_secs(9), "{moved:?}");
    }
}

#[test]
fn nor_does_a_short_cut_across_it() {
    assert_in_time_counts(Victims::ThreeBesideTwoDown, Trouble::Cut, -1.3..0.1);
}

/// TCP would send the sheet again only after the close.
#[test]
fn nor_one_that_is_mended_before_it() {
    assert_in_time_counts(Victims::AllSeven, Trouble::Cut, -1.1..-0.2);
}

#[test]
fn a_pause_that_can_have_cost_no_timely_sheet_moves_nothing() {
    for (victims, seconds) in [
        (Victims::AllSeven, -0.3..0.1),
        (Victims::AllSeven, -3.1..-2.1),
        (Victims::TwoBesideTwoCheaters, -1.1..0.2),
    ] {
        let moved = assert_in_time_counts(victims, Trouble::Pause, seconds);
        assert_eq!(moved, Duration::ZERO);
    }
}

/// Every trouble of 0.2 to 2.5 s, from every tenth of the last 3 s.
mod long {
    use super::*;

    /// Those that begin so many tenths before a full second.
    fn search(victims: Victims, trouble: Trouble, tenths: u8) {
        for start in [0, 10, 20].map(|second| -f64::from(second + tenths) / 10.0) {
            for length in (2..=25).map(|tenths| f64::from(tenths) / 10.0) {
                assert_in_time_counts(victims, trouble, start..start + length);
            }
        }
    }

    macro_rules! searches {
        ($($module:ident: $trouble:ident of $victims:ident,)*) => {$(
            mod $module {
                use super::*;
                searches!($trouble $victims: from_1 1, from_2 2, from_3 3, from_4 4, from_5 5);
                searches!($trouble $victims: from_6 6, from_7 7, from_8 8, from_9 9, from_10 10);
            }
        )*};
        ($trouble:ident $victims:ident: $($test:ident $tenths:literal),*) => {$(
            #[test]
            fn $test() {
                search(Victims::$victims, Trouble::$trouble, $tenths);
            }
        )*};
    }

    searches! {
        one_paused_beside_two_down: Pause of OneBesideTwoDown,
        one_cut_off_beside_two_down: Cut of OneBesideTwoDown,
        three_paused_beside_two_down: Pause of ThreeBesideTwoDown,
        three_cut_off_beside_two_down: Cut of ThreeBesideTwoDown,
        two_paused_beside_two_cheaters: Pause of TwoBesideTwoCheaters,
        two_cut_off_beside_two_cheaters: Cut of TwoBesideTwoCheaters,
        three_paused_beside_two_cheaters: Pause of ThreeBesideTwoCheaters,
        three_cut_off_beside_two_cheaters: Cut of ThreeBesideTwoCheaters,
        all_paused: Pause of AllSeven,
        all_cut_off: Cut of AllSeven,
    }
}
