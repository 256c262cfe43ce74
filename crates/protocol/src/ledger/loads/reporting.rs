//! Which rows of a round's agreed sets the log is told of: rule D3.

use crate::{
    input_schema::InputSchema,
    ledger::Deployment,
    limits::QUOTAS_MAX,
    load::{
        BARE_ROW_BYTES_MAX, LoadRow, LoadsPage, PadName, Reference, ReportedPost, ReportedRow,
        RoundReport, RowTerms, row_bytes_max,
    },
    sheet::CheckedSheet,
};
use bulkhead_mpc_core::PadStart;
use bulkhead_primitives::{Digest, Party, Shard};
use std::collections::{BTreeMap, BTreeSet};

/// One row of one sheet.
struct Line {
    stage: u8,
    header: Digest,
    row: LoadRow,
    terms: Option<RowTerms>,
}

impl Line {
    /// The last in this order has the say. Of two with one version, a cancellation comes last.
    fn rank(&self) -> (u8, u64, bool, Digest) {
        let cancels = self.row.offer.is_none();
        (self.stage, self.row.version, cancels, self.header)
    }
}

fn lines_of(sheet: &CheckedSheet, form: &InputSchema) -> Vec<Line> {
    let header = &sheet.header;
    let pad = PadName {
        sheet: PadStart::of(sheet.header_digest()),
        later_key: header.later_key().copied(),
    };
    let mut plaintext_start = 0;
    let mut offset = 0;
    for bid in &header.bids {
        let (plaintext_bytes, ciphertext_bytes) = form.sizes_of(bid);
        plaintext_start += plaintext_bytes;
        offset += ciphertext_bytes;
    }
    let mut lines = Vec::new();
    for mut row in header.load_rows().into_owned() {
        // In format 12 a reference held for one round, so no end of another round bears on it.
        if let (Some(offer), Some(_)) = (&mut row.offer, &header.carried_rows) {
            offer.seen += 1;
        }
        let (plaintext_bytes, ciphertext_bytes) = form.sizes_of_terms(row.inputs());
        let terms = RowTerms {
            pad,
            offset: offset as u32,
            plaintext: (header.clear).slice(plaintext_start..plaintext_start + plaintext_bytes),
            ciphertext: sheet.sealed.slice(offset..offset + ciphertext_bytes),
        };
        plaintext_start += plaintext_bytes;
        offset += ciphertext_bytes;
        lines.push(Line {
            stage: header.shard.window.stage,
            header: *sheet.header_digest(),
            terms: (!row.inputs().is_empty()).then_some(terms),
            row,
        });
    }
    lines
}

/// `lines` are all those of one reference, by rising rank.
fn resolve(party: Party, reference: Reference, lines: &[Line]) -> ReportedRow {
    let cancels = lines.last().is_some_and(|line| line.row.offer.is_none());
    let as_post = |line: &Line| {
        let offer = line.row.offer.as_deref()?.clone();
        // To choose between two sheets with one version would leave a saved row without effect, and
        // tell nobody.
        let is_tie = |pair: &[Line]| {
            pair.iter().all(|it| it.stage == line.stage)
                && pair[0].row.version == pair[1].row.version
        };
        Some(ReportedPost {
            stage: line.stage,
            version: line.row.version,
            offer,
            is_equivocated: lines.windows(2).any(is_tie),
            terms: line.terms.clone(),
        })
    };
    ReportedRow {
        party,
        reference,
        post: lines.iter().rev().find_map(as_post),
        cancels,
    }
}

impl Deployment {
    /// What the log is told of one party's sheets in the agreed sets of the round that is
    /// [to be reported](Self::window_to_report). They may come in any order, but each only once.
    pub fn resolve_rows(&self, party: Party, sheets: &[CheckedSheet]) -> Vec<ReportedRow> {
        let mut lines = Vec::new();
        for sheet in sheets {
            lines.extend(lines_of(
                sheet,
                &self.program_of(self.loads.last_listed_round).form,
            ));
        }
        let overdrawn = self.overdrawn_stages(party, &lines);
        // Neither the log nor the next round has been budgeted for those.
        lines.retain(|line| line.row.offer.is_none() || !overdrawn.contains(&line.stage));

        let mut by_reference = BTreeMap::<Reference, Vec<Line>>::new();
        for line in lines {
            let reference = line.row.reference.clone();
            by_reference.entry(reference).or_default().push(line);
        }
        let live = self.live_loads(party).iter();
        let live = BTreeSet::from_iter(live.map(|live| &live.load.reference));
        let mut rows = Vec::new();
        for (reference, mut lines) in by_reference {
            lines.sort_by_key(Line::rank);
            let row = resolve(party, reference, &lines);
            // A cancellation takes no quota, so one that does nothing must take no room in the log.
            if row.post.is_some() || live.contains(&row.reference) {
                rows.push(row);
            }
        }
        // A page states once what the rows of one sheet have in common.
        rows.sort_by_key(|row| Some(row.post.as_ref()?.terms.as_ref()?.pad));
        rows
    }

    /// The stages in which the party has posted under more references than an honest one signs.
    fn overdrawn_stages(&self, party: Party, lines: &[Line]) -> BTreeSet<u8> {
        let ceiling = self.ceiling(party, self.last_listed_round());
        let most = QUOTAS_MAX.saturating_mul(ceiling.map_or(0, |it| it.postings));
        let mut posted = BTreeMap::<u8, BTreeSet<&Reference>>::new();
        for line in lines.iter().filter(|line| line.row.offer.is_some()) {
            let references = posted.entry(line.stage).or_default();
            references.insert(&line.row.reference);
        }
        posted.retain(|_, references| references.len() as u64 > most);
        posted.into_keys().collect()
    }

    /// How many pages an honest vote on this shard can name.
    pub fn report_pages_max(&self, shard: Shard) -> u64 {
        let round = shard.window.round;
        let form = &self.program_of(round).form;
        let mut posts: u64 = 0;
        for ((kind, quota), count) in self.posters(round) {
            if kind.intake_shard == shard.index {
                let each = self
                    .ceiling_of(quota, round)
                    .postings
                    .saturating_mul(QUOTAS_MAX);
                posts = posts.saturating_add(each.saturating_mul(count));
            }
        }
        let post_bytes = row_bytes_max(form, form.terms_bytes_max());
        let posts_bytes = posts.saturating_mul(post_bytes * u64::from(form.stages));
        // Each live load can have been run, and cancelled.
        let live = self.loads.live.values().map(Vec::len).sum::<usize>() as u64;
        let live_bytes = live * (RoundReport::RUN_END_BYTES_MAX + BARE_ROW_BYTES_MAX);
        LoadsPage::count_max(posts_bytes.saturating_add(live_bytes))
    }
}
