//! The label of persistent state may name a parameter only if that parameter is in the state's key.
//!
//! Any other parameter may be another party in the next auction with the same key. A label that
//! named it would promise one party a secret of its own, and then hand the value to its successor.
//! This holds for a label that is inferred too, so that parties pool their secrets only where the
//! source says so.

use super::{Labels, parties::Meaning};
use bulkhead_language::{
    Diagnostic, Span,
    interface::state_key_line,
    ir::{Op, Program, Var},
};

/// One error for each scalar of state whose label names a parameter outside the key.
pub(super) fn check(program: &Program) -> Vec<Diagnostic> {
    let word_count = program.interface.parameter_shape().columns().len();
    let is_whole_key = (0..word_count).all(|word| program.interface.is_in_state_key(word));
    if program.state.is_empty() || is_whole_key {
        return Vec::new();
    }
    // Ordinary inference forgets such a name between rounds, which keeps the program safe without
    // this rule, and can also hide the name from it. So these are the labels that state would have
    // if no name were forgotten.
    let mut unforgetting = program.clone();
    unforgetting.interface.state_key = Some((0..word_count).collect());
    let labels = Labels::infer(&unforgetting);

    let mut errors = Vec::new();
    program.visit(|statement| {
        if let Op::Keep { state, value } = statement.op {
            errors.extend(check_kept(
                program,
                &labels,
                state,
                value,
                program.authored(statement.site),
            ));
        }
    });
    errors
}

fn check_kept(
    program: &Program,
    labels: &Labels,
    state: usize,
    value: Var,
    at: Span,
) -> Option<Diagnostic> {
    let interface = &program.interface;
    let label = labels.of(value);
    let mut outsiders = Vec::new();
    for principal in label
        .readers
        .principals()
        .chain(label.corrupters.principals())
    {
        if let Meaning::Parameter(word) = labels.parties.origin(labels.parties.party_of(principal))
            && !interface.is_in_state_key(word)
        {
            outsiders.push(word);
        }
    }

    let mut first_outsider = None;
    let mut wider_key = Vec::new();
    for (field, words) in interface.parameter_words() {
        let is_outsider = outsiders.iter().any(|word| words.contains(word));
        if is_outsider {
            first_outsider.get_or_insert(&field.name);
        }
        if is_outsider || interface.is_in_state_key(words.start) {
            wider_key.push(field.name.as_str());
        }
    }
    let party = first_outsider?;
    let name = &program.state[state].name;
    let line = state_key_line(&wider_key);
    let error = Diagnostic::new(
        "state-key",
        at,
        format!("the label of `{name}` names `{party}`, who is not in its key"),
    )
    .here(format!("the next auction with this key may have another `{party}`"))
    .note(format!(
        "to pool it, so that one `{party}` inherits what another left, label it without naming `{party}`"
    ))
    .help(format!("to keep it apart for each, write `{line}`"));
    Some(error)
}
