//! A module's tokens as one version of the circuits has them: with no comment, layout or test, and
//! with `changed!` and `added!` resolved.

use anyhow::{Result, anyhow, bail, ensure};
use proc_macro2::{Delimiter, Spacing, TokenStream, TokenTree};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Version {
    Previous,
    Newest,
}

/// Each is a word, a literal, a bracket or a mark.
pub fn tokens(source: &str, version: Version) -> Result<Vec<String>> {
    let stream: TokenStream = source.parse().map_err(|error| anyhow!("{error}"))?;
    let mut tokens = Vec::new();
    flatten(&Vec::from_iter(stream), version, &mut tokens)?;
    Ok(tokens)
}

/// The tokens of all the functions and constants that have this name. `None` if there is none.
pub fn item(tokens: &[String], name: &str) -> Option<Vec<String>> {
    let mut found = Vec::new();
    for (start, pair) in tokens.windows(2).enumerate() {
        let last = match pair[0].as_str() {
            "fn" if pair[1] == name => "}",
            "const" if pair[1] == name => ";",
            _ => continue,
        };
        let mut depth = 0;
        for token in &tokens[start..] {
            found.push(token.clone());
            match token.as_str() {
                "(" | "[" | "{" => depth += 1,
                ")" | "]" | "}" => depth -= 1,
                _ => {}
            }
            if depth == 0 && token == last {
                break;
            }
        }
    }
    (!found.is_empty()).then_some(found)
}

fn flatten(mut rest: &[TokenTree], version: Version, tokens: &mut Vec<String>) -> Result<()> {
    use TokenTree::{Group, Ident, Punct};
    while let [first, after @ ..] = rest {
        if let Some(after) = skip_inert(rest) {
            rest = after;
            continue;
        }
        if let [Ident(name), bang, Group(body), after @ ..] = rest
            && is_mark(bang, '!')
            && (name == "changed" || name == "added")
        {
            // Drops the macro's path, as in `bulkhead_circuit::`.
            if tokens.ends_with(&["::".into()]) {
                tokens.truncate(tokens.len().saturating_sub(2));
            }
            let body = Vec::from_iter(body.stream());
            if name == "changed" {
                ensure!(
                    stands_alone(tokens, after),
                    "`changed!` may not be an operand"
                );
                flatten(branch(&body, version)?, version, tokens)?;
            } else if version == Version::Newest {
                flatten(&body, version, tokens)?;
            }
            rest = after;
            continue;
        }
        rest = after;
        match first {
            Group(group) => {
                let [open, close] = match group.delimiter() {
                    Delimiter::Brace => ["{", "}"],
                    Delimiter::Bracket => ["[", "]"],
                    Delimiter::Parenthesis | Delimiter::None => ["(", ")"],
                };
                tokens.push(open.into());
                flatten(&Vec::from_iter(group.stream()), version, tokens)?;
                // rustfmt adds one whenever it breaks a list into lines.
                tokens.pop_if(|last| last == ",");
                tokens.push(close.into());
            }
            Punct(mark) => {
                // `a && b` is not `a & &b`.
                let mut operator = mark.to_string();
                let mut spacing = mark.spacing();
                while let (Spacing::Joint, [Punct(next), after @ ..]) = (spacing, rest) {
                    operator.push(next.as_char());
                    spacing = next.spacing();
                    rest = after;
                }
                tokens.push(operator);
            }
            other => tokens.push(other.to_string()),
        }
    }
    Ok(())
}

/// What follows the doc comment or the module of tests that these start with.
fn skip_inert(trees: &[TokenTree]) -> Option<&[TokenTree]> {
    use TokenTree::{Group, Ident};
    let (attribute, after) = match trees {
        [hash, ..] if !is_mark(hash, '#') => return None,
        [_, Group(attribute), after @ ..] | [_, _, Group(attribute), after @ ..] => {
            (attribute.stream().to_string().replace(' ', ""), after)
        }
        _ => return None,
    };
    match after {
        _ if attribute.starts_with("doc=") => Some(after),
        [Ident(word), _name, _body, after @ ..] if word == "mod" && attribute == "cfg(test)" => {
            Some(after)
        }
        _ => None,
    }
}

fn is_mark(tree: &TokenTree, mark: char) -> bool {
    matches!(tree, TokenTree::Punct(it) if it.as_char() == mark)
}

/// Otherwise `2 * changed!(v, 0, a + b)` would have the hash of `2 * a + b`.
fn stands_alone(before: &[String], after: &[TokenTree]) -> bool {
    let openers = ["(", "[", "{", "}", ",", ";", ":", "=", "=>", "return"];
    let is_first = before
        .last()
        .is_none_or(|last| openers.contains(&last.as_str()));
    let is_end = |next| is_mark(next, ',') || is_mark(next, ';');
    is_first && after.first().is_none_or(is_end)
}

fn branch(arguments: &[TokenTree], version: Version) -> Result<&[TokenTree]> {
    let mut parts = Vec::from_iter(arguments.split(|tree| is_mark(tree, ',')));
    parts.pop_if(|last| last.is_empty());
    match (&parts[..], version) {
        ([_, newest, _], Version::Newest) => Ok(newest),
        ([_, _, previous], Version::Previous) => Ok(previous),
        _ => bail!("`changed!` takes three expressions, which have no comma outside brackets"),
    }
}
