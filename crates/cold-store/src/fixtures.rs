//! A store in memory, for tests.

use crate::{ColdStore, Failure, Objects, Retention};
use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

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
