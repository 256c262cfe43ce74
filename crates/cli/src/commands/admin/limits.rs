//! `admin admit` and `admin limit`: who may bid, and how much.

mod changing;

use super::{AdminSession, defaults::exceeds, party, pool};
use crate::{
    access,
    deployment::{Compilation, check_disk},
    tables,
    values::size,
};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_deployment::{crowd, disk, sizing, time::Windows};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{OperatorId, Party, PublicKey};
use bulkhead_protocol::{
    admin::{BIDDERS_IN_A_MOTION, Request, Status},
    ledger::Deployment,
    limits::{Capacity, Pool, Quota, QuotaChoice},
    motion::{Bidder, Change, Motion},
    operator::Policy,
};
use changing::Limits;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

/// What is left out stays as it is, or at the default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, clap::Args)]
pub struct QuotaOptions {
    /// How many bids each may send in a window for the auctions of any one shard, with amendments
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    bids: Option<u64>,
    /// How many sheets each may send in a window, for all shards together. It gets as many again for
    /// withdrawals, up to 32
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    sheets: Option<u64>,
    /// How many slots each may use in one auction
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    slots: Option<u16>,
    /// How many auctions each may post for one round, with changes, if the program lets it post.
    /// With 0 it can only bid
    #[arg(long, value_name = "N")]
    postings: Option<u64>,
    /// Whether each may go beyond these numbers while the deployment's pool lasts [default: yes for
    /// newcomers once a role has over 1,024 members]
    #[arg(long, value_name = "yes|no", value_parser = clap::builder::BoolishValueParser::new())]
    #[arg(hide_possible_values = true)]
    borrow: Option<bool>,
}

/// What is left out stays as it is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, clap::Args)]
pub struct RoomOptions {
    /// State the capacity that this much memory for each shard pays for, as in 16GiB
    #[arg(long, value_name = "SIZE", value_parser = size)]
    memory: Option<u64>,
    /// The same for each shard's disk, as in 8TiB
    #[arg(long, value_name = "SIZE", value_parser = size)]
    disk: Option<u64>,
    /// Put so much of the room that the quotas leave into the pool [default: 85, when the first party borrows]
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(0..=100))]
    pool: Option<u8>,
}

impl RoomOptions {
    /// `None` if the capacity is to stay as it is.
    fn capacity(
        self,
        deployment: &Deployment,
        changes: &[(Party, Quota)],
    ) -> Result<Option<Capacity>> {
        let mut stated = None;
        if self.memory.is_some() || self.disk.is_some() {
            stated = Some(resized(deployment, self.memory, self.disk)?);
        }
        let capacity = stated.unwrap_or(deployment.capacity());
        match self.pool {
            Some(percent) => pool::resized(deployment, capacity, changes, percent).map(Some),
            None => Ok(pool::opened_for(deployment, capacity, changes)?.or(stated)),
        }
    }
}

impl QuotaOptions {
    fn choice(self) -> QuotaChoice {
        QuotaChoice {
            bids: self.bids,
            sheets: self.sheets,
            slots: self.slots,
            postings: self.postings,
            borrows: self.borrow,
        }
    }

    pub(super) fn or(self, other: Quota) -> Quota {
        Quota {
            is_default: other.is_default && self == Self::default(),
            ..self.choice().over(other)
        }
    }
}

type Quotas = Vec<(Party, Quota)>;

/// The motions that admit some parties.
pub(super) struct Plan {
    pub room: RoomToMake,
    pub newcomers: Quotas,
}

/// What must change before some parties are admitted.
#[derive(Default, PartialEq)]
pub(super) struct RoomToMake {
    /// Earlier members' new quotas.
    pub lowered: Quotas,
    /// If the newcomers are the first that need a pool.
    pub capacity: Option<Capacity>,
}

impl RoomToMake {
    pub fn describe(&self, interface: &Interface) -> Vec<String> {
        let mut lines = describe(interface, &self.lowered);
        if !lines.is_empty() {
            let heading =
                "to make room, these have less from the first round that is not yet open:";
            lines.insert(0, heading.into());
        }
        lines
    }

    pub fn change(self, deployment: &Deployment) -> Option<Change> {
        (self != Self::default()).then_some(Change::Limit {
            deployment: deployment.id,
            capacity: self.capacity,
            roles: Vec::new(),
            quotas: self.lowered,
        })
    }
}

impl AdminSession {
    /// Gives `deploy` the `--memory` and `--disk` that were left out. Separate administrators cannot
    /// see each other's workers, and must arrive at one motion, so they assume the defaults.
    pub(super) async fn fill_in_sizes(&self, compilation: &mut Compilation) -> Result<()> {
        let mut memory_bytes = Policy::default().memory_bytes();
        let mut disk_bytes = Policy::default().disk_bytes();
        if self.is_alone && (compilation.memory.is_none() || compilation.disk.is_none()) {
            let quorum = self.admin.committee().quorum();
            let statuses = self
                .admin
                .survey(&Request::Status, quorum, Duration::MAX)
                .await;
            if compilation.memory.is_none() {
                memory_bytes = common_size(&statuses, "--memory", |it| it.worker_memory_bytes)?;
            }
            if compilation.disk.is_none() {
                disk_bytes = common_size(&statuses, "--disk", |it| it.worker_disk_bytes)?;
            }
        }
        let cluster = self.admin.cluster();
        let shards = compilation.shards_for(access::most_workers(cluster));
        let fewest_workers = cluster
            .operators
            .iter()
            .map(|operator| operator.gateways.len())
            .min();
        let part_of = |bytes| sizing::part_for_a_shard(bytes, fewest_workers.unwrap_or(1), shards);
        compilation.memory.get_or_insert(part_of(memory_bytes));
        compilation.disk.get_or_insert(part_of(disk_bytes));
        Ok(())
    }

    pub(super) async fn admit(
        &self,
        name: &str,
        bidders: &[String],
        file: Option<&Path>,
        options: QuotaOptions,
    ) -> Result<String> {
        let (deployment, interface) = self.find(name).await?;
        let keys = match file {
            Some(file) => tables::read_parties(file, &interface)?,
            None => bidders
                .iter()
                .map(|text| read_bidder(&interface, text))
                .collect::<Result<_>>()?,
        };
        ensure!(!keys.is_empty(), "the file names no party");
        let parties: Vec<_> = keys.iter().map(|(party, _)| *party).collect();
        let (mut room, mut batches) = plan_batches(&deployment, &keys, options)?;
        // Nobody's quota is lowered, and no batch is admitted, if some newcomer cannot come.
        let newcomers = batches.concat();
        deployment.are_newcomers(&newcomers)?;

        if let Some(earlier) = self
            .earlier_admission(&deployment, &newcomers, options)
            .await?
        {
            room = RoomToMake::default();
            batches = vec![earlier];
        }

        let mut lines = room.describe(&interface);
        if let Some(change) = room.change(&deployment) {
            self.enact(&deployment, change).await?;
        }
        let deployment = match self.enact_batches(deployment, batches).await {
            Err(error) if !lines.is_empty() => return Err(error.context(lines.join("\n"))),
            outcome => outcome?,
        };

        // Some may have been admitted long ago.
        let mut quotas = Vec::new();
        for party in &parties {
            let admission = deployment.admission(*party);
            let quota = admission.and_then(|it| it.quota(u64::MAX)).with_context(|| {
                format!(
                    "{} was admitted before, and is revoked for good; a party that comes back takes a new number and a new key",
                    interface.party_name(*party)
                )
            })?;
            quotas.push((*party, quota));
        }
        let mut first_round = 0;
        if let Some(admission) = deployment.admission(parties[0]) {
            (first_round, _) = admission.first_quota();
        }
        if deployment
            .last_round()
            .is_some_and(|last| last < first_round)
        {
            let count = parties.len();
            lines.push(format!(
                "admitted {count}, who cannot bid: the rule is retired, and its last round is full"
            ));
        } else if first_round > deployment.first_open().round {
            lines.push(format!(
                "admitted {} from round {first_round}; the rounds before it are full",
                parties.len()
            ));
        } else {
            lines.push(format!("admitted {}", parties.len()));
        }
        lines.extend(describe(&interface, &quotas));
        Ok(lines.join("\n"))
    }

    /// Reads the log only after the last, since it grows with each.
    async fn enact_batches(
        &self,
        deployment: Deployment,
        batches: Vec<Vec<Bidder>>,
    ) -> Result<Deployment> {
        let admission = |bidders| Change::Admit {
            deployment: deployment.id,
            bidders,
        };
        let mut changes = Vec::from_iter(batches.into_iter().map(admission));
        if changes.len() > 1 {
            self.check_beside_approved(&changes).await?;
        }
        let Some(last) = changes.pop() else {
            return Ok(deployment);
        };
        for change in changes {
            let serial = deployment.serials().next_for(&change);
            self.approver().enact(Motion { serial, change }).await?;
            self.progress.notify_one();
        }
        self.enact(&deployment, last).await
    }

    pub(super) async fn limit(
        &self,
        name: &str,
        names: &[String],
        options: QuotaOptions,
        room: RoomOptions,
    ) -> Result<String> {
        let (deployment, interface) = self.find(name).await?;
        let changes_quotas = options != QuotaOptions::default();
        ensure!(
            changes_quotas != names.is_empty(),
            "name parties or roles, and give --bids, --sheets, --slots or --postings, or --borrow"
        );
        if !changes_quotas && room == RoomOptions::default() {
            return Ok(show(&deployment, &interface));
        }
        let limits = Limits::of(&deployment, &interface, names, options, room)?;
        // An administrator who comes after the others have set them must not start another motion.
        if limits.are_in_force(&deployment) {
            return Ok(show(&deployment, &interface));
        }
        let deployment = self.enact(&deployment, limits.change(&deployment)).await?;
        ensure!(
            limits.are_in_force(&deployment),
            "the limits were set, and have been changed again since"
        );
        Ok(show(&deployment, &interface))
    }
}

/// The size that all these operators state. The least could be a cheater's, and any other could be
/// too much for an honest one, so where they differ the administrator must choose.
fn common_size(
    statuses: &BTreeMap<OperatorId, Status>,
    option: &str,
    size_bytes: impl Fn(&Status) -> u64,
) -> Result<u64> {
    let sizes: BTreeSet<_> = statuses.values().map(&size_bytes).collect();
    if let (Some(size), 1) = (sizes.first(), sizes.len()) {
        return Ok(*size);
    }
    let stated = statuses
        .iter()
        .map(|(operator, status)| format!("{operator} has {} MiB", size_bytes(status) >> 20));
    bail!(
        "the operators' workers differ: {}; say with {option} what each shard may take",
        Vec::from_iter(stated).join(", ")
    )
}

/// The capacity for another size of memory or of disk.
pub(super) fn resized(
    deployment: &Deployment,
    memory_bytes: Option<u64>,
    disk_bytes: Option<u64>,
) -> Result<Capacity> {
    let program = &deployment.next_program();
    let engine = bulkhead_deployment::load(program)?;
    let before = deployment.capacity();
    let memory_bytes = memory_bytes.unwrap_or(before.memory_bytes);
    let least_mib = program.capacity.memory_bytes >> 20;
    ensure!(
        memory_bytes >= program.capacity.memory_bytes,
        "the auction budget and the batches were set for {least_mib} MiB; less takes a new version of the rule"
    );
    ensure!(
        memory_bytes > 0 && disk_bytes.unwrap_or(before.disk_bytes) > 0,
        "this deployment states no capacity, so give both --memory and --disk"
    );
    let in_memory = sizing::capacity(program, &engine, memory_bytes, 0);
    let disk_bytes = disk_bytes.unwrap_or(before.disk_bytes);
    let capacity = disk::within(disk_bytes, in_memory, program, &engine);
    check_disk(capacity)?;
    Ok(Capacity {
        pool: before.pool,
        ..capacity
    })
}

/// The changes by which `admin admit` gives these parties their default quotas.
pub(crate) fn admit_with_defaults(
    deployment: &Deployment,
    keys: &[(Party, PublicKey)],
) -> Result<Vec<Change>> {
    let (room, batches) = plan_batches(deployment, keys, QuotaOptions::default())?;
    let admission = |bidders| Change::Admit {
        deployment: deployment.id,
        bidders,
    };
    let admissions = batches.into_iter().map(admission);
    Ok(room
        .change(deployment)
        .into_iter()
        .chain(admissions)
        .collect())
}

/// The room to make, and the motions that are still to be enacted. An administrator who comes
/// after the others have enacted some must arrive at the rest of theirs.
fn plan_batches(
    deployment: &Deployment,
    keys: &[(Party, PublicKey)],
    options: QuotaOptions,
) -> Result<(RoomToMake, Vec<Vec<Bidder>>)> {
    let is_new = |(party, key): &&(Party, PublicKey)| {
        deployment.admission(*party).is_none_or(|admission| {
            let (_, quota) = admission.first_quota();
            admission.key != *key || options.or(quota) != quota
        })
    };
    let parties = Vec::from_iter(keys.iter().filter(is_new).map(|(party, _)| *party));
    if parties.is_empty() {
        return Ok(Default::default());
    }
    let Plan { room, newcomers } = plan(deployment, &parties, options)?;
    let quotas = BTreeMap::from_iter(newcomers);
    let bidder = |(party, key): &(Party, PublicKey)| Bidder {
        party: *party,
        key: key.clone(),
        quota: quotas[party],
    };
    let batch = |some: &[_]| Vec::from_iter(some.iter().filter(is_new).map(bidder));
    let mut batches = Vec::from_iter(keys.chunks(BIDDERS_IN_A_MOTION).map(batch));
    batches.retain(|batch| !batch.is_empty());
    Ok((room, batches))
}

pub(super) fn plan(
    deployment: &Deployment,
    parties: &[Party],
    options: QuotaOptions,
) -> Result<Plan> {
    let capacity = deployment.capacity();
    let round = deployment.first_future_round();
    let members = deployment.quotas(round);
    let windows = Windows::of(deployment)?;
    let mut all_parties = Vec::from_iter(members.keys().copied());
    let old_defaults = windows.default_quotas(&all_parties);
    all_parties.extend(parties);
    let shares =
        (!pool::is_crowd(deployment, &all_parties)).then(|| windows.default_quotas(&all_parties));
    let share_of = |party: Party| shares.as_ref().map(|shares| shares[&party.role]);
    let mut newcomers = Vec::new();
    for &party in parties {
        let default = share_of(party).unwrap_or(crowd::basic_quota(deployment, party));
        newcomers.push((party, options.or(deployment.in_role(party.role, default))));
    }

    // The rounds that are open keep their quotas.
    if !deployment.has_rounds_to_open() {
        check_fit(deployment, capacity, &newcomers)?;
        let room = RoomToMake::default();
        return Ok(Plan { room, newcomers });
    }

    // A quota that the administrators chose is theirs to change. A default follows the size of its
    // role, until there is a pool.
    let mut lowered = Vec::new();
    let mut larger = Vec::new();
    for (party, quota) in members {
        let default = share_of(party).unwrap_or(crowd::founders_quota(quota));
        let default = deployment.in_role(party.role, default);
        if !quota.is_default || capacity.pool != Pool::NONE || quota == default {
            continue;
        }
        if quota == deployment.in_role(party.role, old_defaults[&party.role]) {
            lowered.push((party, default));
        } else if exceeds(quota, 1, default) {
            larger.push((party, default));
        }
    }
    // An earlier default that is smaller stays, or it would take the room that was made for others.

    if !larger.is_empty() {
        let mut all = lowered.clone();
        all.extend(larger);
        // Today's default may have more of another kind, whose room has gone to chosen quotas.
        if let Ok(plan) = fitted(deployment, all, newcomers.clone()) {
            return Ok(plan);
        }
    }
    fitted(deployment, lowered, newcomers)
}

fn fitted(deployment: &Deployment, lowered: Quotas, newcomers: Quotas) -> Result<Plan> {
    let capacity = deployment.capacity();
    let changes = [lowered.as_slice(), &newcomers].concat();
    let with_pool = pool::opened_for(deployment, capacity, &changes)?;
    check_fit(deployment, with_pool.unwrap_or(capacity), &changes)?;
    let room = RoomToMake {
        lowered,
        capacity: with_pool,
    };
    Ok(Plan { room, newcomers })
}

/// The ledger's own check, with the numbers and the remedies, and then that of the time.
pub(super) fn check_fit(
    deployment: &Deployment,
    capacity: Capacity,
    changes: &[(Party, Quota)],
) -> Result<()> {
    let round = deployment.first_future_round();
    let Err(reason) = deployment.fits(capacity, round, changes) else {
        return Windows::of(deployment)?.check_quotas(capacity.pool, changes);
    };
    let bounds = deployment.bounds_with(capacity.pool, round, changes);
    let mut entries = String::new();
    if bounds.sender_entries > capacity.sender_entries {
        let most = capacity.sender_entries;
        entries = format!("{} outputs to senders of {most}, ", bounds.sender_entries);
    }
    let auctions_max = capacity
        .auctions
        .saturating_mul(deployment.next_sharding().even_parts().into());
    let mut postings = String::new();
    if bounds.postings > 0 {
        postings = format!(" {} postings of {auctions_max} auctions,", bounds.postings);
    }
    if bounds.state_keys > capacity.auctions {
        postings += &format!(
            " {} keys of state of {},",
            bounds.state_keys, capacity.auctions
        );
    }
    let mut afterwards = "";
    if capacity.pool != Pool::NONE {
        afterwards =
            "\nThose numbers include the pool, which `admin limit --pool` can make smaller.";
    }
    if deployment.postings_quota(round - 1) > bounds.postings {
        afterwards = "\nThe open rounds keep their higher quotas of postings, which count until they have closed.";
    }
    bail!(
        "{reason}: {entries}{} bids of {}, {} sheets of {},{postings} and {} bids in one auction of {}.\n\
         Give less with --bids, --sheets, --slots or --postings, or make room with `admin limit --memory` or `--disk`.{afterwards}",
        bounds.bids,
        capacity.bids,
        bounds.sheets,
        capacity.sheets,
        bounds.largest_auction,
        deployment.auction_bids_max()
    )
}

fn show(deployment: &Deployment, interface: &Interface) -> String {
    let round = deployment.first_future_round();
    let capacity = deployment.capacity();
    let bounds = deployment.bounds(round, &[]);
    let mut lines = vec![format!(
        "from round {round}, the fullest shard has quotas for {} of {} bids and {} of {} sheets, in {} MiB of memory and {} MiB of disk",
        bounds.bids,
        capacity.bids,
        bounds.sheets,
        capacity.sheets,
        capacity.memory_bytes >> 20,
        capacity.disk_bytes >> 20
    )];
    let mut auctions = format!(
        "a round may list {} auctions",
        deployment.auctions_max(round)
    );
    if interface.poster.is_some() {
        auctions += &format!(", of which {} are kept for postings", bounds.postings);
    }
    lines.push(auctions);
    if capacity.pool != Pool::NONE {
        let Pool {
            bids,
            sheets,
            slots,
            postings,
        } = deployment.lendable(round);
        lines.push(format!(
            "that includes a pool, from which the parties of each shard may borrow {bids} bids, {sheets} sheets, {slots} slots and {postings} postings"
        ));
    }
    lines.extend(describe(
        interface,
        &Vec::from_iter(deployment.quotas(round)),
    ));
    for (role, choice) in deployment.role_limits() {
        let member = interface.party_name(Party {
            number: 0,
            role: *role,
        });
        let words = describe_choice(&member, *choice);
        lines.push(format!("newcomers get what was chosen for {words}"));
    }
    lines.join("\n")
}

/// `member` is the name of the role's first.
pub(super) fn describe_choice(member: &str, choice: QuotaChoice) -> String {
    let numbers = [
        (choice.bids, "bids"),
        (choice.sheets, "sheets"),
        (choice.slots.map(u64::from), "slots"),
        (choice.postings, "postings"),
    ];
    let given = |(number, kind): (Option<u64>, _)| Some(format!("{} {kind}", number?));
    let mut parts = Vec::from_iter(numbers.into_iter().filter_map(given));
    parts.extend(choice.borrows.map(|borrows| {
        let amount = if borrows { "more" } else { "nothing" };
        format!("{amount} from the pool")
    }));
    let name = member.trim_end_matches("-0");
    format!("the role {name}: {}", parts.join(", "))
}

/// One line for each quota that some members of a role have.
pub(super) fn describe(interface: &Interface, quotas: &[(Party, Quota)]) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<Party>>::new();
    for (party, quota) in quotas {
        groups
            .entry((
                party.role,
                quota.bids,
                quota.sheets,
                quota.slots,
                quota.postings,
                quota.borrows,
            ))
            .or_default()
            .push(*party);
    }
    let mut lines = Vec::new();
    for ((_, bids, sheets, slots, postings, borrows), parties) in groups {
        let mut who = interface.party_name(parties[0]);
        if parties.len() > 1 {
            who += &format!(" and {} more", parties.len() - 1);
        }
        let mut line = format!("  {who}: {bids} bids, {sheets} sheets, {slots} slots");
        if interface.check_poster(parties[0]).is_ok() {
            line += &format!(", {postings} postings");
        }
        if borrows {
            line += ", and more from the pool";
        }
        lines.push(line);
    }
    lines
}

fn read_bidder(interface: &Interface, text: &str) -> Result<(Party, PublicKey)> {
    let (name, key) = text
        .split_once('=')
        .with_context(|| format!("`{text}` is not PARTY=KEY"))?;
    let key = key
        .parse::<PublicKey>()
        .with_context(|| format!("the key of {name}"))?;
    Ok((party(interface, name)?, key))
}

#[cfg(test)]
mod tests;
