//! Signing what the loads want in the next listing, as far as the quota goes.
//!
//! Whatever is lost or refused, the next listing shows it. Two folders with the same loads sign at the same
//! moment, and contest each other's sheets. Each then reads what the other has signed, and signs what is left.

use super::TRY_AGAIN;
use crate::{
    bidder::{Bidder, ListSource, TIMEOUT},
    postings::{check, history::Fate},
    problem::Problem,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use bulkhead_client::{CONTESTED, Error, Fate as SheetFate, Post, Shortage, Ticket};
use bulkhead_language::table;
use bulkhead_primitives::Window;
use bulkhead_protocol::{sheet::Refusal, versions};
use futures::future::try_join_all;
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The pause after a contest is random, or the same two folders would meet again.
const CONTEST_PAUSE_MAX: Duration = Duration::from_secs(1);
const UNSAVED: &str = "the operators have not saved them yet";

/// References, for the next listing.
#[derive(Default)]
pub(super) struct Steps {
    pub withdrawals: BTreeSet<u64>,
    /// The most urgent first.
    pub postings: Vec<u64>,
    /// Why some load that is due is not among them, or was not listed the last time.
    pub hindrance: Option<String>,
}

/// How far the signing in one round has come.
#[derive(Default)]
pub(super) struct Signing {
    /// Why the client has refused a posting. To try again would only spend the quota on inputs.
    refusal: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Row {
    Posting,
    Withdrawal,

    /// A withdrawal that replaces nothing which an agent has posted.
    Trace,
}

/// The last that the party has signed under one reference.
pub(super) struct Signed {
    row: Row,
    fate: Option<SheetFate>,
}

impl Signed {
    fn is_contested(&self) -> bool {
        self.fate == Some(SheetFate::Contested)
    }
}

impl Bidder {
    /// Signs in `round`, for the one after. If something is left to try, gives the pause before that.
    pub(super) async fn sign_for_loads(
        &self,
        round: u64,
        mut steps: Steps,
        signing: &mut Signing,
    ) -> Option<Duration> {
        let window = self.window(round, 0);
        if window < self.calendar().open {
            return None;
        }
        let foreseen = steps.hindrance.take();
        let failure = self.sign_steps(window, steps, signing).await.err();
        let hindrance = failure.as_ref().map(|it| format!("{it:#}"));
        let hindrance = hindrance.or(signing.refusal.clone()).or(foreseen);
        self.note_hindrance(hindrance);
        let failure = failure.filter(|it| !is_refusal(it))?;
        if is_contest(&failure) {
            let pauses = Duration::ZERO..CONTEST_PAUSE_MAX;
            return Some(self.host.rng().random_range(pauses));
        }
        Some(TRY_AGAIN)
    }

    async fn sign_steps(
        &self,
        window: Window,
        mut steps: Steps,
        signing: &mut Signing,
    ) -> Result<()> {
        if steps.withdrawals.is_empty() && steps.postings.is_empty() {
            return Ok(());
        }
        let opening = self.open_posting_window(window.round + 1).await;
        opening.map_err(Problem::into_error)?;
        // Another folder may have withdrawn a load since the last try, and to post it would undo that.
        let catching_up = self.host.timeout(TIMEOUT, self.catch_up(window.round));
        catching_up.await.context("too few operators answer")??;
        let (signed, objection) = self.signed_postings(window.round).await?;
        let mut wanted = steps.postings.iter().chain(&steps.withdrawals);
        let may_be_contested = wanted.any(|it| signed.get(it).is_some_and(|it| it.fate.is_none()));
        steps.postings.retain(|reference| {
            let last = signed.get(reference);
            last.is_none_or(|it| it.row == Row::Posting && it.is_contested())
        });
        // A contested posting most often counts as it is, so it takes no room from one that is not signed at all.
        steps.postings.sort_by_key(|it| signed.contains_key(it));
        steps.withdrawals.retain(|reference| {
            let last = signed.get(reference);
            last.is_none_or(|it| it.row == Row::Posting || it.is_contested())
        });
        let withdrawals = steps.withdrawals.into_iter();
        let (named, unnamed) = withdrawals.partition(|it| signed.contains_key(it));
        // To take a posting back needs none of the quota, so it must not wait behind what does.
        let taken_back = self.sign_rows(window, Row::Withdrawal, named).await;
        let withdrawn = self.sign_rows(window, Row::Withdrawal, unnamed).await;
        if signing.refusal.is_none() {
            if let Some(objection) = objection {
                bail!("{objection}");
            }
            let rival = self
                .drop_rivalled(window.round + 1, &mut steps.postings)
                .await?;
            match self.sign_rows(window, Row::Posting, steps.postings).await {
                Err(error) if is_refusal(&error) => signing.refusal = Some(format!("{error:#}")),
                outcome => outcome?,
            }
            if let Some(rival) = rival {
                bail!(rival);
            }
        }
        ensure!(!may_be_contested, UNSAVED);
        taken_back.and(withdrawn)
    }

    /// A load reads the listings up to this round. Another folder may have used its reference
    /// beyond those. Gives the reason for one that is dropped.
    async fn drop_rivalled(&self, round: u64, references: &mut Vec<u64>) -> Result<Option<String>> {
        let wanted = references.iter().copied().collect();
        let uses = self
            .uses_of(round, &wanted, ListSource::Operators)
            .await
            .map_err(Problem::into_error)?;
        let mut reason = None;
        references.retain(|reference| {
            let others = uses.of(*reference).iter();
            let mut unread = others.filter(|it| it.round > round && !it.is_of_earlier_version);
            let Some(rival) = unread.find(|it| it.fate == Fate::Running || it.fate.may_be_award())
            else {
                return true;
            };
            reason = Some(format!("load {reference} {rival}"));
            false
        });
        Ok(reason)
    }

    /// The last that the party has signed in this round under each reference. With that, what the operators hold
    /// against one of those postings or its inputs, since any more would fare no better.
    pub(super) async fn signed_postings(
        &self,
        round: u64,
    ) -> Result<(BTreeMap<u64, Signed>, Option<Refusal>)> {
        // A sheet is reported only once it is durable.
        self.client.flush().await?;
        let mut objections = Vec::from_iter(self.client.objection_to_terms(round + 1).await);
        let mut versions = Vec::new();
        let sheets = self.client.sheets(round).await?;
        for progress in &sheets {
            let header = &progress.sheet.sheet.header;
            versions.extend(header.postings.iter().map(|it| (it, progress.fate)));
            if progress.fate.is_none() && !header.postings.is_empty() && !header.only_withdraws() {
                objections.extend(progress.objection);
            }
        }
        versions.sort_by_key(|(it, _)| (it.reference, it.version));
        let mut signed = BTreeMap::new();
        for (posting, fate) in versions {
            let row = posting
                .parameters
                .as_ref()
                .map_or(Row::Withdrawal, |_| Row::Posting);
            signed.insert(posting.reference, Signed { row, fate });
        }
        Ok((signed, objections.into_iter().find(|it| it.is_objection())))
    }

    /// How many loads to post in the first request, so that doubling gets through them before the sheets run out.
    async fn first_request_size(&self, window: Window, loads: usize) -> Result<usize> {
        // The last round's first request may have had more inputs than the operators take.
        if self.client.objection_to_terms(window.round).await.is_some() {
            return Ok(1);
        }
        let room = self.client.posting_room(window).await?;
        let loads = (loads as u64).min(room.postings);
        let shares = 2_u64.pow(room.sheets.clamp(1, 32) as u32) - 1;
        Ok(loads.div_ceil(shares).max(1) as usize)
    }

    /// The client signs all of a request or none, and nobody can tell how much the operators will lend. So
    /// requests double until one is not saved. If it was not even signed, they then halve.
    pub(super) async fn sign_rows(
        &self,
        window: Window,
        row: Row,
        references: Vec<u64>,
    ) -> Result<()> {
        let mut rest = &references[..];
        let mut size = match row {
            Row::Posting => self.first_request_size(window, rest.len()).await?,
            Row::Withdrawal | Row::Trace => 1,
        };
        let mut is_growing = true;
        while !rest.is_empty() {
            if row == Row::Posting {
                // Inputs go first, into a sheet of the next round. If their postings then found no room, they
                // would only have used up that round's too.
                let room = self.client.posting_room(window).await?;
                if let Some(shortage) = room.shortage_of(1) {
                    return Err(shortage.into());
                }
                size = room.postings.min(size as u64) as usize;
            }
            let (some, later) = rest.split_at(size.min(rest.len()));
            let posts = match row {
                Row::Posting => self.posts_of(some).await?,
                Row::Withdrawal => some.iter().copied().map(Post::withdrawal).collect(),

                Row::Trace => some.iter().map(|it| self.trace_of(*it)).collect(),
            };
            match self.save_posts(window, posts).await {
                Ok(()) => rest = later,
                Err(error) if is_refusal(&error) && some.len() > 1 => is_growing = false,
                Err(error) => return Err(error),
            }
            size = if is_growing {
                size * 2
            } else {
                some.len().div_ceil(2)
            };
        }
        Ok(())
    }

    /// Its version is below every range, and random, since two folders may both sign one.
    fn trace_of(&self, reference: u64) -> Post {
        Post {
            version: Some(self.host.rng().random_range(1..=versions::RANGE)),
            ..Post::withdrawal(reference)
        }
    }

    /// Without those that the owner has cancelled meanwhile.
    async fn posts_of(&self, references: &[u64]) -> Result<Vec<Post>> {
        let store = self.loads.lock().await;
        let entries = references.iter().map(|it| &store.contents.entries[it]);
        let wanted = entries.filter(|it| !it.load.life.cancel_requested);
        let postings = wanted.map(|entry| table::Posting {
            reference: entry.load.reference,
            parameters: Some(entry.load.parameters.clone()),
            inputs: entry.inputs.clone(),
        });
        let rows = postings.map(Ok).enumerate().collect();
        check(rows, self.interface(), self.client.party())
            .map_err(|wrong| anyhow!("{}", wrong[0].1))
    }

    async fn save_posts(&self, window: Window, posts: Vec<Post>) -> Result<()> {
        if posts.is_empty() {
            return Ok(());
        }
        let preparing = self.prepare_to_sign(window).await;
        preparing.map_err(Problem::into_error)?;
        let posting = self
            .host
            .timeout(TIMEOUT, self.client.post_loads(window, posts));
        let tickets = posting
            .await
            .context("the operators have not saved their inputs")??;
        let verdicts = try_join_all(tickets.into_iter().map(Ticket::verdict));
        let verdicts = self.host.timeout(TRY_AGAIN, verdicts).await;
        for verdict in verdicts.context(UNSAVED)?? {
            match verdict.fate {
                SheetFate::Saved => {}
                SheetFate::Contested => bail!(Error::Orders(vec![(0, CONTESTED.into())])),
                SheetFate::Refused(refusal) => bail!("{refusal}"),
                SheetFate::Forgotten => bail!("round {} is over", window.round),
            }
        }
        Ok(())
    }
}

/// Whether another process of the party has come between, with higher versions .
fn is_contest(error: &anyhow::Error) -> bool {
    let Some(Error::Orders(complaints)) = error.downcast_ref() else {
        return false;
    };
    complaints.iter().all(|(_, reason)| reason == CONTESTED)
}

/// Whether the client would not sign the rows, as beyond the quota.
fn is_refusal(error: &anyhow::Error) -> bool {
    let is_unsigned = matches!(error.downcast_ref(), Some(Error::Orders(_)));
    error.is::<Shortage>() || (is_unsigned && !is_contest(error))
}
