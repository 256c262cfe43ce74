//! Who may keep a party's bids from counting: `input offers: [Offer] from Carrier barred by shipper | registrar`.
//!
//! The operators drop such bids before the program runs, so a bar costs no gates. To the program, a party that is
//! barred has stayed silent.

use super::{Lowered, Lowerer};
use crate::{
    interface::{BarredBy, SenderRole},
    syntax::{Name, Statement, StatementKind},
    table::NETWORK_KEY,
};

const REGISTRAR: &str = "registrar";

impl Lowerer<'_> {
    pub fn barred_by(
        &mut self,
        names: &[Name],
        senders: &[SenderRole],
        of_group: bool,
    ) -> Lowered<BarredBy> {
        let mut barred_by = BarredBy::default();
        for name in names {
            self.step(name.span, |this| {
                if !senders.iter().all(|it| this.is_open_family(*it)) {
                    return this.fail_with(
                        "only the members of a family that does not post can be barred",
                        "give the other senders an input of their own",
                    );
                }
                if this.interface.poster_name() == Some(&name.node) {
                    barred_by.poster = true;
                } else if name.node == REGISTRAR {
                    barred_by.registrar = true;
                } else {
                    return this.fail_with(
                        "only the poster and the registrar can bar a party",
                        "name the parameter after `posted by`, or `registrar`",
                    );
                }
                if barred_by.poster && of_group {
                    return this.fail_with(
                        "a poster cannot bar an input that belongs to the group",
                        "it counts in other posters' auctions too, so leave the poster out here",
                    );
                }
                Ok(())
            })?;
        }
        Ok(barred_by)
    }

    fn is_open_family(&self, sender: SenderRole) -> bool {
        let SenderRole::Role(role) = sender else {
            return false;
        };
        self.interface.roles[usize::from(role)].family && self.interface.poster_role() != Some(role)
    }

    /// A party outside a load's network must neither see the load nor sway it.
    pub fn check_networks(&mut self, body: &[Statement]) -> Lowered<()> {
        let interface = &self.interface;
        let Some(poster) = interface.poster_name().filter(|_| interface.has_networks()) else {
            return Ok(());
        };
        let poster = poster.to_owned();
        if interface.parameters.iter().any(|it| it.name == NETWORK_KEY) {
            return self.fail_with(
                format!("a parameter cannot be called `{NETWORK_KEY}` where an input is `barred by {poster}`"),
                "a file of postings has such a column already, so choose another name",
            );
        }
        for statement in body {
            let (name, flaw) = match &statement.node {
                StatementKind::Input(input) => (&input.name, self.opening_in(&input.name, &poster)),
                StatementKind::Output(output) => {
                    (&output.name, self.leak_in(&output.name, &poster))
                }
                _ => continue,
            };
            if let Some((message, help)) = flaw {
                return self.step(name.span, |this| this.fail_with(message, help));
            }
        }
        // An output can also stand in a branch.
        let mut outputs = self.interface.outputs.iter();
        match outputs.find(|it| it.is_public()) {
            Some(output) => {
                let (message, help) = public_output(&output.name, &poster);
                self.fail_with(message, help)
            }
            None => Ok(()),
        }
    }

    /// How this input would let an uninvited party in, and what to do about it.
    fn opening_in(&self, name: &Name, poster: &str) -> Option<(String, String)> {
        let interface = &self.interface;
        let input = interface.inputs.iter().find(|it| it.name == name.node)?;
        let is_role = |sender: &SenderRole| matches!(sender, SenderRole::Role(_));
        if input.barred_by.poster || !input.senders.iter().any(is_role) {
            return None;
        }
        if !input.of_group {
            return Some((
                format!("a party that `{poster}` has not invited could give this input"),
                format!("write `barred by {poster}` after its senders too"),
            ));
        }
        let has_key = interface
            .group_key
            .as_ref()
            .is_some_and(|it| !it.is_empty());
        has_key.then(|| {
            (
                "this input goes to the first auction of a group, which its sender may not be shown".into(),
                format!("write `group per round;`, or do without `barred by {poster}`"),
            )
        })
    }

    fn leak_in(&self, name: &Name, poster: &str) -> Option<(String, String)> {
        let mut outputs = self.interface.outputs.iter();
        let is_public = outputs.any(|it| it.name == name.node && it.is_public());
        is_public.then(|| public_output(&name.node, poster))
    }
}

fn public_output(name: &str, poster: &str) -> (String, String) {
    (
        format!(
            "`{name}` goes to all, and so would show a load to those whom `{poster}` has not invited"
        ),
        format!("output it to the parties that need it, as in `to {poster} | winner`"),
    )
}
