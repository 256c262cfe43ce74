//! What earlier commands have shown, which the next ones go by.
//!
//! A note counts only if it has the agent's key for its round. The file may be damaged, or the folder may have served
//! another cluster, deployment or party.

use super::session::{Round, Session};
use crate::files;
use anyhow::Result;
use serde::{Deserialize, Serialize};

const UNPRINTED: &str = "unprinted.toml";

/// The next round's auctions may be shown between a round's offers and the answers to them, so each has its own note.
#[derive(Clone, Copy)]
pub enum Shown {
    Auctions,
    Offers,
}

#[derive(Serialize, Deserialize)]
struct Listed {
    #[serde(alias = "deployment")]
    check: String,
    round: u64,
}

/// One stage of one round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub round: u64,
    pub stage: u8,
}

/// Where `results` goes on.
#[derive(Serialize, Deserialize)]
struct Unprinted {
    window: Place,
    check: String,
}

impl Shown {
    fn file(self) -> &'static str {
        match self {
            Self::Auctions => "listed.toml",
            Self::Offers => "offered.toml",
        }
    }
}

impl Place {
    pub fn first_of(round: u64) -> Self {
        Self { round, stage: 0 }
    }
}

impl Session<'_> {
    /// From here on, nothing says which round a bid is for.
    pub fn forget(&self, shown: Shown) -> Result<()> {
        files::remove_durably(&self.home.join(shown.file()))
    }

    pub fn note(&self, shown: Shown, round: &Round) -> Result<()> {
        let listed = Listed {
            check: round.key.clone(),
            round: round.round,
        };
        files::write_durably(&self.home.join(shown.file()), toml::to_string(&listed)?)
    }

    /// The round that the user has named, or else the one in which they last saw this.
    pub async fn round_in_mind(&self, shown: Shown) -> Result<Option<u64>> {
        let file = self.home.join(shown.file());
        if self.round.is_some() || !file.exists() {
            return Ok(self.round);
        }
        let Listed { check, round } = files::read_toml(&file)?;
        Ok((self.round(round).await?.key == check).then_some(round))
    }

    async fn key_of(&self, place: Place) -> Result<Option<String>> {
        let keys = self.round(place.round).await?.stage_keys;
        Ok(keys.into_iter().nth(place.stage.into()))
    }

    /// Notes that `results` has printed all that comes before.
    pub async fn note_unprinted(&self, window: Place) -> Result<()> {
        let check = self.key_of(window).await?.unwrap_or_default();
        let text = toml::to_string(&Unprinted { window, check })?;
        files::write_durably(&self.home.join(UNPRINTED), text)
    }

    /// `None` if the note is missing or damaged. Then `results` begins anew, which skips nothing.
    pub async fn first_unprinted(&self) -> Result<Option<Place>> {
        let Ok(Unprinted { window, check }) = files::read_toml(&self.home.join(UNPRINTED)) else {
            return Ok(None);
        };
        Ok((self.key_of(window).await? == Some(check)).then_some(window))
    }
}
