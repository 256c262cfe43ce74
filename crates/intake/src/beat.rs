//! Taking all that a driver has read in one go, so that it shares one check, one signature and one
//! commit.

use crate::{Intake, IntakeMessage};
use bulkhead_primitives::{OperatorId, Party};
use bulkhead_protocol::{
    ledger::Ledger,
    sheet::{InspectedSheet, Refusal, SheetId},
};
use rand_core::CryptoRng;
use std::collections::{BTreeMap, BTreeSet};

/// What the check of a beat's signatures found.
#[derive(Default)]
pub struct Taken {
    /// How many sheets were new, and signed by their parties.
    pub sheets: usize,
    /// Who has sent one that was not. They have been told so.
    pub forgers: BTreeSet<Party>,
}

impl Intake {
    /// Takes sheets of this shard, each from its own party, and then messages from counterparts. It
    /// does the work of [`Intake::offer`], [`Intake::accept`] and [`Intake::receive`].
    ///
    /// The last [`Intake::set_time`] must be by a clock that was read after the sheets' last byte.
    /// Otherwise a worker that has stood still would sight sheets that came after the close.
    pub fn take_beat(
        &mut self,
        sheets: Vec<InspectedSheet>,
        messages: Vec<(OperatorId, IntakeMessage)>,
        ledger: &Ledger,
        random: &mut impl CryptoRng,
    ) -> Taken {
        let taken = if sheets.is_empty() {
            Taken::default()
        } else {
            self.check_and_accept(sheets, ledger, random)
        };
        for (from, message) in messages {
            self.read_message(from, message, ledger, random);
        }
        self.advance(ledger);
        taken
    }

    fn check_and_accept(
        &mut self,
        sheets: Vec<InspectedSheet>,
        ledger: &Ledger,
        random: &mut impl CryptoRng,
    ) -> Taken {
        let unchecked = self.offer(sheets, ledger);
        let names: Vec<_> = unchecked.iter().map(|it| (it.party(), it.id())).collect();
        let verdicts = InspectedSheet::verify_all(unchecked, random);
        let mut good = Vec::with_capacity(names.len());
        let mut forged: BTreeMap<Party, Vec<SheetId>> = BTreeMap::new();
        for (verdict, (party, id)) in verdicts.into_iter().zip(names) {
            match verdict {
                Ok(sheet) => good.push(sheet),
                Err(_) => forged.entry(party).or_default().push(id),
            }
        }
        let taken = Taken {
            sheets: good.len(),
            forgers: forged.keys().copied().collect(),
        };
        self.accept(good, ledger);
        for (party, ids) in forged {
            self.refuse(party, ids, Refusal::BadSignature);
        }
        taken
    }
}
