//! Reads the log from the operators, trusting none of them.

use crate::{reports::Reports, snapshot};
use anyhow::{Context, Result, ensure};
use bulkhead_client::{Admin, LogSource};
use bulkhead_consensus::{BlockRef, Final, Offered, PartialLot, Position, Verifier, View};
use bulkhead_primitives::{DeploymentId, Digest, OperatorId, Roster, Shard, Window, codec};
use bulkhead_protocol::{
    bidder::REPLY_LIST_BYTES_MAX,
    genesis::SignedGenesis,
    ledger::{Deployment, Entry, Ledger},
    log::{Answer, Question},
    motion::ApprovedMotion,
    release::{LacksProtocol, PROTOCOLS},
    snapshot::Image,
    timing,
    voucher::Voucher,
};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use rand::RngExt;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The ledger at the end of the log. It reads the latest snapshot, and only the blocks after that.
pub async fn fetch_ledger(admin: &Admin) -> Result<Ledger> {
    let genesis = admin.genesis().await;
    let (mut replay, mut verifier) = Replay::latest(admin, &genesis).await?;
    let roster = replay.ledger.roster().clone();
    read(admin, &roster, &mut verifier, |next| {
        replay.apply(&next);
        replay.reports = Reports::default();
    })
    .await;
    replay.check_protocol()?;
    Ok(replay.into_ledger())
}

/// What the log adds up to so far.
pub(crate) struct Replay {
    pub ledger: Arc<Ledger>,
    /// The digest of each voucher that the ledger took. The ledger itself keeps none.
    vouchers: BTreeMap<Shard, Digest>,
    pub reports: Reports,
    /// For each deployment of the image that it began with, the first window that was not agreed.
    first_windows: Vec<Window>,
}

impl Replay {
    /// At the genesis. `starting` is the image that it names.
    pub fn new(genesis: &SignedGenesis, starting: Option<&Image>) -> Result<Self> {
        ensure!(
            starting.map(Image::id) == genesis.statement.start(),
            "the starting snapshot is not the one that the genesis names"
        );
        Self::of_image(genesis, starting)
    }

    /// At the latest snapshot, or else at the genesis. The verifier is for the log from there on.
    pub async fn latest(
        source: &impl LogSource,
        genesis: &SignedGenesis,
    ) -> Result<(Self, Verifier)> {
        let roster = genesis
            .statement
            .roster()
            .context("the genesis has no committee")?;
        let Some((summary, image)) = snapshot::latest(source, &roster).await else {
            let starting = snapshot::starting(source, &genesis.statement).await;
            return Ok((
                Self::new(genesis, starting.as_ref())?,
                Verifier::new(&roster),
            ));
        };
        let replay = Self::of_image(genesis, Some(&image))?;
        let position = Position::of_snapshot(&summary, &replay.ledger);
        Ok((replay, Verifier::at(&roster, position)))
    }

    fn of_image(genesis: &SignedGenesis, image: Option<&Image>) -> Result<Self> {
        let statement = genesis.statement.clone();
        let ledger = match image {
            Some(image) => {
                PROTOCOLS.require(image.protocol())?;
                Ledger::from_image(statement, image).context("the snapshot is no ledger")?
            }
            None => Ledger::new(statement).context("the genesis has no committee")?,
        };
        ensure!(
            genesis.verify(&ledger.roster().of_founders()),
            "the genesis is not signed by every operator"
        );
        Ok(Self {
            first_windows: ledger
                .deployments()
                .iter()
                .map(Deployment::first_open)
                .collect(),
            ledger: Arc::new(ledger),
            vouchers: BTreeMap::new(),
            reports: Reports::default(),
        })
    }

    /// A cheater can put anything in the log. What the ledger rejects has no effect, here as
    /// anywhere.
    pub fn apply(&mut self, next: &Final) {
        self.apply_showing_motions(next, |_, _| {});
    }

    /// `show` is given each motion that takes effect, and the ledger just after it.
    pub fn apply_showing_motions(
        &mut self,
        next: &Final,
        mut show: impl FnMut(&ApprovedMotion, &Ledger),
    ) {
        let ledger = Arc::make_mut(&mut self.ledger);
        for entry in next.entries().filter_map(|entry| codec::decode(entry).ok()) {
            if !PROTOCOLS.has(ledger.protocol()) {
                return;
            }
            if ledger.apply(&entry).is_err() {
                continue;
            }
            match entry {
                Entry::Voucher(logged) => {
                    let voucher = &logged.statement;
                    self.vouchers.insert(voucher.cleared.shard, digest(voucher));
                }
                Entry::Motion(motion) => show(&motion, ledger),
                Entry::LoadsVote(vote) => self.reports.note(vote.statement, ledger),
                _ => {}
            }
        }
    }

    /// Fails if the replay has stopped at a raise to a protocol that this release lacks.
    pub fn check_protocol(&self) -> Result<(), LacksProtocol> {
        PROTOCOLS.require(self.ledger.protocol())
    }

    /// The first window that is agreed in the part of the log that this replays.
    pub fn first_window(&self, deployment: DeploymentId) -> Window {
        let in_image = self.first_windows.get(deployment as usize).copied();
        in_image.unwrap_or(Window::first(deployment))
    }

    /// Every shard of every window that is agreed in that part.
    pub fn agreed_shards<'a>(
        &self,
        deployment: &'a Deployment,
    ) -> impl Iterator<Item = Shard> + use<'a> {
        let first = self.first_window(deployment.id);
        let windows = deployment
            .windows()
            .filter(move |window| (first..deployment.first_open()).contains(window));
        windows.flat_map(|window| deployment.sharding(window.round).shards_of(window))
    }

    pub fn has_voucher(&self, voucher: &Voucher) -> bool {
        self.vouchers.get(&voucher.cleared.shard) == Some(&digest(voucher))
    }

    pub fn has_voucher_of(&self, shard: Shard) -> bool {
        self.vouchers.contains_key(&shard)
    }

    /// Forgets the earlier windows of this window's deployment.
    pub fn forget_before(&mut self, window: Window) {
        Arc::make_mut(&mut self.ledger).forget_before(window);
        self.reports.forget_before(window);
        let earlier = Window::first(window.deployment).shard(0)..window.shard(0);
        self.vouchers
            .extract_if(earlier, |_, _| true)
            .for_each(drop);
    }

    /// Forgets the windows that a snapshot would not have.
    pub fn forget_old_windows(&mut self) {
        let deployments = self.ledger.deployments().iter();
        for window in Vec::from_iter(deployments.map(Deployment::first_to_remember)) {
            self.forget_before(window);
        }
    }

    pub fn into_ledger(self) -> Ledger {
        Arc::unwrap_or_clone(self.ledger)
    }
}

fn digest(voucher: &Voucher) -> Digest {
    Digest::of("logged voucher", voucher)
}

/// A quorum, or all who can be asked if those are fewer.
pub(crate) fn enough(source: &impl LogSource, roster: &Roster) -> usize {
    roster
        .committee()
        .quorum()
        .min(source.log_operators().len())
}

/// Hands over each lot after the verifier's tip, checked, until it has all that a quorum had when they first
/// answered. If fewer can be asked, it takes all of those.
///
/// A window's head is signed by a quorum, of whom an honest one is in ours. So no window that was
/// published before the call is left out. Cheaters that overstate their logs are simply not needed.
///
/// Each operator is asked at its own pace, so one that is slow, or gives little at a time, holds up
/// nobody.
pub(crate) async fn read(
    source: &impl LogSource,
    roster: &Roster,
    verifier: &mut Verifier,
    take: impl FnMut(Final),
) {
    let start = verifier.tip().view;
    let mut reader = Reader { verifier, take };
    let operators = source.log_operators();
    let quorum = enough(source, roster);
    let nonce = source.host().rng().random();
    let ask = |operator, after, partial, pause| ask(source, nonce, operator, after, partial, pause);
    let mut questions: FuturesUnordered<_> = operators
        .into_iter()
        .map(|operator| ask(operator, start, None, Duration::ZERO))
        .collect();
    // The first that each has stated. Later ones could stay ahead of us for ever.
    let mut stated_tips = BTreeMap::new();
    while let Some((operator, after, heard)) = questions.next().await {
        let partial = match heard {
            Heard::Lots { tip, lots } => {
                stated_tips.entry(operator).or_insert(tip);
                reader.take_lots(&lots)
            }
            Heard::More(lot) => reader.complete(lot),
            Heard::Nothing => None,
        };
        let tip = reader.verifier.tip().view;
        let is_reached = |stated: &View| *stated <= tip;
        // With fewer, cheaters could choose where the log ends.
        if stated_tips.values().filter(|it| is_reached(it)).count() >= quorum {
            return;
        }
        if stated_tips.get(&operator).is_some_and(is_reached) {
            continue;
        }
        questions.push(match partial {
            Some(_) => ask(operator, after, partial, Duration::ZERO),
            None if tip > after => ask(operator, tip, None, Duration::ZERO),
            // It has given less than it says it has. An honest one may be restarting.
            None => ask(operator, tip, None, timing::HEDGE),
        });
    }
}

/// A lot that is still being gathered, and the next block that it lacks.
type Partial = (PartialLot, BlockRef);

enum Heard {
    /// Each lot is encoded.
    Lots {
        tip: View,
        lots: Vec<Bytes>,
    },
    /// A lot that has grown by a piece.
    More(PartialLot),
    Nothing,
}

/// After a pause, asks for the next piece of a lot, or else for the lots after a view.
async fn ask(
    source: &impl LogSource,
    nonce: u64,
    operator: OperatorId,
    after: View,
    partial: Option<Partial>,
    pause: Duration,
) -> (OperatorId, View, Heard) {
    if !pause.is_zero() {
        source.host().sleep(pause).await;
    }
    let question = match &partial {
        Some((_, top)) => Question::Piece {
            after,
            view: top.view,
            top: top.digest,
        },
        None => Question::Lots { after, nonce },
    };
    let heard = match (source.ask_about_log(operator, question).await, partial) {
        (Answer::Lots { tip, lots }, None) => Heard::Lots { tip, lots },
        (Answer::Piece(piece), Some((mut lot, _))) => {
            let blocks = codec::decode_within(&piece, REPLY_LIST_BYTES_MAX).unwrap_or_default();
            if lot.take(blocks) {
                Heard::More(lot)
            } else {
                Heard::Nothing
            }
        }
        _ => Heard::Nothing,
    };
    (operator, after, heard)
}

struct Reader<'a, Take> {
    verifier: &'a mut Verifier,
    take: Take,
}

impl<Take: FnMut(Final)> Reader<'_, Take> {
    /// Takes lots up to the first that is false, or that is only a head.
    fn take_lots(&mut self, lots: &[Bytes]) -> Option<Partial> {
        for bytes in lots {
            let next: Final = codec::decode_within(bytes, REPLY_LIST_BYTES_MAX).ok()?;
            match self.verifier.offer(next) {
                Offered::Known => {}
                Offered::Next(next) => (self.take)(next),
                Offered::Lacks(lot, top) => return Some((lot, top)),
                Offered::False => return None,
            }
        }
        None
    }

    fn complete(&mut self, lot: PartialLot) -> Option<Partial> {
        match self.verifier.complete(lot) {
            Offered::Next(next) => (self.take)(next),
            Offered::Lacks(lot, top) => return Some((lot, top)),
            Offered::Known | Offered::False => {}
        }
        None
    }
}
