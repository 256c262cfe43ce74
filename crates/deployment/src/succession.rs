//! What a rule's new version has in common with the one that it follows: rules RV2 and RV4 of
//! `docs/protocol/governance.md`. The ledger cannot read a program, so each operator checks this before it approves.

mod releases;

use anyhow::{Result, bail, ensure};
use bulkhead_engine::Engine;
use bulkhead_language::interface::{Field, Interface, Role};
use bulkhead_protocol::motion::{Program, Succession};
use releases::Releases;

/// Two versions of a rule.
pub struct Comparison {
    old: Engine,
    new: Engine,
    /// Both are `None` if there is no state to hand on.
    old_releases: Option<Releases>,
    new_releases: Option<Releases>,
}

impl Comparison {
    /// `new` must have just been compiled, from `source`. This fails unless it has the old version's roles.
    pub fn new(old: &Program, new: &Engine, source: &str) -> Result<Self> {
        // Only a program that has just been compiled has the declared types of its state. One that this
        // compiler no longer makes is compared by its scalars alone.
        let old_source = &old.source;
        let old = crate::recompile(old).or_else(|_| crate::load(old))?;
        check_roles(&old.interface().roles, &new.interface().roles)?;
        let has_state = !old.program().program.state.is_empty();
        let releases = |text, engine: &Engine| {
            has_state.then(|| Releases::of(text, engine.program().options))?
        };
        Ok(Self {
            old_releases: releases(old_source, &old),
            new_releases: releases(source, new),
            old,
            new: new.clone(),
        })
    }

    /// The old version's variables of state that can go on.
    pub fn kept_state(&self) -> Vec<String> {
        let mut variables = self.old_variables();
        variables.retain(|it| self.keeps(it));
        variables
    }

    /// The others.
    pub fn dropped_state(&self) -> Vec<String> {
        let mut variables = self.old_variables();
        variables.retain(|it| !self.keeps(it));
        variables
    }

    pub fn keeps_parameters(&self) -> bool {
        self.old.interface().parameters == self.new.interface().parameters
    }

    /// Whether a motion claims no more than is so.
    pub fn check(&self, succession: &Succession) -> Result<()> {
        if let Some(variable) = succession.kept_state.iter().find(|it| !self.keeps(it)) {
            bail!("the new version cannot take over the state `{variable}`");
        }
        ensure!(
            self.keeps_parameters() || !succession.keeps_parameters,
            "the new version has other parameters"
        );
        Ok(())
    }

    fn old_variables(&self) -> Vec<String> {
        let scalars = self.old.program().program.state.iter();
        let mut variables = Vec::from_iter(scalars.map(|it| it.variable().to_owned()));
        variables.dedup();
        variables
    }

    fn keeps(&self, variable: &str) -> bool {
        let declared = |engine: &Engine| {
            let mut scalars = engine.program().program.state.iter();
            scalars
                .find(|it| it.variable() == variable)?
                .declared
                .clone()
        };
        // Cents and dollars, or two enums, may have the same scalars.
        let has_same_type = declared(&self.old).is_none_or(|old| Some(old) == declared(&self.new));
        // Under another key, one party's state could become another's.
        let has_same_key = key_of_state(self.old.interface()) == key_of_state(self.new.interface());
        // Those whose secrets it holds have not accepted the new version.
        let new_releases = self.new_releases.as_ref();
        let tells_no_more = new_releases
            .is_some_and(|it| it.tell_no_more_than(self.old_releases.as_ref(), variable));
        has_same_type && has_same_key && tells_no_more && self.new.can_inherit(&self.old, variable)
    }
}

/// For each word of the key, its parameter and its place in that.
fn key_of_state(interface: &Interface) -> Vec<(&Field, usize)> {
    let mut key = Vec::new();
    for (field, words) in interface.parameter_words() {
        let own = interface
            .state_key
            .iter()
            .flatten()
            .filter(|it| words.contains(it));
        key.extend(own.map(|word| (field, word - words.start)));
    }
    key
}

/// A party is a number and the place of its role, so a role in another place would get others' parties.
fn check_roles(old: &[Role], new: &[Role]) -> Result<()> {
    let declaration = |role: &Role| {
        let keyword = if role.family { "family" } else { "party" };
        format!("{keyword} {};", role.name)
    };
    ensure!(
        new.starts_with(old),
        "a new version keeps the deployment's parties, so it must declare their roles first, in their order, \
         even those that it does not use: `{}`",
        Vec::from_iter(old.iter().map(declaration)).join(" ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_mpc_core::TripleLayout;
    use std::sync::Arc;

    fn compare(old: &str, new: &str) -> Result<Comparison> {
        let engine = |text: &str| {
            let source = format!("committee 4 tolerating 1; {text}");
            let compiled = bulkhead_compiler::compile(&source, Default::default()).unwrap();
            (source, Engine::new(Arc::new(compiled)))
        };
        let (source, old) = engine(old);
        let old = crate::describe("old", &source, &old, 1, TripleLayout::SMALL);
        let (source, new) = engine(new);
        Comparison::new(&old, &new, &source)
    }

    #[test]
    fn a_new_version_may_add_roles_but_neither_move_nor_drop_any() {
        let rule = |roles: &str| format!("{roles} program rule() {{}}");
        let old = rule("family Carrier; party Buyer;");
        assert!(compare(&old, &rule("family Carrier; party Buyer; family Broker;")).is_ok());
        for roles in [
            "party Buyer; family Carrier;",
            "family Carrier;",
            "family Carrier; family Buyer;",
        ] {
            let error = compare(&old, &rule(roles)).err().unwrap().to_string();
            assert!(error.contains("`family Carrier; party Buyer;`"), "{error}");
        }
    }

    #[test]
    fn state_goes_on_only_under_the_same_name_type_key_and_secrecy() {
        let rule = |key: &str, speeds: &str, total: &str, body: &str| {
            format!(
                "party Buyer; enum Speed {{ {speeds} }}
                program rule(lane: u8, depot: u8) {{
                    state per {key}; state speed: Speed = Speed.Slow; state total: {total} = 0;
                    input amount: u16? from Buyer {{read: Buyer, trust: Buyer}};
                    let amount = endorse amount to {{trust: all}}; {body}
                    output speed to all;
                }}"
            )
        };
        let adding = "total = total + amount.or(0); output total to Buyer = declassify total to {read: Buyer};";
        let old = rule("lane", "Slow, Fast", "u16", adding);
        let kept = |new: String| compare(&old, &new).unwrap().kept_state();
        assert_eq!(kept(old.clone()), ["speed", "total"]);
        assert_eq!(kept(rule("lane", "Fast, Slow", "u16", adding)), ["total"]);
        assert_eq!(kept(rule("lane", "Slow, Fast", "u8", "")), ["speed"]);
        assert_eq!(
            kept(rule("lane", "Slow, Fast", "u16", "output total to all;")),
            ["speed"]
        );
        assert!(kept(rule("depot", "Slow, Fast", "u16", adding)).is_empty());
    }

    /// Finding 2402.
    #[test]
    fn secret_state_goes_on_only_if_the_new_version_tells_no_more_of_it() {
        let budget =
            include_str!("../../../examples/budget.bh").replace("committee 7 tolerating 2;", "");
        let keeps = |from: &str, to: &str| {
            assert!(budget.contains(from));
            let comparison = compare(&budget, &budget.replace(from, to)).unwrap();
            comparison.kept_state() == ["balance"]
        };
        let left = "output left to Buyer = declassify balance to {read: Buyer};";
        let paying = "balance -|= price;";
        assert!(keeps(paying, "\n\n balance -|= price;"));
        assert!(keeps(left, ""));
        let to_its_reader = "output half to Buyer = declassify balance / 2 to {read: Buyer};";
        assert!(keeps(left, to_its_reader));
        let unrelated = "output sum to all = declassify deposit.or(0) to {read: all};";
        assert!(keeps(left, unrelated));

        assert!(!keeps(
            left,
            "output left to all = declassify balance to {read: all};"
        ));
        assert!(!keeps(
            left,
            "output rich to all = declassify balance > 9 to {read: all};"
        ));
        let by_a_copy = "output left to all = declassify copy to {read: all}; copy = balance;";
        let moved = budget.replace(
            "state per order;",
            "state per order; state copy: u32 {read: nobody, trust: all} = 0;",
        );
        let moved = moved.replace(left, by_a_copy);
        assert!(compare(&budget, &moved).unwrap().kept_state().is_empty());
    }
}
