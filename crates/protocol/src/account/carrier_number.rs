//! Telling when two spellings are one carrier number.

/// `MC-012345`, `mc 12345` and `MC# 12345` are one. `USDOT 12345` is another.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct CarrierNumber {
    /// Without leading zeros.
    pub digits: String,
    /// In upper case. They name the register.
    pub letters: String,
}

impl CarrierNumber {
    /// `None` for text without a number, such as `n/a`.
    pub fn of(text: &str) -> Option<Self> {
        let digits = String::from_iter(text.chars().filter(char::is_ascii_digit));
        let digits = digits.trim_start_matches('0');
        let letters = text.chars().filter(|it| it.is_alphabetic());
        let letters = String::from_iter(letters.flat_map(char::to_uppercase));
        let letters = letters.strip_suffix("NO").unwrap_or(&letters);
        let letters = if letters == "USDOT" { "DOT" } else { letters };
        (!digits.is_empty()).then(|| Self {
            digits: digits.into(),
            letters: letters.into(),
        })
    }

    /// Whether whoever writes this one could mean that one. Digits alone could be of any register.
    pub fn could_mean(&self, other: &Self) -> bool {
        self.digits == other.digits && (self.letters.is_empty() || self.letters == other.letters)
    }
}
