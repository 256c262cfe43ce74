//! Folders and buckets, by Apache's `object_store`. Their calls need a Tokio runtime.

mod bucket;
mod folder;
#[cfg(test)]
mod tests;

pub use bucket::{Credentials, bucket};
pub use folder::folder;

use crate::Failure;
use bytes::Bytes;
use futures::future::BoxFuture;
use object_store::{ObjectStore, ObjectStoreExt};
use std::time::Duration;

/// For one object, which is about a megabyte at most.
const TIMEOUT: Duration = Duration::from_secs(60);
/// A broken store cannot make us hold more.
const OBJECT_BYTES_MAX: usize = 16 << 20;

fn unreachable(reason: impl ToString) -> Failure {
    Failure::Unreachable(reason.to_string())
}

async fn put(store: &impl ObjectStore, name: &str, bytes: Bytes) -> Result<(), Failure> {
    let outcome = store.put(&name.into(), bytes.into()).await;
    outcome.map(drop).map_err(unreachable)
}

/// `None` if the store has no such object, or one that we cannot have written.
async fn get(store: &impl ObjectStore, name: &str) -> object_store::Result<Option<Bytes>> {
    match store.get(&name.into()).await {
        Ok(object) if object.meta.size > OBJECT_BYTES_MAX as u64 => Ok(None),
        Ok(object) => object.bytes().await.map(Some),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(error),
    }
}

fn in_time<'a, T>(
    call: impl Future<Output = Result<T, Failure>> + Send + 'a,
) -> BoxFuture<'a, Result<T, Failure>> {
    Box::pin(async {
        tokio::time::timeout(TIMEOUT, call)
            .await
            .map_err(unreachable)?
    })
}
