//! A stopped node's log, from its latest snapshot on.

use crate::{
    Error,
    snapshot_store::{Certified, load_starting},
};
use bulkhead_cold_store::Retention;
use bulkhead_consensus::{
    Block, ColdLog, Final, Position, Verifier,
    by_hand::read_certificates,
    refounding::{read_log, whole_after},
};
use bulkhead_host::Host;
use bulkhead_primitives::{Certificate, PublicKey, codec};
use bulkhead_protocol::{
    genesis::SignedGenesis,
    ledger::Ledger,
    release::PROTOCOLS,
    snapshot::{Image, Summary},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// It proves itself, and has no secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct LogEnd {
    pub genesis: SignedGenesis,
    /// The image that the genesis names, if it names any and there is no later one.
    pub starting: Option<Bytes>,
    pub snapshot: Option<(Certificate<Summary>, Bytes)>,
    pub log: Vec<Final>,
    /// Later blocks, which may be final elsewhere.
    pub pending: Vec<Block>,
    /// They show which of those are notarized.
    pub certificates: Vec<Bytes>,
}

impl LogEnd {
    /// `cold` is the cluster's part of the operator's cold store. It is read only if the snapshot is damaged.
    pub async fn read(
        host: &Host,
        cold: Option<&Retention>,
        genesis: SignedGenesis,
    ) -> Result<Self, Error> {
        let snapshot = Certified::load(host).await?;
        let mut starting = None;
        if let (None, Some(id)) = (&snapshot, genesis.statement.start()) {
            starting = load_starting(host, id).await?;
        }
        let mut end = Self {
            genesis,
            starting: starting.map(|it| it.bytes().clone()),
            snapshot: snapshot.map(|it| (it.summary, it.image.bytes().clone())),
            log: Vec::new(),
            pending: Vec::new(),
            certificates: Vec::new(),
        };
        let (ledger, start) = end.start_at(end.snapshot().as_ref())?;
        // To open the log without its store would give the cold blocks up for good.
        if cold.is_none() && start.view() < whole_after(host).await? {
            return Err(Error::Config(
                "the snapshot is damaged, and the log's first blocks are not on this disk. Name the cold store in operator.toml",
            ));
        }
        let cold = cold.map(ColdLog::new);
        (end.log, end.pending) = read_log(host, ledger.roster(), &start, cold).await?;
        let (_, verifier) = end.replay(&ledger.genesis().keys)?;
        end.certificates = read_certificates(host, &verifier).await?;
        Ok(end)
    }

    /// The ledger and the log after the last final block. It trusts nothing but the founders' keys.
    pub fn replay(&self, first_keys: &[PublicKey]) -> Result<(Ledger, Verifier), Error> {
        let genesis = &self.genesis.statement;
        let founders = genesis.roster();
        let founders = founders.ok_or(Error::Config("it is in another format"))?;
        if genesis.keys != first_keys || !self.genesis.verify(&founders) {
            return Err(Error::Config("it is of a cluster with other keys"));
        }
        let snapshot = self.snapshot();
        let (mut ledger, start) = self.start_at(snapshot.as_ref())?;
        let signers = ledger.roster_history().verify(&founders);
        let is_certified = |by| {
            snapshot.is_none_or(|it| {
                it.summary.verify(&by) && it.summary.statement.image == it.image.id()
            })
        };
        // Otherwise one cheater could give the others a ledger of its own making.
        if !signers.is_some_and(is_certified) {
            return Err(Error::Config("its snapshot is not certified"));
        }
        let mut verifier = Verifier::at(ledger.roster(), start);
        for lot in &self.log {
            let unproven = |_| Error::Config("its log has a block that is not certified");
            verifier.extend(lot).map_err(unproven)?;
            for entry in lot.entries().filter_map(|it| codec::decode(it).ok()) {
                ledger.apply(&entry).ok();
            }
        }
        // Beyond a raise that we lack, we may have skipped entries.
        PROTOCOLS.require(ledger.protocol())?;
        Ok((ledger, verifier))
    }

    pub(super) fn snapshot(&self) -> Option<Certified> {
        let (summary, image) = self.snapshot.clone()?;
        let image = Image::new(image);
        Some(Certified { summary, image })
    }

    /// Where the log stands at this snapshot, or else at the genesis.
    pub(super) fn start_at(
        &self,
        snapshot: Option<&Certified>,
    ) -> Result<(Ledger, Position), Error> {
        let genesis = self.genesis.statement.clone();
        let starting = self.starting.clone().map(Image::new);
        let ledger = match (snapshot, genesis.start(), starting) {
            (Some(snapshot), ..) => Ledger::from_image(genesis, &snapshot.image),
            (None, None, None) => Ledger::new(genesis),
            (None, Some(named), Some(image)) if image.id() == named => {
                Ledger::from_image(genesis, &image)
            }
            _ => None,
        };
        let ledger = ledger.ok_or(Error::Config(
            "its snapshot is missing, or of another release",
        ))?;
        let start = match snapshot {
            Some(snapshot) => Position::of_snapshot(&snapshot.summary.statement, &ledger),
            None => Position::genesis(ledger.roster()),
        };
        Ok((ledger, start))
    }
}
