//! Checking results against their window's certified head, and decrypting them.

use crate::{
    Client, Ending, Error, Opened, bidding::Input, head_votes::HeadVotes, observer::Event,
};
use bulkhead_engine::Participant;
use bulkhead_host::Task;
use bulkhead_mpc_core::output_keys::OwnOutputKeys;
use bulkhead_primitives::{AuctionId, Certificate, OperatorId, SeedEpoch, Shard, Window};
use bulkhead_protocol::{
    extract::ExtractedResult,
    result_view::ResultView,
    results::{Head, ProvedResults, SignedHead},
};
use futures::{
    FutureExt,
    future::{Shared, try_join_all},
};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

/// So many results are opened by one heavy task. Fewer are opened on the spot.
const CHUNK: usize = 128;

/// Each under its auction and the size of its view.
pub(crate) type OpenedViews = Vec<((AuctionId, u64), Opened)>;

/// What it takes to open one window's results.
pub(crate) struct Opener {
    pub client: Client,
    window: Window,
    /// They are fetched at once, but only a private output waits for them.
    output_keys: Shared<Task<Option<Arc<OwnOutputKeys>>>>,
    /// A party that watches a window may be about to bid in it, and should not have to wait then.
    _fetching_pad_keys: Task<()>,
    votes: Mutex<HeadVotes>,
}

impl Opener {
    pub fn new(client: Client, window: Window, epoch: SeedEpoch) -> Self {
        let asker = client.clone();
        let output_keys = client
            .0
            .host
            .spawn(async move { asker.keys_to_outputs(window, epoch).await })
            .shared();
        let bidder = client.clone();
        let fetching = async move { drop(bidder.pad_keys(epoch, BTreeSet::new).await) };
        Self {
            _fetching_pad_keys: client.0.host.spawn(fetching),
            votes: Mutex::new(HeadVotes::new(window, client.0.checked.clone())),
            client,
            window,
            output_keys,
        }
    }

    /// `None` until a quorum has signed one.
    pub fn head(&self) -> Option<Certificate<Head>> {
        self.votes.lock().certificate().cloned()
    }

    /// Counts the signatures that an operator shows.
    pub fn count(&self, operator: OperatorId, shown: &SignedHead) -> Result<(), Error> {
        let completes_quorum = self
            .votes
            .lock()
            .count(operator, shown, self.client.roster())?;
        if completes_quorum {
            self.client.0.driver.tell(Input::Published(self.window));
        }
        Ok(())
    }

    /// Whether the certified head covers these results.
    pub fn verify(&self, excerpt: &ProvedResults) -> bool {
        let Some(head) = self.head() else {
            return false;
        };
        excerpt.is_covered(&head.statement, self.client.party())
    }

    pub fn report(&self, operator: OperatorId, shard: Shard, results: usize, valid: bool) {
        self.client.0.reporter.report(|| Event::Excerpt {
            operator,
            shard,
            results,
            valid,
        });
    }

    /// The views must have been verified.
    pub async fn open_views(
        self: &Arc<Self>,
        views: impl IntoIterator<Item = ResultView>,
    ) -> Result<OpenedViews, Error> {
        let party = self.client.party();
        let split = |view: ResultView| ((view.auction, view.size_bytes()), view.extract(party));
        let (entries, results): (Vec<_>, _) = views.into_iter().map(split).unzip();
        Ok(entries
            .into_iter()
            .zip(self.open_all(results).await?)
            .collect())
    }

    /// The results must have been verified. They keep their order.
    pub async fn open_all(
        self: &Arc<Self>,
        mut results: Vec<ExtractedResult>,
    ) -> Result<Vec<Opened>, Error> {
        let needs_keys = results.iter().any(|result| result.ciphertext.is_some());
        let output_keys = if needs_keys {
            let keys = self.output_keys.clone().await;
            let keys = Arc::unwrap_or_clone(keys.ok_or(Error::Expired(self.window))?);
            let head = self.head().ok_or(Error::Stopped)?;
            Some(Arc::new(keys.in_branch(head.statement.branch)))
        } else {
            None
        };
        let job = |results: Vec<ExtractedResult>| {
            let opener = self.clone();
            let output_keys = output_keys.clone();
            move || -> Result<Vec<Opened>, Error> {
                results
                    .into_iter()
                    .map(|result| opener.open(result, output_keys.as_deref()))
                    .collect()
            }
        };
        if results.len() <= CHUNK {
            return job(results)();
        }
        let mut tasks = Vec::new();
        while !results.is_empty() {
            let chunk = results.split_off(results.len().saturating_sub(CHUNK));
            tasks.push(self.client.0.host.compute(job(chunk)));
        }
        Ok(try_join_all(tasks)
            .await?
            .into_iter()
            .rev()
            .flatten()
            .collect())
    }

    fn open(
        &self,
        result: ExtractedResult,
        output_keys: Option<&OwnOutputKeys>,
    ) -> Result<Opened, Error> {
        let ExtractedResult {
            auction,
            load,
            parameters,
            guilty,
            public,
            blamed,
            ciphertext,
        } = result;
        let mut private = None;
        if let Some(mut bytes) = ciphertext
            && let Some(output_keys) = output_keys
        {
            output_keys.open_output(self.window, auction, &mut bytes);
            let participant = Participant {
                window: self.window,
                auction,
                parameters: &parameters,
                party: self.client.party(),
            };
            let outputs = self.client.engine().finish(&participant, &bytes);
            private = Some(outputs.map_err(|error| Error::Program(error.to_string()))?);
        }
        let ending = match guilty {
            Some(guilty) => Ending::Abort { guilty },
            None => Ending::Result { public, private },
        };
        Ok(Opened {
            auction,
            load,
            parameters,
            ending,
            blamed,
        })
    }
}
