//! Runs a program on bids that are written as JSON.

use crate::well_formed;
use bulkhead_language::{
    Diagnostic, Source,
    interpreter::{Auction, Bid, Verdict},
    ir::Program,
    lower,
};
use serde_json::{Value as Json, json};
use std::path::{Path, PathBuf};

pub fn rendered(text: &str, errors: &[Diagnostic]) -> String {
    Diagnostic::render_all(
        errors,
        Source {
            path: "rule.bh",
            text,
        },
        false,
    )
}

pub fn lowered(text: &str) -> Program {
    let program = lower(text).unwrap_or_else(|errors| panic!("{}", rendered(text, &errors)));
    well_formed::check(&program);
    program
}

/// The warnings for a program, which must have no errors.
pub fn warnings_of(text: &str) -> Vec<Diagnostic> {
    lowered(text);
    bulkhead_language::warnings(text)
}

/// A program with these parameters and this body, and the roles `Alice` and `Carrier`.
pub fn with_body(parameters: &str, body: &str) -> String {
    format!(
        "committee 4 tolerating 1; party Alice; family Carrier;\nprogram test({parameters}) {{\n{body}\n}}\n"
    )
}

pub fn examples_folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples")
}

/// One key of persistent state, round after round.
pub struct Game {
    pub program: Program,
    pub parameters: Json,
    state: Option<Vec<u64>>,
    luck: u64,
}

impl Game {
    pub fn new(text: &str) -> Self {
        Self {
            program: lowered(text),
            parameters: json!({}),
            state: None,
            luck: 0,
        }
    }

    pub fn example(name: &str) -> Self {
        Self::new(
            &std::fs::read_to_string(examples_folder().join(name)).expect("the example is there"),
        )
    }

    /// Plays all stages on `[[input, party, bid], ..]`, where a party's bids take slots in their
    /// order. Gives the outputs as `{"all": {..}, "alice-0": {..}}`, or `{"abort": party}`.
    pub fn round(&mut self, bids: Json) -> Json {
        let interface = &self.program.interface;
        let parameters = interface
            .from_json(&interface.parameter_shape(), &self.parameters)
            .expect("parameters");
        let mut given: Vec<(usize, _, Vec<u64>)> = Vec::new();
        for bid in bids.as_array().expect("a list of bids") {
            let input = interface
                .inputs
                .iter()
                .position(|input| bid[0] == input.name)
                .expect("an input");
            let party = bid[1]
                .as_str()
                .and_then(|name| interface.party_named(name))
                .expect("a party");
            given.push((
                input,
                party,
                interface
                    .from_json(&interface.inputs[input].shape, &bid[2])
                    .expect("a bid"),
            ));
        }
        let bids: Vec<_> = (0..given.len())
            .map(|place| {
                let (input, party, ref words) = given[place];
                let slot = given[..place]
                    .iter()
                    .filter(|other| (other.0, other.1) == (input, party))
                    .count();
                Bid {
                    input,
                    party,
                    slot: slot as u8,
                    words,
                }
            })
            .collect();

        let (mut auction, mut outputs) = (
            Auction::new(&self.program, 0, &parameters, self.state.take()),
            json!({}),
        );
        let mut random = || {
            self.luck = self
                .luck
                .wrapping_mul(6364136223846793005)
                .wrapping_add(1442695040888963407);
            self.luck.rotate_left(32)
        };
        for _ in &interface.stages {
            match auction
                .stage(&bids, &[], &mut random)
                .expect("its lists are short")
            {
                Verdict::Abort { guilty } => {
                    outputs = json!({ "abort": interface.party_name(guilty) })
                }
                Verdict::Result { public, private } => {
                    let private = private
                        .into_iter()
                        .map(|(party, own)| (interface.party_name(party), own));
                    for (reader, values) in [("all".into(), public)].into_iter().chain(private) {
                        values
                            .into_iter()
                            .for_each(|(name, value)| outputs[&reader][name] = value);
                    }
                }
            }
        }
        self.state = Some(auction.into_state());
        outputs
    }
}

/// Bids for one input from one party.
pub fn bids_of<T: serde::Serialize>(input: &str, party: &str, bids: &[T]) -> Vec<Json> {
    bids.iter().map(|bid| json!([input, party, bid])).collect()
}
