//! `admin root` and `admin replace`: the motions about an operator.

use super::{AdminSession, POLL};
use crate::commands::operator::card::Card;
use anyhow::{Result, ensure};
use bulkhead_primitives::{OperatorId, PublicKey};
use bulkhead_protocol::{
    ledger::Ledger,
    motion::Change,
    roster::{Addresses, RosterChange},
};
use std::path::PathBuf;

/// Give an operator its first root key, or one in the place of a lost or stolen one
///
/// Whoever has the root key can take the operator's place. So check the key with that operator's
/// people, as you did its first key, and never take it from one of its nodes.
#[derive(Debug, clap::Args)]
pub struct Root {
    /// The operator's number, from 0
    operator: u8,
    /// The public half of the key, as `bulkhead keygen` prints it
    root: PublicKey,
}

/// Give an operator's place to a newcomer. The leaver need not agree, or be up
///
/// Check the keys with the newcomer's people. The leaver counts among the two faults until
/// `bulkhead roster status` succeeds.
#[derive(Debug, clap::Args)]
pub struct Replace {
    /// The leaver's number, from 0
    operator: u8,
    /// The card that the newcomer's `bulkhead operator init` has made
    #[arg(
        long,
        value_name = "FILE",
        required_unless_present = "key",
        conflicts_with = "Newcomer"
    )]
    card: Option<PathBuf>,
    #[command(flatten)]
    newcomer: Option<Newcomer>,
}

#[derive(Debug, clap::Args)]
#[group(requires_all = ["key", "root", "control", "gateways"])]
struct Newcomer {
    /// In the place of a card: the public half of the newcomer's identity key
    #[arg(long, required = false)]
    key: PublicKey,
    /// The public half of its root key
    #[arg(long, value_name = "KEY", required = false)]
    root: PublicKey,
    /// Where its control node will listen
    #[arg(long, value_name = "HOST:PORT", required = false)]
    control: String,
    /// Where one of its workers will listen. May be repeated
    #[arg(long = "gateway", value_name = "HOST:PORT")]
    gateways: Vec<String>,
}

impl From<Card> for Newcomer {
    fn from(card: Card) -> Self {
        Self {
            key: card.key,
            root: card.root,
            control: card.control,
            gateways: card.gateways,
        }
    }
}

impl AdminSession {
    pub(super) async fn give_root(&self, Root { operator, root }: Root) -> Result<String> {
        let operator = OperatorId(operator);
        let mut ledger = self.ledger().await?;
        // An administrator who comes after the others have done it must not start another motion.
        if ledger.root(operator) != Some(&root) {
            let change = RosterChange::Root {
                operator,
                replaces: ledger.root(operator).cloned(),
                root: root.clone(),
            };
            ledger = self.change_roster(&ledger, change).await?;
        }
        ensure!(
            ledger.root(operator) == Some(&root),
            "{operator} has had that root key, and another has replaced it; make a new one"
        );
        Ok(format!("{operator} has the root key {root}"))
    }

    pub(super) async fn replace(&self, replace: Replace) -> Result<String> {
        let Newcomer {
            key,
            root,
            control,
            gateways,
        } = match replace.newcomer {
            Some(newcomer) => newcomer,
            None => Card::read(&replace.card.unwrap_or_default())?.into(),
        };
        let operator = OperatorId(replace.operator);
        let change = RosterChange::Replace {
            operator,
            key: key.clone(),
            root,
            addresses: Addresses { control, gateways },
        };
        let mut ledger = self.change_roster(&self.ledger().await?, change).await?;
        while !ledger.roster().has_had(&key) {
            self.host.sleep(POLL).await;
            ledger = self.ledger().await?;
        }
        ensure!(
            ledger.roster().key(operator) == Some(&key),
            "{operator} has had that key, and another has replaced it"
        );
        Ok(format!(
            "{operator} is now the newcomer with the key {key}. It runs `bulkhead roster update`, and starts \
             with `bulkhead operator start server --replaces {}`",
            ledger.control_folder(operator).generation
        ))
    }

    async fn change_roster(&self, before: &Ledger, change: RosterChange) -> Result<Ledger> {
        let motion = before.next_motion(Change::Roster(change.into()));
        let id = motion.id();
        self.admin.enact(motion).await?;
        loop {
            let ledger = self.ledger().await?;
            if ledger.has_enacted(&id) {
                return Ok(ledger);
            }
            self.host.sleep(POLL).await;
        }
    }
}
