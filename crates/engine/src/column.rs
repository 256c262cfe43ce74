//! One scalar in each of many lanes.

mod early;

pub use early::Early;

use crate::{Error, lineage::Lineage};
use bulkhead_circuit::{Circuit, Number, Route, Wire};
use bulkhead_language::scalar::Scalar;
use std::{
    borrow::Cow,
    sync::{Arc, OnceLock},
};

/// Cheap to clone. It takes the cheapest form that its contents allow, whatever mechanism it was
/// given.
#[derive(Clone)]
pub struct Column {
    pub scalar: Scalar,
    pub lanes: usize,
    cells: Cells,
    early: Option<Arc<Early>>,
    origin: Option<Arc<Origin>>,
}

/// How a column came about. It is noted only where a merge will ask.
pub enum Origin {
    Traced(Lineage),
    /// It is `value` where `flag` holds, and zero elsewhere.
    Blanked {
        flag: Column,
        value: Column,
    },
}

#[derive(Clone)]
enum Cells {
    Uniform(u64),
    Clear(Arc<Plaintext>),
    /// Some may be shared.
    Wires(Arc<[Wire]>),
}

struct Plaintext {
    words: Vec<u64>,
    /// Made when the column first meets a shared one.
    wires: OnceLock<Number>,
}

impl Column {
    pub fn uniform(scalar: Scalar, lanes: usize, word: u64) -> Self {
        Self {
            scalar,
            lanes,
            early: None,
            cells: Cells::Uniform(word),
            origin: None,
        }
    }

    pub fn plaintext(scalar: Scalar, words: Vec<u64>) -> Self {
        let lanes = words.len();
        let first = words.first().copied().unwrap_or(0);
        if words.iter().all(|&word| word == first) {
            return Self::uniform(scalar, lanes, first);
        }
        Self {
            scalar,
            lanes,
            early: None,
            cells: Cells::Clear(Arc::new(Plaintext {
                words,
                wires: OnceLock::new(),
            })),
            origin: None,
        }
    }

    pub fn from_wires(scalar: Scalar, lanes: usize, wires: Number) -> Self {
        debug_assert_eq!(wires.len(), scalar.bits() as usize);
        let word = wires.iter().rev().try_fold(0, |word, wire| {
            Some(word << 1 | u64::from(wire.as_constant()?))
        });
        let cells = match word {
            Some(word) => Cells::Uniform(word),
            None => Cells::Wires(wires.into()),
        };
        Self {
            scalar,
            lanes,
            early: None,
            cells,
            origin: None,
        }
    }

    pub fn origin(&self) -> Option<&Origin> {
        self.origin.as_deref()
    }

    pub fn set_origin(&mut self, origin: Origin) {
        self.origin = Some(Arc::new(origin));
    }

    pub fn lineage(&self) -> Option<Lineage> {
        match (self.as_uniform(), self.origin()) {
            (Some(word), _) => Some(Lineage::constant(self.scalar, word)),
            (None, Some(Origin::Traced(lineage))) => Some(lineage.clone()),
            (None, _) => None,
        }
    }

    pub fn as_uniform(&self) -> Option<u64> {
        if let Cells::Uniform(word) = self.cells {
            Some(word)
        } else {
            None
        }
    }

    pub fn is_shared(&self) -> bool {
        matches!(&self.cells, Cells::Wires(wires) if wires.iter().any(Wire::is_shared))
    }

    /// Whether the two are copies of one column of wires.
    pub fn has_wires_of(&self, other: &Self) -> bool {
        match (&self.cells, &other.cells) {
            (Cells::Wires(own), Cells::Wires(others)) => Arc::ptr_eq(own, others),
            _ => false,
        }
    }

    /// How many of its bits are not known to be the same in every lane.
    pub fn varying_bits(&self) -> u64 {
        match &self.cells {
            Cells::Uniform(_) => 0,
            Cells::Clear(clear) => {
                let mut varying = 0;
                for word in &clear.words {
                    varying |= word ^ clear.words[0];
                }
                varying.count_ones().into()
            }
            Cells::Wires(wires) => wires
                .iter()
                .filter(|wire| wire.as_constant().is_none())
                .count() as u64,
        }
    }

    /// The word in each lane. It is an error to ask this of a secret.
    pub fn words(&self) -> Result<Cow<'_, [u64]>, Error> {
        match &self.cells {
            Cells::Uniform(word) => Ok(vec![*word; self.lanes].into()),
            Cells::Clear(clear) => Ok((&clear.words).into()),
            Cells::Wires(_) if self.is_shared() => {
                Err(Error::Invalid("a secret is used in the clear"))
            }
            Cells::Wires(wires) => Ok(bulkhead_circuit::public_values(wires, self.lanes).into()),
        }
    }

    /// The three planes of the share in each lane, once the column's gates have run.
    pub fn shares(&self) -> [Vec<u64>; 3] {
        let public = |words: Vec<u64>| [words, vec![0; self.lanes], vec![0; self.lanes]];
        match &self.cells {
            Cells::Uniform(word) => public(vec![*word; self.lanes]),
            Cells::Clear(clear) => public(clear.words.clone()),
            Cells::Wires(wires) => bulkhead_circuit::share_values(wires, self.lanes),
        }
    }

    pub fn wires(&self, circuit: &mut Circuit) -> Number {
        let width = self.scalar.bits() as usize;
        match &self.cells {
            Cells::Uniform(word) => bulkhead_circuit::constant(*word, width),
            Cells::Clear(clear) => clear
                .wires
                .get_or_init(|| circuit.public_number(&clear.words, width))
                .clone(),
            Cells::Wires(wires) => wires.to_vec(),
        }
    }

    /// Wires whose unsigned order is this type's order.
    pub fn ranks(&self, circuit: &mut Circuit) -> Number {
        let mut wires = self.wires(circuit);
        if self.scalar.is_signed()
            && let Some(sign) = wires.last_mut()
        {
            *sign = !&*sign;
        }
        wires
    }

    /// In shares, even if everyone knows it. A constant stays as it is.
    pub fn concealed(&self, circuit: &mut Circuit) -> Self {
        match self.cells {
            Cells::Clear(_) => self.rewire(circuit, self.lanes, |circuit, wire| {
                circuit.conceal(wire, self.lanes)
            }),
            _ => self.clone(),
        }
    }

    pub fn take(&self, circuit: &mut Circuit, route: &Route) -> Self {
        let mut taken = self.take_cells(circuit, route);
        if let Some(early) = &self.early {
            taken.set_early(early.take(circuit, route));
        }
        taken
    }

    /// The layer after which it can be known.
    pub fn ready(&self, circuit: &Circuit) -> u32 {
        match &self.cells {
            Cells::Wires(wires) => circuit.all_ready(wires),
            _ => circuit.all_ready(&[]),
        }
    }

    fn take_cells(&self, circuit: &mut Circuit, route: &Route) -> Self {
        let mut taken = match &self.cells {
            Cells::Uniform(word) => return Self::uniform(self.scalar, route.lanes(), *word),
            _ if route.is_identity() => return self.clone(),
            Cells::Clear(clear) => Self::plaintext(self.scalar, route.apply(&clear.words)),
            Cells::Wires(_) => self.rewire(circuit, route.lanes(), |circuit, wire| {
                circuit.take(wire, route)
            }),
        };
        if let Some(Origin::Traced(lineage)) = self.origin() {
            taken.set_origin(Origin::Traced(lineage.take(route)));
        }
        taken
    }

    /// Runs a strictly rising route backwards. The lanes that it skips are zero.
    pub fn place(&self, circuit: &mut Circuit, route: &Route) -> Self {
        let zeros = |lanes| Self::uniform(self.scalar, lanes, 0);
        zeros(route.sources()).replace(circuit, route, &zeros(self.lanes), self)
    }

    /// Puts `new` in the lanes of a strictly rising route, from which `old` was taken.
    pub fn replace(&self, circuit: &mut Circuit, route: &Route, old: &Self, new: &Self) -> Self {
        if route.lanes() == self.lanes {
            return new.clone();
        }
        if self.as_uniform().is_some() && self.as_uniform() == new.as_uniform() {
            return self.clone();
        }
        if !self.is_shared()
            && !new.is_shared()
            && let Ok(mut words) = self.words()
            && let Ok(new) = new.words()
        {
            let cells = words.to_mut();
            for (&lane, &word) in route.indices().iter().zip(&*new) {
                cells[lane as usize] = word;
            }
            return Self::plaintext(self.scalar, words.into_owned());
        }
        let [whole, old, new] = [self, old, new].map(|column| column.wires(circuit));
        let changes = circuit.bitwise(&old, &new, Circuit::xor);
        let wires = circuit.bitwise(&whole, &changes, |circuit, wire, change| {
            let change = circuit.place(change, route);
            circuit.xor(wire, &change)
        });
        Self::from_wires(self.scalar, self.lanes, wires)
    }

    pub fn concatenate(circuit: &mut Circuit, scalar: Scalar, parts: &[&Self]) -> Self {
        if !parts.iter().any(|part| part.is_shared()) {
            let words: Vec<_> = parts.iter().flat_map(|part| part.words()).collect();
            return Self::plaintext(scalar, words.concat());
        }
        let numbers: Vec<_> = parts
            .iter()
            .map(|part| (part.wires(circuit), part.lanes))
            .collect();
        let mut wires = Number::new();
        for bit in 0..scalar.bits() as usize {
            let pieces: Vec<_> = numbers
                .iter()
                .map(|(number, lanes)| (number[bit].clone(), *lanes))
                .collect();
            wires.push(circuit.concatenate(&pieces));
        }
        let lanes = parts.iter().map(|part| part.lanes).sum();
        Self::from_wires(scalar, lanes, wires)
    }

    fn rewire(
        &self,
        circuit: &mut Circuit,
        lanes: usize,
        gate: impl Fn(&mut Circuit, &Wire) -> Wire,
    ) -> Self {
        let wires = self
            .wires(circuit)
            .iter()
            .map(|wire| gate(circuit, wire))
            .collect();
        Self::from_wires(self.scalar, lanes, wires)
    }
}
