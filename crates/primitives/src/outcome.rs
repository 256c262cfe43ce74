use crate::Party;
use serde::{Deserialize, Serialize};

/// How one stage of one auction ended. Anyone may see all of it; only the program can interpret it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Result {
        #[serde(with = "serde_bytes")]
        public: Vec<u8>,
        /// In bidder order: all that each recipient alone learns, XORed with its pad for this
        /// auction.
        private: Vec<(Party, Vec<u8>)>,
    },
    Abort {
        guilty: Party,
    },
}
