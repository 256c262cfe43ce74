//! Persistent state that an earlier version of the rule has left.
//!
//! A variable goes on whole, under its name, or starts from its constant. Its shares only move to
//! their new place, so this takes no gate and opens nothing.

use crate::{
    Engine, Error,
    bytes::{self, width},
};
use bulkhead_compiler::Compiled;
use bulkhead_language::ir::State;
use bulkhead_mpc_core::Rows;
use std::sync::Arc;

pub struct FormerState {
    pub compiled: Arc<Compiled>,
    /// For each scalar of the new version's state. `None` if it starts afresh.
    sources: Vec<Option<Place>>,
}

/// Where a scalar of state lies in a carry.
#[derive(Clone, Copy)]
enum Place {
    Clear(usize),
    Secret(usize),
}

fn places(compiled: &Compiled) -> Vec<(&State, Place)> {
    let mut places = Vec::new();
    let mut clear_bytes = 0;
    let mut secret_bytes = 0;
    for (state, mechanism) in compiled.program.state.iter().zip(&compiled.state) {
        if mechanism.is_plaintext() {
            places.push((state, Place::Clear(clear_bytes)));
            clear_bytes += width(state.scalar);
        } else {
            places.push((state, Place::Secret(secret_bytes)));
            secret_bytes += width(state.scalar);
        }
    }
    places
}

fn places_of<'a>(compiled: &'a Compiled, variable: &str) -> Vec<(&'a State, Place)> {
    let mut places = places(compiled);
    places.retain(|(state, _)| state.variable() == variable);
    places
}

impl Engine {
    /// Whether both programs have this variable of state, with the same scalars, and ours keeps secret
    /// all that the former did.
    pub fn can_inherit(&self, former: &Self, variable: &str) -> bool {
        let old = places_of(&former.compiled, variable);
        let new = places_of(&self.compiled, variable);
        let agree = |((old, from), (new, to)): (&(&State, Place), &(&State, Place))| {
            // A carry is published, so that would show the value to everybody.
            let is_exposed = matches!((from, to), (Place::Secret(_), Place::Clear(_)));
            old.name == new.name && old.scalar == new.scalar && !is_exposed
        };
        !old.is_empty() && old.len() == new.len() && old.iter().zip(&new).all(agree)
    }

    /// Whether any part of a variable of persistent state is kept from the public record.
    pub fn has_secret_state_in(&self, variable: &str) -> bool {
        let mut places = places_of(&self.compiled, variable).into_iter();
        places.any(|(_, place)| matches!(place, Place::Secret(_)))
    }

    /// For a version's first window, whose carries `former` has written at the end of a round. These
    /// variables go on, and the others start from their constants.
    pub fn inheriting(&self, former: &Self, variables: &[String]) -> Result<Self, Error> {
        let mut sources = vec![None; self.compiled.state.len()];
        for variable in variables {
            if !self.can_inherit(former, variable) {
                return Err(Error::Malformed("former version's state"));
            }
            let ours = sources.iter_mut().zip(&self.compiled.program.state);
            let ours = ours.filter(|(_, state)| state.variable() == variable);
            for ((source, _), (_, place)) in ours.zip(places_of(&former.compiled, variable)) {
                *source = Some(place);
            }
        }
        let former_state = FormerState {
            compiled: former.compiled.clone(),
            sources,
        };
        Ok(Self {
            former_state: Some(Arc::new(former_state)),
            ..self.clone()
        })
    }
}

impl FormerState {
    /// The two strings of a carry as `compiled` has them, from those of the former version.
    pub fn rearrange(&self, compiled: &Compiled, clear: &[u8], secret: &Rows) -> (Vec<u8>, Rows) {
        let mut new_clear = Vec::new();
        let mut new_secret = Rows::default();
        for ((state, place), source) in places(compiled).into_iter().zip(&self.sources) {
            let length = width(state.scalar);
            let word = match *source {
                None => state.initial,
                Some(Place::Clear(start)) => bytes::get(&clear[start..][..length], state.scalar),
                Some(Place::Secret(start)) => {
                    for (new, old) in new_secret.planes.iter_mut().zip(&secret.planes) {
                        new.extend(&old[start..][..length]);
                    }
                    continue;
                }
            };
            match place {
                Place::Clear(_) => bytes::put(&mut new_clear, state.scalar, word),
                Place::Secret(_) => bytes::put_public(&mut new_secret, state.scalar, word),
            }
        }
        (new_clear, new_secret)
    }
}
