//! Whether a higher version is a later amendment, or an older bid under a higher range.
//!
//! Only the folder that has signed a sheet learns whether it was contested. Another that answers its repeat must tell
//! from the sheets alone. So a process's first version in a slot says which earlier ones it knew of.

use bulkhead_protocol::versions::RANGE;

const KINDS: u64 = 31;
/// The next few versions say the same, in case the first reaches no operator.
const STRIDE: u64 = 16;

/// How many versions of its range a process skips, if it knows of these earlier ones. It has their number, and a
/// checksum of the highest.
pub(super) fn skipped(earlier: impl Iterator<Item = u64> + Clone) -> u64 {
    let count = (earlier.clone().count() as u64).min(KINDS);
    (count * KINDS + earlier.max().unwrap_or(0) % KINDS) * STRIDE
}

/// Whether a process has signed above this version without knowing of it. `all` are the slot's versions, rising.
pub(crate) fn is_outranked_unawares(version: u64, all: &[u64]) -> bool {
    let mut earlier = 0;
    for of_range in all.chunk_by(|one, other| one | RANGE == other | RANGE) {
        let first = of_range[0];
        let has_known_all =
            (first & RANGE) / STRIDE * STRIDE == skipped(all[..earlier].iter().copied());
        if first > version && !has_known_all {
            return true;
        }
        earlier += of_range.len();
    }
    false
}
