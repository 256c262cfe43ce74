//! Who may post auctions of its own: `program lane(shipper: Shipper, ..) posted by shipper`.
//!
//! A poster chooses every parameter, and is not trusted. The label checker holds the program to
//! that (`compiler::labels::posted`). Here are the rules that need no labels: a poster names no
//! party but itself, and it picks no other poster's state or group unless the source says so.

use super::{Lowered, Lowerer};
use crate::{
    interface::{AWARDED, Field, Output, Recipients, Shape, state_key_line},
    scalar::Scalar,
    syntax::Name,
    table::POSTING_KEYS,
};

impl Lowerer<'_> {
    pub fn declare_poster(&mut self, name: &Name) -> Lowered<()> {
        let found = self
            .interface
            .parameter_words()
            .find(|(field, _)| field.name == name.node && matches!(field.shape, Shape::Member(_)));
        let Some(word) = found.map(|(_, words)| words.start) else {
            return self.fail_with(
                "the poster must be a parameter whose type is a role",
                "write, for example, `program lane(shipper: Shipper) posted by shipper`",
            );
        };
        self.interface.poster = Some(word);

        let is_column = |field: &&Field| POSTING_KEYS.contains(&field.name.as_str());
        let clash = self.interface.posted_parameters().find(is_column).cloned();
        if let Some(Field { name, .. }) = clash {
            return self.fail_with(
                format!("a parameter that is posted cannot be called `{name}`"),
                "a file of postings has such a column already, so choose another name",
            );
        }

        // Naming a party can bind it, show it secrets, or have it blamed. So only its own signature
        // may name it, and a posting has one signature.
        let parameters = &self.interface.parameters;
        let other = parameters
            .iter()
            .find(|field| field.name != name.node && has_party(field));
        let Some(other) = other else {
            return Ok(());
        };
        let message = format!(
            "a poster can name no party but itself, and `{}` holds one",
            other.name
        );
        let error = self.error("poster", message).help(
            "take that party as an input from the poster, or let the administrators list the auctions",
        );
        let note = "a list such as `[party; ..8]` is only data, and may be posted, but everyone can read it and the other parameters";
        Err(self.report(error.note(note)))
    }

    /// For an output to `operators`.
    pub fn check_awarded(&mut self, output: &Output) -> Lowered<()> {
        if self.interface.poster.is_none() || output.name != AWARDED {
            return self.fail_with(
                "only `awarded` goes to `operators`, in a program with `posted by`",
                "it tells them that the load must run no more: `output awarded to operators = winner;`",
            );
        }
        if !output.is_party() && output.shape != Shape::Scalar(Scalar::Bool) {
            return self.fail_with(
                "`awarded` must be a `bool` or a `party?`",
                "say whether there is a deal, as in `deal.is_some()`, or with whom",
            );
        }
        Ok(())
    }

    /// A later stage could still undo the deal, or make one.
    pub fn check_nothing_is_awarded_yet(&mut self) -> Lowered<()> {
        let mut outputs = self.interface.outputs.iter();
        if outputs.any(|output| output.to == Recipients::Operators) {
            return self.fail_with(
                "no stage can follow the one that outputs `awarded`",
                "output `awarded` in the last stage",
            );
        }
        Ok(())
    }

    /// Whoever can name a key can use its state, and can keep others from it for a round.
    pub fn check_poster_in_key(&mut self, across_posters: bool) -> Lowered<()> {
        let interface = &self.interface;
        let is_shared = interface
            .poster
            .is_some_and(|word| !interface.is_in_state_key(word));
        if is_shared == across_posters {
            return Ok(());
        }
        let Some(poster) = interface.poster_name().filter(|_| is_shared) else {
            return self.fail_with(
                "no two posters share this state",
                "`across posters` is for a program with `posted by`, and a key without its poster",
            );
        };
        let mut key = vec![poster];
        for (field, _) in interface.state_key_parameters() {
            key.push(&field.name);
        }
        let line = state_key_line(&key);
        let error = self
            .error(
                "state-key",
                format!("the poster, `{poster}`, is not in this key"),
            )
            .note("any poster could use another's state, or keep it from that state for a round")
            .note("if that is meant, write `across posters` after the key")
            .help(format!("to keep the state apart for each, write `{line}`"));
        Err(self.report(error))
    }

    /// A poster that can name a group can arrange to be alone in it with a victim. That takes no
    /// `endorse`, since the key is read before the program runs.
    pub fn check_poster_in_group_key(&mut self, key: &[Name], across_posters: bool) -> Lowered<()> {
        let is_picked = self.interface.poster_picks_among_groups();
        if is_picked == across_posters {
            return Ok(());
        }
        let Some(poster) = self.interface.poster_name().filter(|_| is_picked) else {
            return self.fail_with(
                "no poster picks another's group here",
                "`across posters` is for a program with `posted by`, and a key of other parameters than its poster",
            );
        };
        let names: Vec<&str> = key.iter().map(|name| name.node.as_str()).collect();
        let line = format!("group per {poster}, {};", names.join(", "));
        let error = self
            .error("group", format!("the poster, `{poster}`, is not in this key"))
            .note("any poster could join the group of its choice, and so aim at another's secrets and results")
            .note("if that is meant, write `across posters` after the key")
            .help(format!("to keep the groups apart for each, write `{line}`"));
        Err(self.report(error))
    }
}

fn has_party(field: &Field) -> bool {
    field.shape.naming_columns().contains(&true)
}
