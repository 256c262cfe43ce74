//! No sum wraps around in a width that the compiler chose.

use crate::quantities::{gives, value_of};
use serde_json::json;

/// `n` is a `u8` of 3, and `far` a `u16` of 412 miles.
#[track_caller]
fn is(expression: &str, expected: &str) {
    let body = format!("let one = n / 3; let top = n + 252; let rows = 0..n; {expression}");
    let found = value_of(&body).to_string();
    assert_eq!(found.trim_matches('"'), expected, "{expression}");
}

#[test]
fn sums_and_differences_of_quotients_and_products_are_exact() {
    is("60.00 / one + 40.00 / one", "100.00");
    is("1.00 / one + 1.00 / (one + one)", "1.50");
    is("1.00 / one +| 1.00 / one", "2.00");
    is("1.00 / one + 1", "2.00");
    is("40.00 / one - 60.00 / one", "-20.00");
    is("40.00 / one -| 60.00 / one", "0.00");
    is("top * 1.5 + top * 1.5", "765.0");
    is("top * 2 tons + top * 2 tons", "1020");
    is("top + 200.5", "455.5");
    is("(if yes { top } else { 0.5 }) + 200", "455.0");
    is("top + top as u8.1 + top", "534.6");
    is("max(1.00 / one, 1.00 / n) + 1.00", "2.00");
    is("distance(1.00 / one, 0.00) + 1.00", "2.00");
    is("(1.00 / one) / 1 + (1.00 / one) % 1.10", "2.00");
    is("(1.00 / one) * 1 ton + 1 ton", "2.00");
    is("-(-1.28 / one)", "1.28");
}

#[test]
fn so_are_those_whose_units_cancel() {
    is("1000 tons / (one * 1 ton) + 1000", "2000");
    is("1000 tons / (one * 1 ton) + top", "1255");
    is("rows.min_by(|row| descending(9 tons / (row * 1 ton)))", "1");
    is("rows.sum_by(|_| 1000 tons / (one * 1 ton))", "3000");
    is("rows.sum_by(|_| top * 1 ton * 2 per ton)", "1530");
}

#[test]
fn so_are_their_totals() {
    is("rows.sum_by(|_| 1.00 / one)", "3.00");
    is(
        "rows.sum_by(|_| (if yes { 1.5 } else { 2 }) * 100 dollars)",
        "450.0",
    );
    is("[1.00 / one, 1.00 / one].sum()", "2.00");
    is("rows.running_totals(|_| 1.00 / one)[2].1", "3.00");
    is(
        "rows.with_totals_before(|row| row, |_| 1.00 / one)[2].1",
        "2.00",
    );
    is("rows.totals_by_key(|_| n, |_| 1.00 / one)[0].1", "3.00");
    is("rows.fold(0.00, |total, _| total + 1.00 / one)", "3.00");
    is("rows.map(|_| 1.00 / one).min().or_zero() + 1", "2.00");
}

#[test]
fn so_is_what_a_variable_gathers() {
    for start in ["0", "0.00", "0.00 / one"] {
        for rows in ["rows", "[1, 2, 3]"] {
            for step in ["t += 1.00 / one", "t = t +| 1.00 / one"] {
                let body = format!("let mut t = {start}; for _ in {rows} {{ {step}; }} t");
                is(&body, "3.00");
            }
        }
    }
    is(
        "let mut t = 1.00 / one; for _ in rows { t -= 1.00 / one; } t",
        "-2.00",
    );
    is(
        "let mut t = { a: 0.00 }; for _ in rows { t = { a: t.a + 1.00 / one }; } t.a",
        "3.00",
    );
}

#[test]
fn a_width_that_the_author_wrote_stays() {
    gives(
        "price + n * 1.50 dollars",
        json!("2405.00"),
        "u32.2 dollars",
    );
    gives("let a: u8.2 = 2.00 / (n / 3); a + a", json!("1.44"), "u8.2");
    gives("(2.00 / (n / 3)) as u8.2 + 2", json!("1.44"), "u8.2");
    gives("price / 2 + price / 2", json!("2400.50"), "u32.2 dollars");
    gives(
        "let sum: u16.2 = 60.00 / n + 30.00 / n; sum",
        json!("30.00"),
        "u16.2",
    );
    gives("let it: u16 = 1000 miles / far; it", json!(2), "u16");
}

#[test]
fn saturation_stops_at_zero_unless_the_author_wrote_a_sign() {
    is("(top * 1.5 - 50) -| 400", "0.0");
    is("(top * 1.5 - 50) * 2 / one + 1 -| 700", "0.0");
    is("100 -| (top * 1.5 - 50)", "0.0");
    is("(top * 1.5 - 50) -| 32", "300.5");
    is("(cold * n - 50) -| 400", "-457.5");
}

#[test]
fn a_difference_of_64_bits_has_a_sign_too() {
    let gathered = "let mut t = 0.00; for _ in rows { t += 60.00 / n; }";
    is(&format!("{gathered} t - 100.00"), "-40.00");
    is(
        &format!("{gathered} for _ in rows {{ t -= 30.00; }} t"),
        "-30.00",
    );
    is(
        "rows.sum_by(|_| price * far) - rows.sum_by(|_| price * (far + 1 mile))",
        "-7201.50",
    );
}
