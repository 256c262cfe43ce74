//! `admin page`: the open motions, those that were enacted, and the operators' health.

use super::{
    Action, AdminSession,
    proposals::{self, harmless, summary},
};
use crate::{
    commands::status,
    staff_page::{self, Options, Request, Staff},
};
use anyhow::{Context, Result, bail};
use axum::http::Method;
use bulkhead_audit::MotionReader;
use bulkhead_primitives::{Digest, OperatorId};
use bulkhead_protocol::{
    ledger::Ledger,
    motion::{APPROVAL_ROUNDS, ApprovedMotion},
};
use serde::Serialize;
use serde_json::{Value, json};
use std::{cell::RefCell, collections::VecDeque, convert::Infallible, time::Duration};

const HISTORY_MAX: usize = 200;
/// Between two readings of the log, or two looks at an approval.
const PAUSE: Duration = Duration::from_secs(1);
/// For what our own control node answers by itself.
const WAIT_FOR_OUR_NODE: Duration = Duration::from_secs(5);
/// For anything else. The page gives up after 90 s.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default, Serialize)]
struct History {
    /// The latest first.
    motions: VecDeque<Enacted>,
    /// Those that are no longer among them count too.
    count: u64,
    has_reached_the_end: bool,
}

#[derive(Serialize)]
struct Enacted {
    id: String,
    summary: String,
    /// Those whose approvals are in the log.
    approvers: Vec<OperatorId>,
    /// The first that was open in its deployment. The log has no times.
    round: Option<u64>,
}

impl History {
    fn note(&mut self, ApprovedMotion { motion, approvals }: &ApprovedMotion, ledger: &Ledger) {
        let deployment = motion.change.deployment();
        let deployment = deployment.and_then(|id| ledger.deployment(id));
        self.motions.push_front(Enacted {
            id: motion.id().to_string(),
            summary: harmless(&summary(ledger, &motion.change)),
            approvers: approvals.iter().map(|it| it.signer).collect(),
            round: deployment.map(|it| it.first_open().round),
        });
        self.motions.truncate(HISTORY_MAX);
        self.count += 1;
    }
}

impl AdminSession {
    pub(super) async fn serve_page(&self, options: Options) -> Result<()> {
        let history = RefCell::default();
        let answer = async |request| {
            let answer = self.host.timeout(PATIENCE, self.answer(request, &history));
            let answer = answer.await;
            answer.context(
                "too few operators answer; a motion that you approved may still be enacted",
            )?
        };
        tokio::select! {
            outcome = staff_page::serve(options, Staff::Administrator, answer) => outcome,
            Err(error) = self.follow_motions(&history) => Err(error),
        }
    }

    async fn follow_motions(&self, history: &RefCell<History>) -> Result<Infallible> {
        let mut reader = MotionReader::at_genesis(&self.admin).await?;
        loop {
            let note = |motion: &_, ledger: &_| history.borrow_mut().note(motion, ledger);
            reader.read_on(&self.admin, note).await?;
            history.borrow_mut().has_reached_the_end = true;
            self.host.sleep(PAUSE).await;
        }
    }

    async fn answer(&self, request: Request, history: &RefCell<History>) -> Result<Value> {
        let path = Vec::from_iter(request.path.split('/'));
        if path[0] == "motions" {
            let answer = self
                .host
                .timeout(WAIT_FOR_OUR_NODE, self.admin.proposals())
                .await;
            answer.context("your control node does not answer")?;
        }
        Ok(match (request.method, &path[..]) {
            (Method::GET, ["health"]) => self.health().await,
            (Method::GET, ["history"]) => json!(*history.borrow()),
            (Method::GET, ["motions"]) => json!(self.open_motions().await?),
            (Method::GET, ["motions", id]) => json!(self.show_proposal(proposals::id(id)?).await?),
            (Method::POST, ["motions", id]) => json!(self.vote(proposals::id(id)?).await?),
            _ => bail!("there is no such request"),
        })
    }

    async fn health(&self) -> Value {
        let statuses = self.admin.statuses(WAIT_FOR_OUR_NODE).await;
        let describe = |operator: &OperatorId| {
            let status = statuses.get(operator);
            let lines = status.map(|it| status::describe(it, self.host.wall_clock()));
            json!({
                "operator": operator,
                "is_well": status.is_some_and(status::is_well),
                "lines": lines.unwrap_or_else(|| vec!["its control node does not answer".into()]),
            })
        };
        Value::from_iter(self.admin.operators().iter().map(describe))
    }

    /// As `admin approve`, but it does not wait for other operators' administrators.
    async fn vote(&self, id: Digest) -> Result<String> {
        let quorum = self.admin.committee().quorum();
        let until_only_others_are_missing = async {
            loop {
                self.host.sleep(PAUSE).await;
                let proposals = self.admin.proposals().await;
                if let Some((_, approvers)) = proposals.iter().find(|(other, _)| *other == id)
                    && approvers.len() < quorum
                    && self.has_approved(approvers)
                {
                    return approvers.len();
                }
            }
        };
        tokio::select! {
            done = self.act(Action::Approve { id }) => done,
            count = until_only_others_are_missing => Ok(format!(
                "your approval made {count} of the {quorum} that it takes. It stands for \
                 {APPROVAL_ROUNDS} rounds, or until your control node restarts"
            )),
        }
    }
}
