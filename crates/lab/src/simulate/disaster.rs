//! Three or four operators lose their disks, and the administrators resume the cluster as the runbook says.

use super::{
    cluster::{Cluster, Member, address},
    replaced::Replaced,
};
use anyhow::Result;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::motion::{Change, Schedule};
use bulkhead_resume::{Consent, Folders, Plan, Site};
use bulkhead_simulator::DiskImage;
use rand::RngExt;
use std::time::Duration;

pub struct Disaster {
    pub lost: Vec<OperatorId>,
    /// The lost machines run on, with whoever has not stopped yet, and are heard again after the resumption.
    pub are_only_cut_off: bool,
    /// A survivor that cheats, and the old disks of its nodes, from which it reports and goes on.
    pub hidden: Option<(OperatorId, Vec<DiskImage>)>,
    /// The survivors lose power one by one, up to so long apart.
    pub stagger_max: Duration,
}

impl Cluster {
    /// Those of the operator's nodes, as a power cut would leave them.
    pub fn disks_of(&self, operator: OperatorId) -> Vec<DiskImage> {
        let image = |node| self.machine(&Member::Node(node)).image();
        self.nodes_of(operator).map(image).collect()
    }

    /// Ends once every rule has a schedule again.
    pub async fn suffer(&self, disaster: Disaster) -> Result<()> {
        let operators = Vec::from_iter(self.scenario.committee.operators());
        let mut survivors = operators.clone();
        survivors.retain(|it| !disaster.lost.contains(it));
        let machine = |node| self.machine(&Member::Node(node));
        let lost_nodes = || disaster.lost.iter().flat_map(|it| self.nodes_of(*it));
        if !disaster.are_only_cut_off {
            lost_nodes().for_each(|node| machine(node).wipe());
        }
        for &survivor in &survivors {
            self.nodes_of(survivor)
                .for_each(|node| machine(node).crash());
            let pause = self
                .world
                .rng()
                .random_range(Duration::ZERO..=disaster.stagger_max);
            self.world.sleep(pause).await;
        }
        if let Some((cheater, disks)) = &disaster.hidden {
            for (node, disk) in self.nodes_of(*cheater).zip(disks) {
                machine(node).restore(disk);
            }
        }

        let mut reports = Vec::new();
        for &survivor in &survivors {
            reports.push(self.site(survivor)?.report().await?);
        }
        let cut_off = lost_nodes().filter(|_| disaster.are_only_cut_off);
        let cut_off = Vec::from_iter(cut_off.map(|node| self.abandon(node)));
        let plan = Plan::of(&self.contacts, reports, |operator, error| {
            self.history
                .accuse(format!("the report of {operator} is left out: {error}"));
        })?;
        tracing::info!(path = "disaster", "{plan}");
        let consents = self.sign_plan(&plan, &operators).await?;
        self.finish_plan(&plan, &consents).await?;
        tokio::join!(self.start_again(), self.hear_again(&cut_off)).0
    }

    pub async fn sign_plan(&self, plan: &Plan, signers: &[OperatorId]) -> Result<Vec<Consent>> {
        let mut consents = Vec::new();
        for &operator in signers {
            consents.push(self.site(operator)?.sign(plan, None).await?);
        }
        Ok(consents)
    }

    pub async fn finish_plan(&self, plan: &Plan, consents: &[Consent]) -> Result<()> {
        for operator in self.scenario.committee.operators() {
            self.site(operator)?.finish(plan, consents).await?;
        }
        Ok(())
    }

    /// Nothing tells them of the resumption, so they take links from their successors until they are switched off.
    async fn hear_again(&self, cut_off: &[Replaced]) {
        let span = || {
            self.world
                .rng()
                .random_range(Duration::ZERO..Duration::from_secs(12))
        };
        self.world.sleep(span()).await;
        cut_off.iter().for_each(|it| self.reconnect(it));
        self.world.sleep(span()).await;
        cut_off.iter().for_each(Replaced::switch_off);
    }

    /// Each step begins with a power cut, so whatever the last one has not synced is gone.
    pub fn site(&self, operator: OperatorId) -> Result<Site> {
        let boot = |node| self.machine(&Member::Node(node)).boot();
        let mut nodes = self.nodes_of(operator);
        let folders = Folders {
            control: boot(nodes.next().expect("the control node comes first")),
            workers: nodes
                .map(|it| (address(operator, it.worker), boot(it)))
                .collect(),
            cold: self.retention(operator),
        };
        let (key, cluster) = self.files_of(operator);
        Site::new(cluster, key, folders)
    }

    /// Boots every node, and sets each rule's next close.
    pub async fn start_again(&self) -> Result<()> {
        self.nodes().for_each(|node| self.boot(&Member::Node(node)));
        self.admin.catch_up().await;
        for exchange in &self.scenario.exchanges {
            let id = usize::try_from(exchange.id)?;
            let open = self
                .admin
                .agreed(|it| Some(it.deployments.get(id)?.open))
                .await;
            let schedule = Schedule {
                round: open.round,
                close: self.world.now() + 2 * exchange.period,
                period: exchange.period,
            };
            let deployment = exchange.id;
            self.admin
                .change(Change::Reschedule {
                    deployment,
                    schedule,
                })
                .await?;
        }
        Ok(())
    }
}
