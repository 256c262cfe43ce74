//! Keeping every digit of a number, for callers whose numbers are binary64, as JavaScript's are.
//!
//! The API writes an integer beyond ±(2^53 - 1) as a string of its digits, as RFC 7493 advises, and
//! reads one in either form. That is done to whole answers, so no route can forget it.

use axum::{
    body::{Body, to_bytes},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Deserializer, Serialize, de::Error};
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

/// For an event of a stream, which [`keep`] does not see.
pub fn to_json(value: &impl Serialize) -> anyhow::Result<String> {
    let json = quote_large_integers(&serde_json::to_vec(value)?);
    Ok(String::from_utf8(json)?)
}

/// For every answer.
pub async fn keep(response: Response) -> Response {
    let kind = response.headers().get(header::CONTENT_TYPE);
    // A proof is passed on byte for byte.
    let is_file = response.headers().contains_key(header::CONTENT_DISPOSITION);
    if is_file || kind.is_none_or(|kind| kind != "application/json") {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let Ok(json) = to_bytes(body, usize::MAX).await else {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    };
    head.headers.remove(header::CONTENT_LENGTH);
    Response::from_parts(head, Body::from(quote_large_integers(&json)))
}

/// It works on the text, since a tree of 200,000 bids would take ten times the memory.
fn quote_large_integers(json: &[u8]) -> Vec<u8> {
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

/// For `deserialize_with`.
pub fn number_or_string<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    let number = match Value::deserialize(from)? {
        Value::String(digits) => digits.parse().ok(),
        other => other.as_u64(),
    };
    number.ok_or_else(|| D::Error::custom(format!("expected a whole number up to {}", u64::MAX)))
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
