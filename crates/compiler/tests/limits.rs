//! Programs that are written to make the checker hang. Each must be answered, one way or the other.

use bulkhead_compiler::{Options, Split, compile};
use bulkhead_language::Source;

fn outcome(parties: usize, body: &str) -> Result<(), String> {
    let roles: String = (0..parties)
        .map(|party| format!("party P{party};"))
        .collect();
    let source =
        format!("committee 7 tolerating 2; family Carrier; {roles} program big() {{ {body} }}");
    compile(&source, Options::default())
        .map(drop)
        .map_err(|errors| errors[0].code.clone())
}

fn joined(count: usize, by: &str, each: impl Fn(usize) -> String) -> String {
    (0..count).map(each).collect::<Vec<_>>().join(by)
}

#[test]
fn a_written_label_with_a_million_coalitions_is_refused() {
    let readers = joined(20, " & ", |pair| {
        format!("(P{} | P{})", 2 * pair, 2 * pair + 1)
    });
    assert_eq!(
        outcome(40, &format!("let x: u8 {{read: {readers}}} = 1;")),
        Err("label-too-long".into())
    );
}

#[test]
fn an_inferred_label_that_is_too_long_turns_stricter() {
    let values = joined(20, "", |pair| {
        format!(
            "let x{pair}: u8 {{read: P{} | P{}}} = 1;",
            2 * pair,
            2 * pair + 1
        )
    });
    let total = format!(
        "{values} let total = {};",
        joined(20, " + ", |pair| format!("x{pair}"))
    );
    assert_eq!(
        outcome(40, &format!("{total} output total to P0;")),
        Err("leak".into())
    );
    assert_eq!(
        outcome(
            40,
            &format!("{total} output total to P0 = declassify total to {{read: P0}};")
        ),
        Ok(())
    );
}

#[test]
fn long_labels_on_many_values_run_out_of_effort() {
    let readers = joined(60, " | ", |party| format!("P{party}"));
    assert_eq!(
        outcome(
            60,
            &format!("let x: [u8; 1000] {{read: {readers}}} = [1; 1000];")
        ),
        Err("too-large".into())
    );
}

#[test]
fn a_secret_is_followed_through_a_hundred_turns_of_a_loop() {
    let body = "input bids: [u8] from Carrier {read: sender, trust: sender};
        let mut shifted = [0 as u8; 100];
        for bid in endorse bids to {trust: all} {
            shifted = indices(100).map(|place| if place == 99 { bid.value } else { shifted[place + 1] });
        }
        output first to all = shifted[0];";
    assert_eq!(outcome(0, body), Err("leak".into()));
}

#[test]
fn a_sort_of_thousands_of_fields_by_thousands_of_keys_is_refused() {
    let body = "input bids: [([u8; 1000], [u8; 100])] from Carrier {read: all, trust: sender};
        output first to all {trust: nobody} = bids.sort_by(|bid| bid.value).map(|bid| bid.value);";
    assert_eq!(outcome(0, body), Err("too-large".into()));
}

#[test]
fn a_long_computation_is_not_copied_to_every_recipient() {
    let body = "input bid: u32? from P0 {read: P0, trust: P0};
        let mut x = endorse bid.or(0) to {trust: all};
        for _ in indices(50) { for _ in indices(50) { x = x * x + 3; } }";
    let outputs = joined(60, "", |output| {
        format!("output t{output} to P0 = x + {output};")
    });
    let source =
        format!("committee 7 tolerating 2; party P0; program big() {{ {body} {outputs} }}");
    assert!(
        compile(&source, Options::default())
            .expect("it is safe")
            .program
            .variables
            .len()
            < 10_000
    );
}

#[test]
fn a_secret_that_there_is_no_time_to_follow_is_listed_in_every_release() {
    let fields = joined(64, ", ", |field| format!("f{field}: u8"));
    let sum = joined(64, " + ", |field| format!("bid.f{field}"));
    let text = format!(
        "committee 7 tolerating 2; party P0; program big() {{
            input bid: {{ {fields} }}? from P0 {{read: P0, trust: P0}};
            let bid = (endorse bid to {{trust: all}}).or_zero();
            let mut x = {sum};
            for _ in indices(100) {{ for _ in indices(100) {{ x = x * x + 3; }} }}
            output x to P0;
            output first to P0 = bid.f0;
        }}"
    );
    let split = Split::of(&text, Options::default()).expect("it is safe");
    let releases = split
        .explain(Source {
            path: "big.bh",
            text: &text,
        })
        .releases;
    assert_eq!(releases[0].depends_on.len(), 64);
    assert!(
        releases[1].depends_on.contains(&"bid.f63".to_owned()),
        "the program is too small to use up the steps"
    );
}
