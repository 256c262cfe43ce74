//! Proving that a load, a change to it or its cancellation was saved.

use super::{Claim, Proof, Unproven, saved_by};
use crate::{Client, Error, bidding::JournalRecord};
use bulkhead_engine::Engine;
use bulkhead_primitives::{Digest, Party, Roster, Shard, Window};
use bulkhead_protocol::{
    load::{LoadRow, Reference},
    receipt::Receipt,
    sheet::{LoadExcerpt, Sheet, SheetId},
};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;

const LIMITS: &str = "It does not show the terms, or that no later row changed or cancelled the load, \
    or that it ran. The keys of three operators could forge it.";

/// What a proof has of a sheet with rows under its reference.
#[derive(Clone, Serialize, Deserialize)]
pub enum ShownSheet {
    /// One without a row tree can be shown only with all its loads.
    Whole(Sheet),
    /// Those rows alone.
    Excerpt(LoadExcerpt),
}

/// What a sheet with this id says under one reference.
struct SheetRows {
    id: SheetId,
    program: Digest,
    shard: Shard,
    party: Party,
    rows: Vec<LoadRow>,
    /// Those of the other rows that are shown.
    others: BTreeSet<Reference>,
}

impl ShownSheet {
    /// `None` if an excerpt leads to no id.
    fn read(&self, roster: &Roster, reference: &Reference) -> Option<SheetRows> {
        let (id, program, shard, party, all) = match self {
            Self::Whole(sheet @ Sheet { header, .. }) => {
                let rows = header.load_rows().into_owned();
                let id = sheet.id_in(roster);
                (id, header.program, header.shard, header.party, rows)
            }
            Self::Excerpt(excerpt @ LoadExcerpt { cover, rows, .. }) => {
                let id = excerpt.sheet_id(roster)?;
                (id, cover.program, cover.shard, cover.party, rows.clone())
            }
        };
        let is_own = |row: &LoadRow| row.reference == *reference;
        let (rows, others): (Vec<_>, Vec<_>) = all.into_iter().partition(is_own);
        Some(SheetRows {
            id,
            program,
            shard,
            party,
            rows,
            others: others.into_iter().map(|row| row.reference).collect(),
        })
    }
}

impl Client {
    /// Proves that the party's rows under this reference were saved in a round, which is the one that a
    /// load was [posted in](bulkhead_protocol::load::Load::posted_in). The receipts are on its own disk.
    ///
    /// It shows no other load, unless the rows were signed under protocol 14. The proof then says so.
    pub async fn prove_load(&self, sent_in: u64, reference: &Reference) -> Result<Proof, Error> {
        let records = self.0.journal.reread(sent_in).await;
        let records = records.ok_or(Error::Stopped)?;
        let is_wanted = |row: &LoadRow| row.reference == *reference;
        let mut saved = Vec::new();
        for record in &records {
            if let JournalRecord::Sheet(own) = record
                && own.sheet.header.load_rows().iter().any(is_wanted)
                && let Some(receipts) = self.receipts_for(&own.sheet, &records)
            {
                saved.push((own.sheet.clone(), receipts));
            }
        }
        if saved.is_empty() {
            return Err(Error::NoSavedLoad(reference.clone()));
        }
        let reference = reference.clone();
        let cut = move || {
            let show = |(sheet, receipts)| match LoadExcerpt::of(&sheet, &reference) {
                Some(excerpt) => (ShownSheet::Excerpt(excerpt), receipts),
                None => (ShownSheet::Whole(sheet), receipts),
            };
            let sheets = saved.into_iter().map(show).collect();
            Claim::LoadRows { reference, sheets }
        };
        let claim = self.0.host.compute(cut).await;
        Ok(self.proof_of(sent_in, claim).await)
    }
}

impl Proof {
    pub(super) fn verify_load(
        &self,
        roster: &Roster,
        reference: &Reference,
        sheets: &[(ShownSheet, Vec<Receipt>)],
    ) -> Result<Json, Unproven> {
        // The proof's maker chose its code, so that is not loaded until receipts vouch for its hash.
        let mut saved = Vec::new();
        for (sheet, receipts) in sheets {
            let sheet = sheet.read(roster, reference).ok_or(Unproven::Row)?;
            let signers = saved_by(roster, sheet.id, sheet.shard, receipts);
            let signers = signers.ok_or(Unproven::Receipts)?;
            if sheet.program != self.subject.program.hash {
                return Err(Unproven::Rule);
            }
            saved.push((sheet, signers));
        }
        let (first, _) = saved.first().ok_or(Unproven::Row)?;
        let round = |window: Window| (window.deployment, window.round);
        let window = first.shard.window;
        let engine = self.engine()?;
        let mut rows = Vec::new();
        let mut others = BTreeSet::new();
        for (sheet, signers) in saved {
            let is_of_round = round(sheet.shard.window) == round(window);
            if sheet.rows.is_empty() || sheet.party != self.subject.party || !is_of_round {
                return Err(Unproven::Row);
            }
            for row in &sheet.rows {
                let mut shown = show(row, &engine);
                shown["stage"] = sheet.shard.window.stage.into();
                shown["sheet"] = json!(sheet.id);
                shown["receipts_of"] = json!(signers);
                rows.push(shown);
            }
            others.extend(sheet.others);
        }
        let mut proves = self.heading("saved load", &engine, window);
        proves["reference"] = reference.as_str().into();
        proves["rows"] = rows.into();
        proves["limits"] = LIMITS.into();
        if !others.is_empty() {
            let count = others.len();
            proves["caution"] = format!(
                "The file also holds the details and networks of other loads ({count}), which were sent with this one \
                 before protocol 15."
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
