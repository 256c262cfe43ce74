//! Steps of the core form that read across a list's rows, and yet tell nothing of how many it has.
//! Every table by sender has them, so [`super::silence`] must not take them for counting.

use crate::rewrite;
use bulkhead_language::{
    ir::{Op, Program, Statement, Var},
    scalar::Binary,
};
use std::collections::{BTreeMap, BTreeSet};

/// The results of those steps.
pub fn that_count_nothing(program: &Program) -> BTreeSet<Var> {
    &facts_of_any_group(program) | &moves_of_inner_lists(program)
}

/// What `by_sender` and `group_by` read from a column that is the same in all rows of a group: its
/// key, and that it is not empty. A group always has a row, so neither tells how many it has.
fn facts_of_any_group(program: &Program) -> BTreeSet<Var> {
    let mut constants = BTreeMap::new();
    let mut uniform_lists = BTreeSet::new();
    let mut of_all_groups = BTreeSet::new();
    let mut of_one_group = BTreeSet::new();
    let mut facts = BTreeSet::new();
    program.visit(|Statement { results, op, .. }| match op {
        Op::Constant(word) => {
            constants.insert(results[0], *word);
        }
        Op::Map { body, .. } => {
            let columns = body.yields.iter().zip(results);
            uniform_lists.extend(
                columns
                    .filter(|(it, _)| constants.contains_key(it))
                    .map(|it| it.1)
                    .copied(),
            );
            let rows = rewrite::rows(op).filter(|(list, _)| of_all_groups.contains(list));
            of_one_group.extend(rows.map(|(_, row)| row));
        }
        Op::Group { keys, lists } => {
            for (list, &grouped) in lists.iter().zip(results) {
                if keys.contains(list) || uniform_lists.contains(list) {
                    of_all_groups.insert(grouped);
                }
            }
        }
        Op::Index { list, index }
            if of_one_group.contains(list) && constants.get(index) == Some(&0) =>
        {
            facts.extend(results);
        }
        Op::Reduce { lists, body } if lists.iter().all(|it| of_one_group.contains(it)) => {
            if let [
                Statement {
                    op: Op::Binary(Binary::Or, ..),
                    ..
                },
            ] = body.statements[..]
            {
                facts.extend(results);
            }
        }
        _ => {}
    });
    facts
}

/// A sort takes only scalars. So the rows' positions are sorted with them, and each list within a row
/// is then fetched from its position. This gives that length and those lists, if nothing else reads the positions.
fn moves_of_inner_lists(program: &Program) -> BTreeSet<Var> {
    let mut readers = BTreeMap::<Var, Vec<&Statement>>::new();
    let mut lengths = Vec::new();
    program.visit(|statement| {
        let yields = statement
            .op
            .body()
            .into_iter()
            .flat_map(|body| &body.yields);
        for &var in statement.op.operands().iter().chain(yields) {
            readers.entry(var).or_default().push(statement);
        }
        if let Op::Length(_) = statement.op {
            lengths.push(statement.results[0]);
        }
    });
    let only_reader = |var: Var| match readers.get(&var)?[..] {
        [reader] => Some(reader),
        _ => None,
    };
    let fetched = |length: Var| {
        let range = only_reader(length).filter(|it| it.op == Op::Range(length))?;
        let sort = only_reader(range.results[0])?;
        let Op::Sort { lists, .. } = &sort.op else {
            return None;
        };
        let column = lists.iter().position(|&it| it == range.results[0])?;
        let fetches = readers.get(&sort.results[column])?.iter();
        fetches
            .map(|it| inner_list(program, it))
            .collect::<Option<Vec<Var>>>()
    };
    let mut steps = BTreeSet::new();
    for length in lengths {
        if let Some(lists) = fetched(length) {
            steps.insert(length);
            steps.extend(lists);
        }
    }
    steps
}

/// What a map fetches for each position, if it does nothing else and that is a list.
fn inner_list(program: &Program, statement: &Statement) -> Option<Var> {
    let Op::Map { body, .. } = &statement.op else {
        return None;
    };
    let [fetch] = &body.statements[..] else {
        return None;
    };
    let is_fetch = matches!(fetch.op, Op::Index { list, index }
        if program[list].ty.depth > 1 && body.parameters == [index]);
    (is_fetch && body.yields == fetch.results).then(|| fetch.results[0])
}
