//! Golden vectors: a test that the bytes which a crate sends, stores, hashes or signs are still the
//! pinned ones.
//!
//! Each crate has one test that fills a [`Vectors`], and one file `golden.txt`, with two kinds of
//! line:
//!
//! - `name = bytes` is a vector. Long bytes are given by their length and hash.
//! - `Type: a b c` is the order of a type's fields or variants. Swapping two fields of the same
//!   type changes what the bytes mean, and only this line shows it.
//!
//! A name in either kind of line may change without failing the test, since no name is ever
//! encoded.

mod sampler;

use crate::{Digest, Statement, codec};
use sampler::Plan;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::{BTreeSet, VecDeque},
    env, fs,
    path::Path,
};

const HEADING: &str =
    "# Golden vectors. Changed bytes or a changed order need a new FORMAT: see CONTRIBUTING.md.";
const HEX_BYTES_MAX: usize = 40;

/// The genesis under which statements are pinned.
pub const GENESIS: Digest = Digest([0x6e; 32]);

/// A value whose fields all differ, and which is the same in every run.
pub fn sample<T: DeserializeOwned>() -> T {
    sampler::sample(&Plan::new()).0
}

#[derive(Default)]
pub struct Vectors {
    vectors: Vec<String>,
    orders: Vec<String>,
}

impl Vectors {
    /// Pins samples of a type, enough to show every variant of every enum within it.
    pub fn encodings<T: Serialize + DeserializeOwned>(&mut self, name: &str) {
        let mut plans = VecDeque::from([(name.to_owned(), Plan::new())]);
        let mut known_enums = BTreeSet::new();
        while let Some((label, plan)) = plans.pop_front() {
            let (value, trace) = sampler::sample::<T>(&plan);
            let bytes = codec::encode(&value);
            let decoded: T = codec::decode(&bytes).expect("a sample decodes");
            assert_eq!(
                codec::encode(&decoded),
                bytes,
                "{label} is not read as it is written"
            );
            self.bytes(&label, &bytes);

            for order in trace.orders {
                if !self.orders.contains(&order) {
                    self.orders.push(order);
                }
            }
            // An enum that is met for the first time took its first variant. Come back for each of
            // the others.
            let mut path = Plan::new();
            for choice in trace.choices {
                if known_enums.insert(choice.full_name) {
                    for (index, variant) in choice.variants.iter().enumerate().skip(1) {
                        let label = format!("{name}, {}::{variant}", choice.name);
                        plans.push_back((label, [&path[..], &[index]].concat()));
                    }
                }
                path.push(choice.taken);
            }
        }
    }

    /// Pins a statement's encodings, and the digest that is signed, which covers its domain.
    pub fn statement<T: Statement + DeserializeOwned>(&mut self) {
        self.encodings::<T>(T::DOMAIN);
        self.digest(
            &format!("{}, as signed", T::DOMAIN),
            sample::<T>().digest(&GENESIS),
        );
    }

    pub fn digest(&mut self, name: &str, digest: Digest) {
        self.bytes(name, &digest.0);
    }

    pub fn value<T: Serialize + ?Sized>(&mut self, name: &str, value: &T) {
        self.bytes(name, &codec::encode(value));
    }

    pub fn bytes(&mut self, name: &str, bytes: &[u8]) {
        let shown = if bytes.len() <= HEX_BYTES_MAX {
            hex::encode(bytes)
        } else {
            format!(
                "{} bytes, BLAKE3 {}",
                bytes.len(),
                hex::encode(&Digest::of_bytes(bytes).0[..16])
            )
        };
        self.vectors.push(format!("{name} = {shown}"));
    }

    /// Compares with `golden.txt` in the crate's folder, or writes that file if `PIN_GOLDEN` is
    /// set.
    pub fn check(self, crate_folder: &str) {
        let path = Path::new(crate_folder).join("golden.txt");
        let lines = [vec![HEADING.to_owned()], self.vectors, self.orders].concat();
        // Pinning saves editing the file by hand. It is off because the test then passes whatever
        // has changed. Turn it on, by `make golden`, after a change that is meant to alter a
        // format. There is nothing to measure, and no journal entry is about it.
        if env::var_os("PIN_GOLDEN").is_some() {
            fs::write(&path, lines.join("\n") + "\n").expect("golden.txt can be written");
            return;
        }
        let pinned = fs::read_to_string(&path).expect("the crate has a golden.txt");
        let advice =
            "If that is meant, run `make golden` and read the difference: see CONTRIBUTING.md.";
        for (old, new) in pinned.lines().zip(&lines) {
            assert!(
                is_same_but_for_names(old, new),
                "a vector changed.\npinned: {old}\n   now: {new}\n{advice}"
            );
        }
        assert_eq!(
            pinned.lines().count(),
            lines.len(),
            "the number of vectors changed. {advice}"
        );
    }
}

fn is_same_but_for_names(old: &str, new: &str) -> bool {
    if let (Some((_, old)), Some((_, new))) = (old.split_once(" = "), new.split_once(" = ")) {
        return old == new;
    }
    let (Some((_, old)), Some((_, new))) = (old.split_once(": "), new.split_once(": ")) else {
        return false;
    };
    let old: Vec<_> = old.split(' ').collect();
    let new: Vec<_> = new.split(' ').collect();
    let has_moved = |(index, name): (usize, &&str)| old.contains(name) && old[index] != *name;
    old.len() == new.len() && !new.iter().enumerate().any(has_moved)
}

#[cfg(test)]
mod tests;
