//! A store in memory, for tests.

use crate::{ColdStore, Failure, Objects, Retention};
use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

#[derive(Debug, Default)]
pub struct Memory {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    pub conduct: Mutex<Conduct>,
    /// The names of objects whose reads fail until they are written again.
    pub bad_sectors: Mutex<BTreeSet<String>>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Conduct {
    #[default]
    Works,
    Unreachable,
    /// It says that it has written, and has not.
    DropsWrites,
    /// It takes writes and knows which objects it has, but can read only those with this in their names.
    FailsReadsBut(&'static str),
}

impl Memory {
    /// Everything goes to the store as early as it may, and is checked as seldom as it may be.
    pub fn retention(self: &Arc<Self>) -> Retention {
        Retention {
            store: ColdStore::new(self.clone()),
            keep_rounds: 0,
            scrub_time: Duration::MAX,
        }
    }

    /// Removes the objects that have this in their names, of which there must be some.
    pub fn remove(&self, part: &str) {
        let mut objects = self.objects.lock();
        let removed = objects.extract_if(.., |name, _| name.contains(part));
        assert!(removed.count() > 0, "the store has no {part}");
    }
}

impl Objects for Memory {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<(), Failure>> {
        Box::pin(ready(match *self.conduct.lock() {
            Conduct::Works | Conduct::FailsReadsBut(_) => {
                self.bad_sectors.lock().remove(name);
                self.objects.lock().insert(name.into(), bytes);
                Ok(())
            }
            Conduct::Unreachable => Err(Failure::Unreachable("it is cut off".into())),
            Conduct::DropsWrites => Ok(()),
        }))
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Bytes, Failure>> {
        let object = self.objects.lock().get(name).cloned();
        let error = Failure::Unreachable("input/output error".into());
        Box::pin(ready(match (*self.conduct.lock(), object) {
            (Conduct::Unreachable, _) => Err(Failure::Unreachable("it is cut off".into())),
            (_, None) => Err(Failure::Lost),
            (Conduct::FailsReadsBut(spared), _) if !name.contains(spared) => Err(error),
            _ if self.bad_sectors.lock().contains(name) => Err(error),
            (_, Some(bytes)) => Ok(bytes),
        }))
    }
}
