//! Joining the administrators who gave the same `admit` before the default quotas moved.

use super::{
    AdminSession,
    defaults::{Defaults, exceeds},
    limits::{QuotaOptions, check_fit},
};
use anyhow::Result;
use bulkhead_protocol::{
    ledger::Deployment,
    motion::{Bidder, Change, Motion},
};

/// How far from today's default a quota may be that perhaps only cheaters have approved.
const UNVOUCHED_FACTOR_MAX: u64 = 2;

impl AdminSession {
    /// The bidders of a waiting motion that this very command would have made earlier, if they still fit.
    pub(super) async fn earlier_admission(
        &self,
        deployment: &Deployment,
        ours: &[Bidder],
        options: QuotaOptions,
    ) -> Result<Option<Vec<Bidder>>> {
        if self.is_alone || ours.is_empty() {
            return Ok(None);
        }
        let proposals = self.admin.proposals().await;
        if proposals.is_empty() {
            return Ok(None);
        }
        // The motions are made here and known by their ids, so no other operator has a say in their contents.
        let approvals = |bidders: &[Bidder]| {
            let change = Change::Admit {
                deployment: deployment.id,
                bidders: bidders.to_vec(),
            };
            let serial = deployment.serials().next_for(&change);
            let id = Motion { serial, change }.id();
            let waiting = proposals.iter().find(|(it, _)| *it == id);
            waiting.map_or(0, |(_, approvers)| approvers.len())
        };
        let mut most = approvals(ours);
        let mut earlier = None;
        for bidders in under_other_defaults(deployment, ours, options)? {
            let count = approvals(&bidders);
            let is_vouched_for = count >= self.admin.committee().one_honest();
            if count <= most || !(is_vouched_for || are_near(&bidders, ours)) {
                continue;
            }
            let quotas = Vec::from_iter(bidders.iter().map(|it| (it.party, it.quota)));
            if check_fit(deployment, deployment.capacity(), &quotas).is_ok() {
                most = count;
                earlier = Some(bidders);
            }
        }
        Ok(earlier)
    }
}

fn under_other_defaults(
    deployment: &Deployment,
    bidders: &[Bidder],
    options: QuotaOptions,
) -> Result<impl Iterator<Item = Vec<Bidder>>> {
    let parties = Vec::from_iter(bidders.iter().map(|it| it.party));
    let all = Defaults::of(deployment, &parties)?.into_shares();
    Ok(all.filter_map(move |shares| {
        let with_share = |bidder: &Bidder| {
            let role = bidder.party.role;
            let quota = options.or(deployment.in_role(role, *shares.get(&role)?));
            Some(Bidder {
                quota,
                ..bidder.clone()
            })
        };
        bidders.iter().map(with_share).collect()
    }))
}

fn are_near(some: &[Bidder], others: &[Bidder]) -> bool {
    some.iter().zip(others).all(|(one, other)| {
        !exceeds(one.quota, UNVOUCHED_FACTOR_MAX, other.quota)
            && !exceeds(other.quota, UNVOUCHED_FACTOR_MAX, one.quota)
    })
}
