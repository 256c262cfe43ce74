//! Which auctions go to which stream, and to which of its batches.

/// What an auction weighs before it has any bid, in lines.
const AUCTION_WEIGHT: usize = 2;
/// A line weighs one for each of these that the program may need for it.
pub const BYTES_A_WEIGHT: u64 = 1 << 10;
/// An auction is crowded if it weighs so many times the mean. An ordinary market's largest weighs about 20.
const CROWDED_FACTOR: usize = 64;

/// The places of a batch's auctions among the shard's, rising.
type Batch = Vec<usize>;

pub fn batch_weight(batch_bytes: u64) -> usize {
    (batch_bytes / BYTES_A_WEIGHT).clamp(1, u32::MAX.into()) as usize
}

/// Of an auction with so many lines. One that fills a batch weighs no more than that, since it
/// cannot be split.
pub fn weight(lines: usize, batch_weight: usize, bytes_a_bid: impl Fn(u64) -> u64) -> usize {
    let lines = (AUCTION_WEIGHT + lines) as u64;
    let weight_a_line = (bytes_a_bid(lines) / BYTES_A_WEIGHT).max(1);
    lines.saturating_mul(weight_a_line).min(batch_weight as u64) as usize
}

/// For each stream, its batches. The last stream has the [`crowded`] auctions, if there are any. The
/// others have runs of about equal weight.
pub fn plan(weights: &[usize], streams: usize, batch_weight: usize) -> Vec<Vec<Batch>> {
    // The pool prepares only for the first streams then, one for each auction.
    if weights.len() <= streams {
        let mut plan = Vec::from_iter((0..weights.len()).map(|place| vec![vec![place]]));
        plan.resize(streams, Vec::new());
        return plan;
    }
    let crowded = crowded(weights, streams, batch_weight);
    let streams = streams - usize::from(!crowded.is_empty());
    let others = (0..weights.len()).filter(|place| !crowded.contains(place));
    let total: usize = others.clone().map(|place| weights[place]).sum();
    let batches_a_stream = batches_a_stream(total, streams, batch_weight);
    let mut batches = vec![Batch::new(); streams * batches_a_stream];
    let mut before = 0;
    for place in others {
        // An auction goes to the batch in which its middle falls.
        let batch = (2 * before + weights[place]) * batches.len() / (2 * total);
        batches[batch].push(place);
        before += weights[place];
    }
    let filled = |batches: &[Batch]| {
        batches
            .iter()
            .filter(|it| !it.is_empty())
            .cloned()
            .collect()
    };
    let mut plan: Vec<_> = batches.chunks(batches_a_stream).map(filled).collect();
    if !crowded.is_empty() {
        plan.push(vec![crowded]);
    }
    plan
}

/// The auctions that are so much larger than the rest that they get a stream of their own.
///
/// All the lists of a batch go through the same stages. Beside many short lists, whose bits are dear, a
/// long one is taken down slowly, and its batch ends last. Alone it can afford wide steps.
pub fn crowded(weights: &[usize], streams: usize, batch_weight: usize) -> Batch {
    let total: usize = weights.iter().sum();
    let is_crowded = |&place: &usize| weights[place] * weights.len() > CROWDED_FACTOR * total;
    let crowded = Batch::from_iter((0..weights.len()).filter(is_crowded));
    let weight: usize = crowded.iter().map(|&place| weights[place]).sum();
    let fits_one_stream = crowded.len() == 1 || weight <= batch_weight.min(total / streams);
    // A further batch in each of the other streams would add all of its exchanges to the wait.
    let can_be_spared = streams > 1
        && batches_a_stream(total - weight, streams - 1, batch_weight)
            <= batches_a_stream(total, streams, batch_weight);
    if fits_one_stream && can_be_spared {
        crowded
    } else {
        Batch::new()
    }
}

fn batches_a_stream(weight: usize, streams: usize, batch_weight: usize) -> usize {
    weight.div_ceil(streams * batch_weight).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_WEIGHT: usize = 1 << 18;

    /// How many auctions each batch has. Every auction must be in one.
    fn sizes(weights: &[usize], streams: usize) -> Vec<Vec<usize>> {
        let plan = plan(weights, streams, BATCH_WEIGHT);
        let mut places = plan.concat().concat();
        places.sort_unstable();
        assert!(places.into_iter().eq(0..weights.len()));
        let sizes = |batches: &Vec<Batch>| batches.iter().map(Vec::len).collect();
        plan.iter().map(sizes).collect()
    }

    #[test]
    fn streams_are_balanced_and_batches_bounded() {
        assert_eq!(sizes(&[], 2), [[0; 0]; 2]);
        assert_eq!(sizes(&[6, 2, 2, 2], 2), [[1], [3]]);
        assert_eq!(sizes(&[BATCH_WEIGHT / 4; 16], 2), [[4, 4], [4, 4]]);
    }

    #[test]
    fn a_few_auctions_take_the_first_streams() {
        assert_eq!(sizes(&[9], 3), [vec![1], vec![], vec![]]);
        assert_eq!(sizes(&[1000, 1, 1], 4), [vec![1], vec![1], vec![1], vec![]]);
    }

    #[test]
    fn a_rule_whose_cost_grows_with_the_square_of_its_bids_gets_smaller_batches() {
        let linear = [weight(1000, BATCH_WEIGHT, |_| 500); 64];
        let quadratic = [weight(1000, BATCH_WEIGHT, |bids| 64 * bids); 64];
        assert_eq!(sizes(&linear, 1), [[64]]);
        assert_eq!(sizes(&quadratic, 1), [[4; 16]]);
    }

    #[test]
    fn crowded_auctions_have_the_last_stream_to_themselves() {
        let mut weights = [200; 3_001];
        weights[7] = 50_000;
        assert_eq!(sizes(&weights, 4), [[1_000], [1_000], [1_000], [1]]);
        weights[2_000] = 30_000;
        assert_eq!(plan(&weights, 4, BATCH_WEIGHT)[3], [[7, 2_000]]);
    }

    #[test]
    fn no_stream_is_set_aside_where_that_would_lengthen_the_wait() {
        let mut weights = [300; 3_000];
        weights[7] = 50_000;
        // Three streams would need two batches each.
        assert!(crowded(&weights, 4, BATCH_WEIGHT).is_empty());
        assert!(crowded(&weights, 1, BATCH_WEIGHT).is_empty());
        assert_eq!(crowded(&weights, 8, BATCH_WEIGHT), [7]);
        // These are more than one stream's share.
        weights[..4].fill(50_000);
        assert!(crowded(&weights, 8, BATCH_WEIGHT).is_empty());
    }
}
