//! The link between a bidder and one operator's gateway.
//!
//! Every request may be repeated, and every reply says what it answers. A bidder believes a fact
//! when enough operators agree that one is honest, and receipts and results by their signatures. A
//! link is also a subscription: the gateway sends its calendar with the welcome, and again whenever
//! it changes. Whatever can be large comes in [pages](crate::page).

use crate::{
    appeal::{Appeal, Ruling},
    close::Moves,
    extract::Extract,
    facts_appeal::{FactsAppeal, FactsRuling},
    filter::Filter,
    genesis::Genesis,
    incarnation::{Incarnation, NewIncarnation, Scope},
    input_schema::InputSchema,
    ledger::{Deployment, FormerKey, OPEN_ROUNDS},
    limits::Quota,
    load::{LoadId, LoadsPart, NewsPart, NewsQuestion},
    log,
    motion::{Program, Schedule},
    network::{Networks, SignedChange, Verdict},
    outline::Outline,
    page::{PieceName, listing_page_length},
    receipt::Receipt,
    record::Piece,
    registry::{DirectoryReply, DirectoryRequest},
    results::SignedHead,
    roster::RosterHistory,
    rules::RulePlan,
    schedules::Schedules,
    shards::ShardPlan,
    sheet::{Refusal, Sheet, SheetId},
    suspension::Suspension,
    versions::{Reservation, Reserved, VersionRange},
    voucher::VoucherExcerpt,
};
use bulkhead_primitives::{
    AuctionId, DeploymentId, Digest, Party, SeedEpoch, Shard, Signed, Time, Window,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{ops::Range, time::Duration};

/// The largest request that a gateway takes.
pub const REQUEST_BYTES_MAX: usize = 4 << 20;

/// A [`Request::Watch`] that names more auctions than this may be answered with all of the window's,
/// since the worker need not keep so long a list.
pub const EXACT_WATCH_MAX: usize = 1 << 10;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// The first message on a link: which deployment it is for. The link's key says which party.
    Hello {
        deployment: String,
        /// Whether this link's welcomes are to have the compiled rule. It is long, so a client that has
        /// it does without.
        wants_code: bool,
    },
    /// Which windows are open, and when they close.
    Calendar,
    PadKeys {
        epoch: SeedEpoch,
    },
    /// A round's epoch, how many auctions it has so far, and the parameters of these few, which are
    /// rising.
    Auctions {
        round: u64,
        wanted: Vec<AuctionId>,
    },
    /// The party's own sheets. Those that come too late for a receipt are answered once the log has
    /// agreed.
    Submit(Vec<Sheet>),
    /// A page of the party's own sheets that the operator holds, for a bidder that has lost its
    /// disk.
    MySheets {
        shard: Shard,
        after: Option<SheetId>,
    },
    /// Answered once the operator has signed the window's head, with every auction in which the
    /// party has a bid in the agreed set, is a parameter, gets an output or is named by the public
    /// outcome. It has these besides if the rule outputs anything to all, or the party is an auditor.
    Watch {
        window: Window,
        also: Interest,
        packing: Packing,
    },
    /// A piece of a published shard's [`Record`](crate::record::Record), for an auditor.
    Record {
        shard: Shard,
        piece: u32,
        /// Which of the piece's bytes. A slow line takes few at a time, so that a lost link loses little.
        span: Range<u32>,
    },
    /// Some of a published shard's results, all of which a `Watch` could give the party.
    Page(PieceName),
    /// How many links of this party the gateway has, counting this one.
    Links,
    /// A page of a listing. One operator is asked for it.
    Selection(Selection),
    /// Only the [hash](selection_digest) of that page. All are asked for it.
    SelectionDigest(Selection),
    /// For a range of [versions](crate::versions) in a shard. With `None` it only asks how things
    /// stand.
    Reserve {
        scope: Scope,
        /// The latest round in which the range will be used. There is no answer before it opens.
        round: u64,
        wanted: Option<Reservation>,
    },
    /// The log's commitments to an epoch's seeds, from which the party derives its output keys.
    SeedCommitments {
        epoch: SeedEpoch,
    },
    /// The highest grant to any process of the party but the one that has this range. The nonce
    /// tells the answer from one that was given earlier.
    LastGrant {
        scope: Scope,
        range: VersionRange,
        nonce: [u8; 16],
    },
    /// "Your answer is void by this announcement of your own." It has no reply.
    Superseded(Box<Signed<NewIncarnation>>),
    /// The keys to the party's outputs from before its admission, in the windows of this epoch.
    EarlyOutputKeys {
        epoch: SeedEpoch,
    },
    /// For an auditor. The gateway asks its control node, and keeps only the latest question.
    Log(log::Question),
    /// For a range that `Reserve` has not brought in time. It moves a close only in the shard's rush.
    Appeal(Box<Appeal>),
    /// The same for what `Calendar` or `PadKeys` has not brought.
    FactsAppeal(FactsAppeal),
    /// The party's live loads. It is answered once the round `at_least` is listed.
    Loads {
        at_least: u64,
        /// Only those that the listing of a later round than this has made.
        seen: u64,
        /// Only those with a higher id.
        after: LoadId,
    },
    /// Some of the party's news.
    News(NewsQuestion),
    /// How many auctions a round had once its loads were added. It is answered when they are.
    Listed {
        round: u64,
    },
    /// What the party needs to prove one auction's result. It is answered once the shard has its
    /// [voucher](crate::voucher).
    Voucher {
        shard: Shard,
        auction: AuctionId,
    },
    /// It has no reply. A machine that has lost power, and is back, resets the link.
    KeepAlive,
    /// Parties' profiles.
    Directory(DirectoryRequest),
    /// The version of the rule, or the offer, that has this digest in a calendar.
    Program(Digest),
    /// The gateway's time. The number tells the answer from one to an earlier question.
    Clock {
        question: u64,
    },
    /// Whether the shard's record is [lost](Reply::Lost). Otherwise it has no reply.
    IsLost(Shard),
    /// Whether the link's key is an [auditor's](crate::ledger::Ledger::auditor).
    IsAuditor,
    /// The party's networks. It is answered once they have had so many changes.
    Networks {
        at_least: u64,
    },
    /// For the log.
    ChangeNetwork(Box<SignedChange>),
    /// Has the gateway say nothing on this link of rounds that close when they are due, until one
    /// [concerns](Reply::Wake) the party. `None` ends that.
    Doze(Option<Doze>),
    /// For a party that has most of the page's loads from earlier rounds.
    SelectionOutline(Selection),
}

impl Request {
    /// Whose links may make it.
    pub fn access(&self) -> Access {
        match self {
            Self::Record { .. } | Self::Log(_) => Access::Auditors,
            Self::Hello { .. }
            | Self::Calendar
            | Self::Program(_)
            | Self::Clock { .. }
            | Self::IsLost(_)
            | Self::IsAuditor
            | Self::Links
            | Self::Auctions { .. } => Access::Both,
            _ => Access::Parties,
        }
    }
}

/// A key may be both an admitted party's and an [auditor's](crate::ledger::Ledger::auditor).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Parties,
    Auditors,
    Both,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Interest {
    /// In a listing, those that are [open](Reach::Open) to all. So all parties get the same pages.
    All,
    /// The auctions that have the party among their parameters. A listing adds those that it is invited to.
    NamingMe,
    /// Rising.
    These(Vec<AuctionId>),
}

impl Interest {
    /// Stands for it in an [`Answer`].
    pub fn name(&self) -> Digest {
        Digest::of("interest", self)
    }
}

/// What is to end a party's doze. An auction that names it, and its [news](crate::load::News), always do.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doze {
    /// The party has read the results of all rounds before this one.
    pub since: u64,
    /// So does any auction that this admits.
    pub follows: Option<Filter>,
}

/// How a watcher wants its results.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Packing {
    /// As [`Reply::Extracts`], which are cheap, and of which a quorum must agree.
    Extracts,
    /// As [`Reply::Results`], with proofs, and then the head's certificate.
    Excerpts,
}

/// One auction of a round.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listed {
    pub auction: AuctionId,
    pub parameters: Vec<u64>,
    /// `None` if the administrators have listed it.
    pub load: Option<LoadId>,
    pub reach: Reach,
}

/// Whom an auction is offered to, as one party is told.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    Open,
    /// To a [network](crate::network) that has this party, or is its own.
    Invited,
    /// To others. The party is shown neither its parameters nor its load.
    Hidden,
}

/// The first [page](Self::length) of the auctions of interest in a range of a
/// round's listing.
///
/// A listing only grows, and an operator answers only once it has the whole range. So all honest
/// operators give the same page, however far each has got in the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub round: u64,
    pub which: Interest,
    /// Unless it admits all, the page also has the first auction of each selected one's group.
    pub filter: Filter,
    pub range: Range<AuctionId>,
}

impl Selection {
    /// How many auctions it selects at most. Only a page of so many can have another after it.
    pub fn length(&self, form: &InputSchema) -> usize {
        let page_length = listing_page_length(form);
        if self.filter.admits_all() {
            page_length
        } else {
            page_length / 2
        }
    }

    /// Stands for it in a reply.
    pub fn name(&self) -> Digest {
        Digest::of("selection", self)
    }
}

/// Covers the whole of a page, and so also what is not in it.
pub fn selection_digest(auctions: &[Listed]) -> Digest {
    Digest::of("selected auctions", auctions)
}

/// The most memory that the lists in one reply may take: enough for a million results, or two
/// million auctions.
pub const REPLY_LIST_BYTES_MAX: usize = 128 << 20;

/// Holds pad keys, so it cannot be printed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Welcome(Box<Welcome>),
    /// To `Hello`: the operator knows no such deployment, or no party with this key in it.
    Unknown,
    /// Comes unasked too.
    Calendar(Calendar),
    /// The operator's part of the party's pad keys, encoded. Empty for a past epoch whose seeds it
    /// lacks.
    PadKeys {
        epoch: SeedEpoch,
        keys: Bytes,
    },
    /// A round that closed several rounds ago has only its epoch left. Its auctions are in its
    /// results.
    Auctions {
        round: u64,
        wanted: Vec<AuctionId>,
        epoch: SeedEpoch,
        /// The asker's, with all that it may borrow.
        ceiling: Option<Quota>,
        /// The parts of that beyond which it must not even sign.
        strict_quota: Option<Quota>,
        listed: u32,
        auctions: Vec<Listed>,
    },
    Receipt(Box<Receipt>),
    Refused {
        sheets: Vec<SheetId>,
        reason: Refusal,
    },
    MySheets {
        shard: Shard,
        after: Option<SheetId>,
        sheets: Vec<Sheet>,
        is_last: bool,
    },
    Results(Box<Answer>),
    /// The piece has only the bytes of the span that was asked for.
    Record(Piece, Range<u32>),
    /// Follows an answer to `Watch` that had only the operator's own signature: the head under a
    /// quorum's.
    Certified(Box<SignedHead>),
    Page {
        name: PieceName,
        bytes: Bytes,
    },
    Links(u32),
    Selection {
        name: Digest,
        auctions: Vec<Listed>,
    },
    SelectionDigest {
        name: Digest,
        digest: Digest,
    },
    Reserved(Box<Reserved>),
    /// They are kept for good, also when the seeds are erased.
    SeedCommitments {
        epoch: SeedEpoch,
        commitments: Vec<Digest>,
    },
    LastGrant {
        nonce: [u8; 16],
        answer: Box<Reserved>,
    },
    /// The operator's part of them, encoded.
    EarlyOutputKeys {
        epoch: SeedEpoch,
        keys: Bytes,
    },
    Log(log::Question, log::Answer),
    /// The gateway does not hear its control node, or a sibling that has one of the shards. It says
    /// so before a welcome, and at each request, which it still serves as well as it can.
    CutOff,
    /// To `Appeal`.
    Ruling(Shard, Ruling),
    /// To `FactsAppeal`.
    FactsRuling(Box<FactsRuling>),
    Loads {
        seen: u64,
        after: LoadId,
        part: LoadsPart,
    },
    News {
        /// The [name](NewsQuestion::name) of what was asked for.
        question: Digest,
        part: NewsPart,
    },
    Listed {
        round: u64,
        /// `None` if the operator has forgotten the round.
        auctions: Option<u32>,
    },
    /// Comes unasked, after the welcome and whenever it changes. It is advice, since any gateway relays.
    Directions(Directions),
    Voucher {
        shard: Shard,
        auction: AuctionId,
        excerpt: Box<VoucherExcerpt>,
    },
    /// Comes unasked, after the welcome or as soon as it is so: the party is revoked.
    Revoked,
    /// To `Hello`: the link's key is one that its account has replaced.
    KeyReplaced,
    Directory(DirectoryReply),
    Extracts(Box<Answer<Extract>>),
    /// Sent before the welcome and whenever it grows, once an operator's key has been replaced.
    Roster(RosterHistory),
    /// With the digest that it was asked for by.
    Program(Digest, Box<Program>),
    /// To `Clock`: the gateway's time.
    Clock {
        question: u64,
        time: Time,
    },
    /// To `IsLost`: the window is from before a refounding, the operator lacks
    /// this shard's record, and no peer gives it.
    Lost(Shard),
    /// To a request that the gateway's release cannot read. The link stays, so a later release's client can do
    /// without.
    Unsupported {
        /// The number of the request's variant.
        request: u32,
    },
    IsAuditor(bool),
    Networks(Networks),
    /// To `ChangeNetwork`, with the change's digest.
    NetworkChange(Digest, Verdict),
    /// Comes unasked, after the welcome and whenever it changes, if the party has ever been suspended.
    Suspension(Box<Suspension>),
    /// To `Doze`, after the calendar: a listing has something for the party, or the gateway cannot tell.
    Wake {
        since: u64,
    },
    SelectionOutline {
        name: Digest,
        outline: Outline,
    },
}

/// Which workers take a party's sheets, as far as one gateway knows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directions {
    /// The party's intake shard in the first open window.
    pub shard: u16,
    /// One for each operator.
    pub homes: Vec<ShardHome>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardHome {
    /// Empty if it is not known.
    pub address: String,
    /// Whether the cluster file of the gateway's own operator has that address, among this operator's.
    pub is_listed: bool,
    /// The operator's latest in the shard, by the gateway's ledger.
    pub incarnation: Incarnation,
}

/// One operator's answer to `Watch`. When all is well there is one, which speaks for every shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer<P = Part> {
    /// The [name](Interest::name) of what was asked for. A party may have several questions open
    /// about one window, and the answer to a wider one would otherwise pass for that to a narrower.
    pub question: Digest,
    pub head: SignedHead,
    /// The shards that it does not speak for, rising. Another answer may.
    pub absent: Vec<u16>,
    /// By rising shard. One that is neither here nor absent has nothing for the party.
    pub parts: Vec<(u16, P)>,
}

/// What one shard has for one party.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The auctions, rising, each with the [size](crate::result_view::ResultView::size_bytes) of
    /// its result.
    pub contents: Vec<(AuctionId, u64)>,
    /// Their [`ProvedResults`](crate::results::ProvedResults), unless others are sending those, or
    /// they are too large to be [sent unasked](crate::page::Delivery). They stay encoded, so that a
    /// gateway only copies them and a bidder decodes only the first that come.
    pub excerpt: Option<Bytes>,
}

impl Part {
    /// About what it takes in memory.
    pub fn size_bytes(&self) -> u64 {
        let excerpt_bytes = self.excerpt.as_ref().map_or(0, Bytes::len);
        (size_of_val(self.contents.as_slice()) + excerpt_bytes) as u64
    }
}

/// A key's membership of a deployment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// That of the gateway's ledger, which alone may rise. It comes first, so that every release can read it.
    pub protocol: crate::release::ProtocolVersion,
    pub genesis: Genesis,
    pub deployment: DeploymentId,
    /// The version that the hello has named.
    pub program: Program,
    pub rules: RulePlan,
    pub party: Party,
    /// The earliest window that was not yet agreed when the party was admitted. From it on, the
    /// party's outputs are under its output keys, and before it under its early output keys.
    pub since: Window,
    /// See [`Deployment::first_in_log`](crate::ledger::Deployment::first_in_log).
    pub first_in_log: Window,
    /// The party's keys before this one, oldest first.
    pub former_keys: Vec<FormerKey>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    /// The earliest window that is not agreed.
    pub open: Window,
    pub schedules: Schedules,
    pub moves: Moves,
    /// Set once the deployment is retired. After this round, `open` is a window that will never
    /// open.
    pub last_round: Option<u64>,
    /// The [digest](crate::voucher::program_digest) of the version that the administrators offer.
    pub offer: Option<Digest>,
    /// Final for the open rounds and those before.
    pub rules: RulePlan,
    /// Final for the open rounds and those before.
    pub shards: ShardPlan,
    /// The first window that was not agreed when the cluster last [resumed](crate::resumption).
    pub first_since_disaster: Window,
}

impl Calendar {
    pub fn of(deployment: &Deployment) -> Self {
        Self {
            open: deployment.first_open(),
            schedules: deployment.schedules.clone(),
            moves: deployment.moves().clone(),
            last_round: deployment.last_round(),
            offer: deployment.offer_digest(),
            rules: deployment.rules().clone(),
            shards: deployment.shard_plan().clone(),
            first_since_disaster: deployment.first_since_disaster(),
        }
    }

    /// That of the earliest open round.
    pub fn schedule(&self) -> Schedule {
        self.schedules.of(self.open.round)
    }

    pub fn digest(&self) -> Digest {
        Digest::of("calendar", self)
    }

    /// The deployment's last round, if `round` comes after it and so will never open.
    pub fn retired_before(&self, round: u64) -> Option<u64> {
        self.last_round.filter(|last| *last < round)
    }

    /// When a window that is not agreed closes: by the schedule, or later after an outage.
    pub fn close_of(&self, window: Window) -> Time {
        self.moves.close_of(&self.schedules, window, &self.rules)
    }

    /// How much later than by the schedule that is.
    pub fn delay_of(&self, window: Window) -> Duration {
        self.close_of(window)
            .since(self.schedules.close_of(window, &self.rules))
    }

    /// The open windows that close later than the schedule says, and when.
    pub fn moved_closes(&self) -> Vec<(Window, Time)> {
        let stages = &self.rules;
        let mut moved = Vec::new();
        let mut window = self.open;
        while window.round < self.open.round.saturating_add(OPEN_ROUNDS)
            && self.retired_before(window.round).is_none()
        {
            let close = self.close_of(window);
            if close > self.schedules.close_of(window, stages) {
                moved.push((window, close));
            }
            window = window.next(stages);
        }
        moved
    }
}
