//! Keeping every digit of a number, for callers whose numbers are binary64, as JavaScript's are.
//!
//! The API writes an integer beyond ±(2^53 - 1) as a string of its digits, as RFC 7493 advises, and
//! reads one in either form. That is done to whole answers, so no route can forget it.

use serde::Serialize;
use serde_json::{Value, json};

const SAFE_MAX: i128 = (1 << f64::MANTISSA_DIGITS) - 1;

/// The JSON Schema of an integer in this range, as the API writes it.
pub fn integer_schema(lowest: i128, highest: i128) -> Value {
    if -SAFE_MAX <= lowest && highest <= SAFE_MAX {
        return json!({"type": "integer", "minimum": lowest as i64, "maximum": highest as i64});
    }
    json!({
        "type": ["integer", "string"],
        "format": "decimal",
        "minimum": lowest.max(-SAFE_MAX) as i64,
        "maximum": highest.min(SAFE_MAX) as i64,
        "pattern": "^-?[0-9]+$",
        "x-minimum": lowest.to_string(),
        "x-maximum": highest.to_string(),
    })
}

/// For an event of a stream.
pub fn to_json(value: &impl Serialize) -> anyhow::Result<String> {
    let json = quote_large_integers(&serde_json::to_vec(value)?);
    Ok(String::from_utf8(json)?)
}

/// It works on the text, since a tree of 200,000 bids would take ten times the memory.
pub fn quote_large_integers(json: &[u8]) -> Vec<u8> {
    let mut quoted = Vec::with_capacity(json.len());
    let mut rest = json;
    while !rest.is_empty() {
        let (token, later) = rest.split_at(token_length(rest));
        let integer = str::from_utf8(token)
            .ok()
            .and_then(|it| it.parse::<i128>().ok());
        if integer.is_some_and(|integer| integer.abs() > SAFE_MAX) {
            quoted.push(b'"');
            quoted.extend(token);
            quoted.push(b'"');
        } else {
            quoted.extend(token);
        }
        rest = later;
    }
    quoted
}

/// Of the string or the number with which some JSON starts. Anything else goes byte by byte.
fn token_length(json: &[u8]) -> usize {
    if json[0] != b'"' {
        let is_of_number = |byte: &&u8| b"0123456789+-.eE".contains(byte);
        return json.iter().take_while(is_of_number).count().max(1);
    }
    let mut end = 1;
    while end < json.len() && json[end] != b'"' {
        end += if json[end] == b'\\' { 2 } else { 1 };
    }
    json.len().min(end + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_integers_that_javascript_would_round_become_strings() {
        let safe = SAFE_MAX as i64;
        let text = "\\\" 9007199254740993 \\";
        let answer = json!([safe, -safe, safe + 1, text, -safe - 1, {"é": u64::MAX}, 0.123_456_789_012_345_68]);
        let expected = json!([
            safe, -safe, "9007199254740992", text, "-9007199254740992",
            {"é": "18446744073709551615"}, 0.123_456_789_012_345_68
        ]);
        assert_eq!(to_json(&answer).unwrap(), expected.to_string());
    }
}
