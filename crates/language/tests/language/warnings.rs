//! What an author is warned of in a program that is accepted.

use crate::play::{examples_folder, rendered, warnings_of, with_body};

fn warned(lines: &[&str]) -> String {
    let offers = "input offers: [{ price: u32 }] from Carrier {read: sender, trust: sender};";
    let text = with_body("n: u8", &[&[offers], lines].concat().join("\n"));
    rendered(&text, &warnings_of(&text))
}

#[test]
fn unused_changes_of_label() {
    insta::assert_snapshot!(warned(&[
        "endorse offers to {trust: all};",
        "let lowest = offers.map(|offer| offer.price).min();",
        "let dead {read: all} = declassify lowest to {read: all};",
        "let twice = declassify (endorse lowest to {trust: all}) to {read: all};",
        "for offer in offers { declassify offer.price to {read: all}; }",
        "output lowest to all;",
    ]));
}

#[test]
fn any_use_of_any_part_is_enough() {
    let shown = warned(&[
        "let offers = endorse offers to {trust: all};",
        "let open = |value| declassify value to {read: all};",
        "open(n);",
        "output part to all = open((offers[0].price, n)).0;",
        "if (declassify offers[1].price > 5 to {read: all}) { abort Alice; }",
        "let reader = declassify offers.min_by(|offer| offer.price).map(|best| best.sender) to {read: all};",
        "output n to reader;",
    ]);
    assert_eq!(shown, "");
}

#[test]
fn arithmetic_that_a_bid_can_make_wrap() {
    insta::assert_snapshot!(warned(&[
        "output fees to all = offers.map(|offer| offer.price * 3 + 1);",
        "let mut total: u32 = 0;",
        "for offer in offers { total += offer.price; }",
        "output total to all;",
        "let lowest = offers.map(|offer| offer.price).min().or(0);",
        "output paid to all = (declassify lowest to {read: all}) + 50;",
    ]));
}

#[test]
fn widening_saturating_and_capping_prevent_that() {
    let shown = warned(&[
        "output wide to all = offers.map(|offer| offer.price as u64 * 3 + 1);",
        "output saturated to all = offers.map(|offer| offer.price *| 3);",
        "output capped to all = offers.map(|offer| min(offer.price, 1000) * 3);",
        "let mut total: u64 = 0;",
        "for offer in offers { total += offer.price; }",
        "output total to all; output next to all = n as u9 + 1;",
    ]);
    assert_eq!(shown, "");
}

#[test]
fn the_examples_have_no_warnings() {
    for folder in ["", "business", "viaduct"] {
        for entry in std::fs::read_dir(examples_folder().join(folder)).unwrap() {
            let path = entry.unwrap().path();
            if path.extension().is_some_and(|extension| extension == "bh") {
                let text = std::fs::read_to_string(path).unwrap();
                if !text.contains("\nimport ") {
                    assert_eq!(rendered(&text, &warnings_of(&text)), "");
                }
            }
        }
    }
}
