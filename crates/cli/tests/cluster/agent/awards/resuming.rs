//! A reader goes on from its last id, whatever has become of the folder that gave it.

use super::{Market, column};
use serde_json::json;

/// Findings 1961 and 2001. Another reader is served before the first is back.
#[test]
fn ids_from_a_lost_folder_resume_awards_events_and_results_without_a_gap() {
    let market = Market::with_an_award();
    let agent = &market.carrier;
    let running = agent.start();
    let id = column(agent, "/v1/awards", "/id")[0].clone();
    assert_eq!(column(agent, "/v1/events", "/id"), json!([id]));
    drop(running);

    market.post(3, &[8]);
    market.close("lane", 1);
    market.deal(3, 0);
    market.close("lane", 1);
    agent.lose_folder();
    let _running = agent.start();
    agent.until("/v1/events", |it| it[1].is_object());
    assert_eq!(
        column(agent, &format!("/v1/events?after={id}"), "/data/round"),
        json!([3])
    );
    let mut awards = agent.events("/v1/awards/stream", &format!("\r\nLast-Event-ID: {id}"));
    assert_eq!(awards.next().unwrap()["round"], 3);
    assert_eq!(agent.id_after("1-0"), "2-0");
    // An earlier release has counted from 1.
    for feed in ["events", "awards/stream"] {
        assert_eq!(agent.ask(&format!("GET /v1/{feed}?after=1"), "").0, 422);
    }
}
