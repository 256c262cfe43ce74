//! A store in memory, for tests.

use crate::{Failure, Objects};
use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub struct Memory {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    pub conduct: Mutex<Conduct>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Conduct {
    #[default]
    Works,
    Unreachable,
    /// It says that it has written, and has not.
    DropsWrites,
}

impl Objects for Memory {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<(), Failure>> {
        Box::pin(ready(match *self.conduct.lock() {
            Conduct::Works => {
                self.objects.lock().insert(name.into(), bytes);
                Ok(())
            }
            Conduct::Unreachable => Err(Failure::Unreachable("it is cut off".into())),
            Conduct::DropsWrites => Ok(()),
        }))
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Bytes, Failure>> {
        Box::pin(ready(match *self.conduct.lock() {
            Conduct::Unreachable => Err(Failure::Unreachable("it is cut off".into())),
            _ => self.objects.lock().get(name).cloned().ok_or(Failure::Lost),
        }))
    }
}
