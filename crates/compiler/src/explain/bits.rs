//! What the bits of each secret input cost, so that an author can see what a narrower type saves.

use super::{name_of, prose::whole};
use crate::{Compiled, Mechanism};
use bulkhead_language::{ir::Op, scalar::Scalar};
use serde::Serialize;
use std::collections::BTreeMap;

/// The numbers of one name and type that a bid sends in shares. An array has several.
#[derive(Debug, Clone, Serialize)]
pub struct SecretField {
    #[serde(skip)]
    pub input: usize,
    #[serde(rename = "input")]
    pub input_name: String,
    pub name: String,
    /// Their places among all that the sender sends.
    #[serde(skip)]
    pub columns: Vec<usize>,
    /// Of each number.
    #[serde(skip)]
    pub bits: u32,
}

/// What narrowing some fields saves in a round, if the others stay as they are.
#[derive(Debug, Clone, Serialize)]
pub struct FieldCost {
    /// One, or all that have this width. Two that are compared may save only if both are narrowed.
    pub fields: Vec<SecretField>,
    pub bits: u32,
    /// The mean over the bits that a trial leaves out: the narrowest, unless that spends its gates on
    /// fewer exchanges. `None` if none was tried.
    pub each_bit: Option<BitCost>,
    /// The widths that were tried, the widest first.
    pub narrower: Vec<Saving>,
}

#[derive(Debug, Clone, Copy, Serialize)]
pub struct BitCost {
    pub and_gates: i64,
    pub opened_bits: i64,
}

/// What a round saves if a field has only so many `bits`. A count is negative where the engine would
/// spend more of it to save on another.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Saving {
    pub bits: u32,
    pub and_gates: i64,
    pub opened_bits: i64,
    pub depth: i64,
}

impl SecretField {
    /// In the order of the program. Flags and parties are left out, since no type is narrower.
    fn all_of(compiled: &Compiled) -> Vec<Self> {
        let program = &compiled.program;
        let mut fields: Vec<Self> = Vec::new();
        for statement in program.stages.iter().flatten() {
            let Op::Input { input, .. } = statement.op else {
                continue;
            };
            for (place, &column) in statement.results[2..].iter().enumerate() {
                let scalar = program[column].ty.scalar;
                let bits = scalar.bits();
                let is_shared = compiled.mechanism(column) == Mechanism::Shared;
                if !is_shared || scalar == Scalar::Party || bits == 1 {
                    continue;
                }
                let name = whole(&name_of(program, column)).to_owned();
                let has_name = program[column].name.is_some();
                let namesake = fields
                    .iter_mut()
                    .find(|it| has_name && it.input == input && it.bits == bits && it.name == name);
                match namesake {
                    Some(field) => field.columns.push(place),
                    None => fields.push(Self {
                        input,
                        input_name: compiled.interface().inputs[input].name.clone(),
                        name,
                        columns: vec![place],
                        bits,
                    }),
                }
            }
        }
        fields
    }
}

impl FieldCost {
    pub(super) const HEADING: &str = "What each secret bit costs in that round";

    /// For each field, and then for each width that several have. None has been tried yet.
    pub fn untried(compiled: &Compiled) -> Vec<Self> {
        let mut sets = Vec::new();
        let mut by_width = BTreeMap::<_, Vec<_>>::new();
        for field in SecretField::all_of(compiled) {
            by_width.entry(field.bits).or_default().push(field.clone());
            sets.push(vec![field]);
        }
        sets.extend(by_width.into_values().filter(|fields| fields.len() > 1));
        let untried = |fields: Vec<SecretField>| Self {
            bits: fields[0].bits,
            fields,
            each_bit: None,
            narrower: Vec::new(),
        };
        sets.into_iter().map(untried).collect()
    }

    /// Adds a trial that is narrower than all before it.
    pub fn add(&mut self, saving: Saving) {
        let dropped = i64::from(self.bits - saving.bits);
        let saves_more =
            |wider: &Saving| wider.and_gates > saving.and_gates && wider.depth < saving.depth;
        if !self.narrower.iter().any(saves_more) {
            self.each_bit = Some(BitCost {
                and_gates: saving.and_gates / dropped,
                opened_bits: saving.opened_bits / dropped,
            });
        }
        self.narrower.push(saving);
    }

    /// Backticks mark code.
    pub(super) fn sentence(&self) -> String {
        let bits = self.bits;
        let field = match &self.fields[..] {
            [one] => format!("`{}` in `{}`, {bits} bits", one.name, one.input_name),
            all => format!("The {} fields of {bits} bits together", all.len()),
        };
        let Some(each_bit) = self.each_bit else {
            return format!("{field}: not tried, since that would take too long.");
        };
        let mut sentence = format!(
            "{field}: about {} AND gates and {} opened bits for each bit.",
            each_bit.and_gates, each_bit.opened_bits
        );
        let mut most_saved = 0;
        for &Saving { bits, depth, .. } in &self.narrower {
            if depth > most_saved {
                let plural = if depth == 1 { "" } else { "s" };
                sentence += &format!(" A width of {bits} would save {depth} exchange{plural}.");
                most_saved = depth;
            }
        }
        sentence
    }
}
