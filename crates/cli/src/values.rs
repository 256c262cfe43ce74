//! Reading the values of flags.

use bulkhead_primitives::Committee;
use std::time::Duration;

pub fn seconds(text: &str) -> Result<Duration, String> {
    const YEAR: f64 = 365.0 * 24.0 * 3600.0;
    match text.parse() {
        Ok(seconds) if (0.001..=YEAR).contains(&seconds) => Ok(Duration::from_secs_f64(seconds)),
        _ => Err("expected a positive number of seconds".into()),
    }
}

pub fn committee(text: &str) -> Result<Committee, &'static str> {
    text.parse()
        .ok()
        .and_then(Committee::of_size)
        .ok_or("a cluster has 4 or 7 operators")
}

pub fn share(text: &str) -> Result<f64, &'static str> {
    match text.parse() {
        Ok(share) if (0.0..=1.0).contains(&share) => Ok(share),
        _ => Err("expected a number from 0 to 1"),
    }
}

/// An amount of memory or disk in bytes, from text such as `512MiB` or `8GiB`. A bare number is in MiB.
pub fn size(text: &str) -> Result<u64, &'static str> {
    let digits_end = text.find(|it: char| !it.is_ascii_digit());
    let (digits, unit) = text.split_at(digits_end.unwrap_or(text.len()));
    let unit_bytes: u64 = match unit.trim_start() {
        "" | "M" | "MiB" => 1 << 20,
        "G" | "GiB" => 1 << 30,
        "T" | "TiB" => 1 << 40,
        _ => return Err("expected a whole number of MiB, GiB or TiB, as in 512MiB"),
    };
    if let Ok(count) = digits.parse()
        && let Some(bytes) = unit_bytes.checked_mul(count)
        && bytes > 0
    {
        return Ok(bytes);
    }
    Err("expected a size above zero, as in 512MiB")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_take_units() {
        assert_eq!(
            ["640", "640MiB", "2 GiB"].map(size),
            [Ok(640 << 20), Ok(640 << 20), Ok(2 << 30)]
        );
        for wrong in ["", "0", "MiB", "640B", "1.5GiB", "-1", "99999999999TiB"] {
            assert!(size(wrong).is_err(), "{wrong}");
        }
    }
}
