//! One block of triples at one operator: rules P1 to P6 of `docs/protocol/computing.md`.
//!
//! ```text
//! products ──> all operators' agree ───────────────────────────────> corrections
//!    └─ somebody wants proofs ──> proof ──> answers ──> a quorum upheld ──┘
//! ```
//!
//! Having the corrections does not end it. Cheaters can show their products to some honest
//! operators only, and the rest then need those operators' proofs and answers. Each heavy step is
//! done at most once for each operator, whoever asks and however often.
//!
//! A block that is long finished is *old*. It is [`Retired`] whenever it has nothing to do, and
//! revived for a laggard.

use crate::{
    context::Context,
    jobs::{Done, Job},
    per_operator::PerOperator,
    retry_timer::RetryTimer,
    sent::Sent,
    wire::{MpcMessage, Part, Series, Want},
};
use bulkhead_host::Spool;
use bulkhead_mpc_core::{
    proof::{TripleProof, VerifierShares},
    triples::Corrections,
};
use bulkhead_primitives::{OperatorId, Signed};
use bytes::Bytes;
use std::sync::Arc;

/// How far we have got with an operator's proof.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum ProofState {
    #[default]
    Unanswered,
    Refused,
    Answered,
    Upheld,
}

/// What we have from one operator, ourselves included.
#[derive(Default)]
struct Contribution {
    /// Those of its proof, if it has made one. They are dropped once we have no more use for them.
    products: Option<Bytes>,
    /// A peer's, and only its first. An honest operator has no other.
    triple_proof: Option<Arc<Signed<TripleProof>>>,
    standing: ProofState,
    /// To its proof, the first from each verifier.
    answers: Vec<Signed<VerifierShares>>,
    /// How many of those have been judged.
    judged: usize,
    /// Whether we have asked it without waiting, since we last changed what we want.
    asked: bool,
    /// What it has reported as sent, and we did not get. There is no need to probe for that again.
    lost: Option<Want>,
}

impl Contribution {
    /// An old block has let go of the proofs that it has dealt with.
    fn has_sent_proof(&self) -> bool {
        self.triple_proof.is_some() || self.standing != ProofState::Unanswered
    }
}

/// All that is left of an old block. The default has forgotten all that was sent, and makes it
/// again when revived.
#[derive(Default, Clone)]
pub struct Retired {
    sent: Sent,
    standings: PerOperator<ProofState>,
    stuck: bool,
}

impl Retired {
    /// For another window. What is on disk stays behind, since it would keep this window's whole
    /// scratch file alive.
    pub fn handed_on(&self) -> Self {
        if self.sent.is_on_disk() {
            Self::default()
        } else {
            Self {
                stuck: false,
                ..self.clone()
            }
        }
    }

    /// Charges it to the new window's spool, or forgets it if that has no room.
    pub fn kept_in(self, spool: &Spool) -> Self {
        if spool.reserve(self.sent.size_bytes() as u64) {
            self
        } else {
            Self::default()
        }
    }
}

/// What became of a block in one step, as far as the pool cares.
pub enum Event {
    AllAgreed(Corrections),
    AllDisagreed,
    Proved(Corrections),
}

pub struct TripleBlock {
    series: Series,
    index: u32,
    operators: PerOperator<Contribution>,
    sent: Sent,
    is_old: bool,
    /// A job is running.
    busy: bool,
    checked_all: bool,
    proving: bool,
    /// Somebody is stuck, so every proof is answered at once, even a blamed operator's.
    stuck: bool,
    pub finished: bool,
    overdue: RetryTimer,
    /// For how many ticks it has waited for its turn to ask again. Zero if it does not wait for
    /// that.
    pub queued_ticks: u32,
    /// For how many ticks a quorum of products has waited for the rest.
    pub timeout_spent: u32,
}

impl TripleBlock {
    pub fn new(series: Series, index: u32) -> Self {
        Self {
            series,
            index,
            operators: PerOperator::default(),
            sent: Sent::default(),
            is_old: false,
            busy: false,
            checked_all: false,
            proving: false,
            stuck: false,
            finished: false,
            overdue: RetryTimer::default(),
            queued_ticks: 0,
            timeout_spent: 0,
        }
    }

    /// From now on it waits for nothing: each proof is answered as it comes, and nobody's answers
    /// are awaited.
    pub fn grow_old(&mut self) {
        self.is_old = true;
    }

    /// `None` while it is not old, or has work to do.
    pub fn retired(&self, context: &Context) -> Option<Retired> {
        if !self.is_old || self.busy || self.next_job(context).is_some() {
            return None;
        }
        Some(self.summary(context))
    }

    /// Leaves out the proofs that wait for an answer. A peer that needs those answered says that it
    /// is stuck.
    pub fn summary(&self, context: &Context) -> Retired {
        let mut standings = PerOperator::default();
        for peer in context.peers() {
            standings[peer] = self.operators[peer].standing;
        }
        Retired {
            sent: self.sent.clone(),
            standings,
            stuck: self.stuck,
        }
    }

    pub fn revive(context: &Context, series: Series, index: u32, retired: Retired) -> Self {
        let Retired {
            sent,
            standings,
            stuck,
        } = retired;
        let proving = sent.has(Want::TripleProof);
        let mut block = Self {
            sent,
            is_old: true,
            proving,
            stuck,
            finished: true,
            ..Self::new(series, index)
        };
        for peer in context.peers() {
            block.operators[peer].standing = standings[peer];
        }
        block
    }

    fn message(&self, part: Part) -> MpcMessage {
        MpcMessage::Block {
            series: self.series,
            index: self.index,
            part,
        }
    }

    pub fn start_proving(&mut self, context: &Context) {
        if self.proving {
            return;
        }
        self.proving = true;
        for peer in context.peers() {
            self.operators[peer].asked = false;
        }
    }

    /// Whether proofs could finish this block, while we are still hoping for everyone's products.
    pub fn awaits_stragglers(&self, context: &Context) -> bool {
        let arrived = context
            .committee
            .operators()
            .filter(|&at| self.operators[at].products.is_some())
            .count();
        !self.finished
            && !self.proving
            && (context.committee.quorum()..context.committee.size()).contains(&arrived)
    }

    pub fn receive(&mut self, context: &Context, from: OperatorId, part: Part) {
        let blamed = context.is_blamed(from);
        let sender = &mut self.operators[from];
        match part {
            Part::Products { products } => {
                if !self.finished && sender.triple_proof.is_none() {
                    sender.products.get_or_insert(products);
                }
            }
            Part::TripleProof {
                triple_proof,
                products,
            } => {
                // Only the first proof counts. A second could swap the products of an upheld proof
                // for ones that nobody has checked.
                if sender.has_sent_proof() {
                    return;
                }
                // A proven cheater gets no work out of us, unless the block may depend on it.
                if blamed && self.finished && !self.stuck {
                    return;
                }
                // The products that came earlier give way, since the proof speaks only for these.
                sender.triple_proof = Some(triple_proof);
                sender.products = Some(products);
                if !blamed {
                    self.start_proving(context);
                }
            }
            Part::Answers(answers) => self.add_answers(answers),
            Part::Want(want) => {
                self.sent
                    .resend(context, from, self.series, self.index, want);
                if !blamed && want != Want::Products {
                    self.help(context, want);
                }
            }
            Part::Probe(want) => {
                if !matches!(want, Want::Answers { .. }) && self.sent.has(want) {
                    context.send(from, &self.message(Part::Sent(want)));
                }
                if !blamed && want == Want::TripleProof {
                    self.help(context, want);
                }
            }
            Part::Sent(want) => {
                let is_of_use = match want {
                    Want::Products => !self.finished && !self.proving,
                    Want::TripleProof => self.proving && (!self.finished || self.stuck),
                    Want::Answers { .. } => false,
                };
                if is_of_use
                    && !self.has_bulk(from, want)
                    && self.operators[from].lost != Some(want)
                {
                    self.operators[from].lost = Some(want);
                    context.send(from, &self.message(Part::Want(want)));
                }
            }
        }
    }

    /// Whether we have this peer's products, or its proof.
    fn has_bulk(&self, operator: OperatorId, want: Want) -> bool {
        match want {
            Want::Products => self.operators[operator].products.is_some(),
            Want::TripleProof => self.operators[operator].has_sent_proof(),
            Want::Answers { .. } => false,
        }
    }

    /// Asks for a peer's products or proof if they are known to be lost, and otherwise probes for
    /// them.
    fn chase(&self, context: &Context, peer: OperatorId, want: Want) {
        let is_lost = self.operators[peer].lost == Some(want);
        let request = if is_lost {
            Part::Want(want)
        } else {
            Part::Probe(want)
        };
        context.send(peer, &self.message(request));
    }

    fn add_answers(&mut self, answers: Vec<(OperatorId, Signed<VerifierShares>)>) {
        for (prover, answer) in answers {
            let had = &mut self.operators[prover].answers;
            // A verifier has one voice, and the prover has none beside its proof.
            if answer.signer != prover && had.iter().all(|had| had.signer != answer.signer) {
                had.push(answer);
            }
        }
    }

    fn answer(&self, verifier: OperatorId, prover: OperatorId) -> Option<&Signed<VerifierShares>> {
        self.operators[prover]
            .answers
            .iter()
            .find(|answer| answer.signer == verifier)
    }

    /// Does what a peer needs of us and we have not done yet.
    fn help(&mut self, context: &Context, want: Want) {
        self.start_proving(context);
        if want == (Want::Answers { stuck: true }) && self.sent.has(Want::TripleProof) {
            // We cannot answer a proof that never reached us, and if we have finished nothing else
            // asks for it.
            self.stuck = true;
            let silent = context
                .peers()
                .filter(|&peer| self.finished && !self.operators[peer].has_sent_proof());
            for peer in silent {
                self.chase(context, peer, Want::TripleProof);
            }
        }
    }

    /// Asks a peer whose messages are known to have gone astray, unless we already have.
    pub fn ask_once(&mut self, context: &Context, peer: OperatorId) {
        if self.finished || self.operators[peer].asked {
            return;
        }
        self.operators[peer].asked = true;
        self.ask(context, peer, false);
    }

    /// Counts a tick. An overdue block asks at once, but one that is long overdue queues for its
    /// turn.
    pub fn retry(&mut self, context: &Context) {
        let is_due = self.overdue.tick(context);
        if self.queued_ticks > 0 || (is_due && self.overdue.is_long_overdue(context)) {
            self.queued_ticks = self.queued_ticks.saturating_add(1);
        } else if is_due {
            self.ask_everyone(context);
        }
    }

    pub fn ask_everyone(&mut self, context: &Context) {
        self.queued_ticks = 0;
        self.stuck |= self.proving;
        for peer in context.peers() {
            self.ask(context, peer, true);
        }
    }

    /// We are `stuck` if only a timer says that something is missing.
    fn ask(&self, context: &Context, peer: OperatorId, stuck: bool) {
        let want = |want| match want {
            Want::Products | Want::TripleProof if stuck => self.chase(context, peer, want),
            _ => context.send(peer, &self.message(Part::Want(want))),
        };
        if !self.proving {
            if self.operators[peer].products.is_none() {
                want(Want::Products);
            }
            return;
        }
        if self.operators[peer].triple_proof.is_none() {
            want(Want::TripleProof);
        }
        let undecided = |prover| {
            matches!(
                self.operators[prover].standing,
                ProofState::Unanswered | ProofState::Answered
            )
        };
        let lacks_its_answer =
            |prover| prover != peer && undecided(prover) && self.answer(peer, prover).is_none();
        if context.peers().any(lacks_its_answer) {
            want(Want::Answers { stuck });
        }
    }

    /// The next heavy step, if there is one and none is running.
    pub fn next_job(&self, context: &Context) -> Option<Job> {
        if self.busy {
            None
        } else if self.proving && !self.sent.has(Want::TripleProof) {
            Some(Job::Prove)
        } else if !self.sent.has(Want::Products) {
            Some(Job::Multiply)
        } else {
            self.finishing(context)
                .or_else(|| self.answering(context))
                .or_else(|| self.judging(context))
        }
    }

    /// With what has been sent so far, which the job adds to.
    pub fn take_job(&mut self, context: &Context) -> Option<(Job, Sent)> {
        let job = self.next_job(context)?;
        if let Job::Judge(triple_proofs) = &job {
            for (triple_proof, answers) in triple_proofs {
                self.operators[triple_proof.signer].judged = answers.len();
            }
        }
        self.busy = true;
        Some((job, self.sent.clone()))
    }

    fn finishing(&self, context: &Context) -> Option<Job> {
        if self.finished {
            return None;
        }
        let products = |operator| Some((operator, self.operators[operator].products.clone()?));
        // The fast path needs the products of every operator, since they come without proofs.
        if !self.checked_all
            && let Some(all) = context.committee.operators().map(products).collect()
        {
            return Some(Job::CheckAll(all));
        }
        // Nothing checks a bare quorum of products, so each must be our own or have an upheld
        // proof.
        let upheld = context
            .peers()
            .filter(|&peer| self.operators[peer].standing == ProofState::Upheld);
        let proved: Vec<_> = [context.me]
            .into_iter()
            .chain(upheld)
            .filter_map(products)
            .collect();
        if proved.len() < context.committee.quorum() {
            return None;
        }
        Some(Job::CombineProved(proved))
    }

    /// Proofs are cheaper to answer together, and fewer than a quorum are of no use, so we wait for
    /// that many.
    fn answering(&self, context: &Context) -> Option<Job> {
        let heeded = |&peer: &OperatorId| {
            self.operators[peer].triple_proof.is_some() && (self.stuck || !context.is_blamed(peer))
        };
        if !self.stuck
            && !self.is_old
            && context.peers().filter(heeded).count() < context.enough_peers()
        {
            return None;
        }
        let mut triple_proofs = Vec::new();
        for peer in context.peers().filter(heeded) {
            let prover = &self.operators[peer];
            if prover.standing == ProofState::Unanswered
                && let Some(triple_proof) = &prover.triple_proof
                && let Some(products) = &prover.products
            {
                triple_proofs.push((triple_proof.clone(), products.clone()));
            }
        }
        if triple_proofs.is_empty() {
            return None;
        }
        Some(Job::Answer(triple_proofs))
    }

    /// Only a proof that we have answered is judged, for only then do we know that its products are
    /// its own.
    fn judging(&self, context: &Context) -> Option<Job> {
        let mut triple_proofs = Vec::new();
        for peer in context.peers() {
            let prover = &self.operators[peer];
            // A proven cheater's answer calls for no work, unless the block may depend on it.
            let needs_all = self.stuck && prover.standing == ProofState::Answered;
            let is_heeded =
                |answer: &&Signed<VerifierShares>| needs_all || !context.is_blamed(answer.signer);
            let heeded_from =
                |first: usize| prover.answers[first..].iter().filter(is_heeded).count();
            // An upheld proof is judged again, to find those who lied in a later answer.
            let is_answered = matches!(prover.standing, ProofState::Answered | ProofState::Upheld);
            if is_answered
                && heeded_from(prover.judged) > 0
                && heeded_from(0) >= context.enough_peers()
                && let Some(triple_proof) = &prover.triple_proof
            {
                // Quorums are tried in this order.
                let mut answers = prover.answers.clone();
                answers.sort_by_cached_key(|answer| context.is_blamed(answer.signer));
                triple_proofs.push((triple_proof.clone(), answers));
            }
        }
        if triple_proofs.is_empty() {
            return None;
        }
        Some(Job::Judge(triple_proofs))
    }

    pub fn finish_job(&mut self, context: &Context, done: Done, sent: Sent) -> Option<Event> {
        self.busy = false;
        self.sent = sent;
        let own = &mut self.operators[context.me];
        let mut event = None;
        match done {
            Done::Multiplied(products) => own.products = Some(products),
            Done::CheckedAll(corrections) => {
                self.checked_all = true;
                event = Some(corrections.map_or(Event::AllDisagreed, Event::AllAgreed));
            }
            Done::Answered { answers, refused } => {
                for &(prover, _) in &answers {
                    self.operators[prover].standing = ProofState::Answered;
                }
                for &prover in &refused {
                    self.operators[prover].standing = ProofState::Refused;
                }
                self.add_answers(answers);
            }
            Done::Upheld(provers) => {
                for prover in provers {
                    self.operators[prover].standing = ProofState::Upheld;
                }
            }
            Done::Combined(corrections) => event = Some(Event::Proved(corrections)),
        }
        self.finished |= matches!(event, Some(Event::AllAgreed(_) | Event::Proved(_)));
        if self.finished {
            self.drop_products(context);
        }
        event
    }

    /// Keeps only the products that we may still have to answer for.
    fn drop_products(&mut self, context: &Context) {
        self.operators[context.me].products = None;
        for peer in context.peers() {
            let prover = &mut self.operators[peer];
            if prover.standing != ProofState::Unanswered {
                prover.products = None;
            } else if prover.triple_proof.is_none() || (context.is_blamed(peer) && !self.stuck) {
                prover.triple_proof = None;
                prover.products = None;
            }
        }
    }
}
