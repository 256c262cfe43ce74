//! Carriers of `lane` that sign their sheets beforehand, and send them in the last seconds of the first round. It is the
//! load of `benchmarks/sheets.py`. A whole client takes ten times what a worker does for a sheet, and so cannot fill one.
//!
//! `rush FIRST COUNT` prints their rows for `admin admit --file`. `rush FIRST COUNT SITE OPERATORS RATE SECONDS` runs them
//! against the first so many operators, and prints a line for each sheet: when it was sent, its fate, and when that was
//! known, in microseconds from the close. Every receipt is verified.
//!
//! Every tenth carrier is ten times as busy as the rest. Each bids once at the start, and then keeps re-pricing or withdrawing two bids.

use anyhow::{Context, Result, bail, ensure};
use bulkhead_host::{Host, Limits, Link, LinkKind, LinkSet, Rng, Runtime, Sender, Threads};
use bulkhead_primitives::{Digest, Roster, SecretKey, Signature, Time, Window, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request, Welcome},
    fixtures,
    genesis::{Cluster, Contact},
    incarnation::Scope,
    sheet::{Bid, Sheet, SheetId},
    versions::VersionRange,
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rand::RngExt;
use std::{
    collections::{HashMap, HashSet},
    fmt::Write,
    path::Path,
    task::Poll,
    time::Duration,
};

const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 64 << 20,
    queue_bytes: 16 << 20,
};
const AUCTIONS: u32 = 1_000;
const OFFERS: u8 = 1;
const DIALLING_AT_ONCE: usize = 16;
/// The last sheet is due this long before the close.
const MARGIN: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(40);
const STEP: Duration = Duration::from_millis(1);

/// A sheet, and the question that a client sends behind it.
type Frames = [Bytes; 2];

struct Carrier {
    key: SecretKey,
    welcome: Box<Welcome>,
    links: Vec<Sender>,
    version: u64,
}

struct Signed {
    id: SheetId,
    carrier: usize,
    frames: Frames,
}

#[derive(Default)]
struct Outcome {
    sent: Time,
    receipts: HashSet<usize>,
    refusals: HashSet<usize>,
    fate: Option<(&'static str, Time)>,
}

/// What has become of the sheets that were sent.
struct Tally {
    roster: Roster,
    /// Those from the start, which are not timed.
    first_ids: HashSet<SheetId>,
    outcomes: HashMap<SheetId, Outcome>,
    verified: HashSet<(Digest, Signature)>,
    settled: usize,
}

fn key(number: u32) -> SecretKey {
    SecretKey::from_seed(&Digest::of("rushing carrier", &number).0)
}

fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let number = |index: usize| -> Result<u32> {
        Ok(words
            .get(index)
            .context("an argument is missing")?
            .parse()?)
    };
    let numbers = number(0)?..number(0)? + number(1)?;
    let Some(site) = words.get(2).map(Path::new) else {
        for number in numbers {
            println!("carrier-{number},{}", key(number).public());
        }
        return Ok(());
    };
    let cluster: Cluster = toml::from_str(&std::fs::read_to_string(site.join("cluster.toml"))?)?;
    let contacts = cluster.operators[..number(3)? as usize].to_vec();
    let (rate, seconds) = (number(4)?, number(5)?);
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let host = runtime.host_without_disk();
    let keys = Vec::from_iter(numbers.map(key));
    runtime.block_on(host.spawn(play(host.clone(), contacts, keys, rate, seconds)))
}

async fn play(
    host: Host,
    contacts: Vec<Contact>,
    keys: Vec<SecretKey>,
    rate: u32,
    seconds: u32,
) -> Result<()> {
    let mut calls = Vec::new();
    for key in &keys {
        let links = contacts.iter().map(|contact| call(&host, contact, key));
        calls.push(try_join_all(links));
    }
    let called: Vec<_> = stream::iter(calls)
        .buffered(DIALLING_AT_ONCE)
        .try_collect()
        .await?;
    let mut receivers = LinkSet::default();
    let mut carriers = Vec::new();
    let mut close = Time::default();
    for (key, calls) in keys.iter().zip(called) {
        let welcome = calls[0].1.clone();
        close = calls[0].2;
        let mut links = Vec::new();
        for (operator, (link, ..)) in calls.into_iter().enumerate() {
            receivers.insert(link.receiver, operator);
            links.push(link.sender);
        }
        carriers.push(Carrier {
            key: key.clone(),
            welcome,
            links,
            version: 0,
        });
    }
    let roster = carriers[0].welcome.genesis.roster().context("no roster")?;
    let mut first_ids = HashSet::new();
    for carrier in &mut carriers {
        let (id, frames) = carrier.sign(&roster, &mut host.rng());
        first_ids.insert(id);
        carrier.send(&frames);
    }
    let mut random = host.rng();
    let mut sheets = Vec::new();
    for _ in 0..rate * seconds {
        let mut carrier = random.random_range(0..carriers.len());
        if random.random_bool(0.5) {
            carrier -= carrier % 10;
        }
        let (id, frames) = carriers[carrier].sign(&roster, &mut random);
        sheets.push(Signed {
            id,
            carrier,
            frames,
        });
    }
    let span = Duration::from_secs(seconds.into());
    let start = close - span;
    ensure!(host.wall_clock() < start, "the close is too near");
    host.sleep_until_wall_clock(start).await;

    let mut tally = Tally {
        roster,
        first_ids,
        outcomes: HashMap::with_capacity(sheets.len()),
        verified: HashSet::new(),
        settled: 0,
    };
    while tally.settled < sheets.len() && host.wall_clock() < close + PATIENCE {
        let share = (host.wall_clock().since(start)).div_duration_f64(span - MARGIN);
        let due = sheets.len().min((share * sheets.len() as f64) as usize);
        for sheet in &sheets[tally.outcomes.len().min(due)..due] {
            carriers[sheet.carrier].send(&sheet.frames);
            tally.outcomes.entry(sheet.id).or_default().sent = host.wall_clock();
        }
        for slot in receivers.take_ready() {
            let link = receivers.get(slot).context("no such link")?;
            while let Poll::Ready(frame) = link.try_recv() {
                let reply = codec::decode(&frame.context("a link has ended")?)?;
                tally.hear(link.item, reply, host.wall_clock())?;
            }
        }
        host.sleep(STEP).await;
    }
    let micros = |time: Time| time.unix_micros as i64 - close.unix_micros as i64;
    let mut lines = String::new();
    for outcome in tally.outcomes.values() {
        let (fate, at) = outcome.fate.unwrap_or(("unsettled", close));
        writeln!(lines, "{} {fate} {}", micros(outcome.sent), micros(at))?;
    }
    print!("{lines}");
    Ok(())
}

/// Gives the first close too.
async fn call(host: &Host, to: &Contact, key: &SecretKey) -> Result<(Link, Box<Welcome>, Time)> {
    let mut link = host.connect(&to.gateways[0], key, &to.key, LIMITS).await?;
    link.sender.send(codec::encode(&Request::Hello {
        deployment: "lane".into(),
        wants_code: false,
    }));
    let mut welcome = None;
    loop {
        let frame = link.receiver.recv().await.context("a link has ended")?;
        match codec::decode(&frame)? {
            Reply::Welcome(it) => welcome = Some(it),
            Reply::Calendar(it) => {
                return Ok((link, welcome.context("no welcome")?, it.close_of(it.open)));
            }
            Reply::Unknown => bail!("a carrier is not admitted"),
            _ => {}
        }
    }
}

impl Carrier {
    /// The price is noise, which is what any other looks like under a pad.
    fn sign(&mut self, roster: &Roster, random: &mut Rng) -> (SheetId, Frames) {
        let welcome = &self.welcome;
        let shard = Window::first(welcome.deployment).shard(0);
        self.version += 1;
        let bid = Bid {
            auction: (2 * welcome.party.number + random.random_range(0..2)) % AUCTIONS,
            input: OFFERS,
            slot: 0,
            version: self.version,
            withdrawn: self.version > 1 && random.random_bool(0.1),
        };
        let input = &welcome.program.form.inputs[usize::from(OFFERS)];
        let values = usize::from(!bid.withdrawn);
        let mut header = fixtures::header(shard, welcome.party, self.version);
        header.program = welcome.program.hash;
        header.salt = random.random();
        header.bids = vec![bid];
        header.clear = vec![0; values * input.plaintext_bytes].into();
        let sealed = (0..values * input.ciphertext_bytes).map(|_| random.random::<u8>());
        let genesis = roster.genesis_of(shard.window);
        let sheet = Sheet::sign(header, sealed.collect(), genesis, &self.key);
        let id = sheet.id(genesis);
        let question = Request::LastGrant {
            scope: Scope::of(shard),
            range: VersionRange {
                floor: 0,
                mark: [0; 8],
                shard: 0,
            },
            nonce: random.random(),
        };
        let requests = [Request::Submit(vec![sheet]), question];
        (id, requests.map(|it| codec::encode(&it)))
    }

    fn send(&self, frames: &Frames) {
        for link in &self.links {
            link.send_now(frames.clone());
        }
    }
}

impl Tally {
    fn hear(&mut self, operator: usize, reply: Reply, now: Time) -> Result<()> {
        let (ids, is_receipt) = match reply {
            Reply::Receipt(receipt) => {
                let promise = &receipt.promise;
                let is_known =
                    !(self.verified).insert((promise.statement.sheets, promise.signature));
                let is_signed = is_known || promise.verify(&self.roster);
                ensure!(is_signed && receipt.is_covered(), "a receipt is false");
                (receipt.sheets.iter().map(|(_, id)| *id).collect(), true)
            }
            Reply::Refused { sheets, reason } => {
                ensure!(!reason.is_objection(), "the quota is too small: {reason}");
                (sheets, false)
            }
            _ => return Ok(()),
        };
        let committee = self.roster.committee();
        for id in ids.into_iter().filter(|id| !self.first_ids.contains(id)) {
            let outcome = self.outcomes.get_mut(&id).context("no such sheet")?;
            let (operators, enough, fate) = if is_receipt {
                (&mut outcome.receipts, committee.quorum(), "saved")
            } else {
                (&mut outcome.refusals, committee.one_honest(), "refused")
            };
            operators.insert(operator);
            if operators.len() >= enough && outcome.fate.is_none() {
                outcome.fate = Some((fate, now));
                self.settled += 1;
            }
        }
        Ok(())
    }
}
