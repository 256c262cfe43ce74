//! What a circuit asks of the other operators.

use crate::{Shares, Template};
use bulkhead_primitives::{AuctionId, Digest, Party};

/// Which window's carry pads are meant.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WhichCarry {
    /// The pad under which the previous window left its secrets.
    Read,
    /// The pad under which this window leaves them for the next.
    Write,
}

/// Many gates of one template, a lane for each.
#[derive(Clone)]
pub struct Gates {
    pub template: Template,
    /// As many as the template takes, all of one length.
    pub inputs: Vec<Shares>,
}

impl Gates {
    pub fn words(&self) -> usize {
        self.inputs[0].words()
    }

    pub fn groups(&self) -> usize {
        self.inputs[0].groups()
    }
}

/// All that is done in one exchange.
#[derive(Clone, Default)]
pub struct Layer {
    pub gates: Vec<Gates>,
    /// Bits to reveal to every operator. Unused lanes are revealed too: clear them.
    pub reveal: Shares,
}

/// What came of a [`Layer`].
pub struct Outcome {
    /// For each of its [`Gates`], the template's outputs.
    pub outputs: Vec<Vec<Shares>>,
    pub revealed: Vec<u64>,
}

/// All that a computation needs of the other operators. There is one value for each stream of
/// batches.
///
/// Every operator must make the same calls of `exchange`, with the same lengths and in the same
/// order, because a call's index in the stream picks its masks. Nothing here fails: a call waits
/// until enough operators have answered. Drop a call's future only together with the whole value.
pub trait MpcBackend: Send {
    /// Evaluates a whole layer, for half a round trip.
    fn exchange(&mut self, layer: Layer) -> impl Future<Output = Outcome> + Send;

    /// An exchange that only reveals these bits.
    fn open(&mut self, x: &Shares) -> impl Future<Output = Vec<u64>> + Send {
        let outcome = self.exchange(Layer {
            gates: Vec::new(),
            reveal: x.clone(),
        });
        async { outcome.await.revealed }
    }

    /// An exchange of ANDs alone. The lengths are equal.
    fn and(&mut self, x: Shares, y: &Shares) -> impl Future<Output = Shares> + Send {
        let gates = Gates {
            template: Template::AND,
            inputs: vec![x, y.clone()],
        };
        let outcome = self.exchange(Layer {
            gates: vec![gates],
            reveal: Shares::default(),
        });
        async { outcome.await.outputs.remove(0).remove(0) }
    }

    /// The first `words` of a random string that nobody knows. Within a window it follows from its
    /// name alone, in any stream and under any circuits.
    fn random(&mut self, name: &Digest, words: usize) -> Shares;

    /// XORs onto three planes of shares the pad that only `recipient` holds for this auction.
    /// A pad always starts at its beginning, so it must mask one string only.
    fn add_output_pad(&mut self, recipient: Party, auction: AuctionId, to: [&mut [u8]; 3]);

    /// The same with a pad that nobody holds. All of a window's shards draw on one series of them,
    /// by `number`. A pad always starts at its beginning, so it must mask one string only.
    fn add_carry_pad(&mut self, which: WhichCarry, number: u64, to: [&mut [u8]; 3]);
}
