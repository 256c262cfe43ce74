//! What the compiler makes: one program for the committee, and one for each sender and each
//! recipient.
//!
//! All are in the core form, and share one table of variables and one of mechanisms. Labels are
//! gone: there is no `Annotate` and no `Endorse`, and the labels left in `Input` and `Declassify`
//! are empty. A `Claim` stays only in the programs of bidders.
//!
//! # The committee's program
//! A variable is [`Mechanism::Shared`] or else [plaintext](Mechanism::is_plaintext).
//!
//! - **Plaintext to shared is implicit.** Wherever a shared value is wanted, a plaintext one may
//!   stand: as an operand, a yield, a list of a `Reduce` or `Scan`, an initial value of a `Loop`,
//!   or the value of a `StoreRequest`.
//! - **Shared to plaintext is explicit.** The only statement with a shared operand and a plaintext
//!   result that depends on it is a `Declassify`, which is then an opening. Its `when` is
//!   plaintext, and where that does not hold nothing is opened and the result is zero. A
//!   `Declassify` with a shared result opens nothing.
//! - These are always plaintext: constants, parameters, lengths and whatever decides one, an
//!   input's senders and slots, an output's `to` and `when`, an abort's operands, and the values of
//!   a public output.
//! - A block's parameter for a row of a `Map` or `Loop` has its list's mechanism. One for a carried
//!   value or for either row of a `Reduce` or `Scan` has that of the matching result.
//! - An `Input` gives the senders and the slots as in the source, and then one column for each
//!   *yield of the sender's program*. The column's mechanism says how it travels:
//!   [`Mechanism::Signed`] in the plaintext part of a bid, [`Mechanism::Shared`] in the ciphertext,
//!   and [`Mechanism::Commitment`] in the ciphertext with a nonce, under one hash in the plaintext
//!   part. The program is certain to release every committed column to everyone in its input's
//!   stage. So they are opened as the stage starts, a bid that does not match its hash is dropped,
//!   and from then on they are plaintext.
//! - An `Output` sends one column for each *parameter of the recipient's program*.
//! - An `Abort` is never moved or dropped.

use crate::Mechanism;
use bulkhead_language::{
    interface::Interface,
    ir::{Block, Program, Var},
};
use bulkhead_primitives::Digest;
use serde::{Deserialize, Serialize};

/// What steers protocol selection. Options change what a program costs, and not what it means.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Options {
    /// Share everything that can be shared: the baseline against which selection is measured.
    // It gains a baseline, and no speed. It is off because a round of `lane` then takes 12 times as
    // long, with 8 times the bytes and 7 times the CPU. Turn it on to measure what the choice of
    // mechanisms is worth (journal 51).
    pub naive: bool,
    /// The links for which mechanisms are priced.
    pub network: Network,
}

/// The links between operators, against which rounds are weighed with bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    pub round_trip_micros: u32,
    pub megabits_per_second: u32,
}

impl Default for Network {
    /// One machine, or one data centre.
    fn default() -> Self {
        Self {
            round_trip_micros: 1_000,
            megabits_per_second: 10_000,
        }
    }
}

/// The outcome of endpoint projection: the programs of the committee, the senders and the
/// recipients.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compiled {
    /// [`Compiled::VERSION`] of the compiler that made it.
    pub version: u32,
    /// The options that it was compiled with.
    pub options: Options,
    /// The interface, the variables of all the programs, and the stages that the committee runs.
    pub program: Program,
    /// For each variable.
    pub mechanisms: Vec<Mechanism>,
    /// For each scalar of persistent state. One that is not shared is public.
    pub state: Vec<Mechanism>,
    /// For each stage, what it or an earlier one defines and a later one uses. One that is not
    /// shared is public.
    pub carried: Vec<Vec<Var>>,
    /// For each input, what its sender computes from one bid. The parameters are the sender, the
    /// slot (for a single input, `true`) and the columns of the input's shape; the yields are what
    /// is sent. All are scalars. The statements are pure, and may include `Parameter` and
    /// `Auction`.
    pub senders: Vec<Block>,
    /// For each output, what one recipient computes. The parameters are what it is sent, and the
    /// yields are the columns of the output's shape. The statements are as for `senders`. A public
    /// output has none.
    pub recipients: Vec<Block>,
}

impl Compiled {
    /// Rises whenever one compiled program would come to take other bytes in a bid, or to give
    /// others in a result or a carry. Running deployments are then refused. Other circuits for the
    /// same results need no new version.
    pub const VERSION: u32 = 18;

    /// The program's name. Nodes that agree on it agree on what its bids and results are.
    pub fn hash(&self) -> Digest {
        Digest::of("bulkhead program", self)
    }

    /// The roles, inputs and outputs, as a client sees them.
    pub fn interface(&self) -> &Interface {
        &self.program.interface
    }

    /// How `var`, a variable of this program, is held.
    pub fn mechanism(&self, var: Var) -> Mechanism {
        self.mechanisms[var.index()]
    }
}
