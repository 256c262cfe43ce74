//! The link on which a device, a recovery key or a registrar reads and changes [accounts](crate::account) at a
//! gateway, and the *directory* of profiles, which parties read too.
//!
//! Every request may be repeated. An answer is believed once t + 1 operators give it.

use crate::{
    account::{AccountEntry, AccountRecord, Backup, KeyBytes, Mandate, Profile},
    suspension::{SignedDecision, SuspensionsView},
};
use bulkhead_primitives::{AuctionId, DeploymentId, Digest, Party, Shard};
use serde::{Deserialize, Serialize};

/// How many parties one question to the directory may name, and how many accounts a page covers.
pub const DIRECTORY_PAGE: usize = 512;
/// How many accounts a search covers.
pub const SEARCH_PAGE: usize = 64;
/// What finding and hashing one profile counts for, against a party's allowance.
pub const PROFILE_BYTES: usize = 2 << 10;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// By their recovery keys: a batch's worth at most. Only a registrar is shown another's account.
    Accounts(Vec<KeyBytes>),
    Registrar {
        deployment: String,
    },
    /// For the log. Whether it has taken effect shows in its accounts. Its signatures are judged last, so
    /// an entry with a false one asks whether the rest would do.
    Submit(AccountEntry),
    Directory(DeploymentId, DirectoryRequest),
    /// For a key that has no account to show them.
    Revocations(KeyBytes),
    /// Only the devices of the party's account are shown it.
    Backup(DeploymentId, Party),
    /// For the deployment's registrar.
    Suspensions(DeploymentId),
    /// For the log. It is answered as `Submit` is.
    Decide(Box<SignedDecision>),
}

impl Request {
    /// Stands for it in its reply.
    pub fn name(&self) -> Digest {
        Digest::of("request to the registry", self)
    }
}

/// Each frame is the request's [name](Request::name), and one of these.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The ledger does not know the link's key, or the deployment.
    Unknown,
    Accounts(Vec<Option<AccountView>>),
    Registrar(RegistrarView),
    /// With the reason, if the ledger would not take it now.
    Submitted(Result<(), String>),
    Directory(DirectoryReply),
    /// The key's revoked parties, each with its deployment's name.
    Revocations(Vec<(String, Party)>),
    Backup(Backup),
    Suspensions(SuspensionsView),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountView {
    pub record: AccountRecord,
    pub memberships: Vec<Membership>,
}

/// One party of an account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub deployment: String,
    /// Those of the rule's later versions, which name the same deployment.
    pub later_names: Vec<String>,
    /// That of its working key.
    pub role: String,
    pub party: Party,
    /// The first round in which no former key has a part.
    pub first_round: u64,
    /// Whether no sheet that a former key signs from now on can count.
    pub are_former_keys_sealed: bool,
    pub is_revoked: bool,
}

impl Membership {
    pub fn is_in(&self, deployment: &str) -> bool {
        self.deployment == deployment || self.later_names.iter().any(|it| it == deployment)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistrarView {
    pub genesis: Digest,
    pub deployment: DeploymentId,
    /// With what is left of its budget.
    pub mandate: Option<Mandate>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lookup {
    /// The operators see these. So they must not depend on any secret.
    Parties(Vec<Party>),
    /// The accounts that have changed since the directory had this [stamp](DirectoryPage::stamp), oldest change
    /// first. From 0, the pages add up to the whole directory.
    ChangedAfter(u64),
    /// The other sides of the asker's awards in these auctions of a published shard, with their contacts.
    Counterparties(Shard, Vec<AuctionId>),
    /// The parties, not revoked, of the first few accounts whose company begins with this, or whose carrier number it is.
    Search(String),
    /// The parties, not revoked, of the accounts that have these carrier numbers.
    CarrierNumbers(Vec<String>),
}

/// Who looks into the directory, and so whose contacts it is shown.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Onlooker {
    /// Its own.
    Party(Party),
    /// Everybody's.
    Registrar,
    /// Nobody's.
    Other,
}

impl Lookup {
    /// How many accounts its answer takes a look at, at most.
    pub fn accounts_max(&self) -> usize {
        match self {
            Self::Parties(parties) => parties.len().min(DIRECTORY_PAGE),
            Self::ChangedAfter(_) => DIRECTORY_PAGE,
            Self::Search(_) => SEARCH_PAGE,
            Self::CarrierNumbers(numbers) => numbers.len().min(DIRECTORY_PAGE),
            Self::Counterparties(_, auctions) => auctions.len().min(DIRECTORY_PAGE),
        }
    }

    /// Stands for it in its reply.
    pub fn name(&self) -> Digest {
        Digest::of("lookup", self)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryRequest {
    pub lookup: Lookup,
    /// One operator is asked for the page, and all for its hash.
    pub wants_page: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryReply {
    pub lookup: Digest,
    pub digest: Digest,
    pub page: Option<DirectoryPage>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryPage {
    /// A party that was admitted by a bare key has none.
    pub profiles: Vec<(Party, Profile)>,
    /// For [`Lookup::ChangedAfter`]: the number of the last change that the page covers.
    pub stamp: u64,
    /// For the same, whether another page may follow. For a search, whether more accounts match.
    pub is_full: bool,
}

impl DirectoryPage {
    pub fn digest(&self) -> Digest {
        Digest::of("page of the directory", self)
    }
}

impl DirectoryRequest {
    pub fn reply(&self, page: DirectoryPage) -> DirectoryReply {
        DirectoryReply {
            lookup: self.lookup.name(),
            digest: page.digest(),
            page: self.wants_page.then_some(page),
        }
    }
}
