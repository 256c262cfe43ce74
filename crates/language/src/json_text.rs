//! JSON as other programs write it, read so that it can mean only one thing.

use crate::spreadsheet;
use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value as Json};
use std::fmt;

/// Binary floating point holds every whole number below this.
const EXACT_MAX: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Refuses a key that an object has twice, since either value may be the one that was meant.
/// Gives `24.0` as `24`, and text as [a cell's](crate::table) would be.
///
/// # Errors
/// One that [`serde_json::Error::is_data`] tells of such a key, and any other of text that is not JSON.
pub fn parse(text: &[u8]) -> serde_json::Result<Json> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    serde_json::from_slice(text).map(|Plain(json)| json)
}

/// For text that need not be JSON. Fails if it is, and has a key twice.
pub fn check_keys(text: &str) -> serde_json::Result<()> {
    if text.trim_start().starts_with(['{', '['])
        && let Err(error) = parse(text.as_bytes())
        && error.is_data()
    {
        return Err(error);
    }
    Ok(())
}

struct Plain(Json);

impl<'de> Deserialize<'de> for Plain {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(PlainVisitor).map(Self)
    }
}

struct PlainVisitor;

impl<'de> Visitor<'de> for PlainVisitor {
    type Value = Json;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Json, E> {
        Ok(Json::Null)
    }

    fn visit_bool<E>(self, flag: bool) -> Result<Json, E> {
        Ok(flag.into())
    }

    fn visit_i64<E>(self, number: i64) -> Result<Json, E> {
        Ok(number.into())
    }

    fn visit_u64<E>(self, number: u64) -> Result<Json, E> {
        Ok(number.into())
    }

    fn visit_f64<E>(self, number: f64) -> Result<Json, E> {
        if number.fract() == 0.0 && number.abs() < EXACT_MAX {
            return Ok((number as i64).into());
        }
        Ok(number.into())
    }

    fn visit_str<E>(self, text: &str) -> Result<Json, E> {
        let restored = spreadsheet::restore_text(text);
        Ok(restored.unwrap_or_else(|| text.into()).into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut from: A) -> Result<Json, A::Error> {
        let mut items = Vec::new();
        while let Some(Plain(item)) = from.next_element()? {
            items.push(item);
        }
        Ok(items.into())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut from: A) -> Result<Json, A::Error> {
        let mut object = Map::new();
        while let Some(key) = from.next_key::<String>()? {
            if object.contains_key(&key) {
                return Err(A::Error::custom(format!("`{key:.64}` is given twice")));
            }
            let Plain(value) = from.next_value()?;
            object.insert(key, value);
        }
        Ok(object.into())
    }
}
