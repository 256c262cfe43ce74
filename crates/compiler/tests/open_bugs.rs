//! Rules that the compiler should refuse, and accepts.

fn is_refused(source: &str) -> bool {
    bulkhead_compiler::compile(source, Default::default()).is_err()
}

/// An operator shows Alice's number to Bob, who then picks the lot.
#[test]
#[should_panic(expected = "whoever sends the sealed half decides the lot")]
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
#[should_panic(expected = "silence picks the secret that is released")]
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
