//! Reading carrier numbers, and telling when two spellings are one.
//!
//! A number says who is invited to a load and who is kept out. So a text that could be another number is refused.

#[cfg(test)]
mod tests;

use std::fmt;

/// A company has one number in a register, and is in few.
const NUMBERS_MAX: usize = 4;
/// The United States' registers of motor carriers, and Canada's.
const REGISTERS: [&str; 6] = ["MC", "DOT", "MX", "FF", "NSC", "CVOR"];
/// They say nothing, as in `US DOT No. 12345`.
const FILLERS: [&str; 7] = ["US", "NO", "NR", "NUM", "NUMBER", "DOCKET", "AND"];
/// A docket number ends in one of these on a certificate, a permit or a broker's licence.
const SUFFIXES: [&str; 3] = ["C", "P", "B"];
/// Each may stand before a group of three digits.
const MARKS: [char; 7] = [',', '.', '-', '\'', ' ', '\u{a0}', '\u{202f}'];

/// `MC-012345`, `mc 12,345` and `MC No. 12345-C` are one. `USDOT 12345` is another.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct CarrierNumber {
    /// Without leading zeros.
    pub digits: String,
    /// `None` if the digits stand alone.
    pub register: Option<&'static str>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{}", Self::ADVICE)]
pub struct BadCarrierNumber;

impl BadCarrierNumber {
    pub(crate) const ADVICE: &str = "a carrier number is a whole number after MC, USDOT, MX, FF, NSC or CVOR, as in MC-123456, or its digits alone";
}

/// What a text says.
#[derive(Default)]
struct Reading {
    numbers: Vec<CarrierNumber>,
    /// Whether it has more than those, or could mean others.
    is_doubtful: bool,
}

impl CarrierNumber {
    /// The numbers in what somebody has typed or sent. Text without a digit, such as `n/a`, has none.
    /// If there are several, each must name its register, as in `MC 654321 / USDOT 2345678`.
    pub fn read(text: &str) -> Result<Vec<Self>, BadCarrierNumber> {
        if !text.contains(char::is_numeric) {
            return Ok(Vec::new());
        }
        let reading = Reading::of(text);
        if reading.is_doubtful {
            return Err(BadCarrierNumber);
        }
        Ok(reading.numbers)
    }

    /// The numbers of an account. It may have any text, if it was accepted under the first protocol.
    pub fn held_by(text: &str) -> Vec<Self> {
        Reading::of(text).numbers
    }

    /// Whether whoever writes this one could mean that one. Digits alone could be of any register.
    pub fn could_mean(&self, other: &Self) -> bool {
        self.digits == other.digits && (self.register.is_none() || self.register == other.register)
    }

    /// Whether the two could be one company's.
    pub fn could_be(&self, other: &Self) -> bool {
        self.could_mean(other) || other.could_mean(self)
    }
}

impl fmt::Display for CarrierNumber {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        match self.register {
            Some(register) => write!(to, "{register} {}", self.digits),
            None => self.digits.fmt(to),
        }
    }
}

impl Reading {
    fn of(text: &str) -> Self {
        let mut reading = Self::default();
        let mut register = None;
        let mut rest = text;
        while let Some(first) = rest.chars().next() {
            let length = if first.is_ascii_digit() {
                let length = numeral_bytes(rest);
                reading.add(&rest[..length], register.take());
                length
            } else if first.is_alphabetic() {
                let end = rest.find(|it: char| !it.is_alphabetic());
                let length = end.unwrap_or(rest.len());
                reading.note_word(&rest[..length].to_uppercase(), &mut register);
                length
            } else {
                reading.is_doubtful |= !first.is_whitespace() && !"-–.,:;#/()'".contains(first);
                first.len_utf8()
            };
            rest = &rest[length..];
        }
        match (&mut reading.numbers[..], register) {
            (_, None) => {}
            // As in `123456 (MC)`.
            ([only], _) if only.register.is_none() => only.register = register,
            _ => reading.is_doubtful = true,
        }
        let numbers = &mut reading.numbers;
        let lacks_register = numbers.iter().any(|it| it.register.is_none());
        reading.is_doubtful |= numbers.len() > NUMBERS_MAX || (numbers.len() > 1 && lacks_register);
        numbers.truncate(NUMBERS_MAX);
        reading
    }

    fn add(&mut self, numeral: &str, register: Option<&'static str>) {
        let whole = whole_number(numeral);
        self.is_doubtful |= whole.is_none();
        let all_digits = || numeral.chars().filter(char::is_ascii_digit).collect();
        let digits = whole.unwrap_or_else(all_digits);
        match digits.trim_start_matches('0') {
            "" => self.is_doubtful = true,
            digits => self.numbers.push(CarrierNumber {
                digits: digits.into(),
                register,
            }),
        }
    }

    /// `register` is that of the next number.
    fn note_word(&mut self, word: &str, register: &mut Option<&'static str>) {
        let name = word.strip_suffix("NO").unwrap_or(word);
        let name = if name == "USDOT" { "DOT" } else { name };
        if let Some(named) = REGISTERS.into_iter().find(|it| *it == name) {
            self.is_doubtful |= register.replace(named).is_some();
            return;
        }
        let is_suffix = SUFFIXES.contains(&word) && !self.numbers.is_empty() && register.is_none();
        // `U.S. DOT` has its first letters apart.
        let is_filler = FILLERS.contains(&word) || ["U", "S"].contains(&word);
        self.is_doubtful |= !is_suffix && !is_filler;
    }
}

/// The length of the digits at a text's start, with the single marks between them.
fn numeral_bytes(text: &str) -> usize {
    let mut end = 0;
    for (offset, character) in text.char_indices() {
        if character.is_ascii_digit() {
            end = offset + 1;
        } else if offset > end || !MARKS.contains(&character) {
            break;
        }
    }
    end
}

/// The digits of `161234`, `161,234` or `161234.0`.
fn whole_number(numeral: &str) -> Option<String> {
    let without_zeros = numeral
        .rsplit_once(['.', ','])
        .filter(|(_, fraction)| fraction.bytes().all(|it| it == b'0'))
        .and_then(|(whole, _)| Some((whole, ungrouped(whole)?)));
    match (ungrouped(numeral), without_zeros) {
        // `161.000` may be either.
        (Some(_), Some(_)) if numeral.contains('.') => None,
        (Some(digits), _) => Some(digits),
        // `161,00` is as likely a slip for `161,000`.
        (None, Some((whole, _))) if whole.len() <= 3 && numeral.contains(',') => None,
        (None, without_zeros) => without_zeros.map(|(_, digits)| digits),
    }
}

/// Without the one kind of mark that may stand before each group of three.
fn ungrouped(numeral: &str) -> Option<String> {
    let Some(mark) = numeral.chars().find(|it| !it.is_ascii_digit()) else {
        return Some(numeral.into());
    };
    let groups = Vec::from_iter(numeral.split(mark));
    let digits = groups.concat();
    let is_grouped = groups[0].len() <= 3 && groups[1..].iter().all(|it| it.len() == 3);
    (is_grouped && digits.bytes().all(|it| it.is_ascii_digit())).then_some(digits)
}
