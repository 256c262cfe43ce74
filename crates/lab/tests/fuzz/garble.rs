//! Changes one thing in a value of any type, and leaves it a value of that type.

use bulkhead_host::Rng;
use bulkhead_simulator::damage::{awkward_number, damaged};
use rand::{RngExt, seq::IteratorRandom};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value as Json;

const TRIES: usize = 6;

/// `None` if no try gave a value of the type.
pub fn garbled<T: Serialize + DeserializeOwned>(value: &T, random: &mut Rng) -> Option<T> {
    let original = serde_json::to_value(value).ok()?;
    (0..TRIES).find_map(|_| {
        let mut json = original.clone();
        garble(&mut json, random)?;
        serde_json::from_value(json).ok()
    })
}

fn garble(json: &mut Json, random: &mut Rng) -> Option<()> {
    match json {
        Json::Null => *json = awkward_number(0, random).into(),
        Json::Bool(flag) => *flag ^= true,
        Json::Number(number) => *json = awkward_number(number.as_u64()?, random).into(),
        // Most strings are hashes and signatures in hex.
        Json::String(text) if random.random() => *text = text.chars().rev().collect(),
        Json::String(text) => *text = String::from_utf8_lossy(&damaged(text.as_bytes(), random)).into(),
        Json::Object(fields) => garble(fields.values_mut().choose(random)?, random)?,
        Json::Array(items) => {
            let place = (0..items.len()).choose(random)?;
            match random.random_range(0..12) {
                0 => items.clear(),
                1 => items.truncate(place),
                2 => drop(items.remove(place)),
                3 => items.extend(vec![items[place].clone(); random.random_range(1..10)]),
                4 => items.reverse(),
                _ => garble(&mut items[place], random)?,
            }
        }
    }
    Some(())
}
