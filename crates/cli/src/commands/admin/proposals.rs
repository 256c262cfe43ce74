//! `admin pending` and `admin approve`: motions that other operators' administrators have made.
//!
//! Any one of them can make any motion, so what is shown comes from the motion itself, which its id covers.

use super::{AdminSession, limits::describe_choice};
use anyhow::{Context, Result, bail};
use bulkhead_deployment::side_by_side;
use bulkhead_primitives::{Digest, OperatorId, Party};
use bulkhead_protocol::{
    ledger::Ledger,
    motion::{Change, Motion},
    roster::RosterChange,
};
use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::json;
use std::{cell::LazyCell, cmp::Reverse, time::Duration};

/// An operator that claims a motion and does not show it may be cheating, or have restarted.
const WAIT_FOR_A_MOTION: Duration = Duration::from_secs(8);
/// A cheater can claim a thousand motions, and must not crowd out those of others.
const SHOWN_OF_AN_OPERATOR_MAX: usize = 32;
const FETCHED_AT_ONCE: usize = 32;

pub fn id(text: &str) -> Result<Digest> {
    let mut id = Digest::ZERO;
    hex::decode_to_slice(text.trim(), &mut id.0).context("give all 64 digits of the id")?;
    Ok(id)
}

#[derive(Default, Serialize)]
pub struct OpenMotions {
    /// Those with the most approvals come first.
    shown: Vec<OpenMotion>,
    /// How many more some operator claims.
    not_shown: usize,
}

#[derive(Serialize)]
struct OpenMotion {
    id: String,
    summary: String,
    approvers: Vec<OperatorId>,
    awaits_us: bool,
}

impl AdminSession {
    pub(super) async fn list_proposals(&self) -> Result<String> {
        let OpenMotions { shown, not_shown } = self.open_motions().await?;
        let mut lines = Vec::new();
        for motion in shown {
            let OpenMotion { id, summary, .. } = motion;
            let awaits = if motion.awaits_us { "you" } else { "others" };
            let names = Vec::from_iter(motion.approvers.iter().map(ToString::to_string)).join(", ");
            lines.push(format!(
                "{id}\n  {summary}\n  approved by {names}; awaits {awaits}"
            ));
        }
        match not_shown {
            0 if lines.is_empty() => lines.push("no motion awaits approval".into()),
            0 => {}
            more => lines.push(format!("{more} more are claimed, and not shown")),
        }
        Ok(lines.join("\n"))
    }

    pub(super) fn has_approved(&self, approvers: &[OperatorId]) -> bool {
        let ours = self.admin.operators();
        ours.iter().all(|it| approvers.contains(it))
    }

    pub(super) async fn open_motions(&self) -> Result<OpenMotions> {
        let mut proposals = self.admin.proposals().await;
        if proposals.is_empty() {
            return Ok(OpenMotions::default());
        }
        proposals.sort_by_key(|(id, approvers)| (Reverse(approvers.len()), *id));
        let claimed = proposals.len();
        let mut counts = [0; 1 << u8::BITS];
        proposals.retain(|(_, approvers)| {
            approvers.iter().for_each(|it| counts[it.index()] += 1);
            approvers
                .iter()
                .any(|it| counts[it.index()] <= SHOWN_OF_AN_OPERATOR_MAX)
        });
        let ledger = self.ledger().await?;
        let describe = async |(id, approvers): (Digest, Vec<OperatorId>)| {
            let motion = self.fetch(id).await.ok()?;
            Some(OpenMotion {
                id: id.to_string(),
                summary: harmless(&summary(&ledger, &motion.change)),
                awaits_us: !self.has_approved(&approvers),
                approvers,
            })
        };
        let described = stream::iter(proposals)
            .map(describe)
            .buffered(FETCHED_AT_ONCE);
        let shown = Vec::from_iter(described.collect::<Vec<_>>().await.into_iter().flatten());
        Ok(OpenMotions {
            not_shown: claimed - shown.len(),
            shown,
        })
    }

    pub(super) async fn show_proposal(&self, id: Digest) -> Result<String> {
        let change = self.fetch(id).await?.change;
        Ok(harmless(&in_full(&self.ledger().await?, change)?))
    }

    pub(super) async fn approve(&self, id: Digest) -> Result<String> {
        let ledger = self.ledger().await?;
        if ledger.has_enacted(&id) {
            return Ok("that motion has been enacted already".into());
        }
        let motion = match self.fetch(id).await {
            Ok(motion) => motion,
            Err(_) if self.ledger().await?.has_enacted(&id) => {
                return Ok("that motion has been enacted meanwhile".into());
            }
            Err(error) => bail!(error),
        };
        let changes = std::slice::from_ref(&motion.change);
        if self.is_alone {
            side_by_side::check(&ledger, &[], changes)?;
        } else {
            self.check_beside_approved(changes).await?;
        }
        self.approver().enact(motion.clone()).await?;
        while !self.ledger().await?.has_enacted(&id) {
            self.host.sleep(super::POLL).await;
        }
        match &motion.change {
            Change::Revoke { deployment, party } => {
                self.until_party_is_sealed(*deployment, *party).await?
            }
            Change::Registrar {
                deployment,
                appointment,
            } if appointment.revoke_from.is_some() => {
                self.until_all_revoked_are_sealed(*deployment).await?;
            }
            Change::Reschedule { deployment, .. } => self.until_in_force(*deployment).await?,
            _ => {}
        }
        Ok(harmless(&format!(
            "enacted: {}",
            summary(&ledger, &motion.change)
        )))
    }

    /// Those of the waiting motions that one of our operators approves.
    pub(super) async fn approved_changes(&self) -> Vec<Change> {
        let ours = self.admin.operators();
        let mut proposals = self.admin.proposals().await;
        proposals.retain(|(_, approvers)| approvers.iter().any(|it| ours.contains(it)));
        // One that is no longer shown has been enacted, or its approval has ended.
        let fetched = stream::iter(proposals)
            .map(|(id, _)| self.fetch(id))
            .buffered(FETCHED_AT_ONCE);
        let motions = fetched.collect::<Vec<_>>().await.into_iter().flatten();
        motions.map(|motion| motion.change).collect()
    }

    async fn fetch(&self, id: Digest) -> Result<Motion> {
        let fetched = self
            .host
            .timeout(WAIT_FOR_A_MOTION, self.admin.proposal(id))
            .await;
        fetched.context("no operator shows a motion with that id; `admin pending` lists them")
    }
}

/// Names parties as the rule that a change is about does.
fn party_names(ledger: &Ledger, change: &Change) -> impl Fn(Party) -> String + use<> {
    let deployment = change.deployment().and_then(|id| ledger.deployment(id));
    let program = deployment.map(|it| it.program.clone());
    let engine = LazyCell::new(move || bulkhead_deployment::load(&program?).ok());
    move |party| {
        let interface = engine.as_ref().map(|it| it.interface());
        let interface = interface.filter(|it| usize::from(party.role) < it.roles.len());
        interface.map_or(format!("{party:?}"), |it| it.party_name(party))
    }
}

/// The summary, then a rule's source or a line for each row of a list, and then all the rest. That is JSON,
/// since `Debug` cuts keys and hashes short, and a cheater could find a key that begins like another.
fn in_full(ledger: &Ledger, mut change: Change) -> Result<String> {
    let party_name = party_names(ledger, &change);
    let mut lines = vec![summary(ledger, &change)];
    let mut program = None;
    match &mut change {
        Change::Deploy { program: it, .. } => program = Some(&mut **it),
        Change::Offer { program: it, .. } => program = it.as_deref_mut(),
        Change::Succeed(succession) => program = Some(&mut succession.program),
        Change::Admit { bidders, .. } => lines.extend(
            bidders
                .drain(..)
                .map(|it| format!("{}={} {}", party_name(it.party), it.key, json!(it.quota))),
        ),
        Change::Limit { quotas, .. } => lines.extend(
            quotas
                .drain(..)
                .map(|(party, quota)| format!("{} {}", party_name(party), json!(quota))),
        ),
        Change::List { parameters, .. } => {
            lines.extend(parameters.drain(..).map(|it| format!("{it:?}")))
        }
        _ => {}
    }
    if let Some(program) = program {
        lines.push(std::mem::take(&mut program.source));
        // Our control node approves it only if its own compiler makes the same of the source.
        program.compiled = None;
    }
    lines.push(serde_json::to_string_pretty(&change)?);
    Ok(lines.join("\n"))
}

/// In one line.
pub(super) fn summary(ledger: &Ledger, change: &Change) -> String {
    const CHARACTERS_MAX: usize = 400;
    let deployment = change.deployment().and_then(|id| ledger.deployment(id));
    let party_name = party_names(ledger, change);
    let what = match change {
        Change::Deploy { program, .. } => {
            format!("deploy {:?}, program {}", program.name, program.hash)
        }
        Change::Admit { bidders, .. } => match &bidders[..] {
            [one] => format!("admit {} with the key {}", party_name(one.party), one.key),
            many => format!("admit {} parties", many.len()),
        },
        Change::Limit {
            capacity,
            roles,
            quotas,
            ..
        } => {
            let parties = if quotas.len() == 1 {
                "party"
            } else {
                "parties"
            };
            let mut words = format!("change the quotas of {} {parties}", quotas.len());
            for (role, choice) in roles {
                let member = party_name(Party {
                    number: 0,
                    role: *role,
                });
                words += &format!(", and those of {}", describe_choice(&member, *choice));
            }
            words + capacity.map_or("", |_| ", and the capacity")
        }
        Change::Revoke { party, .. } => format!("revoke {}", party_name(*party)),
        Change::List {
            round, parameters, ..
        } => format!("list {} auctions in round {round}", parameters.len()),
        Change::Reschedule { schedule, .. } if schedule.is_by_hand() => match schedule.round {
            0 => "close windows by hand".into(),
            round => format!("close windows by hand from round {round} on"),
        },
        Change::Reschedule { schedule, .. } => format!(
            "close round {} at Unix time {}, and then a window every {} s",
            schedule.round,
            schedule.close.unix_micros / 1_000_000,
            schedule.period.as_secs_f64()
        ),
        Change::Retire { .. } => "retire it".into(),
        Change::Expect { bids, .. } => format!("expect {bids} bids in a mean auction"),
        Change::Offer { program, .. } => match program {
            Some(it) => format!("offer the version {:?}, program {}", it.name, it.hash),
            None => "withdraw the offer of a new version".into(),
        },
        Change::Succeed(it) => format!(
            "begin the version {:?}, program {}, and drop all persistent state but {:?}",
            it.program.name, it.program.hash, it.kept_state
        ),
        Change::Registrar { appointment, .. } => super::registrar::summary(appointment),
        Change::Auditor { key, is_named } => match is_named {
            true => format!("let the key {key} read the log and every record, as an auditor"),
            false => format!("dismiss the auditor {key}"),
        },
        Change::Roster(change) => match &**change {
            RosterChange::Root { operator, root, .. } => {
                format!("give {operator} the root key {root}")
            }
            RosterChange::Replace {
                operator,
                key,
                root,
                addresses,
            } => format!(
                "give the place of {operator} to the key {key}, with the root key {root}, at {}",
                addresses.control
            ),
        },
        other => format!("{other:?}"),
    };
    let mut line = String::from_iter(what.chars().take(CHARACTERS_MAX));
    if line.len() < what.len() {
        line += "... (cut short)";
    }
    match deployment {
        Some(deployment) => format!("in {:?}: {line}", deployment.name()),
        None => line,
    }
}

/// Another operator wrote some of the text, which must not steer our terminal.
pub(super) fn harmless(text: &str) -> String {
    let escape = |it: char| match it {
        '\n' | '\t' | '"' | '\'' | '\\' => it.to_string(),
        _ => it.escape_debug().to_string(),
    };
    text.chars().map(escape).collect()
}
