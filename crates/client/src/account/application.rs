//! An application as text, which survives being mailed, quoted, or pasted into a form or a spreadsheet.

use bulkhead_primitives::codec;
use bulkhead_protocol::account::Declaration;

/// An application's first line.
pub const BEGIN: &str = "BEGIN_BULKHEAD_APPLICATION";
const END: &str = "END_BULKHEAD_APPLICATION";
const BYTES_IN_A_LINE: usize = 32;

/// What an applicant sends to the registrar. It has no secret in it.
pub fn to_text(declaration: &Declaration) -> String {
    let bytes = codec::encode(declaration);
    let lines = Vec::from_iter(bytes.chunks(BYTES_IN_A_LINE).map(hex::encode));
    format!("{BEGIN}\n{}\n{END}\n", lines.join("\n"))
}

/// All that a text has, each with its first line. `None` stands for one that is damaged.
pub fn find_all(text: &str) -> Vec<(usize, Option<Declaration>)> {
    let mut found = Vec::new();
    let mut line = 1;
    for (index, piece) in text.split(BEGIN).enumerate() {
        if index > 0 {
            found.push((
                line,
                piece.split_once(END).and_then(|(body, _)| parse(body)),
            ));
        }
        line += piece.matches('\n').count();
        // Any further end is that of an application whose beginning is lost.
        let orphans = piece.matches(END).skip(usize::from(index > 0));
        found.extend(orphans.map(|_| (line, None)));
    }
    found
}

/// Its signatures show that no digit was lost or added.
fn parse(body: &str) -> Option<Declaration> {
    let digits = String::from_iter(body.chars().filter(char::is_ascii_hexdigit));
    let declaration: Declaration = codec::decode(&hex::decode(digits).ok()?).ok()?;
    (declaration.record.check().is_ok() && declaration.verify()).then_some(declaration)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::account::{Amendment, RecoveryCode};
    use bulkhead_protocol::account::Profile;

    #[test]
    fn an_application_is_found_in_a_mail_or_a_table_and_a_torn_one_is_reported() {
        let content = Amendment {
            profile: Some(Profile {
                company: "Acme".into(),
                ..Profile::default()
            }),
            new_roles: vec!["carrier".into()],
            ..Amendment::default()
        };
        let random = &mut rand::rng();
        let made = RecoveryCode::generate(random)
            .open_account(content, None, random)
            .ok();
        let text = to_text(made.as_ref().unwrap());
        for saved in [
            format!("Dear registrar,\r\n> {}", text.replace('\n', "\r\n> ")),
            format!("name;text\nAcme;\"{}\"", text.replace('\n', " ")),
        ] {
            assert_eq!(find_all(&saved), [(2, made.clone())]);
        }
        for torn in [&text[..200], &text[200..], &text.replacen('0', "1", 1)] {
            let found = find_all(&format!("{text}{torn}\n{text}"));
            let are_whole = Vec::from_iter(found.iter().map(|(_, it)| it.is_some()));
            assert_eq!(are_whole, [true, false, true]);
        }
    }
}
