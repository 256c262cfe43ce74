//! What an auction leaves to the next window: persistent state, the variables of later stages, and
//! its abort.
//!
//! A carry is public. It has two strings: one in plaintext, for plaintext values and the lengths of
//! all lists, and one for shared values, under a pad that nobody holds. Which value goes where
//! follows from its mechanism alone, because the next window may batch its auctions differently.
//! Both strings start with the state, which has a fixed length, so state that a stage does not
//! change is passed on without being looked at.
//!
//! A carry says whose state it holds and which pad it is under, so the next window can give it to
//! an auction of any number, in any shard.
//!
//! What belongs to a group is carried once, by its first auction, even if that has aborted. If the
//! state is the group's, the others' carries have none, and are empty when the round ends.

use super::lanes::{Lanes, Place};
use crate::{
    Auction, Engine, Error,
    bytes::{self, Finished, Piece, width},
    column::Column,
    data::Data,
    machine::{Effects, carried_into},
    segments::Segments,
};
use bulkhead_circuit::{Circuit, Route};
use bulkhead_compiler::Compiled;
use bulkhead_language::{interface::StateKey, ir::Type, scalar::Scalar};
use bulkhead_mpc_core::{MpcBackend, Rows, WhichCarry};
use bulkhead_primitives::{Party, codec};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

const BAD_CARRY: Error = Error::Malformed("carry");

/// A carry. `T` holds the shared values.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct MaskedCarry<T> {
    /// Comes first, so that [`key_of`] need not decode the rest. Empty in a program without state.
    key: StateKey,
    pub guilty: Option<Party>,
    clear: Vec<u8>,
    /// Which of its window's pads is on the secret.
    pad_number: u64,
    secret: T,
}

/// A carry whose pad has been taken off, in shares.
pub type UnmaskedCarry = MaskedCarry<Rows>;

/// The key whose state a carry holds.
pub fn key_of(carry: &[u8]) -> Result<StateKey, Error> {
    let (key, _) = codec::decode_start(carry).map_err(|_| BAD_CARRY)?;
    Ok(key)
}

/// The key of each auction's carry. Where the first of a group holds the state, the others add
/// their numbers to its key.
pub fn keys(compiled: &Compiled, auctions: &[Auction]) -> Vec<StateKey> {
    if compiled.program.state.is_empty() {
        return vec![StateKey::new(); auctions.len()];
    }
    let interface = compiled.interface();
    let mut held = BTreeSet::new();
    let mut keys = Vec::with_capacity(auctions.len());
    for auction in auctions {
        let mut key = interface.state_key_of(&auction.parameters);
        if interface.groups_own_state() && !held.insert(key.clone()) {
            key.push(auction.number.into());
        }
        keys.push(key);
    }
    keys
}

/// Whether the carry with this one of [`keys`] has state in it.
pub fn holds_state(compiled: &Compiled, key: &StateKey) -> bool {
    let words = compiled.interface().state_key.as_ref();
    words.is_some_and(|words| words.len() == key.len())
}

/// The type of each scalar of state, and whether it is clear.
fn state(compiled: &Compiled) -> impl Iterator<Item = (Type, bool)> {
    let declared = compiled.program.state.iter().zip(&compiled.state);
    declared.map(|(state, mechanism)| {
        (
            Type {
                scalar: state.scalar,
                depth: 0,
            },
            mechanism.is_plaintext(),
        )
    })
}

/// The same, for the variables that a stage inherits.
fn variables(compiled: &Compiled, stage: usize) -> impl Iterator<Item = (Type, bool)> {
    carried_into(compiled, stage).iter().map(|&var| {
        (
            compiled.program[var].ty,
            compiled.mechanism(var).is_plaintext(),
        )
    })
}

/// The indices of those variables as a carry has them, each with whether it belongs to a group. The
/// group's come first, since they are read even if the auction that carries them no longer runs.
fn order(compiled: &Compiled, stage: usize) -> Vec<(usize, bool)> {
    let of_group = compiled.program.group_variables();
    let carried = carried_into(compiled, stage).iter();
    let mut order: Vec<_> = carried
        .map(|var| of_group[var.index()])
        .enumerate()
        .collect();
    order.sort_by_key(|&(_, of_group)| !of_group);
    order
}

/// How much of each of a carry's two strings is state.
#[derive(Default)]
struct StateBytes {
    plaintext: usize,
    secret: usize,
}

fn state_bytes(compiled: &Compiled) -> StateBytes {
    let mut bytes = StateBytes::default();
    for (ty, is_plaintext) in state(compiled) {
        if is_plaintext {
            bytes.plaintext += width(ty.scalar);
        } else {
            bytes.secret += width(ty.scalar);
        }
    }
    bytes
}

impl UnmaskedCarry {
    /// Its `guilty` is whoever keeps this stage from starting.
    pub fn receive(
        engine: &Engine,
        stage: usize,
        auction: &Auction,
        key: StateKey,
        mpc: &mut impl MpcBackend,
    ) -> Result<Self, Error> {
        let compiled = &*engine.compiled;
        let mut inheritance = if auction.carry.is_empty() {
            Self::initial(compiled, stage, key.clone())
        } else {
            Self::unmask(engine, &auction.carry, mpc)?
        };
        // The labels promise a key's parties that its state stays theirs, whatever our caller has
        // mixed up.
        if inheritance.key != key {
            return Err(BAD_CARRY);
        }
        let blamed = compiled
            .interface()
            .blame(auction.equivocators.iter().copied(), &auction.parameters);
        inheritance.guilty = inheritance.guilty.or(blamed);
        Ok(inheritance)
    }

    /// Takes the previous window's pad off a carry.
    pub fn unmask(engine: &Engine, carry: &[u8], mpc: &mut impl MpcBackend) -> Result<Self, Error> {
        let Some(former) = &engine.former_state else {
            return Self::unmask_as(&engine.compiled, carry, mpc);
        };
        let mut carry = Self::unmask_as(&former.compiled, carry, mpc)?;
        if !holds_state(&former.compiled, &carry.key) {
            return Err(BAD_CARRY);
        }
        (carry.clear, carry.secret) =
            former.rearrange(&engine.compiled, &carry.clear, &carry.secret);
        Ok(carry)
    }

    /// `compiled` has written the carry.
    fn unmask_as(
        compiled: &Compiled,
        carry: &[u8],
        mpc: &mut impl MpcBackend,
    ) -> Result<Self, Error> {
        let MaskedCarry {
            key,
            guilty,
            clear,
            pad_number,
            secret,
        } = codec::decode(carry).map_err(|_| BAD_CARRY)?;
        let mut secret = Rows::public(secret);
        let state_bytes = state_bytes(compiled);
        let is_short = clear.len() < state_bytes.plaintext || secret.bytes() < state_bytes.secret;
        if is_short && holds_state(compiled, &key) {
            return Err(BAD_CARRY);
        }
        // Public bytes plus our share of their pad are our share of the secret. Nobody sees it
        // bare.
        if secret.bytes() > 0 {
            mpc.add_carry_pad(WhichCarry::Read, pad_number, secret.tail(secret.bytes()));
        }
        Ok(Self {
            key,
            guilty,
            clear,
            pad_number,
            secret,
        })
    }

    /// The declared state, if it holds any, and zero for any variable.
    fn initial(compiled: &Compiled, stage: usize, key: StateKey) -> Self {
        let left_out = if holds_state(compiled, &key) {
            0
        } else {
            compiled.state.len()
        };
        let mut initial = Self {
            key,
            ..Self::default()
        };
        let words = compiled
            .program
            .state
            .iter()
            .map(|state| state.initial)
            .chain(std::iter::repeat(0));
        let values = state(compiled).chain(variables(compiled, stage)).zip(words);
        for ((ty, clear), word) in values.skip(left_out) {
            match (ty.depth, clear) {
                (0, true) => bytes::put(&mut initial.clear, ty.scalar, word),
                (0, false) => bytes::put_public(&mut initial.secret, ty.scalar, word),
                _ => bytes::put(&mut initial.clear, Scalar::COUNT, 0),
            }
        }
        initial
    }
}

/// The state and the inherited variables, with a lane for each auction that runs or for each of
/// their groups. `heirs` are all of the batch.
pub fn restore(
    compiled: &Compiled,
    stage: usize,
    heirs: &[UnmaskedCarry],
    lanes: &Lanes,
    circuit: &mut Circuit,
) -> Result<(Vec<Column>, Vec<Data>), Error> {
    let mut read = |(ty, clear): (Type, bool), holders: &Route, unread: &mut [Unread]| {
        let mut found = Found {
            ty,
            clear,
            lengths: vec![Vec::new(); ty.depth.into()],
            rows: Rows::default(),
        };
        for &holder in holders.indices() {
            found
                .read(0, &mut unread[holder as usize])
                .ok_or(BAD_CARRY)?;
        }
        Ok::<_, Error>(found.into_data(circuit))
    };
    let nothing = StateBytes::default();
    let mut unread: Vec<_> = heirs.iter().map(|it| Unread::after(&nothing, it)).collect();
    let holders = lanes.holders(compiled.interface().groups_own_state());
    let mut columns = Vec::new();
    for declared in state(compiled) {
        columns.push(read(declared, holders, &mut unread)?.column);
    }

    // The first of a group may not run, and its own state is then still unread.
    let state_bytes = state_bytes(compiled);
    for (unread, heir) in unread.iter_mut().zip(heirs) {
        if holds_state(compiled, &heir.key) {
            *unread = Unread::after(&state_bytes, heir);
        }
    }
    let variables: Vec<_> = variables(compiled, stage).collect();
    let mut carried = BTreeMap::new();
    for (index, of_group) in order(compiled, stage) {
        carried.insert(
            index,
            read(variables[index], lanes.holders(of_group), &mut unread)?,
        );
    }
    Ok((columns, carried.into_values().collect()))
}

struct Unread<'a> {
    clear: &'a [u8],
    secret: [&'a [u8]; 3],
}

impl<'a> Unread<'a> {
    fn after(read: &StateBytes, carry: &'a UnmaskedCarry) -> Self {
        let planes = carry.secret.planes.each_ref();
        Self {
            clear: &carry.clear[read.plaintext..],
            secret: planes.map(|plane| &plane[read.secret..]),
        }
    }
}

/// One variable, as far as it has been read from the carries of a batch.
struct Found {
    ty: Type,
    clear: bool,
    /// For each level of nesting.
    lengths: Vec<Vec<u32>>,
    /// Only plane 0 if it is clear.
    rows: Rows,
}

impl Found {
    fn read(&mut self, level: usize, unread: &mut Unread) -> Option<()> {
        if let Some(lengths) = self.lengths.get_mut(level) {
            let encoded = unread.clear.split_off(..width(Scalar::COUNT))?;
            let length = bytes::get(encoded, Scalar::COUNT);
            lengths.push(length as u32);
            for _ in 0..length {
                self.read(level + 1, unread)?;
            }
            return Some(());
        }
        let sources = if self.clear {
            std::slice::from_mut(&mut unread.clear)
        } else {
            &mut unread.secret
        };
        for (plane, source) in self.rows.planes.iter_mut().zip(sources) {
            plane.extend(source.split_off(..width(self.ty.scalar))?);
        }
        Some(())
    }

    fn into_data(self, circuit: &mut Circuit) -> Data {
        let scalar = self.ty.scalar;
        let planes = self.rows.planes.each_ref().map(Vec::as_slice);
        let cells = planes[0].chunks(width(scalar));
        let column = if self.clear {
            Column::plaintext(scalar, cells.map(|cell| bytes::get(cell, scalar)).collect())
        } else {
            let mut wires = circuit.shared_rows(planes, cells.len(), width(scalar));
            wires.truncate(scalar.bits() as usize);
            Column::from_wires(scalar, cells.len(), wires)
        };
        Data {
            nesting: self
                .lengths
                .into_iter()
                .map(Segments::new)
                .map(Arc::new)
                .collect(),
            column,
        }
    }
}

/// What a stage leaves, in all its lanes. With each value goes whether it is clear.
pub struct NextCarry<'a> {
    compiled: &'a Compiled,
    /// Empty if the stage leaves the state alone.
    state: Vec<(Finished, bool)>,
    state_bytes: StateBytes,
    variables: Vec<(Finished, bool)>,
    /// See [`order`].
    order: Vec<(usize, bool)>,
    ends_round: bool,
}

impl<'a> NextCarry<'a> {
    pub fn new(compiled: &'a Compiled, stage: usize, effects: &Effects) -> Result<Self, Error> {
        let finish = |(data, (_, clear)): (&Data, (Type, bool))| {
            // The mechanism decides, and not what this batch happens to hold in plaintext.
            let finished = if clear {
                Finished::plaintext(data)?
            } else {
                Finished::shared(data)
            };
            Ok((finished, clear))
        };
        let kept: Vec<_> = effects
            .state
            .iter()
            .flatten()
            .cloned()
            .map(Data::from)
            .collect();
        if !kept.is_empty() && kept.len() != effects.state.len() {
            return Err(Error::Invalid("only some of the state is kept"));
        }
        Ok(Self {
            compiled,
            state: kept
                .iter()
                .zip(state(compiled))
                .map(finish)
                .collect::<Result<_, Error>>()?,
            state_bytes: state_bytes(compiled),
            variables: effects
                .carried
                .iter()
                .zip(variables(compiled, stage + 1))
                .map(finish)
                .collect::<Result<_, Error>>()?,
            order: order(compiled, stage + 1),
            ends_round: stage + 1 == compiled.program.stages.len(),
        })
    }

    /// What a window leaves for a key that it does not list.
    pub fn unchanged(compiled: &'a Compiled) -> Self {
        Self {
            compiled,
            state: Vec::new(),
            state_bytes: state_bytes(compiled),
            variables: Vec::new(),
            order: Vec::new(),
            ends_round: true,
        }
    }

    /// Appends one auction's secrets under one of this window's pads, which nothing else may be
    /// under.
    pub fn write(
        &self,
        inheritance: &UnmaskedCarry,
        place: Place,
        guilty: Option<Party>,
        pad_number: u64,
        masked: &mut Rows,
        mpc: &mut impl MpcBackend,
    ) -> MaskedCarry<Range<usize>> {
        let mut clear = Vec::new();
        let start = masked.bytes();
        let holds_state = holds_state(self.compiled, &inheritance.key);
        let state_lane = place.lane(self.compiled.interface().groups_own_state());
        // An auction that aborted leaves its state as it found it.
        if holds_state && (state_lane.is_none() || self.state.is_empty()) {
            clear.extend(&inheritance.clear[..self.state_bytes.plaintext]);
            for (plane, old) in masked.planes.iter_mut().zip(&inheritance.secret.planes) {
                plane.extend(&old[..self.state_bytes.secret]);
            }
        }
        let state = self.state.iter().map(|value| (value, state_lane));
        let variable =
            |&(index, of_group): &(usize, bool)| (&self.variables[index], place.lane(of_group));
        for ((value, is_plaintext), lane) in state.chain(self.order.iter().map(variable)) {
            if let Some(lane) = lane {
                value.visit(0, lane, &mut |piece| match piece {
                    Piece::Length(length) => bytes::put(&mut clear, Scalar::COUNT, length),
                    Piece::Scalar(index) if *is_plaintext => {
                        bytes::put(&mut clear, value.scalar, value.planes[0][index])
                    }
                    Piece::Scalar(index) => value.put_share(index, masked),
                });
            }
        }
        // A carry is published. State that has not changed gets a new pad too, so nobody can tell
        // whether it has.
        let has_secret = masked.bytes() > start;
        if has_secret {
            mpc.add_carry_pad(
                WhichCarry::Write,
                pad_number,
                masked.tail(masked.bytes() - start),
            );
        }
        let has_heir = holds_state || !self.ends_round;
        MaskedCarry {
            key: if has_heir {
                inheritance.key.clone()
            } else {
                StateKey::new()
            },
            guilty: if self.ends_round { None } else { guilty },
            clear,
            pad_number: if has_secret { pad_number } else { 0 },
            secret: start..masked.bytes(),
        }
    }
}

impl MaskedCarry<Range<usize>> {
    /// Nothing at all, if there is nothing to leave.
    pub fn encode(self, opened: &[u8]) -> Vec<u8> {
        let Self {
            key,
            guilty,
            clear,
            pad_number,
            secret,
        } = self;
        let carry = MaskedCarry {
            key,
            guilty,
            clear,
            pad_number,
            secret: opened[secret].to_vec(),
        };
        if carry == MaskedCarry::default() {
            Vec::new()
        } else {
            codec::encode(&carry).into()
        }
    }
}
