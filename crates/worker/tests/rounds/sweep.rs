//! A sheet that has reached the machine before the close counts, wherever its link is by then and whatever is before
//! it on that. The workers read nothing from 150 ms before the close until as long after it.

use crate::{
    gateway::Caller,
    interval::{crowd, long_round},
};
use bulkhead_protocol::{
    bidder::Request,
    receipt::Basis,
    sheet::{Refusal, Sheet},
};

const QUESTION: Request = Request::PadKeys { epoch: 0 };

/// The verdict on a sheet that follows these requests. A link `is_talking` if its task has it, and not the door.
fn verdict_behind(
    is_talking: bool,
    requests: fn(&Caller) -> Vec<Request>,
) -> Result<Basis, Refusal> {
    let mut verdict = Err(Refusal::NotReady);
    long_round().run(41, async |site| {
        let callers = crowd(site, 1, 7).await.remove(0);
        let sheet: Sheet = callers[0].sheet(1, 1);
        site.at(0, -300).await;
        if is_talking {
            callers.iter().for_each(|caller| caller.send(&QUESTION));
        }
        site.at(0, -150).await;
        (0..7).for_each(|operator| site.worker(operator, 0).pause());
        let mut requests = requests(&callers[0]);
        requests.push(Request::Submit(vec![sheet.clone()]));
        for caller in &callers {
            requests.iter().for_each(|request| caller.send(request));
        }
        site.at(0, 150).await;
        (0..7).for_each(|operator| site.worker(operator, 0).resume());
        site.at(0, 2_000).await;
        let mut caller = Caller::of(site, 0, callers[0].party).await;
        verdict = caller.submit(sheet).await;
    });
    verdict
}

#[test]
fn a_sheet_counts_behind_questions() {
    for is_talking in [false, true] {
        let verdict = verdict_behind(is_talking, |_| vec![QUESTION; 50]);
        assert_eq!(verdict, Ok(Basis::AgreedSet), "a timely sheet is refused");
    }
}

#[test]
fn a_sheet_counts_behind_more_sheets_than_the_door_reads_of_one_link() {
    let verdict = verdict_behind(false, |caller| {
        let submit = |version| Request::Submit(vec![caller.sheet(0, version)]);
        (1..400).map(submit).collect()
    });
    assert_eq!(verdict, Ok(Basis::AgreedSet), "a timely sheet is refused");
}

#[test]
fn no_seal_waits_for_a_flood_of_questions() {
    let verdict = verdict_behind(true, |_| vec![Request::IsAuditor; 10_000]);
    assert_eq!(verdict, Err(Refusal::Late));
}
