//! A compiled program. These types only give names to its bytes: today's are then read by those names.

use anyhow::{Context, Result, ensure};
use bulkhead_primitives::{Committee, Digest, codec};
use serde::{Deserialize, Serialize};

macro_rules! frozen {
    ($($item:item)*) => { $(#[derive(Serialize, Deserialize)] $item)* };
}

frozen! {
    struct Compiled {
        version: u32, options: Options, program: Program, mechanisms: Vec<Mechanism>,
        state: Vec<Mechanism>, carried: Vec<Vec<Var>>, senders: Vec<Block>, recipients: Vec<Block>,
    }
    struct Options { naive: bool, network: Network }
    struct Network { round_trip_micros: u32, megabits_per_second: u32 }
    #[serde(rename_all = "lowercase")]
    enum Mechanism { Local, Replicated, Commitment, Shared, Signed }
    struct Program {
        interface: Interface, state: Vec<State>, stages: Vec<Vec<Statement>>,
        variables: Vec<Variable>, sites: Vec<Site>,
    }

    struct Interface {
        name: String, committee: Committee, roles: Vec<Role>, parameters: Vec<Field>,
        state_key: Option<Vec<usize>>, stages: Vec<String>, inputs: Vec<Input>, outputs: Vec<Output>,
        equivocation_aborts: Vec<SenderRole>,
    }
    struct Role { name: String, family: bool }
    struct Field { name: String, shape: Shape }
    struct Input { name: String, stage: u8, senders: Vec<SenderRole>, slots: u16, shape: Shape }
    enum SenderRole { Role(u8), Parameter(usize) }
    struct Output { name: String, stage: u8, public: bool, shape: Shape }
    enum Shape {
        Scalar(Scalar), Member(u8), Optional(Box<Shape>), Tuple(Vec<Shape>), Record(Vec<Field>),
        Array(Box<Shape>, usize), List(Box<Shape>), Table(Box<Shape>),
    }
    enum Scalar { Bool, Unsigned(u8), Signed(u8), Party }

    struct Var(u32);
    struct Variable {
        ty: Type, name: Option<String>, site: u32, mentions: Vec<Span>, released_type: Option<String>,
    }
    struct Type { scalar: Scalar, depth: u8 }
    struct Site { span: Span, caller: Option<u32> }
    struct Span { file: File, start: u32, end: u32 }
    enum File { Program, Std }
    struct State { name: String, scalar: Scalar, initial: u64 }
    struct Statement { results: Vec<Var>, op: Op, site: u32 }
    struct Block { parameters: Vec<Var>, statements: Vec<Statement>, yields: Vec<Var> }
    enum Op {
        Constant(u64),
        Not(Var),
        Binary(Binary, Var, Var),
        Cast(Var),
        Equal(Var, Var),
        Less(Vec<(Var, Var)>),
        Select { condition: Var, then: Var, otherwise: Var },
        List(Vec<Var>),
        Range(Var),
        Length(Var),
        Index { list: Var, index: Var },
        Flatten(Var),
        Map { lists: Vec<Var>, body: Block },
        Reduce { lists: Vec<Var>, body: Block },
        Scan { lists: Vec<Var>, body: Block },
        Loop { lists: Vec<Var>, initial: Vec<Var>, body: Block },
        Reach { keys: Var, amounts: Var, wanted: Var },
        Sort { keys: Vec<Var>, lists: Vec<Var> },
        Group { keys: Vec<Var>, lists: Vec<Var> },
        Annotate { value: Var, label: Label },
        Endorse { value: Var, to: Label, when: Option<Var> },
        Declassify { value: Var, to: Label, when: Option<Var> },
        Claim(Var),
        Random,
        Parameter(usize),
        Auction,
        Input { input: usize, label: Label },
        Recall(usize),
        Keep { state: usize, value: Var },
        Output { output: usize, to: Option<Var>, when: Option<Var>, values: Vec<Var>, trust: Option<Clause> },
        Abort { guilty: Var, when: Option<Var> },
    }
    enum Binary {
        Add, Subtract, Multiply, SaturatingAdd, SaturatingSubtract, SaturatingMultiply, Divide,
        Remainder, And, Or, Xor, ShiftLeft, ShiftRight,
    }
    struct Label { read: Option<Clause>, trust: Option<Clause>, span: Span }
    struct Clause { who: Principal, despite: Option<u8>, span: Span }
    enum Principal {
        All, Nobody, Operators(u8), Role(u8), Party { party: Var, when: Option<Var> },
        Either(Vec<Principal>), Together(Vec<Principal>),
    }
}

/// Today's form of the program that the old log names by this hash.
pub fn convert(encoded: &[u8], hash: Digest) -> Result<bulkhead_compiler::Compiled> {
    // Anybody may have made the file. So it is not even decoded, which takes a stack as deep as it
    // is nested, unless it has the very bytes that the operators approved.
    ensure!(
        Digest::of("bulkhead program", &Verbatim(encoded)) == hash,
        "it is not the program that the old log names"
    );
    let mut named = serde_json::to_value(codec::decode::<Compiled>(encoded)?)?;
    let inputs = named["program"]["interface"]["inputs"].as_array_mut();
    for input in inputs.into_iter().flatten() {
        input["flags"] = 0.into();
    }
    let outputs = named["program"]["interface"]["outputs"].as_array_mut();
    for output in outputs.into_iter().flatten() {
        let is_public = output["public"] == true;
        output["to"] = if is_public { "All" } else { "Parties" }.into();
    }
    serde_json::from_value(named).context("this release cannot run it")
}

/// Bytes that encode as themselves.
struct Verbatim<'a>(&'a [u8]);

impl Serialize for Verbatim<'_> {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeTuple;
        let mut tuple = to.serialize_tuple(self.0.len())?;
        for byte in self.0 {
            tuple.serialize_element(byte)?;
        }
        tuple.end()
    }
}
