//! Doc comments: the `///` lines above a program, a parameter, an input, an output, a type or a
//! field.
//!
//! They are read from the source whenever they are wanted, and are no part of the core form. They
//! are the author's word and nothing checks them, unlike what `explain` says.

use crate::{
    File, Span,
    interface::{Interface, Shape},
    syntax::{self, Item, Kind, Name, StatementKind, TypeKind},
};
use std::collections::BTreeMap;

/// A comment above one of these words belongs to the name after it.
const INTRODUCERS: [&str; 10] = [
    "program", "input", "output", "type", "enum", "unit", "const", "fn", "let", "state",
];
/// A type that is defined in terms of itself is followed no further than this.
const ALIASES_MAX: usize = 256;

/// What the author says of a program's interface.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Documentation {
    pub program: Option<String>,
    /// They are the fields of one record.
    pub parameters: Notes,
    /// In the order of [`Interface::inputs`].
    pub inputs: Vec<Notes>,
    /// In the order of [`Interface::outputs`].
    pub outputs: Vec<Notes>,
}

/// What the author says of one value.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Notes {
    pub text: Option<String>,
    /// By name for a record, and by number for a tuple. An optional, an array, a list and a table
    /// have the parts of what they hold.
    parts: BTreeMap<String, Notes>,
}

impl Notes {
    pub const NONE: &Self = &Self {
        text: None,
        parts: BTreeMap::new(),
    };

    pub fn part(&self, name: &str) -> &Self {
        self.parts.get(name).unwrap_or(Self::NONE)
    }
}

impl Documentation {
    /// `interface` must be that of `source`.
    pub fn of(source: &str, interface: &Interface) -> Self {
        let items = syntax::parse_partly(source);
        let reader = Reader {
            comments: DocComments::of(source),
            items: &items,
        };
        let mut documentation = Self::default();
        let mut inputs = BTreeMap::new();
        for item in &items {
            let Item::Program {
                name,
                parameters,
                body,
                ..
            } = item
            else {
                continue;
            };
            documentation.program = reader.comments.on(name.span);
            documentation.parameters = reader.record(parameters, &interface.parameter_shape());
            for statement in body {
                if let StatementKind::Input(input) = &statement.node {
                    inputs.insert(&input.name.node, input);
                }
            }
        }
        for input in &interface.inputs {
            documentation.inputs.push(match inputs.get(&input.name) {
                Some(written) => reader.declared(&written.name, &written.ty, &input.shape),
                None => Notes::default(),
            });
        }

        // An output may stand anywhere, and has no written type.
        let tokens = syntax::tokens(source, File::Program);
        for output in &interface.outputs {
            let statement = tokens
                .windows(2)
                .find(|pair| pair[0].text == "output" && pair[1].text == output.name);
            documentation.outputs.push(Notes {
                text: statement.and_then(|pair| reader.comments.on(pair[1].span)),
                ..reader.value(None, &output.shape)
            });
        }
        documentation
    }
}

/// A file's doc comments, by where the name begins that each is about.
pub struct DocComments(BTreeMap<u32, String>);

impl DocComments {
    pub fn of(source: &str) -> Self {
        let mut comments = BTreeMap::new();
        let mut end_of_previous = 0;
        for pair in syntax::tokens(source, File::Program).windows(2) {
            let gap = &source[end_of_previous..pair[0].span.range().start];
            // What stands on the line of the token before is a remark on that one.
            let own_lines = match gap.split_once('\n') {
                Some((_, rest)) if end_of_previous > 0 => rest,
                _ => gap,
            };
            let is_introduced = INTRODUCERS.contains(&pair[0].text) && pair[1].kind == Kind::Word;
            let name = if is_introduced { pair[1] } else { pair[0] };
            if let Some(text) = last_doc_comment(own_lines) {
                comments.insert(name.span.start, text);
            }
            end_of_previous = pair[0].span.range().end;
        }
        Self(comments)
    }

    /// The comment on the name that is declared here, in one line.
    pub fn on(&self, name: Span) -> Option<String> {
        self.0.get(&name.start).cloned()
    }
}

/// The `///` lines that end the space before a token, joined.
fn last_doc_comment(gap: &str) -> Option<String> {
    let (above, _) = gap.rsplit_once('\n')?;
    let mut lines: Vec<_> = above
        .rsplit('\n')
        .map_while(|line| line.trim().strip_prefix("///"))
        .collect();
    lines.reverse();
    let words: Vec<_> = lines.into_iter().flat_map(str::split_whitespace).collect();
    (!words.is_empty()).then(|| words.join(" "))
}

struct Reader<'a> {
    comments: DocComments,
    items: &'a [Item],
}

impl<'a> Reader<'a> {
    /// A name without a comment takes that of its type.
    fn declared(&self, name: &Name, written: &'a syntax::Type, shape: &Shape) -> Notes {
        let mut notes = self.value(Some(written), shape);
        notes.text = self.comments.on(name.span).or(notes.text);
        notes
    }

    fn value(&self, written: Option<&'a syntax::Type>, shape: &Shape) -> Notes {
        let (text, written) = self.unwrap(written);
        let mut notes = match (shape, written) {
            (
                Shape::Optional(inner)
                | Shape::Array(inner, _)
                | Shape::Bounded(inner, _)
                | Shape::List(inner)
                | Shape::Table(inner),
                _,
            ) => self.value(written, inner),
            (Shape::Record(_), _) => match written.map(|it| &it.node) {
                Some(TypeKind::Record(fields)) => self.record(fields, shape),
                _ => self
                    .record_like(shape)
                    .map_or_else(Notes::default, |fields| self.record(fields, shape)),
            },
            (Shape::Tuple(parts), _) => {
                let mut notes = Notes::default();
                for (index, part) in parts.iter().enumerate() {
                    let written = match written.map(|it| &it.node) {
                        Some(TypeKind::Tuple(written)) => written.get(index),
                        _ => None,
                    };
                    let part = self.value(written, part);
                    notes.parts.insert(index.to_string(), part);
                }
                notes
            }
            _ => Notes::default(),
        };
        notes.text = text;
        notes
    }

    /// Looks through names, optionals and collections, and gives the first comment on the way.
    fn unwrap(
        &self,
        mut written: Option<&'a syntax::Type>,
    ) -> (Option<String>, Option<&'a syntax::Type>) {
        let mut text = None;
        for _ in 0..ALIASES_MAX {
            written = match written.map(|it| &it.node) {
                Some(TypeKind::Named(wanted)) => self
                    .aliases()
                    .find(|(name, _)| name.node == *wanted)
                    .map(|(name, definition)| {
                        text = text.take().or(self.comments.on(name.span));
                        definition
                    }),
                Some(
                    TypeKind::Optional(inner)
                    | TypeKind::Array(inner, _)
                    | TypeKind::Bounded(inner, _)
                    | TypeKind::List(inner)
                    | TypeKind::Table(inner),
                ) => Some(inner),
                _ => break,
            };
        }
        (text, written)
    }

    fn aliases(&self) -> impl Iterator<Item = (&'a Name, &'a syntax::Type)> {
        self.items.iter().filter_map(|item| match item {
            Item::Type { name, definition } => Some((name, definition)),
            _ => None,
        })
    }

    /// Types are structural, so a record is described by a declared type with the same fields. If
    /// there are several, either could mislead.
    fn record_like(&self, shape: &Shape) -> Option<&'a [(Name, syntax::Type)]> {
        let Shape::Record(wanted) = shape else {
            return None;
        };
        let is_wanted = |name: &Name| wanted.iter().any(|field| field.name == name.node);
        let mut alike = self.aliases().filter_map(|(_, it)| match &it.node {
            TypeKind::Record(fields)
                if fields.len() == wanted.len()
                    && fields.iter().all(|(name, _)| is_wanted(name)) =>
            {
                Some(&fields[..])
            }
            _ => None,
        });
        alike.next().filter(|_| alike.next().is_none())
    }

    fn record(&self, written: &'a [(Name, syntax::Type)], shape: &Shape) -> Notes {
        let mut notes = Notes::default();
        let Shape::Record(fields) = shape else {
            return notes;
        };
        for field in fields {
            if let Some((name, ty)) = written.iter().find(|(name, _)| name.node == field.name) {
                let part = self.declared(name, ty, &field.shape);
                notes.parts.insert(field.name.clone(), part);
            }
        }
        notes
    }
}
