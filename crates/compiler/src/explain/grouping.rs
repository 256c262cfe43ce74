//! What follows when auctions are cleared in groups.

use super::prose::listed;
use bulkhead_language::interface::Interface;
use serde::Serialize;

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Grouping {
    /// The parameters on which a group's auctions agree. Without any, a round is one group.
    pub key: Vec<String>,
    /// The inputs that are given once for a group.
    pub inputs: Vec<String>,
    /// All of that in words.
    pub sentences: Vec<String>,
}

pub fn report(interface: &Interface) -> Option<Grouping> {
    interface.group_key.as_ref()?;
    let mut key = Vec::new();
    for (field, words) in interface.parameter_words() {
        if interface.is_in_group_key(words.start) {
            key.push(field.name.clone());
        }
    }
    let of_group = interface.inputs.iter().filter(|input| input.of_group);
    let inputs: Vec<String> = of_group.map(|input| input.name.clone()).collect();

    let mut sentences = vec![if key.is_empty() {
        "All of a round's auctions are cleared together.".to_owned()
    } else {
        format!(
            "The auctions of a round that have the same {} are cleared together.",
            quoted(&key)
        )
    }];
    sentences.push(
        "Any bid, state, parameter or random value that is named below may be that of another auction in the group."
            .to_owned(),
    );
    sentences.push(
        "Each size below is for one auction. Every auction of the group makes its own releases, and each can tell another part of the same secret."
            .to_owned(),
    );
    if !inputs.is_empty() {
        sentences.push(format!(
            "A party gives {} once for the group, in its first auction. If it equivocates there, it has given zeros.",
            quoted(&inputs)
        ));
    }
    if interface.stages.len() > 1 {
        sentences.push(
            "A group has the same auctions in every stage. One that aborts takes back nothing that the others have seen."
                .to_owned(),
        );
    }
    if interface.groups_own_state() {
        sentences.push(
            "A group's auctions share one set of state. It stays as it was only if all of them abort."
                .to_owned(),
        );
    }
    if interface.poster.is_some() {
        sentences.push(
            "Posters sway which auctions a group has and their order, and so the results of others' auctions."
                .to_owned(),
        );
    }
    if interface.poster_picks_among_groups() {
        sentences.push(format!(
            "By its choice of {}, a poster picks whose group it joins, and may be alone in it with one other.",
            quoted(&key)
        ));
    }
    Some(Grouping {
        key,
        inputs,
        sentences,
    })
}

fn quoted(names: &[String]) -> String {
    listed(
        &names
            .iter()
            .map(|name| format!("`{name}`"))
            .collect::<Vec<_>>(),
    )
}
