//! The tests of a rule, for `bulkhead test`. `docs/testing.md` is the reference.
//!
//! The tests of `lane.bh` are in `lane.test.toml`, so that they are no part of what is deployed. A
//! [`Case`] is a workload with the results that it must have. A [`Property`] is an expression of
//! the language that must be true of every auction. Both know the rule by its interface and its lots alone.

mod case;
mod difference;
mod outputs;
mod property;
mod shrink;

pub use case::{Case, to_toml};
pub use property::Property;

use crate::files;
use anyhow::{Context, Result, ensure};
use bulkhead_language::{Source, ir::Program};
use serde::Deserialize;
use std::path::{Path, PathBuf};

pub struct Suite {
    pub cases: Vec<Case>,
    pub properties: Vec<Property>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenSuite {
    #[serde(default)]
    case: Vec<toml::Spanned<case::WrittenCase>>,
    #[serde(default)]
    property: Vec<property::WrittenProperty>,
}

/// Where the tests of the rule in this file are.
pub fn path_beside(rule: &Path) -> PathBuf {
    rule.with_extension("test.toml")
}

impl Suite {
    pub fn read(path: &Path, rule: &Program) -> Result<Self> {
        let text = files::read_text(path)?;
        let path = path.display().to_string();
        let written: WrittenSuite =
            toml::from_str(&text).with_context(|| format!("cannot understand {path}"))?;
        // A file that tests nothing must not look like one whose tests pass.
        ensure!(
            !written.case.is_empty() || !written.property.is_empty(),
            "{path} has no [[case]] and no [[property]]"
        );

        let mut cases = Vec::new();
        for case in &written.case {
            let line_ends = text.bytes().take(case.span().start);
            let line = 1 + line_ends.filter(|&byte| byte == b'\n').count();
            let case = case.get_ref();
            let place = || format!("{path}:{line}: in the case \"{}\"", case.name);
            cases.push(Case::new(case, rule).with_context(place)?);
        }

        let file = Source {
            path: &path,
            text: &text,
        };
        let mut properties = Vec::new();
        for property in &written.property {
            properties.push(Property::new(property, &rule.interface, file)?);
        }
        Ok(Self { cases, properties })
    }
}
