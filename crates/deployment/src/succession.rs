//! What a rule's new version has in common with the one that it follows: rules RV2 and RV4 of
//! `docs/protocol/governance.md`. The ledger cannot read a program, so each operator checks this before it approves.

use anyhow::{Result, bail, ensure};
use bulkhead_engine::Engine;
use bulkhead_language::interface::{Field, Interface, Role};
use bulkhead_protocol::motion::{Program, Succession};

/// Two versions of a rule.
pub struct Comparison {
    old: Engine,
    new: Engine,
}

impl Comparison {
    /// `new` must have just been compiled. This fails unless it has the old version's roles.
    pub fn new(old: &Program, new: &Engine) -> Result<Self> {
        // Only a program that has just been compiled has the declared types of its state. One that this
        // compiler no longer makes is compared by its scalars alone.
        let old = crate::recompile(old).or_else(|_| crate::load(old))?;
        check_roles(&old.interface().roles, &new.interface().roles)?;
        Ok(Self {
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
        // Those whose inputs made a secret have agreed to the old releases alone, and are not asked again.
        // Any change can steer a release, even one that reads as before.
        let is_same_rule = self.old.program().program == self.new.program().program
            || self.old.program().hash() == self.new.program().hash();
        let stays_secret = is_same_rule || !self.old.has_secret_state_in(variable);
        has_same_type && has_same_key && stays_secret && self.new.can_inherit(&self.old, variable)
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
        Comparison::new(&old, &engine(new).1)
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
    fn state_goes_on_only_under_the_same_type_and_key_and_a_secret_only_under_the_same_rule() {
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
        assert!(kept(rule("lane", "Fast, Slow", "u16", adding)).is_empty());
        for leak in [adding.replace("Buyer", "all"), adding.replace("+", "-")] {
            assert_eq!(kept(rule("lane", "Slow, Fast", "u16", &leak)), ["speed"]);
        }
        assert_eq!(kept(rule("lane", "Slow, Fast", "u8", "")), ["speed"]);
        assert_eq!(
            kept(rule("lane", "Slow, Fast", "u16", "output total to all;")),
            ["speed"]
        );
        assert!(kept(rule("depot", "Slow, Fast", "u16", adding)).is_empty());
    }
}
