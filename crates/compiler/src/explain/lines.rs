//! Where in the author's files something stands.

use bulkhead_language::{
    Source, Span,
    bundle::Parts,
    ir::{Program, Var},
};
use serde::Serialize;
use std::fmt;

/// A line of the rule, or of a file that it imports.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Line {
    /// Counted from 1 through all the files, as the log holds them.
    #[serde(skip)]
    pub in_bundle: usize,
    /// Counted from 1 in its own file.
    #[serde(rename = "line")]
    pub number: usize,
    /// The path from the rule's folder, unless it is the rule's own file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
}

/// What follows the word "line".
impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.file {
            Some(file) => write!(f, "{} of {file}", self.number),
            None => write!(f, "{}", self.number),
        }
    }
}

pub(super) struct Lines {
    /// Where each line of the bundle starts.
    starts: Vec<usize>,
    /// Each imported file's path, after the line of the bundle that names it.
    files: Vec<(usize, String)>,
}

impl Lines {
    pub fn of(source: Source) -> Self {
        Self::of_bundle(source.text)
    }

    pub fn of_bundle(text: &str) -> Self {
        let mut starts = vec![0];
        starts.extend(text.match_indices('\n').map(|(index, _)| index + 1));
        let mut files = Vec::new();
        for part in &Parts::of(text).all()[1..] {
            let heading = starts.partition_point(|&start| start < part.start);
            files.push((heading, part.path.to_string()));
        }
        Self { starts, files }
    }

    /// The line that names a file is that file's line 0.
    pub fn numbered(&self, in_bundle: usize) -> Line {
        let file = self.files.iter().rfind(|file| file.0 <= in_bundle);
        Line {
            in_bundle,
            number: in_bundle - file.map_or(0, |file| file.0),
            file: file.map(|file| file.1.clone()),
        }
    }

    pub fn line(&self, span: Span) -> Line {
        let offset = span.range().start;
        self.numbered(self.starts.partition_point(|&start| start <= offset))
    }

    /// Where the source binds it, or else works it out.
    pub fn of_variable(&self, program: &Program, var: Var) -> Line {
        let site = program.authored(program[var].site);
        let binding = program[var]
            .mentions
            .iter()
            .copied()
            .min_by_key(|span| span.start.abs_diff(site.start));
        self.line(binding.unwrap_or(site))
    }
}
