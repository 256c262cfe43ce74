//! What follows when parties post their own auctions.

use super::{prose::listed, sway};
use bulkhead_language::{
    interface::{Interface, SenderRole},
    ir::{Op, Program},
};
use serde::Serialize;

/// Who sways an auction's number once auctions are posted. The numbers follow from which postings
/// are in the agreed set, and an operator that seals last can still add its friend's.
pub const NUMBERING: &str = "the posters, and whichever operator seals last";

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Posting {
    /// The parameter that names the poster.
    pub poster: String,
    /// Who may post: `any Shipper`.
    pub by: String,
    /// The other parameters, which it chooses.
    pub chooses: Vec<String>,
    /// Whether the program reads the auction's number, which then cannot serve as a fair lot.
    pub uses_number: bool,
    /// Whether auctions of different posters can have the same key of persistent state.
    pub shares_state: bool,
    /// All of that in words.
    pub sentences: Vec<String>,
}

pub fn report(program: &Program) -> Option<Posting> {
    let interface = &program.interface;
    let mut uses_number = false;
    program.visit(|statement| uses_number |= statement.op == Op::Auction);
    let has_state = interface.state_key.is_some();
    let mut posting = Posting {
        poster: interface.poster_name()?.to_owned(),
        by: sway::parties(interface, &[SenderRole::Role(interface.poster_role()?)]),
        chooses: interface
            .posted_parameters()
            .map(|field| field.name.clone())
            .collect(),
        uses_number,
        shares_state: has_state && !interface.is_in_state_key(interface.poster?),
        sentences: Vec::new(),
    };
    posting.sentences = sentences(interface, &posting);
    Some(posting)
}

fn sentences(interface: &Interface, posting: &Posting) -> Vec<String> {
    let Posting { poster, by, .. } = posting;
    let mut sentences = vec![format!(
        "Auctions may be posted by {by}, who is then their `{poster}`. No administrator sees them first."
    )];
    sentences.push(match interface.award_output().map(|it| &interface.outputs[it]) {
        Some(output) if output.is_public() => format!(
            "A load runs until `{}` names somebody, or it is cancelled or expires.",
            output.name
        ),
        Some(_) => "A load runs until it is `awarded`, is cancelled or expires. No party is sent that output."
            .to_owned(),
        None => "No output says whether a load is awarded, so each load runs once. \
                 To let unsold loads run again, output `awarded` to `operators`."
            .to_owned(),
    });
    if !posting.chooses.is_empty() {
        sentences.push(format!(
            "The poster chooses {}, and may give any value of the type.",
            quoted(posting.chooses.iter())
        ));
    }
    if posting.uses_number {
        sentences.push(format!(
            "The program uses the auction's number, which {NUMBERING}, can sway. \
             A tie that matters should be broken by `random`."
        ));
    }
    let key = interface
        .state_key_parameters()
        .map(|(field, _)| &field.name);
    let chosen_key: Vec<&String> = key.filter(|&name| name != poster).collect();
    if !chosen_key.is_empty() {
        sentences.push(format!(
            "By its choice of {}, the poster picks which state an auction starts from, and can start afresh.",
            quoted(chosen_key.into_iter())
        ));
    }
    if posting.shares_state && interface.groups_own_state() {
        sentences.push("State is shared across posters. One can use what another left.".to_owned());
    } else if posting.shares_state {
        sentences.push(
            "State is shared across posters. One can use what another left, and by posting the same key \
             it can keep another's auction out of a round."
                .to_owned(),
        );
    }
    sentences
}

fn quoted<'a>(names: impl Iterator<Item = &'a String>) -> String {
    listed(&names.map(|name| format!("`{name}`")).collect::<Vec<_>>())
}
