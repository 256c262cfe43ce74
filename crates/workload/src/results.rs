//! The lines of `results.jsonl`.

use bulkhead_language::{interface::Interface, interpreter::Verdict};
use bulkhead_primitives::AuctionId;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value as Json};
use std::fmt;

/// How one auction ended: the outputs of all its stages, or its abort. It displays as its JSON.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultRow {
    pub round: u64,
    pub auction: AuctionId,
    #[serde(flatten)]
    ending: Ending,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "lowercase")]
enum Ending {
    Result {
        public: Map<String, Json>,
        #[serde(default)]
        private: Map<String, Json>,
    },
    Abort {
        guilty: String,
    },
}

impl ResultRow {
    /// A result without outputs so far.
    pub fn new(round: u64, auction: AuctionId) -> Self {
        Self {
            round,
            auction,
            ending: Ending::Result {
                public: Map::new(),
                private: Map::new(),
            },
        }
    }

    /// Adds a stage's verdict, or the part of it that one party saw. The first abort replaces
    /// everything.
    pub fn record(&mut self, interface: &Interface, verdict: Verdict) {
        match (&mut self.ending, verdict) {
            (Ending::Abort { .. }, _) => {}
            (_, Verdict::Abort { guilty }) => {
                self.ending = Ending::Abort {
                    guilty: interface.party_name(guilty),
                }
            }
            (
                Ending::Result { public, private },
                Verdict::Result {
                    public: more,
                    private: learnt,
                },
            ) => {
                public.extend(more);
                for (party, outputs) in learnt {
                    if outputs.is_empty() {
                        continue;
                    }
                    let known = private
                        .entry(interface.party_name(party))
                        .or_insert_with(|| Map::new().into());
                    if let Json::Object(known) = known {
                        known.extend(outputs);
                    }
                }
            }
        }
    }

    /// `None` after an abort.
    pub fn public(&self) -> Option<&Map<String, Json>> {
        match &self.ending {
            Ending::Result { public, .. } => Some(public),
            Ending::Abort { .. } => None,
        }
    }

    /// What each party alone learns, by its name. `None` after an abort.
    pub fn private(&self) -> Option<&Map<String, Json>> {
        match &self.ending {
            Ending::Result { private, .. } => Some(private),
            Ending::Abort { .. } => None,
        }
    }

    pub fn guilty(&self) -> Option<&str> {
        match &self.ending {
            Ending::Result { .. } => None,
            Ending::Abort { guilty } => Some(guilty),
        }
    }
}

impl fmt::Display for ResultRow {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

/// A line that is wrong, missing or extra.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Difference {
    pub expected: Option<ResultRow>,
    pub got: Option<ResultRow>,
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let show =
            |line: &Option<ResultRow>| line.as_ref().map_or("no line".into(), ResultRow::to_string);
        write!(
            f,
            "expected {:.400}\n     got {:.400}",
            show(&self.expected),
            show(&self.got)
        )
    }
}

/// Compares line by line. The order of keys does not matter.
pub fn compare(expected: &[ResultRow], got: &[ResultRow]) -> Vec<Difference> {
    (0..expected.len().max(got.len()))
        .filter(|&index| expected.get(index) != got.get(index))
        .map(|index| Difference {
            expected: expected.get(index).cloned(),
            got: got.get(index).cloned(),
        })
        .collect()
}
