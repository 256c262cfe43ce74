//! Two slips with a file of bids, which the agent and `bidder upload` both look for.
//!
//! A file that is sent again in a later round would bid on whatever has its numbers then. One that is sent again in
//! its own round would bring back the bids that have been withdrawn since.

use crate::files;
use bulkhead_client::{Client, Error, Fate, Listing, Order};
use bulkhead_primitives::Window;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    path::Path,
    time::Duration,
};
use tokio::sync::Mutex;

pub const REVIVED: &str = "it would bring back a bid that has been withdrawn";

/// How long the refusal of a late file may wait for its round's listing, which operators forget.
pub const LATE_PATIENCE: Duration = Duration::from_secs(2);

const SKETCHES_FILE: &str = "bid-files.json";
const SKETCHES_MAX: usize = 200;
const SAMPLE_ROWS: usize = 16;

/// A bottom-k sample of a file's rows (MinHash; Broder, 1997), by which an edited copy is known too.
#[derive(PartialEq, Serialize, Deserialize)]
struct Sketch {
    round: u64,
    rows: usize,
    /// The lowest of [`BidFile::rows`].
    sample: Vec<(u64, u64)>,
}

/// A file as it is sent to one round.
pub struct BidFile {
    round: u64,
    /// By each row's hash, that of the parameters which its auction has in this round.
    rows: BTreeMap<u64, u64>,
}

fn hash(value: &impl Serialize) -> u64 {
    let hash = blake3::hash(&serde_json::to_vec(value).unwrap_or_default());
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// A damaged file is made anew, since it has nothing that a bid needs.
async fn sketches(home: &Path) -> VecDeque<Sketch> {
    let read = files::read_checked(&home.join(SKETCHES_FILE)).await;
    read.ok().flatten().unwrap_or_default()
}

impl BidFile {
    /// Withdrawals are left out. They have no price, so a new one looks just like any old one with its number.
    pub fn new(round: u64, orders: &[Order], listing: &Listing) -> Self {
        let row = |it: &Order| {
            let parameters = &listing.get(&it.auction)?[..];
            let row = (it.auction, it.input, it.slot, it.value.as_ref()?);
            Some((hash(&row), hash(&parameters)))
        };
        let rows = orders.iter().filter_map(row).collect();
        Self { round, rows }
    }

    /// For a file that names neither its round nor its loads. It fails if this folder has had much the same rows for
    /// other loads. A program that writes a new file for each round passes.
    pub async fn check_not_old(&self, home: &Path) -> Result<(), String> {
        match sketches(home).await.iter().find(|it| self.is_copy_of(it)) {
            Some(Sketch { round, .. }) => Err(format!(
                "these rows were sent to round {round} before, where their numbers stood for other auctions. If they are meant for this round's, add a column `round` that says {}",
                self.round
            )),
            None => Ok(()),
        }
    }

    fn is_copy_of(&self, old: &Sketch) -> bool {
        let has_moved =
            |(row, meant): &&(u64, u64)| self.rows.get(row).is_some_and(|it| it != meant);
        let moved = old.sample.iter().filter(has_moved).count();
        let may_be_chance = moved == 1 && old.rows.max(self.rows.len()) > 2;
        // By the sample, that goes for most rows of the shorter file.
        !may_be_chance && 2 * moved * old.rows > old.sample.len() * old.rows.min(self.rows.len())
    }

    /// One that has come too late is noted too, since that is the likeliest to be sent to the next round.
    pub async fn note(&self, home: &Path) {
        static WRITING: Mutex<()> = Mutex::const_new(());
        let lowest = self.rows.iter().take(SAMPLE_ROWS);
        let sketch = Sketch {
            round: self.round,
            rows: self.rows.len(),
            sample: lowest.map(|(row, meant)| (*row, *meant)).collect(),
        };
        let _writing = WRITING.lock().await;
        let mut all = sketches(home).await;
        if self.rows.is_empty() || all.contains(&sketch) {
            return;
        }
        all.push_front(sketch);
        all.truncate(SKETCHES_MAX);
        if let Err(error) = files::write_checked(home.join(SKETCHES_FILE), &all).await {
            tracing::warn!("{error:#}");
        }
    }
}

/// The indexes of the orders that repeat a bid whose slot has been withdrawn since. Another value is a new bid.
/// Where this folder cannot read the earlier bid, any value may repeat it.
pub async fn revived(
    client: &Client,
    window: Window,
    orders: &[Order],
) -> Result<BTreeSet<usize>, Error> {
    client.catch_up_briefly(window.round).await;
    let mut sheets = client.sheets(window.round).await?;
    sheets.retain(|it| !matches!(it.fate, Some(Fate::Refused(_))));
    let mut latest = BTreeMap::new();
    for bid in sheets.iter().flat_map(|it| &it.sheet.sheet.header.bids) {
        let highest = latest
            .entry((bid.auction, bid.input, bid.slot))
            .or_insert(bid);
        *highest = bid.max(highest);
    }
    let mut refilled = BTreeMap::new();
    for (index, order) in orders.iter().enumerate() {
        let slot = (order.auction, order.input, order.slot);
        if order.value.is_some() && latest.get(&slot).is_some_and(|it| it.withdrawn) {
            refilled.insert(slot, index);
        }
    }
    let mut revived = BTreeSet::new();
    for sheet in sheets.iter().map(|it| &it.sheet.sheet) {
        let bids = sheet.header.bids.iter().filter(|it| !it.withdrawn);
        let indexes = bids.filter_map(|it| refilled.get(&(it.auction, it.input, it.slot)));
        let indexes = Vec::from_iter(indexes.copied());
        if indexes.is_empty() {
            continue;
        }
        let guesses = indexes.iter().map(|it| orders[*it].clone()).collect();
        let are_same = match client.has_signed(sheet, guesses).await {
            // The signing will say what is wrong with them.
            Err(Error::Orders(_)) => continue,
            outcome => outcome?.unwrap_or_else(|| vec![true; indexes.len()]),
        };
        let compared = indexes.into_iter().zip(are_same);
        revived.extend(compared.filter_map(|(index, is_same)| is_same.then_some(index)));
    }
    Ok(revived)
}
