//! Text to tokens. It never fails: what it does not know is a token that no rule of the grammar
//! takes.

use crate::{File, Span};

/// The words that cannot be names.
pub const KEYWORDS: &[&str] = &[
    "abort",
    "as",
    "const",
    "declassify",
    "else",
    "endorse",
    "false",
    "fn",
    "for",
    "if",
    "in",
    "input",
    "is",
    "let",
    "mut",
    "None",
    "output",
    "program",
    "random",
    "Some",
    "stage",
    "state",
    "true",
    "type",
];

/// Those of several characters, longer ones first.
const SYMBOLS: &[&str] = &[
    "+|=", "-|=", "*|=", "<<=", ">>=", "+|", "-|", "*|", "<<", ">>", "+=", "-=", "*=", "/=", "%=",
    "&=", "|=", "^=", "==", "!=", "<=", ">=", "&&", "||", "..", "->",
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Word,
    Number,
    Symbol,
    End,
}

#[derive(Debug, Clone, Copy)]
pub struct Token<'a> {
    pub kind: Kind,
    pub text: &'a str,
    pub span: Span,
}

/// The last token is always [`Kind::End`].
pub fn tokens(text: &str, file: File) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    let mut rest = text;
    loop {
        rest = rest.trim_start();
        if rest.starts_with("//") {
            rest = rest.trim_start_matches(|character| character != '\n');
            continue;
        }
        let (kind, length) = first_token(rest);
        let start = text.len() - rest.len();
        let span = Span {
            file,
            start: start as u32,
            end: (start + length) as u32,
        };
        tokens.push(Token {
            kind,
            text: &rest[..length],
            span,
        });
        rest = &rest[length..];
        if kind == Kind::End {
            return tokens;
        }
    }
}

fn first_token(text: &str) -> (Kind, usize) {
    let is_wordlike = |character: char| character.is_ascii_alphanumeric() || character == '_';
    let word = text.len() - text.trim_start_matches(is_wordlike).len();
    match text.chars().next() {
        None => (Kind::End, 0),
        Some('0'..='9') => (Kind::Number, word),
        Some(_) if word > 0 => (Kind::Word, word),
        Some(first) => {
            let symbol = SYMBOLS.iter().find(|symbol| text.starts_with(**symbol));
            (
                Kind::Symbol,
                symbol.map_or(first.len_utf8(), |symbol| symbol.len()),
            )
        }
    }
}
