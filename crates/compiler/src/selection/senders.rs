//! The first cut: between what a bidder computes from one bid, and what the committee does with it.
//!
//! Among the values that a sender could compute, the cut picks those that are sent. A cheater can
//! send any bits for them, so two things must hold of each. Its label lets its sender corrupt it,
//! which keeps whatever follows an `endorse` with the committee. And it is [free](super::freedom):
//! an honest bid could have given those bits too.

use super::{Check, Demand, Draft, End, cut::Cut, freedom, sizes::Sizes, survey::Survey};
use crate::{
    Mechanism,
    labels::{Label, Labels, formula::Formula},
    mechanisms::Cost,
    rewrite,
};
use bulkhead_language::{
    Diagnostic, Span,
    ir::{Block, Clause, Op, Statement, Var},
};
use std::collections::{BTreeMap, BTreeSet};

/// Moves statements out of the committee's program into one for the senders of each input.
pub fn split(draft: &mut Draft, labels: &mut Labels) -> Result<Vec<Block>, Vec<Diagnostic>> {
    let survey = Survey::of(draft);
    // A computed row may be nameless where the list of them is not.
    for (&copy, &source) in &survey.sources {
        if draft.program[source].name.is_none() {
            draft.program.variables[source.index()].name = draft.program[copy].name.clone();
        }
    }
    let carriers = survey.carriers(draft, labels)?;
    let sent = survey.cut(draft, &carriers);
    let mut programs = Vec::new();
    let mut rewiring = Rewiring::default();
    for input in 0..draft.program.interface.inputs.len() {
        let own: Vec<Var> = sent
            .iter()
            .copied()
            .filter(|var| survey.piece(*var).input == Some(input))
            .collect();
        programs.push(survey.program(draft, input, &own));
        if draft.is_full() {
            return Err(vec![Diagnostic::new(
                "too-large",
                Span::default(),
                "the bidders' programs are too large",
            )]);
        }
        for &var in &own {
            rewiring.send(draft, &survey, input, var, &carriers[&var]);
        }
    }
    rewiring.apply(draft, &survey);
    drop_claims(draft);
    let copies = survey
        .sources
        .iter()
        .filter(|(_, source)| draft.fates.local.contains(source));
    draft
        .fates
        .local
        .extend(copies.map(|(&copy, _)| copy).collect::<Vec<_>>());
    Ok(programs)
}

/// A claim that was not left to a sender is computed by the committee, as written.
fn drop_claims(draft: &mut Draft) {
    let aliases = &mut draft.fates.aliases;
    draft.program.visit(|statement| {
        let Op::Claim(value) = statement.op else {
            return;
        };
        let claim = statement.results[0];
        let is_sent = aliases.resolve(claim) != claim;
        if !is_sent {
            aliases.insert(claim, value);
        }
    });
}

/// How a value would travel from its sender.
struct Carrier {
    mechanism: Mechanism,
    cost: Cost,
    demand: Demand,
}

impl Survey {
    /// The cheapest way to send each value that may be sent. It is an error if the committee needs
    /// something that can neither be sent nor be computed from what can.
    fn carriers(
        &self,
        draft: &Draft,
        labels: &mut Labels,
    ) -> Result<BTreeMap<Var, Carrier>, Vec<Diagnostic>> {
        let free = freedom::free_values(draft, self);
        let mut carriers = BTreeMap::new();
        let mut hardening: BTreeMap<Var, Clause> = BTreeMap::new();
        // For a value that cannot reach the committee, the column that is to blame.
        let mut stuck: BTreeMap<Var, Var> = BTreeMap::new();
        for piece in &self.pieces {
            let Some(input) = piece.input else { continue };
            let senders = self.inputs[&input][0];
            let sender = match piece.body {
                Some(row) => labels.row_party(senders, row),
                None => labels.party(senders, None),
            };
            let inherited = piece.reads.iter().filter_map(|read| hardening.get(read));
            let strongest = inherited.max_by_key(|clause| clause.despite).cloned();
            let inherited = if Check::InheritedDespite.is_made() {
                strongest
            } else {
                None
            };
            let blocked = piece.reads.iter().find_map(|read| stuck.get(read)).copied();
            for &var in piece.results.iter().filter(|&&var| !self.is_header(var)) {
                let clause = labels.hardening(var).or(inherited.as_ref()).cloned();
                let demand = demand(&draft.demand(var).label, &sender, clause.as_ref());
                hardening.extend(clause.map(|clause| (var, clause)));
                if Check::SentIsFree.passes(free.contains(&var))
                    && let Some(carrier) = self.carrier(draft, var, demand)
                {
                    carriers.insert(var, carrier);
                } else if piece.statement.is_none() {
                    stuck.insert(var, var);
                } else if let Some(column) = blocked {
                    stuck.insert(var, column);
                }
            }
        }
        let columns = self.needed.iter().filter_map(|var| stuck.get(var));
        let mut errors: Vec<_> = columns
            .map(|&column| unsendable(draft, column, hardening.get(&column)))
            .collect();
        errors.dedup_by_key(|error| error.primary.span);
        if errors.is_empty() {
            Ok(carriers)
        } else {
            Err(errors)
        }
    }

    fn carrier(&self, draft: &Draft, var: Var, demand: Demand) -> Option<Carrier> {
        let computed = self.piece(var).statement.is_some();
        // The committee computes public values for next to nothing, and then nobody has to be
        // trusted.
        if computed && (draft.program[var].ty.depth > 0 || !draft.is_secret(var)) {
            return None;
        }
        let bits = u64::from(draft.program[var].ty.scalar.bits());
        let offers = Mechanism::ALL.into_iter().filter_map(|mechanism| {
            let allowed = draft.may_hold(Mechanism::Local, &demand)
                && draft.may_hold(mechanism, &demand)
                && (!mechanism.scheme().always_opens()
                    || Check::Released.passes(self.released.contains(&var)));
            // No saving in cost may buy a mechanism that is too weak for the label.
            if !allowed {
                return None;
            }
            let cost = mechanism.scheme().enter(bits)?;
            Some((cost, mechanism))
        });
        let (cost, mechanism) = offers.min()?;
        Some(Carrier {
            mechanism,
            cost,
            demand,
        })
    }

    /// The values to send. The near side is the sender's.
    fn cut(&self, draft: &Draft, carriers: &BTreeMap<Var, Carrier>) -> Vec<Var> {
        let sizes = Sizes::of(&draft.program);
        let is_bid = |var: &Var| self.piece(*var).input.is_some() && !self.is_header(*var);
        let mut cut = Cut::new();
        for (place, piece) in self
            .pieces
            .iter()
            .enumerate()
            .filter(|(_, piece)| is_bid(&piece.results[0]))
        {
            let bids = piece
                .input
                .map(|input| self.inputs[&input][0])
                .filter(|list| self.per_bid.contains_key(list));
            let bids = bids.map_or(1, |senders| sizes.rows(senders));
            let computing = piece
                .statement
                .as_ref()
                .map(|statement| draft.committee_cost(statement, &sizes));
            cut.cost_if_far(End::Made(place), computing);
            for &read in piece.reads.iter().filter(|read| is_bid(read)) {
                cut.cost_if_split(End::Used(read), End::Made(place), None);
            }
            for &var in &piece.results {
                // A naive bidder computes only what there is no other way to send.
                let shunned = draft.options.naive && piece.statement.is_some();
                let sending = carriers.get(&var).map(|carrier| {
                    if shunned {
                        Cost::MAX
                    } else {
                        carrier.cost * bids
                    }
                });
                cut.cost_if_split(End::Made(place), End::Used(var), sending);
            }
        }
        for &var in self.needed.iter().filter(|var| is_bid(var)) {
            cut.cost_if_near(End::Used(var), None);
        }
        let near = cut.near_side();
        let is_sent = |var: &Var| {
            near.contains(&End::Made(self.piece_of[var])) && !near.contains(&End::Used(*var))
        };
        carriers.keys().copied().filter(is_sent).collect()
    }

    /// The program that computes `sent` from one bid.
    fn program(&self, draft: &mut Draft, input: usize, sent: &[Var]) -> Block {
        let mut places = BTreeSet::new();
        let mut wanted = sent.to_vec();
        while let Some(var) = wanted.pop() {
            if places.insert(self.piece_of[&var]) {
                wanted.extend(&self.piece(var).reads);
            }
        }
        let statements: Vec<_> = places
            .iter()
            .filter_map(|&place| self.pieces[place].statement.clone())
            .collect();
        for top in &statements {
            top.visit(&mut |inner| draft.fates.local.extend(&inner.results));
        }
        let columns: Vec<_> = self.inputs[&input]
            .iter()
            .map(|&column| (column, 0))
            .collect();
        let used = self.inputs[&input][2..]
            .iter()
            .filter(|column| places.contains(&self.piece_of[column]));
        draft.fates.local.extend(used);
        draft.local_copy(&columns, statements, sent, |var| self.source(var))
    }
}

/// What it takes to carry a value from its sender, who knows it whatever the label says.
fn demand(label: &Label, sender: &Formula, hardening: Option<&Clause>) -> Demand {
    let mut corrupters = label.corrupters.clone();
    if let Some(count) = hardening.and_then(|clause| clause.despite) {
        let bidders = corrupters
            .coalitions()
            .iter()
            .filter(|coalition| coalition.operators == 0);
        corrupters = Formula::of(bidders.cloned().collect())
            .or(&Formula::operators(count.saturating_add(1)));
    }
    Demand {
        label: Label {
            readers: label.readers.or(sender),
            corrupters,
        },
        party: sender.clone(),
    }
}

fn unsendable(draft: &Draft, column: Var, hardening: Option<&Clause>) -> Diagnostic {
    let program = &draft.program;
    let enough = draft.program.interface.committee.one_honest();
    let name = program[column]
        .name
        .as_ref()
        .map_or("this input".into(), |name| format!("`{name}`"));
    let message = format!("no mechanism is strong enough for {name}");
    let may_be_shared = draft.may_hold(Mechanism::Shared, draft.demand(column));
    match hardening {
        Some(clause) if may_be_shared => Diagnostic::new("no-mechanism", clause.span, message)
            .here(format!("{enough} operators could alter it in shares"))
            .note("only a commitment is stronger, and nothing can be computed on a commitment until it is opened")
            .help("drop `despite`; or `declassify` it to {read: all} for every bid, in this stage and before any abort. \
                 That lets everyone read every bid, the losing ones too"),
        _ => Diagnostic::new("no-mechanism", program.authored(program[column].site), message)
            .here(format!("however it reaches the committee, {enough} operators could read it"))
            .help("drop `despite` from `read`"),
    }
}

/// The changes to the committee's program that make it take what is sent in place of computing it.
#[derive(Default)]
struct Rewiring {
    /// For each input, its new columns.
    columns: BTreeMap<usize, Vec<Var>>,
    /// For the body with this first row, more lists and their rows.
    rows: BTreeMap<Var, Vec<(Var, Var)>>,
}

impl Rewiring {
    fn send(
        &mut self,
        draft: &mut Draft,
        survey: &Survey,
        input: usize,
        var: Var,
        carrier: &Carrier,
    ) {
        let piece = survey.piece(var);
        let column = match piece.statement {
            None => var,
            Some(_) => draft.fresh(var, u8::from(piece.body.is_some()), carrier.mechanism),
        };
        if column != var {
            draft.fates.computed.insert(column);
        }
        draft.mechanisms[column.index()] = carrier.mechanism;
        draft.demands[column.index()] = carrier.demand.clone();
        self.columns.entry(input).or_default().push(column);
        if let Some(body) = piece.body {
            let row = draft.fresh(var, 0, carrier.mechanism);
            draft.fates.computed.insert(row);
            self.rows.entry(body).or_default().push((column, row));
            draft.fates.aliases.insert(var, row);
        } else if column != var {
            draft.fates.aliases.insert(var, column);
        }
    }

    /// Where only the number of bids matters, the senders stand in for columns that may no longer
    /// be sent.
    fn apply(mut self, draft: &mut Draft, survey: &Survey) {
        let senders_like = |list: &Var| {
            survey
                .per_bid
                .get(list)
                .map(|input| survey.inputs[input][0])
        };
        let mut stages = std::mem::take(&mut draft.program.stages);
        let mut change = |Statement { results, op, .. }: &mut Statement| {
            let first = rewrite::rows(op).next();
            if let Some((list, row)) = first {
                for (column, its_row) in self.rows.remove(&row).unwrap_or_default() {
                    rewrite::add_rows(op, column, its_row);
                }
                let first_list = rewrite::rows(op).next().map_or(list, |(first, _)| first);
                if first_list == list
                    && let Some(senders) = senders_like(&list)
                {
                    rewrite::add_rows(op, senders, draft.fresh(senders, 0, Mechanism::Signed));
                }
            }
            match op {
                Op::Length(list) => *list = senders_like(list).unwrap_or(*list),
                Op::Input { input, .. } => {
                    results.truncate(2);
                    for header in results.iter() {
                        draft.mechanisms[header.index()] = Mechanism::Signed;
                    }
                    results.extend(self.columns.remove(input).unwrap_or_default());
                }
                _ => {}
            }
        };
        for stage in &mut stages {
            rewrite::for_each(stage, &mut change);
        }
        draft.program.stages = stages;
    }
}
