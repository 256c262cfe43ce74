//! Changes that take the approval of five operators.
//!
//! A cheater can keep an approval, and use it when it likes. So a [`Motion`] has a place in a
//! sequence, and cannot undo a later one, and an [`Approval`] has an end.

use crate::{
    account::Appointment,
    circuits::Circuits,
    incarnation::Incarnation,
    input_schema::InputSchema,
    limits::{Capacity, Quota, QuotaChoice},
    release::ProtocolVersion,
    roster::RosterChange,
};
use bulkhead_mpc_core::TripleLayout;
use bulkhead_primitives::{
    AuctionId, DeploymentId, Digest, Party, PublicKey, Roster, Signed, Stages, Statement, Time,
    Window,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// For how many more rounds an approval stands after its administrator last asked for it.
pub const APPROVAL_ROUNDS: u64 = 100;

/// The log enacts a motion once. It follows from the change and the ledger alone, so administrators
/// who make the same change arrive at the same motion.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motion {
    /// Its place: see [`Serials`].
    pub serial: u64,
    pub change: Change,
}

impl Motion {
    pub fn id(&self) -> Digest {
        Digest::of("motion", self)
    }
}

/// How many changes of each kind that can be made again a deployment has had. The next motion of
/// the kind has that serial, and any other for the same place is dead once one is enacted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serials {
    pub schedule: u64,
    pub limits: u64,
}

impl Serials {
    /// Any other change can be made only once, or names its own place, and has the serial 0.
    pub fn next_for(&self, change: &Change) -> u64 {
        match change {
            Change::Reschedule { .. } => self.schedule,
            Change::Limit { .. }
            | Change::Reshard { .. }
            | Change::Succeed(_)
            | Change::Expect { .. }
            | Change::Offer { .. } => self.limits,
            _ => 0,
        }
    }
}

/// One operator's word for a motion. Each has its own end, so administrators need not agree on one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// The motion's [id](Motion::id).
    pub motion: Digest,
    /// The control node's. A restart forgets the approval, so it must end it too.
    pub incarnation: Incarnation,
    /// It has lapsed once more [rounds are agreed](crate::ledger::Ledger::rounds_agreed) than this.
    /// Each [rival](crate::ledger::Ledger::rivals_enacted) counts as more rounds than an approval lasts.
    pub last_round: u64,
}

impl Statement for Approval {
    const DOMAIN: &'static str = "approval";
}

/// A motion as it goes into the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovedMotion {
    pub motion: Motion,
    /// In rising order of operator. There may be more than a quorum, or a cheater could void the
    /// entry again and again by ending its own approval.
    pub approvals: Vec<Signed<Approval>>,
}

impl ApprovedMotion {
    /// Whether a quorum has signed for this very motion. The ledger says if their approvals stand.
    #[must_use]
    pub fn verify(&self, roster: &Roster) -> bool {
        // The order is strict, so that no operator can be counted twice.
        let are_distinct = self
            .approvals
            .is_sorted_by(|earlier, later| earlier.signer < later.signer);
        if self.approvals.len() < roster.committee().quorum() || !are_distinct {
            return false;
        }
        let id = self.motion.id();
        self.approvals
            .iter()
            .all(|approval| approval.statement.motion == id && approval.verify(roster))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Takes the next deployment number. The program's name must be new.
    Deploy {
        program: Box<Program>,
        schedule: Schedule,
    },
    /// Only an [account](crate::account) can replace a party's key.
    Admit {
        deployment: DeploymentId,
        bidders: Vec<Bidder>,
    },
    /// Gives admitted parties other quotas, from the first round that is not yet open.
    Limit {
        deployment: DeploymentId,
        /// `None` leaves it as it is.
        capacity: Option<Capacity>,
        /// For all of each role, with those who are admitted later.
        roles: Vec<(u8, QuotaChoice)>,
        quotas: Vec<(Party, Quota)>,
    },
    /// Its new sheets get no sightings, and so do not count. Those that were taken before still do,
    /// in the rounds that are open.
    Revoke {
        deployment: DeploymentId,
        party: Party,
    },
    /// Adds auctions, from number `first` on, to a round that no operator has sealed in the log.
    List {
        deployment: DeploymentId,
        round: u64,
        first: AuctionId,
        parameters: Vec<Vec<u64>>,
    },
    /// From the schedule's round on. Earlier rounds keep their closes.
    Reschedule {
        deployment: DeploymentId,
        schedule: Schedule,
    },
    /// The rounds that are open are the last.
    Retire {
        deployment: DeploymentId,
    },
    /// Every window that is not stored is computed under these circuits, which must have the next
    /// serial.
    MoveCircuits {
        deployment: DeploymentId,
        circuits: Circuits,
        /// What the budget for an auction's time pays for on their network, in the place of the
        /// program's `max_auction_bids`. It never counts for more than that. `None` changes nothing,
        /// and is refused if the network changes and there is a budget to keep.
        auction_bids_max: Option<u64>,
    },
    /// Gives the rounds that are not yet open a new version of the rule.
    Succeed(Box<Succession>),
    Roster(Box<RosterChange>),
    /// As `MoveCircuits` on the same network, but only for the rounds that are not open yet. A quorum
    /// must have logged a release that has these circuits.
    SwitchCircuits {
        deployment: DeploymentId,
        circuits: Circuits,
    },
    /// For good. A quorum must have logged a release that has this version.
    RaiseProtocol {
        version: ProtocolVersion,
    },
    /// Names the deployment's registrar and its budget, in the place of any earlier ones.
    Registrar {
        deployment: DeploymentId,
        appointment: Appointment,
    },
    /// Gives the rounds that are not yet open another number of shards, each of this capacity.
    Reshard {
        deployment: DeploymentId,
        shards: u16,
        capacity: Capacity,
    },
    /// Shows the parties a version that is to come, so that they can accept it in time. It takes the
    /// place of any earlier offer, and changes no round.
    Offer {
        deployment: DeploymentId,
        /// `None` withdraws the offer.
        program: Option<Box<Program>>,
    },
    /// Lets a key read the log and every record, or dismisses it for good. It may be a party's.
    Auditor {
        key: PublicKey,
        is_named: bool,
    },
    /// Says how many bids a mean auction is expected to get, so that workers with no earlier round to go
    /// by can prepare in time. Zero says nothing. It limits nobody, and decides no result.
    Expect {
        deployment: DeploymentId,
        bids: u32,
    },
}

/// A rule's new version, and what changes with it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub deployment: DeploymentId,
    /// The [digest](crate::voucher::program_digest) of the version that it follows. The ledger cannot
    /// read a program, so the operators have held the roles, and the next two claims, against that one.
    pub follows: Digest,
    /// The variables of persistent state that go on.
    pub kept_state: Vec<String>,
    /// Whether parameters mean what they did, so that auctions which are listed ahead can stay.
    pub keeps_parameters: bool,
    /// With the deployment's new capacity.
    pub program: Program,
    /// What the [default](Quota::is_default) quotas of each role become.
    pub defaults: BTreeMap<u8, Quota>,
}

impl Change {
    /// Whether it can ask more of a worker's memory or disk, or of a window's time.
    pub fn takes_room(&self) -> bool {
        match self {
            // It does no work until it has parties and auctions.
            Self::Deploy { .. } => false,
            Self::Admit { .. }
            | Self::Limit { .. }
            | Self::List { .. }
            | Self::Reschedule { .. }
            | Self::MoveCircuits { .. }
            | Self::Succeed(_)
            | Self::Reshard { .. } => true,
            Self::Registrar { appointment, .. } => appointment.mandate.is_some(),
            Self::Revoke { .. }
            | Self::Offer { .. }
            | Self::Retire { .. }
            | Self::Expect { .. }
            | Self::Roster(_)
            | Self::SwitchCircuits { .. }
            | Self::Auditor { .. }
            | Self::RaiseProtocol { .. } => false,
        }
    }

    /// Those that it admits.
    pub fn bidders(&self) -> &[Bidder] {
        match self {
            Self::Admit { bidders, .. } => bidders,
            _ => &[],
        }
    }

    /// The program that it brings into the log.
    pub fn program(&self) -> Option<&Program> {
        match self {
            Self::Deploy { program, .. } => Some(program),
            Self::Offer { program, .. } => program.as_deref(),
            Self::Succeed(succession) => Some(&succession.program),
            _ => None,
        }
    }

    /// The deployment that it changes. `None` if it makes one, or is about the whole cluster.
    pub fn deployment(&self) -> Option<DeploymentId> {
        match self {
            Self::Deploy { .. } | Self::Roster(_) => None,
            Self::Admit { deployment, .. }
            | Self::Limit { deployment, .. }
            | Self::Revoke { deployment, .. }
            | Self::List { deployment, .. }
            | Self::Reschedule { deployment, .. }
            | Self::Registrar { deployment, .. }
            | Self::Retire { deployment }
            | Self::Expect { deployment, .. }
            | Self::Offer { deployment, .. }
            | Self::Reshard { deployment, .. }
            | Self::SwitchCircuits { deployment, .. }
            | Self::MoveCircuits { deployment, .. } => Some(*deployment),
            Self::RaiseProtocol { .. } | Self::Auditor { .. } => None,
            Self::Succeed(succession) => Some(succession.deployment),
        }
    }
}

/// A program, and every constant that decides which mask goes on which value.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub name: String,
    pub source: String,
    /// The compiler's options, encoded.
    pub options: Bytes,
    /// The compiled program, encoded, so that no later compiler has a say in it. `None` if it is too
    /// long for the log.
    pub compiled: Option<Bytes>,
    /// The hash of the compiled program. An operator whose compiler makes another does not approve it.
    pub hash: Digest,
    pub form: InputSchema,
    /// Those that it is deployed with. The ledger has the latest.
    pub first_circuits: Circuits,
    /// How many it is deployed with. A [`Change::Reshard`] may give later rounds another number.
    pub shards: u16,
    pub shape: TripleLayout,
    /// The capacity that the deployment starts with. A [`Change::Limit`] may state another.
    pub capacity: Capacity,
    /// The most bids that one input may have in one auction: as many as the operators' budget for
    /// an auction pays for. The ledger admits no party whose slots could add up to more. `None` is
    /// no budget.
    ///
    /// In a program with groups it bounds the bids of a whole round, and its auctions too.
    pub max_auction_bids: Option<u64>,
    /// The memory that one batch of auctions is meant to take. How a round is cut picks the masks,
    /// so this is never one operator's own setting.
    pub batch_bytes: u64,
    /// With wide gates, a round takes only as many streams as get so many bids each. Zero spreads
    /// any round over all.
    pub stream_bids_min: u32,
    /// The operators' budget for the memory of one auction.
    pub auction_bytes: u64,
    /// The same for its time, on the network that the circuits are for.
    pub auction_time: Duration,
    /// An auction in which no input has more bids than this takes no more than `batch_bytes`.
    pub batch_bids_max: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bidder {
    pub party: Party,
    pub key: PublicKey,
    pub quota: Quota,
}

/// Windows close one after another, a period apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The round whose first stage closes at `close`.
    pub round: u64,
    pub close: Time,
    pub period: Duration,
}

impl Schedule {
    /// Each operator closes a window when its administrator says so.
    pub const BY_HAND: Self = Self {
        round: 0,
        close: Time::NEVER,
        period: Duration::ZERO,
    };

    pub fn is_by_hand(&self) -> bool {
        self.close == Time::NEVER
    }

    pub fn close_of(&self, window: Window, stages: impl Stages) -> Time {
        let this = window.position(stages);
        let anchor = stages.windows_before(self.round);
        let periods = this.abs_diff(anchor).try_into().unwrap_or(u32::MAX);
        let distance = self.period.saturating_mul(periods);
        if this >= anchor {
            self.close + distance
        } else {
            self.close - distance
        }
    }
}
