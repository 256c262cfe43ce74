//! A bidder also chooses whether to bid, and may do so after it has seen an open input.

use bulkhead_compiler::{Split, reproduce};

fn is_refused(source: &str) -> bool {
    bulkhead_compiler::compile(source, Default::default()).is_err()
}

/// An operator shows Alice's number to Bob, who then picks the lot.
#[test]
fn no_lot_is_drawn_from_an_open_input_and_a_sealed_one() {
    let source = "committee 7 tolerating 2;
        party Alice;
        party Bob;
        program toss() {
            input hers: u8? from Alice {read: all, trust: Alice};
            input his: u8? from Bob {read: Bob, trust: Bob};
            let (hers, his) = endorse (hers.or(0), his.or(0)) to {trust: all};
            output lot to all = declassify hers ^ his to {read: all};
        }";
    assert!(
        is_refused(source),
        "whoever sends the sealed half decides the lot"
    );
}

#[test]
fn silence_steers_no_release_without_an_endorsement() {
    let source = "committee 7 tolerating 2;
        party Alice;
        party Bob;
        program pick() {
            input pair: {first: u8, second: u8}? from Alice {read: Alice, trust: Alice};
            input wish: bool? from Bob {read: Bob, trust: Bob};
            let pair = endorse pair.or_zero() to {trust: all};
            let picked = if let Some(_) = wish { pair.first } else { pair.second };
            output picked to Bob = declassify picked to {read: Bob};
        }";
    assert!(
        is_refused(source),
        "silence picks the secret that is released"
    );
}

fn rule(body: &str) -> String {
    format!(
        "committee 7 tolerating 2; party Alice; party Bob; family Carrier;
        program case() {{
            input pair: {{first: u8, second: u8}}? from Alice {{read: Alice, trust: Alice}};
            let pair = endorse pair.or_zero() to {{trust: all}};
            {body}
            output own to Alice = pair;
        }}"
    )
}

fn codes(body: &str) -> Vec<String> {
    let said =
        Split::of(&rule(body), Default::default()).map_or_else(|errors| errors, |it| it.warnings());
    said.into_iter().map(|it| it.code).collect()
}

const ONE: &str = "input wish: u8? from Bob {read: Bob, trust: Bob};";
const MANY: &str = "input wish: [u8] from Carrier {read: sender, trust: sender};";
const PICK: &str = "output it to all = declassify (if is_wished { pair.first } else { pair.second }) to {read: all};";

#[test]
fn an_endorsement_of_an_input_covers_its_presence() {
    let endorsement = "let wish = endorse wish to {trust: all};";
    for (input, steering, release) in [
        (ONE, "let is_wished = wish.is_some();", PICK),
        (MANY, "let is_wished = wish.count() > 2;", PICK),
        (
            MANY,
            "let shown = wish.by_sender(|_, own| if own.count() > 1 { pair.first } else { pair.second });",
            "output it to each = declassify shown to {read: each};",
        ),
        (
            MANY,
            "let is_wished = wish.group_by(|it| it.sender).count() > 1;",
            PICK,
        ),
        (
            MANY,
            "let is_wished = wish.map(|_| (0..2).map(|it| it)).flatten().count() > 2;",
            PICK,
        ),
        (
            MANY,
            "let shown = wish.enumerate().by_party(|(_, it)| it.sender, |_, own| if own[0].0 > 0 { pair.first } else { pair.second });",
            "output it to each = declassify shown to {read: each};",
        ),
        (MANY, "let is_wished = wish.any(|it| it.slot == 7);", PICK),
        (
            MANY,
            "let mut is_wished = false; for _ in wish { is_wished = !is_wished; }",
            PICK,
        ),
        (
            ONE,
            "if wish.is_some()",
            "{ output it to all = declassify pair.first to {read: all}; }",
        ),
        (
            MANY,
            "",
            "output it to all = wish.map(|_| declassify pair.first to {read: all});",
        ),
        (
            MANY,
            "if wish.count() > 2",
            "{ output it to all = wish.map(|it| declassify it.value to {read: all}).count(); }",
        ),
    ] {
        let body = format!("{steering} {release}");
        assert_eq!(
            codes(&format!("{input} {body}")),
            ["steered-release"],
            "{body}"
        );
        let mut said = codes(&format!("{input} {endorsement} {body}"));
        said.retain(|code| code != "unused-declassify");
        assert_eq!(said, [""; 0], "{body}");
    }
}

#[test]
fn presence_needs_no_endorsement_where_it_steers_nobodys_secret() {
    for body in [
        "output it to all = wish.count();",
        "output it to each = declassify wish.by_sender(|_, _| pair.first) to {read: each};",
        "output it to each = declassify wish.by_sender(|who, _| pair.first as u32 == who.number) to {read: each};",
        "output it to each = declassify wish.by_sender(|_, _| [pair.first].concat([pair.second])) to {read: each};",
        "output it to all {trust: nobody} = declassify wish to {read: all};",
        "let first = declassify pair.first to {read: all}; output it to all = wish.count() > first;",
    ] {
        assert_eq!(codes(&format!("{MANY} {body}")), [""; 0], "{body}");
    }
}

const ANNOUNCEMENT: &str = "input floor: u8? from Bob {read: all, trust: Bob};
    let floor = endorse floor.or(0) to {trust: all};
    output it to all = declassify pair.first >= floor to {read: all};";

#[test]
fn an_announcement_has_to_say_that_it_is_one() {
    assert_eq!(codes(ANNOUNCEMENT), ["open-endorse"]);
    let said = ANNOUNCEMENT.replace("{trust: all}", "{read: all, trust: all}");
    assert_eq!(codes(&said), [""; 0]);
}

#[test]
fn a_rule_that_runs_already_is_still_reproduced_and_explained() {
    for body in [
        ANNOUNCEMENT,
        &format!("{ONE} let is_wished = wish.is_some(); {PICK}"),
    ] {
        let source = rule(body);
        assert!(is_refused(&source));
        assert_eq!(reproduce(&source, Default::default()).count(), 3);
        assert!(Split::of_deployed(&source, Default::default()).is_ok());
    }
}
