//! What a backup does with standing bids that have ended since, and what withdrawing everything does to them.

use super::*;

/// Finding 2111.
#[test]
fn a_backup_revives_no_standing_bid_that_was_removed_or_narrowed() {
    let board = Board::new("freight");
    let carrier = board.agent("carrier-0");
    let running = carrier.start();
    let towns = ["Akron", "Boise", "Casper", "Dover"];
    let in_town = |town: &str, dollars, wins_max| {
        let mut terms = offers(dollars, wins_max);
        terms["search"] = town.into();
        terms
    };
    for town in towns {
        keep(&carrier, town, in_town(town, 500, 2));
    }
    drop(running);
    let backup = board.copy_of(&carrier);
    let running = carrier.start();
    keep(&carrier, "Boise", in_town("Boise", 900, 2));
    keep(&carrier, "Dover", in_town("Dover", 500, 3));
    assert_eq!(carrier.ask("DELETE /v1/standing-bids/Akron", "").0, 200);
    keep(&carrier, "Casper", in_town("Casper", 500, 1));
    drop(running);
    for _ in 0..5 {
        board.close();
    }
    board.post(6, &towns);
    board.close();

    let _running = backup.start();
    let bids = until_in_force(&backup, 6, 1);
    assert_eq!(
        in_force(&bids).len(),
        1,
        "a backup has revived a standing bid"
    );
    let all = backup.ask("GET /v1/standing-bids", "").1;
    let states = Vec::from_iter(all.as_array().unwrap().iter().map(|it| &it["state"]));
    assert_eq!(states, ["hindered", "hindered", "hindered", "bidding"]);
    keep(&backup, "Boise", in_town("Boise", 900, 2));
    until_in_force(&backup, 6, 2);
    board.close();
    assert_eq!(wins(&backup, 6), json!([0, 1, 0, 1]));
}

/// Bug 3121. The copy's own price and cap are as they were, but not those of the open bids.
#[test]
fn a_backup_is_saved_again_only_as_the_open_bids_of_its_successor_are() {
    let board = Board::new("freight");
    let carrier = board.agent("carrier-0");
    let running = carrier.start();
    keep(&carrier, "all", offers(500, 1));
    drop(running);
    let backup = board.copy_of(&carrier);
    let running = carrier.start();
    keep(&carrier, "all", offers(400, 2));
    board.post(1, &[NORFOLK; 3]);
    board.close();
    until_in_force(&carrier, 1, 2);
    drop(running);

    let _running = backup.start();
    backup.until("/v1/standing-bids", |it| {
        it[0]["state"] == "hindered" && it[0]["uncounted_round"] == 1
    });
    for stale in [offers(500, 1), offers(500, 2), offers(400, 1)] {
        let (status, answer) = put(&backup, "all", stale);
        assert_eq!(status, 409, "it is kept beside other open bids: {answer}");
    }
    keep(&backup, "all", offers(400, 2));
    board.close();
    assert_eq!(wins(&backup, 1), json!([2]));
}

#[test]
fn withdrawing_everything_keeps_standing_bids_off_for_the_round() {
    let board = Board::new("freight");
    let carrier = board.agent("carrier-0");
    let _running = carrier.start();
    board.post(1, &[NORFOLK; 4]);
    board.close();
    keep(&carrier, "all", offers(500, 2));
    until_in_force(&carrier, 1, 2);
    let (status, answer) = carrier.ask("DELETE /v1/rounds/1/bids", "");
    assert_eq!((status, &answer["status"]), (200, &json!("saved")));
    keep(&carrier, "all", offers(500, 3));
    let bids = carrier.ask("GET /v1/rounds/1/bids", "").1;
    let is_withdrawn = |it: &Json| it["withdrawn"] == true && it["status"] == "saved";
    let withdrawn = Vec::from_iter(bids.as_array().unwrap().iter().map(is_withdrawn));
    assert_eq!(withdrawn, [true; 2]);
    board.post(2, &[NORFOLK; 4]);
    board.close();
    assert_eq!(wins(&carrier, 1), json!([0]));
    until_in_force(&carrier, 2, 3);
    assert_eq!(carrier.ask("DELETE /v1/rounds/1/bids", "").0, 409);
    assert_eq!(carrier.ask("POST /v1/account/disown", "").0, 409);
}
