//! Proving that a load, a change to it or its cancellation was saved.

use super::{Claim, Proof, Unproven, saved_by};
use crate::{Client, Error, bidding::JournalRecord};
use bulkhead_engine::Engine;
use bulkhead_primitives::{Roster, Window};
use bulkhead_protocol::{
    load::{LoadRow, Reference},
    receipt::Receipt,
    sheet::Sheet,
};
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;

const LIMITS: &str = "It does not show the terms, or that no later row changed or cancelled the load, \
    or that it ran. The keys of three operators could forge it.";

impl Client {
    /// Proves that the party's rows under this reference were saved in a round, which is the one that a
    /// load was [posted in](bulkhead_protocol::load::Load::posted_in). The receipts are on its own disk.
    ///
    /// The proof has whole sheets, so it holds the other loads in them, private ones too. It then says so.
    pub async fn prove_load(&self, sent_in: u64, reference: &Reference) -> Result<Proof, Error> {
        let records = self.0.journal.reread(sent_in).await;
        let records = records.ok_or(Error::Stopped)?;
        let mut sheets = Vec::new();
        for record in &records {
            if let JournalRecord::Sheet(own) = record
                && !rows_under(reference, &own.sheet).is_empty()
                && let Some(receipts) = self.receipts_for(&own.sheet, &records)
            {
                sheets.push((own.sheet.clone(), receipts));
            }
        }
        if sheets.is_empty() {
            return Err(Error::NoSavedLoad(reference.clone()));
        }
        let reference = reference.clone();
        Ok(self
            .proof_of(sent_in, Claim::Load { reference, sheets })
            .await)
    }
}

fn rows_under(reference: &Reference, sheet: &Sheet) -> Vec<LoadRow> {
    let mut rows = sheet.header.load_rows().into_owned();
    rows.retain(|row| row.reference == *reference);
    rows
}

impl Proof {
    pub(super) fn verify_load(
        &self,
        roster: &Roster,
        reference: &Reference,
        sheets: &[(Sheet, Vec<Receipt>)],
    ) -> Result<Json, Unproven> {
        let (first, _) = sheets.first().ok_or(Unproven::Row)?;
        let round = |window: Window| (window.deployment, window.round);
        let window = first.header.shard.window;
        // The proof's maker chose its code, so that is not loaded until receipts vouch for its hash.
        let mut signers_of_each = Vec::new();
        for (sheet, receipts) in sheets {
            signers_of_each.push(saved_by(roster, sheet, receipts).ok_or(Unproven::Receipts)?);
            if sheet.header.program != self.subject.program.hash {
                return Err(Unproven::Rule);
            }
        }
        let engine = self.engine()?;
        let mut rows = Vec::new();
        let mut others = BTreeSet::new();
        for ((sheet, _), signers) in sheets.iter().zip(signers_of_each) {
            let header = &sheet.header;
            let own = rows_under(reference, sheet);
            let is_of_round = round(header.shard.window) == round(window);
            if own.is_empty() || header.party != self.subject.party || !is_of_round {
                return Err(Unproven::Row);
            }
            for row in &own {
                let mut shown = show(row, &engine);
                shown["stage"] = header.shard.window.stage.into();
                shown["sheet"] = json!(sheet.id_in(roster));
                shown["receipts_of"] = json!(signers);
                rows.push(shown);
            }
            others.extend(header.load_rows().iter().map(|row| row.reference.clone()));
        }
        let mut proves = self.heading("saved load", &engine, window);
        proves["reference"] = reference.as_str().into();
        proves["rows"] = rows.into();
        proves["limits"] = LIMITS.into();
        others.remove(reference);
        if !others.is_empty() {
            let count = others.len();
            proves["caution"] = format!(
                "The file also holds the details and networks of other loads ({count}), which were sent with this one."
            )
            .into();
        }
        Ok(proves)
    }
}

fn show(row: &LoadRow, engine: &Engine) -> Json {
    // A version may have more digits than a number in JavaScript.
    let mut shown = json!({"version": row.version.to_string(), "cancels": row.offer.is_none()});
    let Some(offer) = &row.offer else {
        return shown;
    };
    let interface = engine.interface();
    let name = |input: &u8| Some(&interface.inputs.get(usize::from(*input))?.name);
    let span = offer.span;
    shown["parameters"] = interface.words_to_json(&interface.parameter_shape(), &offer.parameters);
    shown["inputs"] = json!(Vec::from_iter(offer.inputs.iter().map(name)));
    shown["first_round"] = span.first_round.into();
    shown["every"] = span.every.into();
    shown["last_round"] = json!(Some(span.last_round).filter(|last| *last < u64::MAX));
    shown["expires_unix_ms"] = json!(span.expires.map(|time| time.unix_micros / 1_000));
    shown
}
