//! Who can keep a bid from counting, and so sway whatever follows from it.

use super::prose::listed;
use bulkhead_language::interface::{BarredBy, Interface};

/// Empty if nobody can.
pub fn sentences(interface: &Interface) -> Vec<String> {
    let inputs = |is_barred: fn(BarredBy) -> bool| {
        let barred = interface.inputs.iter().filter(|it| is_barred(it.barred_by));
        let names = Vec::from_iter(barred.map(|it| format!("`{}`", it.name)));
        (!names.is_empty()).then(|| listed(&names))
    };
    let mut sentences = Vec::new();
    if let Some(inputs) = inputs(|it| it.poster)
        && let Some(poster) = interface.poster_name()
    {
        sentences.push(format!(
            "`{poster}` may offer a load to one of its networks alone. No other party is shown that load, or has a say in it through {inputs}."
        ));
        sentences.push(
            "So the poster chooses who competes, and can leave one bidder alone with an accomplice. Bidders are told which loads are by invitation, and operators see the networks."
                .to_owned(),
        );
        if interface.inputs.iter().any(|it| it.of_group) {
            sentences.push(
                "What a party gives for the whole group is read there all the same.".to_owned(),
            );
        }
    }
    if let Some(inputs) = inputs(|it| it.registrar) {
        sentences.push(format!(
            "The registrar may suspend a party. In every window that is not yet agreed, its {inputs} then count for nothing, even if saved."
        ));
        sentences.push(
            "So the registrar can change a winner and a price, though it sees no bid. The party is told."
                .to_owned(),
        );
    }
    sentences
}
