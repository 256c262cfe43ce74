//! The file in which an operator tells the others its public keys and its addresses.
//!
//! Its identity key signs it, so that a card which was changed on its way is refused. That does not
//! show whose key it is: the operators learn that by comparing the fingerprint that `join` prints.

use crate::files;
use anyhow::{Result, anyhow, ensure};
use bulkhead_primitives::{Digest, PublicKey, SecretKey, Signature};
use bulkhead_protocol::{genesis::Contact, operator::Operator};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
};

pub const ENDING: &str = "card";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    pub key: PublicKey,
    pub root: PublicKey,
    pub control: String,
    pub gateways: Vec<String>,
    signature: Signature,
}

impl Card {
    pub fn new(key: &SecretKey, root: PublicKey, control: String, gateways: Vec<String>) -> Self {
        let mut card = Self {
            key: key.public().clone(),
            root,
            control,
            gateways,
            signature: Signature([0; 64]),
        };
        card.signature = key.sign(&card.digest());
        card
    }

    pub fn read(file: &Path) -> Result<Self> {
        let shown = file.display();
        let text = files::read_text(file)?;
        // The parser's whole error quotes the file, which may be a secret key.
        let card: Self = toml::from_str(&text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start));
            let line = before.unwrap_or_default().split('\n').count();
            anyhow!(
                "{shown} is not a card: see line {line}. Use the file that `bulkhead operator init` \
                 wrote, sent as an attachment"
            )
        })?;
        ensure!(
            card.key.verify(&card.digest(), &card.signature),
            "{shown} has been changed since its operator made it. Ask for it again"
        );
        Ok(card)
    }

    pub fn write(&self, file: &Path) -> Result<()> {
        let heading = "# An operator's card, for `bulkhead operator join`. It holds no secret.";
        files::write_durably(file, format!("{heading}\n{}", toml::to_string(self)?))
    }

    /// The cards in a folder that this key has signed.
    pub fn find_own(folder: &Path, key: &PublicKey) -> Result<Vec<(PathBuf, Self)>> {
        let mut own = Vec::new();
        for entry in fs::read_dir(folder)? {
            let file = entry?.path();
            if file.extension().is_some_and(|ending| ending == ENDING)
                && let Ok(card) = Self::read(&file)
                && card.key == *key
            {
                own.push((file, card));
            }
        }
        Ok(own)
    }

    pub fn contact(&self) -> Contact {
        Contact {
            key: self.key.clone(),
            root: Some(self.root.clone()),
            former: Vec::new(),
            control: self.control.clone(),
            gateways: self.gateways.clone(),
        }
    }

    fn digest(&self) -> Digest {
        let signed = (&self.key, &self.root, &self.control, &self.gateways);
        Digest::of("operator's card", &signed)
    }
}

pub fn gateways_of(operator: &Operator) -> Vec<String> {
    let workers = operator.workers.iter();
    workers.map(|worker| worker.address.clone()).collect()
}
