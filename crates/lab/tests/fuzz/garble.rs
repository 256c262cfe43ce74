//! Changes one thing in a value of any type, and leaves it a value of that type.

use bulkhead_host::Rng;
use bulkhead_simulator::damage::{awkward_number, damaged};
use rand::{RngExt, distr::weighted::WeightedIndex, seq::IteratorRandom};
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

/// How many kinds of thing can be changed in it. Items of one list count once, or bytes would
/// outweigh all else.
fn parts(json: &Json) -> usize {
    match json {
        Json::Object(fields) => fields.values().map(parts).sum::<usize>().max(1),
        Json::Array(items) => 1 + items.iter().map(parts).max().unwrap_or(0),
        _ => 1,
    }
}

/// By its parts, so that a deep field is changed as often as a shallow one.
fn choose<'a>(
    values: impl Iterator<Item = &'a mut Json>,
    random: &mut Rng,
) -> Option<&'a mut Json> {
    let mut values: Vec<_> = values.collect();
    let weights = WeightedIndex::new(values.iter().map(|value| parts(value))).ok()?;
    Some(values.swap_remove(random.sample(weights)))
}

fn garble(json: &mut Json, random: &mut Rng) -> Option<()> {
    match json {
        Json::Null => *json = awkward_number(0, random).into(),
        Json::Bool(flag) => *flag ^= true,
        Json::Number(number) => *json = awkward_number(number.as_u64()?, random).into(),
        // Most strings are hashes and signatures in hex.
        Json::String(text) if random.random() => *text = text.chars().rev().collect(),
        Json::String(text) => {
            *text = String::from_utf8_lossy(&damaged(text.as_bytes(), random)).into()
        }
        Json::Object(fields) => garble(choose(fields.values_mut(), random)?, random)?,
        Json::Array(items) => {
            let place = (0..items.len()).choose(random)?;
            match random.random_range(0..8 + 4 * parts(&items[place])) {
                0 => items.clear(),
                1 => items.truncate(place),
                2 => drop(items.remove(place)),
                3 => items.extend(vec![items[place].clone(); random.random_range(1..10)]),
                4 => items.reverse(),
                _ => garble(choose(items.iter_mut(), random)?, random)?,
            }
        }
    }
    Some(())
}
