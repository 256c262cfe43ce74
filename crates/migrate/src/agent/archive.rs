//! An `archive-*` folder, which had one party's results, bids and orders in one deployment.

use super::{
    events::Told,
    files::{self, OldFolder},
};
use anyhow::Result;
use bulkhead_agent::{
    model::{
        bids::Bid,
        page::Page,
        results::Results,
        standing::StandingBid,
        state::{Market, Orders},
    },
    store::{Shelf, Store},
};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Archive {
    folder: String,
    /// `CLUSTER-dDEPLOYMENT-pPARTY`, as today.
    pub market: String,
    /// The first 16 digits of the first cluster's id.
    pub origin: String,
    /// `d0`, `d1` and so on.
    pub deployment: String,
    /// Of the rule, if the release noted that.
    name: Option<String>,
    /// The deployment that the owner has accepted in its place.
    pub successor: Option<String>,
    /// The clusters in which its rounds have run again, each with the first of those that it has a file of.
    later_clusters: BTreeMap<String, u64>,
    files: Vec<RoundFile>,
}

/// `[CLUSTER-]KIND-ROUND[-STAGE].json`. The first cluster is not named.
pub(super) struct RoundFile {
    pub path: String,
    cluster: Option<String>,
    kind: &'static str,
    pub round: u64,
    stage: u8,
}

impl RoundFile {
    fn of(folder: &str, name: &str) -> Option<Self> {
        let mut kinds = ["all-results", "results", "bids", "postings"].into_iter();
        let (kind, (cluster, numbers)) =
            kinds.find_map(|kind| Some((kind, name.split_once(&format!("{kind}-"))?)))?;
        let numbers = numbers.strip_suffix(".json")?;
        let (round, stage) = numbers.split_once('-').unwrap_or((numbers, "0"));
        Some(Self {
            path: format!("{folder}/{name}"),
            cluster: cluster.strip_suffix('-').map(String::from),
            kind,
            round: round.parse().ok()?,
            stage: stage.parse().ok()?,
        })
    }
}

impl Archive {
    pub async fn find_all(old: &(impl OldFolder + ?Sized)) -> Result<Vec<Self>> {
        let mut archives = Vec::new();
        for folder in BTreeSet::from_iter(old.list("").await?) {
            let Some(market) = folder.strip_prefix("archive-") else {
                continue;
            };
            let [origin, deployment, _] = Vec::from_iter(market.split('-'))[..] else {
                continue;
            };
            let names = old.list(&folder).await?;
            let files = Vec::from_iter(names.iter().filter_map(|it| RoundFile::of(&folder, it)));
            let mut later_clusters = BTreeMap::new();
            for file in &files {
                if let Some(cluster) = &file.cluster {
                    let first = later_clusters.entry(cluster.clone()).or_insert(file.round);
                    *first = file.round.min(*first);
                }
            }
            let rule: Value = files::checked(old, &format!("{folder}/rule.json"))
                .await?
                .unwrap_or_default();
            let accepted: Value = files::checked(old, &format!("{folder}/successor.json"))
                .await?
                .unwrap_or_default();
            let successor = accepted
                .as_str()
                .or(accepted["rule"]["deployment"].as_str());
            archives.push(Self {
                successor: successor.map(String::from),
                market: market.into(),
                origin: origin.into(),
                deployment: deployment.into(),
                name: rule["deployment"].as_str().map(String::from),
                later_clusters,
                files,
                folder,
            });
        }
        Ok(archives)
    }

    pub fn is_named(&self, deployment: &str, told: &[Told]) -> bool {
        let mut own = told
            .iter()
            .filter(|it| it.market.as_ref() == Some(&self.market));
        self.name.as_deref() == Some(deployment) || own.any(|it| it.deployment == deployment)
    }

    pub fn has_cluster(&self, cluster: &str) -> bool {
        cluster == self.origin || self.later_clusters.contains_key(cluster)
    }

    /// Those of one kind, without the ones of rounds that have run again since.
    pub fn files(&self, kind: &str) -> impl Iterator<Item = &RoundFile> {
        self.files.iter().filter(move |file| {
            let own_first = file.cluster.as_ref().map(|it| self.later_clusters[it]);
            let mut others = self
                .later_clusters
                .iter()
                .filter(|(it, _)| file.cluster.as_ref() != Some(it));
            file.kind == kind
                && !others.any(|(_, &first)| own_first <= Some(first) && first <= file.round)
        })
    }

    /// Keeps its results and bids, and gives its market with the owner's orders.
    pub async fn import(&self, old: &(impl OldFolder + ?Sized), store: &Store) -> Result<Market> {
        for (kind, shelf) in [
            ("results", Shelf::Results),
            ("all-results", Shelf::AllResults),
        ] {
            for file in self.files(kind) {
                let results = files::archived(old, &file.path).await?;
                let results = results.and_then(|it| serde_json::from_value::<Results>(it).ok());
                if let Some(results) = results.filter(|it| !it.auctions.is_empty()) {
                    let page = Page::stage(file.round, file.stage);
                    store.keep(&self.market, shelf, page, &results).await?;
                }
            }
        }
        for file in self.files("bids") {
            let Some(Value::Array(bids)) = files::archived(old, &file.path).await? else {
                continue;
            };
            let bids = bids.into_iter().map(files::with_text_reference).collect();
            if let Ok(bids) = serde_json::from_value::<Vec<Bid>>(bids) {
                let page = Page::listing(file.round);
                store.keep(&self.market, Shelf::Bids, page, &bids).await?;
            }
        }
        let following = files::checked(old, &format!("{}/following.json", self.folder)).await?;
        let orders = Orders {
            standing: self.standing_bids(old).await?,
            following: following.unwrap_or_default(),
            ..Orders::default()
        };
        Ok(Market {
            name: self.market.clone(),
            orders: [(0, orders)].into(),
            ..Market::default()
        })
    }

    async fn standing_bids(&self, old: &(impl OldFolder + ?Sized)) -> Result<Vec<StandingBid>> {
        // The owner was told that they stop.
        if self.successor.is_some() {
            return Ok(Vec::new());
        }
        let all = files::checked(old, &format!("{}/standing-bids.json", self.folder)).await?;
        Ok(all.unwrap_or_default())
    }
}
