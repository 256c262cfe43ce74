//! The functions of the standard library that a program may call.

use crate::text;
use bulkhead_language::{
    STD,
    syntax::{self, Item},
};
use std::{collections::BTreeMap, sync::LazyLock};

/// Each name, with the comment and the signature of every function that has it.
pub static FUNCTIONS: LazyLock<BTreeMap<String, String>> = LazyLock::new(|| {
    let mut functions = BTreeMap::<String, String>::new();
    for item in syntax::parse_partly(STD) {
        let Item::Function { name, function } = item else {
            continue;
        };
        if name.node.starts_with('_') {
            continue;
        }
        let line = text::commented_line(STD, name.span);
        let body = STD[function.body.span.range()].lines().next().unwrap_or("");
        let description = functions.entry(name.node).or_default();
        if !description.is_empty() {
            description.push('\n');
        }
        description.push_str(line.trim_end_matches(body).trim_end());
    }
    functions
});
