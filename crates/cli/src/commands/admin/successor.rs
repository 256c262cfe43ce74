//! `admin succeed`: carrying a deployment's parties over to the rule's next version.

use super::{
    AdminSession,
    limits::{QuotaOptions, RoomToMake, check_fit, describe},
    pool,
    time::Windows,
};
use anyhow::Result;
use bulkhead_protocol::{
    ledger::Deployment,
    motion::{Bidder, Change},
};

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

        let room = choose_quotas(&old, &new, &mut bidders, &old_roles, options)?;
        if let Some(change) = room.change(&new) {
            self.enact(&new, change).await?;
        }
        let quotas = Vec::from_iter(bidders.iter().map(|it| (it.party, it.quota)));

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

/// Turns the bidders' old quotas into their new ones, if those fit the capacity and the window. A
/// quota that the administrators chose stays. A default becomes the new rule's default.
pub(super) fn choose_quotas(
    old: &Deployment,
    new: &Deployment,
    bidders: &mut [Bidder],
    old_roles: &[u8],
    options: QuotaOptions,
) -> Result<RoomToMake> {
    let members_of =
        |it: &Deployment| Vec::from_iter(it.quotas(it.first_future_round()).into_keys());
    let old_defaults = Windows::of(old)?.default_quotas(&members_of(old));
    let mut everyone = members_of(new);
    everyone.extend(bidders.iter().map(|it| it.party));
    let defaults = Windows::of(new)?.default_quotas(&everyone);
    let mut quotas = Vec::new();
    for (bidder, old_role) in bidders.iter_mut().zip(old_roles) {
        if bidder.quota == old_defaults[old_role] {
            bidder.quota = defaults[&bidder.party.role];
        }
        bidder.quota = options.or(bidder.quota);
        quotas.push((bidder.party, bidder.quota));
    }
    let capacity = pool::opened_for(new, new.capacity(), &quotas)?;
    check_fit(new, capacity.unwrap_or(new.capacity()), &quotas)?;
    Ok(RoomToMake {
        lowered: Vec::new(),
        capacity,
    })
}
