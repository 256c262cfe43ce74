//! Removes what nothing needs, down to single columns of a map, a sort or a loop, and renumbers the
//! rest.
//!
//! This is what keeps a secret sort narrow: an author may carry a whole record through it, and pays
//! only for the fields that are used afterwards.

use super::builder::is_pinned;
use crate::ir::{Block, Op, Program, SiteId, Statement, Var};

pub fn prune(program: &mut Program) {
    let mut needs = Needs::of(program, |op| is_pinned(op) && *op != Op::Random);
    needs.spread();
    needs.keep_lengths(program);
    for stage in &mut program.stages {
        needs.sweep(stage);
    }
    renumber(program);
}

/// For each variable, whether a statement whose operation `is_goal` needs it, however indirectly.
pub fn needed_by(program: &Program, is_goal: fn(&Op) -> bool) -> Vec<bool> {
    let mut needs = Needs::of(program, is_goal);
    needs.spread();
    needs.needed.truncate(program.variables.len());
    needs.needed
}

/// A graph of what needs what. Its first nodes are the variables; each of the others is a
/// statement.
struct Needs {
    /// Whether an operation is needed for its own sake.
    is_goal: fn(&Op) -> bool,
    edges: Vec<Vec<usize>>,
    needed: Vec<bool>,
    pending: Vec<usize>,
    /// The statements' nodes, in the order in which they are visited.
    next_statement: usize,
}

impl Needs {
    fn of(program: &Program, is_goal: fn(&Op) -> bool) -> Self {
        let variables = program.variables.len();
        let edges = vec![Vec::new(); variables];
        let mut needs = Self {
            is_goal,
            edges,
            needed: Vec::new(),
            pending: Vec::new(),
            next_statement: variables,
        };
        for statement in program.stages.iter().flatten() {
            needs.add(statement, None);
        }
        needs
    }

    fn add(&mut self, Statement { results, op, .. }: &Statement, parent: Option<usize>) {
        let node = self.edges.len();
        self.edges.push(parent.into_iter().collect());
        for result in results {
            self.edges[result.index()].push(node);
        }
        if (self.is_goal)(op) {
            self.pending.push(node);
        }
        // A length that a secret decides is refused whether or not the list is used.
        if matches!(op, Op::Range(_) | Op::Group { .. }) {
            self.pending.push(results[0].index());
        }
        let always = match op {
            Op::Map { lists, body } => {
                self.pair(results, &body.yields);
                self.pair(&body.parameters, lists);
                Vec::new()
            }
            Op::Reduce { lists, body } | Op::Scan { lists, body } => {
                let (earlier, later) = body.parameters.split_at(lists.len());
                for parameters in [earlier, later] {
                    self.pair(parameters, results);
                }
                for sources in [lists, &body.yields] {
                    self.pair(results, sources);
                }
                Vec::new()
            }
            Op::Loop {
                lists,
                initial,
                body,
            } => {
                let (carried, row) = body.parameters.split_at(initial.len());
                self.pair(carried, results);
                self.pair(row, lists);
                for sources in [initial, &body.yields] {
                    self.pair(results, sources);
                }
                Vec::new()
            }
            Op::Sort { keys, lists } | Op::Group { keys, lists } => {
                self.pair(results, lists);
                keys.clone()
            }
            _ => op
                .operands()
                .into_iter()
                .chain(op.clone().named_in_labels_mut().into_iter().map(|var| *var))
                .collect(),
        };
        self.edges[node].extend(always.iter().map(|var| var.index()));
        for inner in op.body().into_iter().flat_map(|body| &body.statements) {
            self.add(inner, Some(node));
        }
    }

    fn pair(&mut self, users: &[Var], used: &[Var]) {
        for (user, used) in users.iter().zip(used) {
            self.edges[user.index()].push(used.index());
        }
    }

    fn spread(&mut self) {
        self.needed.resize(self.edges.len(), false);
        while let Some(node) = self.pending.pop() {
            if !std::mem::replace(&mut self.needed[node], true) {
                self.pending.extend(&self.edges[node]);
            }
        }
    }

    /// A map or a loop that uses no part of its rows still needs one list, for its length. Later
    /// statements come first, since the list that is kept may itself come from such a map.
    fn keep_lengths(&mut self, program: &Program) {
        let mut statements = Vec::new();
        program.visit(|statement| statements.push(statement));
        let mut settled = false;
        while !std::mem::replace(&mut settled, true) {
            for (place, statement) in statements.iter().enumerate().rev() {
                let (Op::Map { lists, body } | Op::Loop { lists, body, .. }) = &statement.op else {
                    continue;
                };
                let row = &body.parameters[body.parameters.len() - lists.len()..];
                if self.needed[program.variables.len() + place] && !self.flags(row).contains(&true)
                {
                    self.pending.push(row[0].index());
                    self.spread();
                    settled = false;
                }
            }
        }
    }

    fn flags(&self, vars: &[Var]) -> Vec<bool> {
        vars.iter().map(|var| self.needed[var.index()]).collect()
    }

    fn sweep(&mut self, statements: &mut Vec<Statement>) {
        statements.retain_mut(|Statement { results, op, .. }| {
            let needed = self.needed[self.next_statement];
            self.next_statement += 1;
            let kept = self.flags(results);
            let parameters = op
                .body()
                .map_or(Vec::new(), |body| self.flags(&body.parameters));
            match op {
                Op::Map { lists, .. } => retain(lists, &parameters),
                Op::Loop { lists, initial, .. } => {
                    retain(lists, &parameters[kept.len()..]);
                    retain(initial, &kept);
                }
                Op::Reduce { lists, .. } | Op::Scan { lists, .. } => retain(lists, &kept),
                Op::Sort { lists, .. } | Op::Group { lists, .. } => retain(lists, &kept),
                _ => return needed,
            }
            let carried = match op {
                Op::Reduce { .. } | Op::Scan { .. } => kept.repeat(2),
                Op::Loop { .. } => [&kept, &parameters[kept.len()..]].concat(),
                _ => parameters,
            };
            if let Some(Block {
                parameters,
                statements,
                yields,
            }) = op.body_mut()
            {
                retain(parameters, &carried);
                retain(yields, &kept);
                self.sweep(statements);
            }
            retain(results, &kept);
            needed
        });
    }
}

fn retain(vars: &mut Vec<Var>, kept: &[bool]) {
    let mut kept = kept.iter();
    vars.retain(|_| kept.next() == Some(&true));
}

/// Numbers variables in the order of their definitions, and drops the variables and sites that are
/// not used.
fn renumber(program: &mut Program) {
    let mut defined: Vec<Var> = Vec::new();
    let mut used = vec![false; program.sites.len()];
    program.visit(|statement| {
        defined.extend(
            statement
                .results
                .iter()
                .chain(statement.op.body().iter().flat_map(|body| &body.parameters)),
        );
        used[statement.site.0 as usize] = true;
    });
    let mut vars = vec![Var(0); program.variables.len()];
    for (new, old) in (0..).zip(&defined) {
        vars[old.index()] = Var(new);
    }
    program.variables = defined.iter().map(|&old| program[old].clone()).collect();
    for variable in &program.variables {
        used[variable.site.0 as usize] = true;
    }

    // A caller always has a lower number than the sites within its call.
    for site in (0..used.len()).rev() {
        if used[site]
            && let Some(caller) = program.sites[site].caller
        {
            used[caller.0 as usize] = true;
        }
    }
    let mut sites = Vec::new();
    let all = std::mem::take(&mut program.sites);
    for (mut site, used) in all.into_iter().zip(used) {
        sites.push(SiteId(program.sites.len() as u32));
        site.caller = site.caller.map(|caller| sites[caller.0 as usize]);
        if used {
            program.sites.push(site);
        }
    }
    for variable in &mut program.variables {
        variable.site = sites[variable.site.0 as usize];
        variable.mentions.sort_unstable();
        variable.mentions.dedup();
    }
    for statement in program.stages.iter_mut().flatten() {
        rename(statement, &vars, &sites);
    }
}

fn rename(Statement { results, op, site }: &mut Statement, vars: &[Var], sites: &[SiteId]) {
    let update = |var: &mut Var| *var = vars[var.index()];
    *site = sites[site.0 as usize];
    for var in results.iter_mut().chain(op.operands_mut()) {
        update(var);
    }
    for var in op.named_in_labels_mut() {
        update(var);
    }
    if let Some(Block {
        parameters,
        statements,
        yields,
    }) = op.body_mut()
    {
        for var in parameters.iter_mut().chain(yields) {
            update(var);
        }
        for inner in statements.iter_mut() {
            rename(inner, vars, sites);
        }
    }
}
