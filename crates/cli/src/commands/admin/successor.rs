//! `admin succeed`: carrying a deployment's parties over to the rule's next version.

use super::{
    AdminSession,
    limits::{QuotaOptions, RoomToMake, check_fit, describe},
    pool,
};
use anyhow::{Result, ensure};
use bulkhead_deployment::{crowd, sizing, time::Windows};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    ledger::{Deployment, Line},
    limits::Quota,
    motion::{Bidder, Change, Program},
};
use std::collections::BTreeMap;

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
        let ledger = self.ledger().await?;
        let line = Line::of(ledger.deployments(), &[old.id, new.id]);

        // Parties go by name, since the new rule may declare its roles in another order.
        let mut bidders = Vec::new();
        let mut lines = Vec::new();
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
            if let Some(version) = line.revoked_in(&key.to_bytes()) {
                lines.push(format!("{name} is revoked in `{}`", version.program.name));
                continue;
            }
            bidders.push(Bidder { party, key, quota });
        }
        // Only the members of a family can have another number.
        let is_member = |party: Party| new_interface.roles[usize::from(party.role)].family;
        let numbers = ledger.numbers_in_successor(&old, &new, &bidders, is_member);
        let mut stuck = Vec::new();
        for (mut bidder, number) in std::mem::take(&mut bidders).into_iter().zip(numbers) {
            let name = new_interface.party_name(bidder.party);
            let Some(number) = number else {
                stuck.push(name);
                continue;
            };
            if number != bidder.party.number {
                bidder.party.number = number;
                let renamed = new_interface.party_name(bidder.party);
                // Only the members of a family have numbers.
                if new_interface.party_named(&renamed).is_none() {
                    lines.push(format!("{name} has another key in `{new_name}`"));
                    continue;
                }
                lines.push(format!(
                    "{name} is {renamed} in `{new_name}`, so that each owner has one number of its own"
                ));
            }
            bidders.push(bidder);
        }
        let old_parties = bidders.iter().filter_map(|it| old.party_with_key(&it.key));
        let old_roles = Vec::from_iter(old_parties.map(|party| party.role));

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
        lines.extend(self.revoke_escaped(new.id).await?);
        lines.push(format!(
            "`{new_name}` succeeds `{old_name}`; admitted {} to it",
            quotas.len()
        ));
        lines.extend(describe(&new_interface, &quotas));
        let done = lines.join("\n");
        ensure!(
            stuck.is_empty(),
            "{done}\nbut not {}: in `{new_name}`, two accounts share a number. Deploy another version, and let it succeed `{new_name}`",
            stuck.join(", ")
        );
        Ok(done)
    }
}

/// Format 11 gave a party in every shard what one shard gives today, and kept no sheets back for
/// withdrawals. The refounding has added the shards' sheets up.
fn is_default_of_format_11(old: &Deployment, quota: Quota, in_one_shard: Quota) -> bool {
    const SHEETS_MAX: u64 = 20_000;
    let sheets = quota.sheets / u64::from(old.program.shards);
    let are_sheets_default = sheets == SHEETS_MAX
        || [sheets, Quota::sheets_within(sheets)].contains(&in_one_shard.sheets);
    are_sheets_default && (quota.bids, quota.slots) == (in_one_shard.bids, in_one_shard.slots)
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
    let one_shard_defaults = old.carried_program(0).map(|_| {
        let program = Program {
            shards: 1,
            ..old.program.clone()
        };
        sizing::default_quotas(&program, program.capacity, members_of(old))
    });
    let mut everyone = members_of(new);
    everyone.extend(bidders.iter().map(|it| it.party));
    let defaults = Windows::of(new)?.default_quotas(&everyone);
    let mut quotas = Vec::new();
    for (bidder, old_role) in bidders.iter_mut().zip(old_roles) {
        let default = defaults[&bidder.party.role];
        let former = Party {
            role: *old_role,
            ..bidder.party
        };
        let is_former_default =
            |it: &BTreeMap<u8, Quota>| is_default_of_format_11(old, bidder.quota, it[old_role]);
        if bidder.quota == old_defaults[old_role]
            || one_shard_defaults.as_ref().is_some_and(is_former_default)
        {
            bidder.quota = default;
        } else if bidder.quota.postings == 0 && !old.program.form.may_post(former) {
            // Nobody has chosen a number of postings for a party that could not post.
            bidder.quota.postings = if bidder.quota.borrows {
                crowd::basic_quota(new, bidder.party).postings
            } else {
                default.postings
            };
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
