//! What an author is told. Errors of labels are the compiler's.

use crate::play::{rendered, with_body};
use bulkhead_language::lower;

macro_rules! refused {
    ($($name:ident: $text:expr;)*) => {$(
        #[test]
        fn $name() {
            let text: String = $text.into();
            insta::assert_snapshot!(rendered(&text, &lower(&text).unwrap_err()));
        }
    )*};
}

fn lines(lines: &[&str]) -> String {
    let offers = "input offers: [{ price: u32 }] from Carrier {read: sender, trust: sender};";
    with_body(
        "n: u8, who: Carrier",
        &[&[offers], lines].concat().join("\n"),
    )
}

refused! {
    syntax_errors_are_reported_together: lines(&[
        "let a = (1 + ;",
        "let b = 1",
        "let c = 1 < n < 3;",
        "while n > 0 { n -= 1; }",
        "let d = 99999999999999999999;",
        "input e: u8? from Alice;",
        "let f = declassify n to {read: all, read: all};",
    ]);
    an_unclosed_block: "committee 4 tolerating 1;\nprogram test() {\n    if true {\n}\n";
    an_empty_file: "";
    a_committee_that_cannot_be: "committee 7 tolerating 3;\nprogram test() {}";
    a_name_defined_twice: "committee 4 tolerating 1;\nfamily Carrier;\ntype Carrier = u8;\nprogram test() {}";
    unknown_names: lines(&[
        "let a = ofers;",
        "let b = offers.fliter(|offer| true);",
        "let c = offers.map(|offer| offer.cost);",
        "let d: u99 = 1;",
        "let e = a.count() + b.count() + d;",
    ]);
    slots_are_hidden: lines(&["_slots(offers);", "offers._keyed(|offer| 1);"]);
    numbers_that_do_not_fit: lines(&[
        "let a: u8 = 256;",
        "let b: u8 = offers[0].price;",
        "let c = n + (1 as i8);",
        "let d = offers.map(|offer| offer.price).min() + 1;",
        "let e = [1, 2][2];",
    ]);
    misused_calls: lines(&[
        "n.sort();",
        "offers.map();",
        "offers.map(|a, b| a);",
        "offers.filter(|offer| offer.price);",
        "let f = if n > 0 { min } else { max };",
    ]);
    an_error_in_a_function_shows_its_call: "fn double(x) { x * 2 }\n".to_string() + &lines(&["double(n);", "double(who);"]);
    misused_assignments: lines(&[
        "n = 1;",
        "let mut total = 0;",
        "offers.map(|offer| { total += offer.price; });",
        "total = true;",
    ]);
    misdeclared_inputs: lines(&[
        "input a: u8 from Alice {read: Alice, trust: Alice};",
        "input b: u8? from Carrier {read: sender, trust: sender};",
        "input c: [[u8]] from Carrier {read: sender, trust: sender};",
        "input d: [u8] from n {read: sender, trust: sender};",
        "input e: [u8] from Carrier {read: sender};",
        "if n > 0 { input f: u8? from who {read: who, trust: who}; }",
    ]);
    misplaced_outputs: lines(&[
        "output a to Carrier = 1;",
        "output b to each = offers;",
        "for offer in offers { output c to all = 1; }",
        "output d to all = None;",
        "output n to all; output n to who;",
        "state per n; state e: u8 = n;",
    ]);
    labels_that_name_nobody: lines(&[
        "let a {read: sender} = n;",
        "let b {read: n} = n;",
        "let c {read: 5 operators} = n;",
    ]);
}
