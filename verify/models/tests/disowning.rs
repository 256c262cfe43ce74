//! An owner that removes a device may *disown* all that its old key has signed in an open window.
//! This is a design for rule R7, and nothing in the product follows it yet.
//!
//! A worker is *timely* if it sees the removal before it closes. Four operators, of which the last
//! cheats, hold two sheets: a bid and its withdrawal. Every book, every list of the cheater's and
//! every first quorum of party seals is tried. Restarts and moves of the close are left out.

const OPERATORS: usize = 4;
const HONEST: usize = 3;
const SHEETS: [u8; 2] = [0b01, 0b10];

#[derive(Clone, Copy)]
struct PartySeal {
    is_timely: bool,
    sheets: u8,
}

fn union(seals: impl IntoIterator<Item = PartySeal>) -> u8 {
    seals.into_iter().fold(0, |all, seal| all | seal.sheets)
}

/// `kept` gives the sheets that are not struck.
fn broken_promises(kept: impl Fn(Vec<PartySeal>) -> u8) -> Vec<&'static str> {
    let mut broken = std::collections::BTreeSet::new();
    for case in 0..1u32 << (3 * OPERATORS) {
        let seals: [_; OPERATORS] = std::array::from_fn(|operator| PartySeal {
            is_timely: case >> (3 * operator) & 4 != 0,
            sheets: (case >> (3 * operator) & 3) as u8,
        });
        let honest = &seals[..HONEST];
        let is_saved = |sheet: &u8| honest.iter().filter(|it| it.sheets & sheet != 0).count() >= 2;
        let saved: u8 = SHEETS.into_iter().filter(is_saved).sum();
        let timely = honest.iter().filter(|it| it.is_timely).count();
        for last in 0..OPERATORS {
            let mut logged = seals.to_vec();
            logged.remove(last);
            let kept = kept(logged);
            let keeps_saved = kept & saved == saved;
            if timely == HONEST && kept != 0 {
                broken.insert("the thief's sheet counts");
            }
            if timely == 0 && !keeps_saved {
                broken.insert("a bid is withdrawn after the close");
            }
            if kept != 0 && !keeps_saved {
                broken.insert("a withdrawn bid comes back");
            }
        }
    }
    Vec::from_iter(broken)
}

#[test]
fn all_is_struck_once_one_honest_signer_was_timely() {
    let broken = broken_promises(|logged| {
        let timely = logged.iter().filter(|it| it.is_timely).count();
        if timely >= 2 { 0 } else { union(logged) }
    });
    assert!(broken.is_empty(), "{broken:?}");
}

#[test]
fn the_owners_word_alone_withdraws_after_the_close() {
    assert_eq!(
        broken_promises(|_| 0),
        ["a bid is withdrawn after the close"]
    );
}

#[test]
fn empty_lists_leave_the_choice_to_a_cheater() {
    let broken = broken_promises(|logged| union(logged.into_iter().filter(|it| !it.is_timely)));
    assert_eq!(
        broken,
        ["a withdrawn bid comes back", "the thief's sheet counts"]
    );
}
