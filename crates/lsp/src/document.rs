//! One open file, and what the compiler makes of it, in the protocol's terms.

use crate::{
    names::Names,
    text::{self, Edit},
};
use bulkhead_compiler::{Options, Split, explain::Variable};
use bulkhead_language::{Diagnostic, Mark, Severity, Source, Span};
use lsp_types::{
    DiagnosticRelatedInformation, DiagnosticSeverity, Location, NumberOrString, Position, Range,
    TextEdit, Uri, WorkspaceEdit,
};

pub struct Document {
    uri: Uri,
    pub text: String,
    pub names: Names,
    pub errors: Vec<Diagnostic>,
    warnings: Vec<Diagnostic>,
    /// The latest version that had no errors, which may be this one.
    pub accepted: Option<Accepted>,
}

pub struct Accepted {
    pub text: String,
    pub variables: Vec<Variable>,
}

impl Document {
    /// `earlier` is the version that this one replaces.
    pub fn new(uri: Uri, text: String, earlier: Option<Self>) -> Self {
        let mut accepted = earlier.and_then(|earlier| earlier.accepted);
        let mut errors = Vec::new();
        let mut warnings = Vec::new();
        match Split::of(&text, Options::default()) {
            Ok(split) => {
                warnings = split.warnings();
                let variables = split.variables(Source {
                    path: "",
                    text: &text,
                });
                accepted = Some(Accepted {
                    text: text.clone(),
                    variables,
                });
            }
            Err(found) => errors = found,
        }
        Self {
            uri,
            names: Names::of(&text),
            text,
            errors,
            warnings,
            accepted,
        }
    }

    pub fn diagnostics(&self) -> Vec<lsp_types::Diagnostic> {
        self.errors
            .iter()
            .chain(&self.warnings)
            .map(|error| self.diagnostic(error))
            .collect()
    }

    pub fn diagnostic(&self, error: &Diagnostic) -> lsp_types::Diagnostic {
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
                location: self.location(*span),
                message: text.clone(),
            });
        lsp_types::Diagnostic {
            range: text::range(&self.text, error.primary.span),
            severity: Some(match error.severity {
                Severity::Error => DiagnosticSeverity::ERROR,
                Severity::Warning => DiagnosticSeverity::WARNING,
            }),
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

    /// Where the name at a position is defined. Records are structural, so a field has as many
    /// definitions as there are types and records that give it.
    pub fn definitions(&self, position: Position) -> Vec<Location> {
        let offset = text::offset(&self.text, position);
        if let Some(mention) = self.names.mention_at(offset) {
            let span = self
                .names
                .definition_of(mention)
                .and_then(|found| found.span);
            return span.iter().map(|span| self.location(*span)).collect();
        }
        let Some(word) = text::word_at(&self.text, offset) else {
            return Vec::new();
        };
        let fields = self
            .names
            .fields
            .iter()
            .filter(|field| field.node == word.text);
        fields.map(|field| self.location(field.span)).collect()
    }

    /// The edit that formats the whole file, or `None` while it does not parse.
    pub fn formatting(&self) -> Option<TextEdit> {
        let formatted = bulkhead_language::format(&self.text).ok()?;
        let end = text::position(&self.text, self.text.len());
        Some(TextEdit::new(
            Range::new(Position::default(), end),
            formatted,
        ))
    }

    pub fn workspace_edit(&self, edits: Vec<Edit>) -> WorkspaceEdit {
        let mut changes = Vec::new();
        for edit in edits {
            changes.push(TextEdit::new(text::range(&self.text, edit.span), edit.text));
        }
        WorkspaceEdit::new([(self.uri.clone(), changes)].into())
    }

    fn location(&self, span: Span) -> Location {
        Location::new(self.uri.clone(), text::range(&self.text, span))
    }
}
