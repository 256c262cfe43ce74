//! `admin succeed`: carrying a deployment's parties over to the rule's next version.

use super::{
    AdminSession,
    limits::{QuotaOptions, check_fit, describe},
};
use anyhow::Result;
use bulkhead_deployment::sizing;
use bulkhead_protocol::motion::{Bidder, Change};

impl AdminSession {
    pub(super) async fn succeed(
        &self,
        old_name: &str,
        new_name: &str,
        options: QuotaOptions,
    ) -> Result<String> {
        let (old, old_interface) = self.find(old_name).await?;
        let (new, new_interface) = self.find(new_name).await?;
        let members = old.quotas(old.first_future_round());

        // Parties go by name, since the new rule may declare its roles in another order.
        let mut bidders = Vec::new();
        let mut lines = Vec::new();
        let mut old_roles = Vec::new();
        for (&member, &quota) in &members {
            let name = old_interface.party_name(member);
            let Some(admission) = old.admission(member) else {
                continue;
            };
            let key = admission.key.clone();
            if new.party_with_key(&key).is_some() {
                continue;
            }
            let Some(party) = new_interface.party_named(&name) else {
                lines.push(format!("`{new_name}` has no role for {name}"));
                continue;
            };
            bidders.push(Bidder { party, key, quota });
            old_roles.push(member.role);
        }

        // A quota that the administrators chose stays. A default follows the new rule's capacity.
        let old_defaults =
            sizing::default_quotas(&old.program, old.capacity(), members.keys().copied());
        let present = new.quotas(new.first_future_round()).into_keys();
        let everyone = present.chain(bidders.iter().map(|it| it.party));
        let defaults = sizing::default_quotas(&new.program, new.capacity(), everyone);
        let mut quotas = Vec::new();
        for (bidder, old_role) in bidders.iter_mut().zip(old_roles) {
            if bidder.quota == old_defaults[&old_role] {
                bidder.quota = defaults[&bidder.party.role];
            }
            bidder.quota = options.or(bidder.quota);
            quotas.push((bidder.party, bidder.quota));
        }
        check_fit(&new, new.capacity(), &quotas)?;

        // An administrator who comes after the others have done it must not start another motion.
        let is_linked = old.successor().is_some_and(|it| it.id == new.id);
        if !is_linked || !bidders.is_empty() {
            self.enact(
                &old,
                Change::Succeed {
                    deployment: old.id,
                    successor: new.id,
                    bidders,
                },
            )
            .await?;
        }
        lines.push(format!(
            "`{new_name}` succeeds `{old_name}`; admitted {} to it",
            quotas.len()
        ));
        lines.extend(describe(&new_interface, &quotas));
        Ok(lines.join("\n"))
    }
}
