//! One open file, and what the compiler makes of it, in the protocol's terms.

use bulkhead_compiler::{Options, Split, explain::Variable};
use bulkhead_language::{Diagnostic, Mark, Source, Span};
use lsp_types::{
    DiagnosticRelatedInformation, DiagnosticSeverity, Hover, HoverContents, Location,
    MarkupContent, MarkupKind, NumberOrString, Position, Range, TextEdit, Uri,
};

/// A large array, or a function with many calls, would fill the screen.
const HOVER_ROWS_MAX: usize = 16;

pub struct Document {
    text: String,
    verdict: Result<Vec<Variable>, Vec<Diagnostic>>,
}

impl Document {
    pub fn new(text: String) -> Self {
        let source = Source {
            path: "",
            text: &text,
        };
        let verdict = Split::of(&text, Options::default()).map(|split| split.variables(source));
        Self { text, verdict }
    }

    pub fn diagnostics(&self, uri: &Uri) -> Vec<lsp_types::Diagnostic> {
        self.verdict
            .as_ref()
            .err()
            .into_iter()
            .flatten()
            .map(|error| self.diagnostic(error, uri))
            .collect()
    }

    fn diagnostic(&self, error: &Diagnostic, uri: &Uri) -> lsp_types::Diagnostic {
        let help = error.help.iter().map(|help| format!("help: {help}"));
        let lines = [&error.message, &error.primary.text]
            .into_iter()
            .chain(&error.notes)
            .cloned()
            .chain(help);
        let related = error
            .related
            .iter()
            .filter(|mark| mark.span.is_authored())
            .map(|Mark { span, text }| DiagnosticRelatedInformation {
                location: Location::new(uri.clone(), self.range(*span)),
                message: text.clone(),
            });
        lsp_types::Diagnostic {
            range: self.range(error.primary.span),
            severity: Some(DiagnosticSeverity::ERROR),
            code: Some(NumberOrString::String(error.code.clone())),
            source: Some("bulkhead".into()),
            message: lines
                .filter(|line| !line.is_empty())
                .collect::<Vec<_>>()
                .join("\n"),
            related_information: Some(related.collect()),
            ..lsp_types::Diagnostic::default()
        }
    }

    /// A row for each scalar of the value that is named there. A program with errors has no
    /// mechanisms yet.
    pub fn hover(&self, position: Position) -> Option<Hover> {
        let variables = self.verdict.as_ref().ok()?;
        let offset = self.offset(position)?;
        let mentions = variables.iter().flat_map(|variable| &variable.mentions);
        let span = *mentions
            .filter(|span| span.range().contains(&offset))
            .min_by_key(|span| span.range().len())?;
        let mut rows: Vec<_> = variables
            .iter()
            .filter(|variable| variable.mentions.contains(&span))
            .map(row)
            .collect();
        rows.dedup();
        if rows.len() > HOVER_ROWS_MAX {
            let hidden = rows.drain(HOVER_ROWS_MAX..).count();
            rows.push(format!("and {hidden} more"));
        }
        let contents = MarkupContent {
            kind: MarkupKind::Markdown,
            value: format!("```\n{}\n```", rows.join("\n")),
        };
        Some(Hover {
            contents: HoverContents::Markup(contents),
            range: Some(self.range(span)),
        })
    }

    /// The edit that formats the whole file, or `None` while it does not parse.
    pub fn formatting(&self) -> Option<TextEdit> {
        let formatted = bulkhead_language::format(&self.text).ok()?;
        let whole = Range::new(self.position(0), self.position(self.text.len() as u32));
        Some(TextEdit::new(whole, formatted))
    }

    fn range(&self, span: Span) -> Range {
        let span = if span.is_authored() {
            span
        } else {
            Span::default()
        };
        Range::new(self.position(span.start), self.position(span.end))
    }

    /// The protocol counts columns in UTF-16 units.
    fn position(&self, offset: u32) -> Position {
        let before = self.text.get(..offset as usize).unwrap_or("");
        let column = before
            .rsplit('\n')
            .next()
            .unwrap_or("")
            .encode_utf16()
            .count();
        Position::new(before.matches('\n').count() as u32, column as u32)
    }

    fn offset(&self, Position { line, character }: Position) -> Option<usize> {
        let mut lines = self.text.split_inclusive('\n');
        let start: usize = lines.by_ref().take(line as usize).map(str::len).sum();
        let mut units = 0;
        let (column, _) = lines.next()?.char_indices().find(|(_, found)| {
            units += found.len_utf16();
            units > character as usize
        })?;
        Some(start + column)
    }
}

fn row(
    Variable {
        name,
        ty,
        label,
        mechanism,
        ..
    }: &Variable,
) -> String {
    let mechanism = mechanism.map_or("never computed".into(), |mechanism| mechanism.to_string());
    format!("{name}: {ty} {label}  {mechanism}")
}
