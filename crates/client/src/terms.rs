//! Saving a poster's own inputs ahead of its postings: rule D7 of `docs/protocol.md`.
//!
//! Terms do nothing until their posting is listed. So they go first, and the posting is signed only
//! once they are saved. An auction then never runs without the terms that it was posted with,
//! whenever the poster dies.

use crate::{
    Client, Error, Fate, Post, Ticket,
    journal::{Origin, SheetWithValues},
    register::Register,
    signing::Signing,
};
use bulkhead_engine::{Participant, PreparedBid};
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{SeedEpoch, Window};
use bulkhead_protocol::{
    sheet::{Header, Refusal, SHEET_BYTES_MAX, Sheet},
    terms::{PostingId, Terms},
};
use rand::RngExt;
use std::{collections::BTreeMap, sync::Arc};

const CONTESTED: &str =
    "another process of this party has taken higher versions, so nothing was posted: post it again";

/// The terms that this party is known to have signed, by window and reference.
#[derive(Default)]
pub(crate) struct SignedTerms(BTreeMap<(Window, u64), Vec<InSheet>>);

/// A sheet, and an index among its terms.
type InSheet = (Arc<SheetWithValues>, usize);

impl SignedTerms {
    pub fn remember(&mut self, signed: &Arc<SheetWithValues>) {
        let header = &signed.sheet.header;
        for (index, terms) in header.terms.iter().enumerate() {
            let earlier = self.0.entry((header.shard.window, terms.posting.reference));
            earlier.or_default().push((signed.clone(), index));
        }
    }

    pub fn forget_before(&mut self, window: Window) {
        self.0 = self.0.split_off(&(window, 0));
    }

    /// Those for any version of one posting.
    pub fn of(
        &self,
        window: Window,
        reference: u64,
    ) -> impl Iterator<Item = (Terms, &SheetWithValues, Option<&str>)> {
        let signed = self.0.get(&(window, reference)).into_iter().flatten();
        signed.map(|(signed, index)| {
            let header = &signed.sheet.header;
            let value = signed.values[header.bids.len() + index].as_deref();
            (header.terms[*index], &**signed, value)
        })
    }
}

/// One input of one post, as the sender's program has left it.
pub(crate) struct PreparedTerms {
    input: u8,
    value: String,
    prepared: PreparedBid,
}

/// Terms that are ready for a sheet.
struct Row<'a> {
    terms: &'a PreparedTerms,
    /// The indexes of the posts that they belong to.
    posts: Vec<usize>,
}

/// What it takes to encrypt for the window in which the auctions run.
pub(crate) struct TermsKeys {
    pub window: Window,
    pub epoch: SeedEpoch,
    pub pad_keys: Arc<PadKeys>,
}

impl Client {
    /// What operators hold against terms for this round that are not yet saved, such as a full
    /// quota. It says why [`Self::post`] is still waiting.
    pub async fn objection_to_terms(&self, round: u64) -> Option<Refusal> {
        let sheets = self.sheets(round).await.ok()?;
        let pending = sheets.iter().filter(|it| it.fate.is_none());
        let mut with_terms = pending.filter(|it| !it.sheet.sheet.header.terms.is_empty());
        with_terms.find_map(|it| it.objection)
    }

    /// Runs the sender's program on each of a post's inputs. Its auction runs in `window`.
    pub(crate) fn prepare_terms(
        &self,
        window: Window,
        post: &Post,
    ) -> Result<Vec<PreparedTerms>, String> {
        let engine = self.engine();
        let mut all = Vec::new();
        for (&input, value) in &post.inputs {
            let Some(parameters) = &post.parameters else {
                return Err("a withdrawal has no inputs".into());
            };
            let Some(declared) = engine.interface().inputs.get(usize::from(input)) else {
                return Err("the program has no such input".into());
            };
            let name = &declared.name;
            if declared.of_group {
                return Err(format!(
                    "`{name}` belongs to the group, so give it in the group's first auction, once that is listed"
                ));
            }
            if engine.needs_auction_number(input.into()) {
                return Err(format!(
                    "`{name}` depends on the auction's number, so give it once that is listed"
                ));
            }
            let participant = Participant {
                window,
                // Nothing reads it.
                auction: 0,
                parameters,
                party: self.party(),
            };
            if !engine.may_give(&participant, input.into(), 0) {
                return Err(format!(
                    "`{name}` is not an input of this party's in the first stage"
                ));
            }
            let nonce = self.0.host.rng().random();
            let prepared = engine
                .prepare(&participant, input.into(), 0, value, &nonce)
                .map_err(|error| format!("in `{name}`: {error}"))?;
            all.push(PreparedTerms {
                input,
                value: value.to_string(),
                prepared,
            });
        }
        Ok(all)
    }

    /// Signs the terms of each post that has any. `posts` has each post's index.
    pub(crate) fn sign_all_terms(
        &self,
        keys: &TermsKeys,
        posts: Vec<(usize, PostingId, &[PreparedTerms])>,
        origin: Origin,
        register: &Register,
    ) -> Result<Signing, Error> {
        let mut signing = Signing::default();
        let mut rows: BTreeMap<Terms, Row> = BTreeMap::new();
        for (index, posting, all) in posts {
            // A second sheet with the same terms would be equivocation, whatever their values.
            let conflict = || {
                let complaint =
                    "this version has been sent with other inputs, or from a lost disk".into();
                Err(Error::Orders(vec![(index, complaint)]))
            };
            for terms in all {
                let name = Terms {
                    posting,
                    input: terms.input,
                };
                let mut earlier = register.terms.of(keys.window, posting.reference);
                if let Some((_, sheet, value)) = earlier.find(|(signed, ..)| *signed == name) {
                    if value != Some(&terms.value) {
                        return conflict();
                    }
                    let posts = signing.orders_by_sheet.entry(sheet.id).or_default();
                    posts.push(index);
                } else if let Some(row) = rows.get_mut(&name) {
                    if row.terms.value != terms.value {
                        return conflict();
                    }
                    row.posts.push(index);
                } else {
                    let posts = vec![index];
                    rows.insert(name, Row { terms, posts });
                }
            }
        }

        let mut heaviest = 0;
        for input in &self.program().form.inputs {
            heaviest = heaviest.max(input.plaintext_bytes + input.ciphertext_bytes);
        }
        let rows_max = SHEET_BYTES_MAX as usize / 2 / (heaviest + size_of::<Terms>());
        let rows = Vec::from_iter(rows);
        for rows in rows.chunks(rows_max.max(1)) {
            let sheet = Arc::new(self.sign_terms(keys, origin, rows));
            let posts = rows.iter().flat_map(|(_, row)| &row.posts);
            signing
                .orders_by_sheet
                .insert(sheet.id, posts.copied().collect());
            signing.fresh.push(sheet);
        }
        Ok(signing)
    }

    fn sign_terms(
        &self,
        keys: &TermsKeys,
        origin: Origin,
        rows: &[(Terms, Row)],
    ) -> SheetWithValues {
        let mut plaintext = Vec::new();
        let mut secret = Vec::new();
        let mut values = Vec::new();
        for (_, row) in rows {
            plaintext.extend_from_slice(&row.terms.prepared.clear);
            secret.extend_from_slice(&row.terms.prepared.sealed);
            values.push(Some(row.terms.value.clone()));
        }
        let header = Header {
            program: self.program().hash,
            epoch: keys.epoch,
            shard: self.intake_shard(keys.window),
            party: self.party(),
            salt: self.0.host.rng().random(),
            bids: Vec::new(),
            clear: plaintext.into(),
            postings: Vec::new(),
            terms: rows.iter().map(|(terms, _)| *terms).collect(),
        };
        let genesis = self.roster().genesis();
        keys.pad_keys.encrypt(&header.digest(genesis), &mut secret);
        let sheet = Sheet::sign(header, secret.into(), genesis, &self.0.key);
        SheetWithValues {
            id: sheet.id(genesis),
            sheet,
            values,
            origin,
        }
    }
}

/// Fails, naming the posts, unless all of their terms are saved.
pub(crate) async fn await_saved(tickets: Vec<Ticket>) -> Result<(), Error> {
    for ticket in tickets {
        let posts = ticket.orders.clone();
        let reason = match ticket.verdict().await?.fate {
            Fate::Saved => continue,
            Fate::Refused(refusal) => format!("its inputs were refused: {refusal}"),
            // The other may have terms under this very version, which would void ours.
            Fate::Contested => CONTESTED.into(),
            Fate::Forgotten => "its round is over".into(),
        };
        let complaints = posts.into_iter().map(|post| (post, reason.clone()));
        return Err(Error::Orders(complaints.collect()));
    }
    Ok(())
}
