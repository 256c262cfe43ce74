//! Admitted parties that cost a running cluster as much memory as they can.
//! `verify/history/memory.py` drives them.

use anyhow::{Context, Result, bail};
use bulkhead_client::Config;
use bulkhead_host::{Host, Limits, Link, LinkKind, Runtime, Threads};
use bulkhead_primitives::{Committee, Window, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request, Welcome},
    genesis::Contact,
    sheet::{Bid, Header, Sheet},
};
use futures::future::try_join_all;
use std::{ops::Range, path::PathBuf, time::Duration};

const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 64 << 20,
    queue_bytes: 64 << 20,
};
/// As many as a gateway lets one party have.
const LINKS_A_PARTY: usize = 8;
/// The bids that go to an operator before we wait for its receipts.
const BIDS_AT_ONCE: u64 = 4_000;

/// Plays admitted parties that misbehave, against a cluster that is running
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A bidder's folder. Give it once for each party
    #[arg(long = "folder", value_name = "DIR", required = true)]
    folders: Vec<PathBuf>,
    #[command(subcommand)]
    abuse: Abuse,
}

#[derive(Debug, Clone, Copy, clap::Subcommand)]
enum Abuse {
    /// Open all the links that a party may have to one operator, ask, and never read, until stopped
    Deaf { operator: usize },
    /// Use up a quota with bids of arbitrary content, in the first stage
    Fill(Fill),
}

#[derive(Debug, Clone, Copy, clap::Args)]
struct Fill {
    #[arg(long)]
    round: u64,
    /// Every slot of one auction is filled before the next. Once all are full, the bids are amended
    #[arg(long)]
    auctions: u64,
    #[arg(long)]
    slots: u64,
    #[arg(long)]
    bids: u64,
    #[arg(long)]
    sheets: u64,
    /// Send each sheet to only three operators, so that every worker holds 7/3 quotas
    #[arg(long)]
    split: bool,
    /// Give this operator a quota that no other gets, and split among the rest. Its worker then holds
    /// three quotas, which is the most that a party can bring about before the close without an operator's help
    #[arg(long, value_name = "OPERATOR", requires = "split")]
    aim: Option<usize>,
}

pub fn run(Arguments { folders, abuse }: Arguments) -> Result<()> {
    let runtime = Runtime::new(Threads {
        light: 1,
        heavy: Threads::default().heavy.min(8),
    })?;
    let host = runtime.host_without_disk();
    let mut parties = Vec::new();
    for folder in folders {
        let (config, _lock) = bulkhead::home::open(&folder)?;
        let own_host = host.clone();
        parties.push(host.spawn_heavy(async move {
            match abuse {
                Abuse::Deaf { operator } => never_read(&own_host, &config, operator).await,
                Abuse::Fill(fill) => fill.run(&own_host, &config).await,
            }
        }));
    }
    runtime.block_on(try_join_all(parties)).map(drop)
}

async fn dial(host: &Host, config: &Config, operator: &Contact) -> Result<(Link, Welcome)> {
    let mut link = host
        .connect(&operator.gateways[0], &config.key, &operator.key, LIMITS)
        .await?;
    link.sender.send(codec::encode(&Request::Hello {
        deployment: config.deployment.clone(),
        wants_code: true,
    }));
    let frame = link.receiver.recv().await.context("the gateway hung up")?;
    match codec::decode(&frame)? {
        Reply::Welcome(welcome) => Ok((link, *welcome)),
        _ => bail!("the party is not admitted"),
    }
}

async fn never_read(host: &Host, config: &Config, operator: usize) -> Result<()> {
    let operator = config
        .cluster
        .operators
        .get(operator)
        .context("there is no such operator")?;
    let hello = codec::encode(&Request::Hello {
        deployment: config.deployment.clone(),
        wants_code: true,
    });
    loop {
        let mut links = Vec::new();
        for _ in 0..LINKS_A_PARTY {
            if let Ok(link) = dial(host, config, operator).await {
                links.push(link);
            }
        }
        for (link, welcome) in &links {
            // Enough to fill the kernel's buffers, one write, and the queue behind it.
            for _ in 0..(16 << 20) / codec::encode(welcome).len() {
                link.sender.send(hello.clone());
            }
        }
        host.sleep(Duration::from_secs(10)).await;
    }
}

impl Fill {
    async fn run(self, host: &Host, config: &Config) -> Result<()> {
        let operators = &config.cluster.operators;
        let committee =
            Committee::of_size(operators.len()).context("a cluster of no known size")?;
        let to_operator = async |(index, operator): (usize, &Contact)| {
            let sheets = self.sheets_for(index, committee);
            let gets_receipts = self.aim != Some(index);
            self.send(host, config, operator, &sheets, gets_receipts)
                .await
        };
        try_join_all(operators.iter().enumerate().map(to_operator))
            .await
            .map(drop)
    }

    /// The numbers of the bids in each sheet that this operator gets.
    fn sheets_for(self, operator: usize, committee: Committee) -> Vec<Range<u64>> {
        let bids_a_sheet = self.bids.div_ceil(self.sheets);
        let cut = |numbers: Range<u64>| {
            let starts = numbers.clone().step_by(bids_a_sheet as usize);
            starts.map(move |start| start..numbers.end.min(start + bids_a_sheet))
        };
        if !self.split {
            return cut(0..self.bids).collect();
        }
        // Each part goes to just enough operators to be booked. All get their parts in one order,
        // since each waits for receipts that need the others.
        let (size, takers) = (committee.size(), committee.one_honest());
        let part_bids = self.bids / bids_a_sheet / takers as u64 * bids_a_sheet;
        let (operator, size) = match self.aim {
            Some(victim) if victim == operator => {
                let start = size as u64 * part_bids;
                return cut(start..start + self.bids).collect();
            }
            Some(victim) => (operator - usize::from(operator > victim), size - 1),
            None => (operator, size),
        };
        let parts = (0..size).filter(|part| (operator + size - part) % size < takers);
        parts
            .flat_map(|part| cut(part as u64 * part_bids..(part as u64 + 1) * part_bids))
            .collect()
    }

    /// Sends a sheet for each range of bids. An operator that is down is left out.
    async fn send(
        self,
        host: &Host,
        config: &Config,
        operator: &Contact,
        numbers: &[Range<u64>],
        gets_receipts: bool,
    ) -> Result<()> {
        let Ok((mut link, welcome)) = dial(host, config, operator).await else {
            return Ok(());
        };
        let bids_a_sheet = self.bids.div_ceil(self.sheets);
        for numbers in numbers.chunks(BIDS_AT_ONCE.div_ceil(bids_a_sheet) as usize) {
            let mut sheets = Vec::new();
            for numbers in numbers {
                sheets.push(self.sheet(config, &welcome, numbers.clone())?);
            }
            link.sender.send(codec::encode(&Request::Submit(sheets)));
            let mut unanswered = numbers.len();
            if !gets_receipts {
                // The answer shows that the gateway has read the sheets.
                link.sender.send(codec::encode(&Request::Links));
            }
            while unanswered > 0 {
                let frame = link.receiver.recv().await.context("the gateway hung up")?;
                match codec::decode(&frame)? {
                    Reply::Receipt(receipt) => {
                        unanswered = unanswered.saturating_sub(receipt.sheets.len())
                    }
                    Reply::Links(_) => unanswered = 0,
                    Reply::Refused { reason, .. } => bail!("refused within its quota: {reason}"),
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn sheet(self, config: &Config, welcome: &Welcome, numbers: Range<u64>) -> Result<Sheet> {
        let party = welcome.party;
        let mut inputs = (0..).zip(&welcome.program.form.inputs);
        let (input, form) = inputs
            .find(|(_, form)| form.may_come_from(party, &[]))
            .context("the party gives no input")?;
        let slots = self.slots.min(form.slots.into());
        let mut bids = Vec::new();
        for number in numbers {
            let auction = (number / slots % self.auctions) as u32;
            let version = 1 + number / slots / self.auctions;
            bids.push(Bid {
                auction,
                input,
                slot: (number % slots) as u8,
                version,
                withdrawn: false,
            });
        }
        bids.sort_unstable();
        // Under its pad, any ciphertext is a random bid.
        let sealed = vec![0; bids.len() * form.ciphertext_bytes].into();
        let header = Header {
            program: welcome.program.hash,
            epoch: 0,
            shard: Window {
                round: self.round,
                ..Window::first(welcome.deployment)
            }
            .shard(welcome.program.first_sharding().intake_shard(party).index()),
            party,
            salt: [0; 16],
            clear: vec![0; bids.len() * form.plaintext_bytes].into(),
            bids,
            loads: Vec::new(),
            carried_rows: None,
            carried: None,
            series: None,
        };
        Ok(Sheet::sign(
            header,
            sealed,
            &welcome.genesis.id(),
            &config.key,
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    /// An operator holds what it was sent, and what three others have sighted.
    fn bids_held_by(holder: usize, aim: Option<usize>) -> usize {
        let fill = Fill {
            round: 0,
            auctions: 1,
            slots: 1,
            bids: 60,
            sheets: 30,
            split: true,
            aim,
        };
        let mut takers = BTreeMap::<u64, Vec<usize>>::new();
        for operator in 0..7 {
            let sheets = fill.sheets_for(operator, Committee::Seven);
            assert_eq!(sheets.len() as u64, fill.sheets);
            for bid in sheets.into_iter().flatten() {
                takers.entry(bid).or_default().push(operator);
            }
        }
        let is_held = |takers: &&Vec<usize>| takers.len() >= 3 || takers.contains(&holder);
        takers.values().filter(is_held).count()
    }

    #[test]
    fn a_split_fills_every_operators_quota_and_makes_its_victim_hold_three() {
        for operator in 0..7 {
            assert_eq!(bids_held_by(operator, None), 60 * 7 / 3);
            assert_eq!(bids_held_by(operator, Some(operator)), 60 * 3);
        }
    }
}
