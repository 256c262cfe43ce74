//! The four workers of the search. Three are honest, and grant by the real rules.
//!
//! The fourth cheats: it grants and confirms anything, shows no sheet, and gives every receipt. It is in the
//! quorums of both folders, which therefore share just one honest worker.

use super::WINDOW;
use crate::{
    bidding::{Identity, Job, JobId, Work},
    rule_versions::{FetchedRules, Rule},
    sheet::{Origin, SheetWithValues},
};
use bulkhead_primitives::{Committee, Digest, OperatorId, Party};
use bulkhead_protocol::{
    appeal::{Answer, Appeal, Ruling},
    bidder::{Reply, Request},
    fixtures::{bidder_key, ledger_of, operator_key},
    incarnation::Scope,
    ledger::Ledger,
    receipt::{Basis, Receipt},
    sheet::SheetId,
    versions::{Grants, HighestGrants},
};
use serde::Serialize;
use std::{collections::BTreeMap, sync::Arc};

const PARTY: Party = Party { role: 0, number: 0 };
const SHARED: OperatorId = OperatorId(2);
const CHEATER: OperatorId = OperatorId(3);

#[derive(Clone, Serialize)]
pub enum Answers {
    Replies(Vec<(OperatorId, Reply)>),
    Sheets(JobId, Vec<Arc<SheetWithValues>>),
}

#[derive(Clone)]
pub struct Workers {
    ledger: Arc<Ledger>,
    grants: BTreeMap<OperatorId, (Grants, HighestGrants)>,
    /// As a reading gives them.
    saved: BTreeMap<SheetId, Arc<SheetWithValues>>,
}

fn quorum_of(folder: usize) -> [OperatorId; 3] {
    [OperatorId(folder as u8), SHARED, CHEATER]
}

impl Workers {
    pub fn new() -> Self {
        Self {
            ledger: Arc::new(ledger_of(Committee::Four, 1)),
            grants: BTreeMap::new(),
            saved: BTreeMap::new(),
        }
    }

    pub fn identity(&self) -> Identity {
        let shards = crate::known_shards::KnownShards::default();
        shards.believe_rules(self.ledger.deployments()[0].rules().versions());
        Identity {
            checked: Default::default(),
            rules: FetchedRules::new(Rule::new(self.ledger.deployments()[0].program.clone())),
            shards: shards.into(),
            key: bidder_key(PARTY),
            former_keys: Vec::new(),
            former_pad_keys: Default::default(),
            former_secrets: Vec::new(),
            party: PARTY,
            deployment: WINDOW.deployment,
            first_shards: 1,
            roster: self.ledger.roster().clone().into(),
        }
    }

    pub fn fingerprint(&self) -> Digest {
        let known = |operator| {
            self.grants
                .get(&OperatorId(operator))
                .into_iter()
                .flat_map(|(_, known)| known.iter())
        };
        let grants = [0, 1, 2].map(|operator| Vec::from_iter(known(operator)));
        Digest::of("workers", &(grants, Vec::from_iter(self.saved.keys())))
    }

    pub fn serve(&mut self, folder: usize, job: &Job) -> Answers {
        match &job.work {
            Work::Ask(Request::Appeal(appeal)) => {
                let ruling = Reply::Ruling(appeal.shard, self.rule(folder, appeal));
                Answers::Replies(vec![(SHARED, ruling)])
            }
            Work::Ask(request) => Answers::Replies(
                quorum_of(folder)
                    .map(|it| (it, self.answer(it, request)))
                    .into(),
            ),
            Work::FetchPadKeys(_) => unreachable!("no key is replaced here"),
            Work::Read(_, known) => {
                let fresh = self.saved.values().filter(|it| !known.contains(&it.id));
                Answers::Sheets(job.id, fresh.cloned().collect())
            }
        }
    }

    pub fn take(
        &mut self,
        folder: usize,
        sheets: &[Arc<SheetWithValues>],
        questions: &[Request],
    ) -> Answers {
        for sheet in sheets {
            let shown = SheetWithValues {
                id: sheet.id,
                sheet: sheet.sheet.clone(),
                values: Vec::new(),
                origin: Origin::TakenBack,
            };
            self.saved.insert(sheet.id, Arc::new(shown));
        }
        let mut replies = Vec::new();
        for operator in quorum_of(folder) {
            replies.extend(
                questions
                    .iter()
                    .map(|it| (operator, self.answer(operator, it))),
            );
            let ids = sheets.iter().map(|sheet| ((), sheet.id)).collect();
            let basis = Basis::Book {
                incarnation: 0,
                seen: Vec::new(),
            };
            let signer = (self.ledger.roster(), operator, &operator_key(operator));
            for ((), receipt) in Receipt::issue(ids, WINDOW.shard(0), basis, signer) {
                replies.push((operator, Reply::Receipt(Box::new(receipt))));
            }
        }
        Answers::Replies(replies)
    }

    /// What a process hears unasked.
    pub fn last_grant(&mut self) -> Answers {
        let request = Request::Reserve {
            scope: Scope::of(WINDOW.shard(0)),
            round: WINDOW.round,
            wanted: None,
        };
        Answers::Replies(vec![(SHARED, self.answer(SHARED, &request))])
    }

    fn grants_of(&mut self, operator: OperatorId) -> &mut (Grants, HighestGrants) {
        // It cheats by remembering nothing.
        self.grants.remove(&CHEATER);
        let new = || Grants::new(Scope::of(WINDOW.shard(0)), operator, 0, &self.ledger);
        self.grants
            .entry(operator)
            .or_insert_with(|| (new(), HighestGrants::default()))
    }

    fn answer(&mut self, operator: OperatorId, request: &Request) -> Reply {
        let ledger = self.ledger.clone();
        let (grants, known) = self.grants_of(operator);
        match request.clone() {
            Request::Reserve { wanted, .. } => {
                let answer = grants.answer(PARTY, wanted, known, &ledger).unwrap();
                if let Some(granted) = &answer.granted {
                    known.add(PARTY, granted);
                }
                Reply::Reserved(answer.into())
            }
            Request::LastGrant { range, nonce, .. } => {
                let answer = grants.rival(PARTY, range, known, &ledger).unwrap().into();
                Reply::LastGrant { nonce, answer }
            }
            _ => panic!("no process asks this here: {request:?}"),
        }
    }

    fn rule(&mut self, folder: usize, appeal: &Appeal) -> Ruling {
        let ledger = self.ledger.clone();
        let mut signed = Vec::new();
        for operator in quorum_of(folder) {
            let (grants, known) = self.grants_of(operator);
            match grants
                .answer_appeal(appeal, known, &ledger, &operator_key(operator))
                .unwrap()
            {
                Answer::Granted(grant) => signed.push(grant),
                Answer::Outbid(rival) => return Ruling::Outbid(rival),
            }
            known.add(PARTY, &appeal.wanted);
        }
        Ruling::Granted(signed)
    }
}
