//! `admin succeed`: carrying a deployment's parties over to the rule's next version.

use super::{
    AdminSession,
    defaults::{Defaults, members_of},
    interface_of,
    limits::{QuotaOptions, RoomToMake, check_fit, describe},
    pool,
};
use anyhow::{Context, Result, ensure};
use bulkhead_deployment::{crowd, sizing, time::Windows};
use bulkhead_primitives::{DeploymentId, Party};
use bulkhead_protocol::{
    admin::BIDDERS_IN_A_MOTION,
    ledger::{Deployment, Ledger, Line},
    limits::Quota,
    motion::{Bidder, Change, Program},
};
use std::collections::BTreeMap;

/// The parties of one version that a later one still lacks.
struct Remaining {
    /// Under their new numbers, with their old quotas.
    bidders: Vec<Bidder>,
    /// A line for each that is left out.
    left_out: Vec<String>,
    /// The names of those whose accounts can have no number of their own.
    stuck: Vec<String>,
}

#[derive(Default)]
struct Report {
    lines: Vec<String>,
    admitted: Vec<(Party, Quota)>,
    stuck: Vec<String>,
}

impl AdminSession {
    pub(super) async fn succeed(
        &self,
        old_name: &str,
        new_name: &str,
        options: QuotaOptions,
    ) -> Result<String> {
        let (old, _) = self.find(old_name).await?;
        let (new, new_interface) = self.find(new_name).await?;
        check_link(&old, &new)?;
        let mut report = Report::default();
        self.carry_over(old.id, new.id, options, &mut report)
            .await?;
        // A version in between may have lacked a role that the new one has again.
        let ledger = self.ledger().await?;
        for earlier in ledger.deployments().iter().rev() {
            if later_versions(&ledger, earlier).any(|it| it.id == old.id) {
                self.carry_over(earlier.id, new.id, options, &mut report)
                    .await?;
            }
        }

        let Report {
            mut lines,
            admitted,
            stuck,
        } = report;
        lines.extend(self.revoke_escaped(new.id).await?);
        lines.push(format!(
            "`{new_name}` succeeds `{old_name}`; admitted {} to it",
            admitted.len()
        ));
        lines.extend(describe(&new_interface, &admitted));
        let done = lines.join("\n");
        ensure!(
            stuck.is_empty(),
            "{done}\nbut not {}: in `{new_name}`, two accounts share a number. Deploy another version, and let it succeed `{new_name}`",
            stuck.join(", ")
        );
        Ok(done)
    }

    /// Each motion follows from the ledger alone, so an administrator who comes late arrives at the others' next one.
    async fn carry_over(
        &self,
        from: DeploymentId,
        to: DeploymentId,
        options: QuotaOptions,
        report: &mut Report,
    ) -> Result<()> {
        let mut carried = BTreeMap::new();
        loop {
            let ledger = self.ledger().await?;
            let version = |id| ledger.deployment(id).context("the log lacks a version");
            let old = version(from)?;
            let new = version(to)?;
            let Remaining {
                mut bidders,
                left_out,
                stuck,
            } = Remaining::of(&ledger, old, new)?;
            if old.successor().is_some() && bidders.is_empty() {
                report.lines.extend(left_out);
                report.stuck.extend(stuck);
                return report.add_admitted(old, new, carried.into_values());
            }

            let old_parties = bidders.iter().filter_map(|it| old.party_with_key(&it.key));
            let old_roles = Vec::from_iter(old_parties.map(|party| party.role));
            // No batch is admitted unless all fit.
            let room = choose_quotas(old, new, &mut bidders, &old_roles, options)?;
            let change = room.change(new).unwrap_or_else(|| {
                keep_first_batch(&mut bidders);
                carried.extend(bidders.iter().map(|it| (it.party, it.clone())));
                if is_next(old, new) {
                    Change::Succeed {
                        deployment: from,
                        successor: to,
                        bidders,
                    }
                } else {
                    Change::Admit {
                        deployment: to,
                        bidders,
                    }
                }
            });
            ensure!(
                !ledger.has_enacted(&ledger.next_motion(change.clone()).id()),
                "these parties were carried over before, and `{}` no longer knows their keys",
                new.program.name
            );
            self.enact(new, change).await?;
            self.progress.notify_one();
        }
    }
}

/// A link is for good, and nothing is changed for one that the ledger will refuse.
pub(super) fn check_link(old: &Deployment, new: &Deployment) -> Result<()> {
    ensure!(new.id > old.id, "a successor must have been deployed later");
    match old.successor() {
        Some(successor) => ensure!(
            successor.id == new.id,
            "the deployment has another successor, `{}`; give that one a successor of its own",
            successor.name
        ),
        None => ensure!(
            new.last_round().is_none(),
            "`{}` is retired, and a successor cannot be replaced; deploy the rule under another --name",
            new.program.name
        ),
    }
    Ok(())
}

/// Whether no version lies between the two.
fn is_next(old: &Deployment, new: &Deployment) -> bool {
    old.successor().is_none_or(|it| it.id == new.id)
}

fn later_versions<'a>(
    ledger: &'a Ledger,
    version: &'a Deployment,
) -> impl Iterator<Item = &'a Deployment> {
    let next = |it: &&Deployment| ledger.deployment(it.successor()?.id);
    std::iter::successors(Some(version), next).skip(1)
}

/// Parties that share a number go in one motion, so that they go on sharing it.
fn keep_first_batch(bidders: &mut Vec<Bidder>) {
    let mut numbers = Vec::from_iter(bidders.iter().map(|it| it.party.number));
    numbers.sort_unstable();
    if let Some(&end) = numbers.get(BIDDERS_IN_A_MOTION) {
        bidders.retain(|it| it.party.number < end);
    }
}

/// The members whose role the next version lacks, and that have got into no later one.
fn stranded(ledger: &Ledger, old: &Deployment, new: &Deployment) -> Result<Vec<Party>> {
    let later = Vec::from_iter(later_versions(ledger, old));
    ensure!(
        later.iter().any(|it| it.id == new.id),
        "the deployment has got another successor meanwhile"
    );
    let interface = interface_of(old)?;
    let next = interface_of(later[0])?;
    let mut members = members_of(old);
    members.retain(|&member| {
        next.party_named(&interface.party_name(member)).is_none()
            && ledger.in_later_versions(old.id, member) == [(old.id, member)]
    });
    Ok(members)
}

impl Remaining {
    fn of(ledger: &Ledger, old: &Deployment, new: &Deployment) -> Result<Self> {
        let old_interface = interface_of(old)?;
        let new_interface = interface_of(new)?;
        let new_name = &new.program.name;
        let line = Line::of(ledger.deployments(), &[old.id, new.id]);
        let members = if is_next(old, new) {
            members_of(old)
        } else {
            stranded(ledger, old, new)?
        };

        // Parties go by name, since the new rule may declare its roles in another order.
        let mut named = Vec::new();
        let mut left_out = Vec::new();
        for member in members {
            let name = old_interface.party_name(member);
            let admission = old.admission(member).context("a member has no admission")?;
            let quota = admission
                .quota(old.first_future_round())
                .context("a member has no quota")?;
            let key = admission.key.clone();
            if new.party_with_key(&key).is_some() {
                continue;
            }
            let Some(party) = new_interface.party_named(&name) else {
                left_out.push(format!("`{new_name}` has no role for {name}"));
                continue;
            };
            if let Some(version) = line.revoked_in(&key.to_bytes()) {
                left_out.push(format!("{name} is revoked in `{}`", version.program.name));
                continue;
            }
            named.push(Bidder { party, key, quota });
        }
        // Only the members of a family can have another number.
        let is_member = |party: Party| new_interface.roles[usize::from(party.role)].family;
        let numbers = ledger.numbers_in_successor(old, new, &named, is_member);
        let mut bidders = Vec::new();
        let mut stuck = Vec::new();
        for (mut bidder, number) in named.into_iter().zip(numbers) {
            let name = new_interface.party_name(bidder.party);
            let Some(number) = number else {
                stuck.push(name);
                continue;
            };
            if number != bidder.party.number {
                // The ledger checks a new number only in a succession from the version just before.
                if !is_next(old, new) {
                    left_out.push(format!(
                        "{name} of `{}` cannot keep its number in `{new_name}`; give it another with `admin admit`",
                        old.program.name
                    ));
                    continue;
                }
                bidder.party.number = number;
                let renamed = new_interface.party_name(bidder.party);
                // Only the members of a family have numbers.
                if new_interface.party_named(&renamed).is_none() {
                    left_out.push(format!("{name} has another key in `{new_name}`"));
                    continue;
                }
            }
            bidders.push(bidder);
        }
        Ok(Self {
            bidders,
            left_out,
            stuck,
        })
    }
}

impl Report {
    fn add_admitted(
        &mut self,
        old: &Deployment,
        new: &Deployment,
        bidders: impl Iterator<Item = Bidder>,
    ) -> Result<()> {
        let old_interface = interface_of(old)?;
        let new_interface = interface_of(new)?;
        for Bidder { party, key, quota } in bidders {
            self.admitted.push((party, quota));
            if let Some(former) = old
                .party_with_key(&key)
                .filter(|it| it.number != party.number)
            {
                self.lines.push(format!(
                    "{} is {} in `{}`, so that each owner has one number of its own",
                    old_interface.party_name(former),
                    new_interface.party_name(party),
                    new.program.name
                ));
            }
        }
        Ok(())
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
    let old_defaults = Defaults::of(old, &[])?;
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
        if old_defaults.has(*old_role, bidder.quota)
            || one_shard_defaults.as_ref().is_some_and(is_former_default)
        {
            bidder.quota = default;
        } else {
            let usual = if bidder.quota.borrows {
                crowd::basic_quota(new, bidder.party)
            } else {
                default
            };
            // Nobody can choose no bids or no sheets. They are the default of a role that sends nothing.
            if bidder.quota.bids == 0 {
                bidder.quota.bids = usual.bids;
            }
            if bidder.quota.sheets == 0 {
                bidder.quota.sheets = usual.sheets;
            }
            // Nor has anybody chosen a number of postings for a party that could not post.
            if bidder.quota.postings == 0 && !old.program.form.may_post(former) {
                bidder.quota.postings = usual.postings;
            }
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
