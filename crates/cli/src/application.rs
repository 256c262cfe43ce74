//! Reading the applications in a file, which may be plain text, a mail or a mailbox.

use anyhow::{Context, Result, ensure};
use bulkhead_client::account::application::{BEGIN, find_all};
use bulkhead_protocol::account::Declaration;
use mail_parser::{
    Encoding, MessageParser, MessagePart, MimeHeaders, PartType, decoders::html::html_to_text,
    mailbox::mbox,
};
use std::{fs, io::Read, path::Path};

/// Enough for 200,000 applications.
const FILE_BYTES_MAX: u64 = 256 << 20;
const DAMAGED: &str = "damaged: it is cut short or altered, so ask for it again";
const UNDECODED: &str = "unread: an encoded part is outside any mail; save the mails as a mailbox (mbox), or each in a file of its own";

/// An application, or why there is none where one may have been.
pub struct Found {
    /// Its file, and its line or mail.
    pub source: String,
    pub declaration: Result<Declaration, &'static str>,
}

#[derive(Default)]
pub struct Contents {
    /// One application may come several times.
    pub found: Vec<Found>,
    /// A warning for each mail and attachment that has none.
    pub passed_over: Vec<String>,
    base64_parts: usize,
}

pub fn read(file: &Path) -> Result<Contents> {
    let shown = file.display().to_string();
    let mut bytes = Vec::new();
    fs::File::open(file)
        .and_then(|it| it.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {shown}"))?;
    ensure!(
        bytes.len() as u64 <= FILE_BYTES_MAX,
        "{shown} is over {} MiB; split it",
        FILE_BYTES_MAX >> 20
    );
    parse(&shown, &bytes)
}

/// `shown` is what to call the file.
pub fn parse(shown: &str, bytes: &[u8]) -> Result<Contents> {
    let contents = Contents::of(shown, bytes)?;
    ensure!(
        !contents.found.is_empty(),
        "{shown} has no line {BEGIN}; if it shows one, save it as plain text in UTF-8"
    );
    Ok(contents)
}

impl Contents {
    fn of(file: &str, bytes: &[u8]) -> Result<Self> {
        let mut contents = Self::default();
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        let mut is_plain = false;
        if bytes.starts_with(b"From ") {
            for (number, mail) in (1..).zip(mbox::MessageIterator::new(bytes)) {
                contents.add_one_of_several(file, number, mail?.contents());
            }
        } else if let mails @ [_, _, ..] = &pasted_mails(bytes)[..] {
            for (number, mail) in (1..).zip(mails) {
                contents.add_one_of_several(file, number, mail);
            }
        } else {
            is_plain = !contents.add_mail_or_text(file, bytes);
        }

        // The parser drops what is in no part, or follows one that it cannot decode.
        let text = String::from_utf8_lossy(bytes);
        if !is_plain {
            let whole = in_text(file, &text).filter(|it| it.declaration.is_ok());
            contents.found.extend(whole);
        }
        let is_header = |line: &&str| {
            line.trim_end()
                .eq_ignore_ascii_case("Content-Transfer-Encoding: base64")
        };
        if text.lines().filter(is_header).count() > contents.base64_parts {
            contents.found.push(Found {
                source: file.into(),
                declaration: Err(UNDECODED),
            });
        }
        Ok(contents)
    }

    fn add_one_of_several(&mut self, file: &str, number: usize, bytes: &[u8]) {
        let source = format!("{file}, mail {number}");
        let before = self.found.len();
        for mail in pasted_mails(bytes) {
            self.add_mail_or_text(&source, mail);
        }
        if self.found.len() == before {
            self.passed_over.push(source);
        }
    }

    /// Gives whether it has MIME headers. Without any, nothing in it is encoded.
    fn add_mail_or_text(&mut self, source: &str, bytes: &[u8]) -> bool {
        let mail = MessageParser::default().parse(bytes);
        let Some(mail) = mail
            .filter(|it| it.content_type().is_some() || it.content_transfer_encoding().is_some())
        else {
            // An application is ASCII, whatever the text around it is.
            self.found
                .extend(in_text(source, &String::from_utf8_lossy(bytes)));
            return false;
        };
        let mut parts = Vec::from_iter(mail.parts.iter().rev());
        while let Some(part) = parts.pop() {
            match &part.body {
                PartType::Multipart(_) => {}
                PartType::Message(forwarded) => parts.extend(forwarded.parts.iter().rev()),
                PartType::Html(html) => self.add_part(source, part, &html_to_text(html)),
                _ => self.add_part(source, part, &String::from_utf8_lossy(part.contents())),
            }
            self.base64_parts += usize::from(part.encoding == Encoding::Base64);
        }
        true
    }

    fn add_part(&mut self, mail: &str, part: &MessagePart, text: &str) {
        let name = part.attachment_name();
        let source = name.map_or(mail.into(), |name| format!("{mail}, {name:?}"));
        let before = self.found.len();
        self.found.extend(in_text(&source, text));
        if name.is_some() && self.found.len() == before {
            self.passed_over.push(source);
        }
    }
}

/// Cuts a text after each multipart mail that it begins with, since the parser reads no further.
fn pasted_mails(mut rest: &[u8]) -> Vec<&[u8]> {
    let mut mails = Vec::new();
    while !rest.is_empty() {
        let (mail, after) = rest.split_at(end_of_multipart(rest).unwrap_or(rest.len()));
        mails.push(mail);
        rest = after.trim_ascii_start();
    }
    mails
}

/// Just after the closing delimiter of the first mail, or of the mail that it forwards.
fn end_of_multipart(bytes: &[u8]) -> Option<usize> {
    let mail = MessageParser::default().parse(bytes)?;
    let mut root = mail.parts.first()?;
    while let PartType::Message(forwarded) = &root.body {
        root = forwarded.parts.first()?;
    }
    let closing = format!("\n--{}--", root.content_type()?.attribute("boundary")?);
    let start = bytes
        .windows(closing.len())
        .position(|it| it == closing.as_bytes())?;
    Some(start + closing.len())
}

fn in_text(source: &str, text: &str) -> impl Iterator<Item = Found> {
    find_all(text)
        .into_iter()
        .map(move |(line, declaration)| Found {
            source: format!("{source}, line {line}"),
            declaration: declaration.ok_or(DAMAGED),
        })
}
