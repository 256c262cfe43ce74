use crate::{Rows, Shares};
use bulkhead_primitives::{AuctionId, Party};

/// Which window's carry pads are meant.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Carry {
    /// The pad under which the previous window left its secrets.
    Read,
    /// The pad under which this window leaves them for the next.
    Write,
}

/// All that a computation needs of the other operators. There is one value for each stream of batches.
///
/// Every operator must make the same calls of `and`, `open` and `random`, with the same lengths and in the
/// same order, because a call's place in the stream picks its masks. Nothing here fails: a call waits until
/// enough operators have answered. Drop a call's future only together with the whole value.
pub trait Joint: Send {
    /// One whole layer of ANDs, in one exchange. The lengths are equal, and the product reuses `x`'s memory.
    fn and(&mut self, x: Shares, y: &Shares) -> impl Future<Output = Shares> + Send;

    /// Reveals these bits to every operator, in one exchange. Unused lanes are revealed too: clear them.
    fn open(&mut self, x: &Shares) -> impl Future<Output = Vec<u64>> + Send;

    /// Fresh random bits that nobody knows.
    fn random(&mut self, words: usize) -> Shares;

    /// Appends shares of the first `bytes` of the pad that only `recipient` holds for this auction.
    /// A pad always starts at its beginning, so it must mask one string only.
    fn output_pad(&mut self, recipient: Party, auction: AuctionId, bytes: usize, to: &mut Rows);

    /// Appends shares of the first `bytes` of a pad that nobody holds. All of a window's shards draw on one
    /// series of them, by `number`.
    /// A pad always starts at its beginning, so it must mask one string only.
    fn carry_pad(&mut self, which: Carry, number: u64, bytes: usize, to: &mut Rows);
}
