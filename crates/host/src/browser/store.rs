//! The page's storage.

use super::platform::{bytes_of, outcome};
use js_sys::{Array, Promise};
use std::io;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    /// Whole files by their paths, which the page supplies and no other tab has. Calls take effect in the
    /// order in which they are made, and a change is durable once its call has ended.
    #[derive(Clone)]
    pub type Store;
    #[wasm_bindgen(method)]
    fn paths(this: &Store, prefix: &str) -> Promise;
    #[wasm_bindgen(method)]
    fn get(this: &Store, path: &str) -> Promise;
    #[wasm_bindgen(method)]
    fn put(this: &Store, path: &str, bytes: &[u8]) -> Promise;
    #[wasm_bindgen(method)]
    fn delete(this: &Store, first: &str, last: &str) -> Promise;
}

impl Store {
    /// The paths that start so, in order.
    pub async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let paths: Array = outcome(self.paths(prefix)).await?.unchecked_into();
        Ok(paths.iter().filter_map(|it| it.as_string()).collect())
    }

    pub async fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let stored = outcome(self.get(path)).await?;
        Ok((!stored.is_undefined()).then(|| bytes_of(stored)))
    }

    /// Takes the bytes at once.
    pub fn write(&self, path: &str, bytes: &[u8]) -> impl Future<Output = io::Result<()>> + use<> {
        let storing = outcome(self.put(path, bytes));
        async { storing.await.map(drop) }
    }

    /// Removes these two paths and all between them, or none.
    pub async fn remove(&self, first: &str, last: &str) -> io::Result<()> {
        outcome(self.delete(first, last)).await.map(drop)
    }
}
