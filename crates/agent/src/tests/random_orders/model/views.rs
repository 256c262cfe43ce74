//! At rest, every device of the shipper's lists what the ledger has, and has told of each end.

use super::Breach;
use crate::tests::random_orders::history::*;
use serde_json::{Value, json};

fn state(ending: Ending) -> &'static str {
    match ending {
        Ending::Awarded => "awarded",
        Ending::Cancelled => "cancelled",
        Ending::Expired | Ending::TermsSpent => "expired",
        Ending::Refused => "refused",
    }
}

/// The id, state, miles and privacy of the reference's latest load. Null if it has had none.
fn by_the_ledger(history: &History, reference: Reference) -> Value {
    let live = history.closes.last().into_iter().flat_map(|it| &it.live);
    let live = live.map(|it| (it, it.auction.map_or("waiting", |_| "open")));
    let ends = history.closes.iter().flat_map(|it| &it.ends);
    let ends = ends.filter(|(_, ending)| *ending != Ending::Refused);
    let mut all = ends.map(|(it, ending)| (it, state(*ending))).chain(live);
    let latest = all.rfind(|(it, _)| it.reference == reference);
    json!(latest.map(|(it, state)| (it.id, state, it.miles, it.is_private)))
}

/// The same as a device lists it. Only its own folder knows of a draft, or of a load that came too late.
fn by_the_device(view: &View, reference: Reference) -> Value {
    let mut loads = view.loads.iter().filter(|it| !it["id"].is_null());
    let load = loads.find(|it| it["reference"] == reference && it["state"] != "refused");
    json!(load.map(|it| {
        let is_private = !it["network"].is_null();
        (
            &it["id"],
            &it["state"],
            &it["parameters"]["miles"],
            is_private,
        )
    }))
}

pub fn check(history: &History) -> Vec<Breach> {
    let mut breaches = Vec::new();
    let mut report = |promise, reference, detail| {
        breaches.push(Breach {
            promise,
            subject: Subject::Load(reference),
            moment: Moment::MAX,
            detail,
        });
    };
    for view in &history.views {
        let device = &view.device;
        for reference in REFERENCES {
            let truth = by_the_ledger(history, reference);
            let shown = by_the_device(view, reference);
            if shown != truth {
                let detail = format!("{device} lists {shown} for {truth}");
                report("every device lists the same loads", reference, detail);
            }
        }
        for (load, ending) in history.closes.iter().flat_map(|it| &it.ends) {
            let kind = match ending {
                Ending::Refused => "posting.refused".into(),
                ending => format!("load.{}", state(*ending)),
            };
            let tells = |it: &Value| it["type"] == kind && it["data"]["id"] == load.id;
            if !view.events.iter().any(tells) {
                let detail = format!("{device} has no `{kind}` for id {}", load.id);
                report("every end is told", load.reference, detail);
            }
        }
    }
    breaches
}
