//! A thousand seeds from `BULKHEAD_FIRST_SEED` on, in parts that run side by side. Only `make long` runs them.

use super::*;

const FIRST_SEED_BY_DEFAULT: u64 = 1_000;
const SEEDS_IN_A_PART: u64 = 25;

/// A seed picks its own mix, so that any part can run it again.
fn mix_of(seed: u64) -> Mix {
    let mixes = [
        ALL_ON_WHOLE_LINKS,
        ALL_AMONG_FAULTS,
        ALL_AT_THE_QUOTA,
        ALL_AMONG_FAULTS,
    ];
    mixes[(seed % mixes.len() as u64) as usize]
}

fn check_part(name: &str) {
    let first = env::var("BULKHEAD_FIRST_SEED");
    let first = first.map_or(FIRST_SEED_BY_DEFAULT, |it| it.parse().unwrap());
    let part: u64 = name.trim_start_matches("part_").parse().unwrap();
    let first = first + part * SEEDS_IN_A_PART;
    check_each(mix_of, first..=first + SEEDS_IN_A_PART - 1);
}

macro_rules! parts {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            check_part(stringify!($name));
        }
    )*};
}

parts! {
    part_00 part_01 part_02 part_03 part_04 part_05 part_06 part_07 part_08 part_09
    part_10 part_11 part_12 part_13 part_14 part_15 part_16 part_17 part_18 part_19
    part_20 part_21 part_22 part_23 part_24 part_25 part_26 part_27 part_28 part_29
    part_30 part_31 part_32 part_33 part_34 part_35 part_36 part_37 part_38 part_39
}
