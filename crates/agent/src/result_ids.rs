//! The ids in the stream of results: `ROUND-STAGE[@DEPLOYMENT][~CLUSTER]`.
//!
//! Each deployment counts its rounds from 0, and a refounding runs rounds again, so round and stage
//! do not name a window. The first deployment and the first cluster are left out.

use crate::{bidder::Bidder, results::Results};
use bulkhead_primitives::{DeploymentId, Window};

impl Bidder {
    pub fn id_of(&self, window: Window) -> String {
        let mut id = format!("{}-{}", window.round, window.stage);
        if window.deployment != 0 {
            id += &format!("@{}", window.deployment);
        }
        if let Some(cluster) = self.client.roster().reopened_under(window) {
            id += &format!("~{:.16}", cluster.to_string());
        }
        id
    }

    fn window_numbered(&self, numbers: &str) -> Option<Window> {
        let (round, stage) = numbers.split_once('-')?;
        Some(self.window(round.parse().ok()?, stage.parse().ok()?))
    }

    /// The first window that a reader lacks who has had this id last. `None` if it is no id.
    pub async fn window_after(&self, id: &str) -> Option<Window> {
        let (rest, cluster) = split(id, '~');
        let (numbers, deployment) = split(rest, '@');
        let seen = self.window_numbered(numbers)?;
        let is_of_this_deployment = match deployment {
            Some(number) => seen.deployment == number.parse::<DeploymentId>().ok()?,
            None => seen.deployment == 0 || self.awards.progress.versions() == 1,
        };
        if !is_of_this_deployment {
            return Some(self.window(0, 0));
        }

        let roster = self.client.roster();
        let ancestors = roster.lineage().0.iter().map(|it| &it.genesis);
        let mut clusters = ancestors.chain([roster.genesis()]);
        let place = match cluster {
            Some(name) => clusters.position(|it| format!("{:.16}", it.to_string()) == name)?,
            None if self.had_bare_id(seen).await => {
                clusters.position(|it| it == roster.genesis_of(seen))?
            }
            None => 0,
        };
        let void_rounds = self.first_void_rounds().into_iter().skip(place);
        let reopened = void_rounds.map(|round| self.window(round, 0));
        reopened.chain([seen.next(&*self.client.rules())]).min()
    }

    /// Whether an id without a cluster can only mean this window's true results. The last release gave such ids in
    /// every cluster, and only for results that it had archived.
    async fn had_bare_id(&self, window: Window) -> bool {
        let results = self.archive.results::<Results>(window).await;
        results.is_some_and(|it| it.is_from_before_named_clusters())
            && !self.archive.has_void_results(window).await
    }
}

fn split(id: &str, mark: char) -> (&str, Option<&str>) {
    id.split_once(mark)
        .map_or((id, None), |(head, tail)| (head, Some(tail)))
}
