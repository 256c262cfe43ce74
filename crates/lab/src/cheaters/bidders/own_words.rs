//! Sends words of its own choice, in place of those that its program computes from the bid.
//!
//! Such a bid must count as the honest bid that sends the same bytes. If there is none, it must
//! count for nothing.

use bulkhead_engine::{Engine, Participant, PreparedBid};
use bulkhead_language::ir::{Op, Statement};
use std::sync::Arc;

pub struct Forgery {
    pub prepared: PreparedBid,
    /// The columns of an honest bid with the same bytes. It is looked for only by reading the words
    /// as the fields that they replace, so this trick suits programs in which a sender should
    /// compute nothing.
    pub honest: Option<Vec<u64>>,
}

/// `words` replace the first values that are sent for `bid`.
pub fn forge(
    engine: &Engine,
    seat: &Participant,
    input: usize,
    slot: u8,
    bid: &[u64],
    words: &[u64],
) -> Option<Forgery> {
    let mut altered = Arc::unwrap_or_clone(engine.program().clone());
    let mut candidate = bid.to_vec();
    let program = &mut altered.senders[input];
    for (&sent, &word) in program.yields.iter().zip(words) {
        let variable = &altered.program[sent];
        let word = word & variable.ty.scalar.mask();
        program.statements.push(Statement {
            results: vec![sent],
            op: Op::Constant(word),
            site: variable.site,
        });
        // The first two parameters are the sender and the slot.
        if let Some(column) = program.parameters[2..]
            .iter()
            .position(|&field| field == sent)
        {
            candidate[column] = word;
        }
    }

    let nonce = [0; 32];
    let prepared = Engine::new(Arc::new(altered))
        .prepare_words(seat, input, slot, bid, &nonce)
        .ok()?;
    let honest = engine
        .prepare_words(seat, input, slot, &candidate, &nonce)
        .ok()?;
    let is_honest = honest.clear == prepared.clear && honest.sealed == prepared.sealed;
    tracing::info!(path = "cheated: sent words of its own");
    Some(Forgery {
        prepared,
        honest: if is_honest { Some(candidate) } else { None },
    })
}
