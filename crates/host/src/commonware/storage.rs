//! Commonware's blobs as a host's files. A partition is a folder, and a blob's name is spelt in
//! hex.

use super::Context;
use crate::{Host, backend::File};
use commonware_runtime::{
    BlobVersion, BufMut, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, Storage,
    WriteOptions,
};
use std::{io, ops::RangeInclusive, sync::Arc};
use tokio::sync::oneshot;

pub struct Blob {
    host: Host,
    file: Arc<dyn File>,
}

fn checked(partition: &str) -> Result<&str, Error> {
    let plain = partition
        .bytes()
        .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    if plain && !partition.is_empty() {
        Ok(partition)
    } else {
        Err(Error::PartitionNameInvalid(partition.into()))
    }
}

impl Storage for Context {
    type Blob = Blob;

    /// Versions are not recorded: the library's release is pinned, so there is only ever one.
    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Blob, u64, BlobVersion), Error> {
        let (file, length) = self
            .host
            .backends()
            .disk
            .open(checked(partition)?, &hex::encode(name))
            .await?;
        Ok((
            Blob {
                host: self.host.clone(),
                file,
            },
            length,
            *versions.end(),
        ))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let name = name.map(hex::encode);
        let outcome = self
            .host
            .backends()
            .disk
            .remove(checked(partition)?, name.as_deref())
            .await;
        outcome.map_err(|error| match (error.kind(), name) {
            (io::ErrorKind::NotFound, Some(name)) => Error::BlobMissing(partition.into(), name),
            (io::ErrorKind::NotFound, None) => Error::PartitionMissing(partition.into()),
            _ => error.into(),
        })
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        match self.host.backends().disk.list(checked(partition)?).await {
            Ok(names) => Ok(names
                .iter()
                .filter_map(|name| hex::decode(name).ok())
                .collect()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(Error::PartitionMissing(partition.into()))
            }
            Err(error) => Err(error.into()),
        }
    }
}

impl commonware_runtime::Blob for Blob {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let mut buffers = buffers.into();
        let bytes = self
            .file
            .read(offset, length)
            .await
            .map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => Error::BlobInsufficientLength,
                _ => error.into(),
            })?;
        if buffers.len() == length {
            buffers.copy_from_slice(&bytes);
            return Ok(buffers);
        }
        if !buffers.is_empty() {
            buffers = IoBufMut::with_capacity(buffers.capacity()).into();
        }
        buffers.put_slice(&bytes);
        Ok(buffers)
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at_buf(offset, length, IoBufMut::with_capacity(length), options)
            .await
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = buffers.into().coalesce().into();
        Ok(self
            .file
            .write(offset, bytes, options.contains(WriteOptions::SYNC))
            .await?)
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        Ok(self.file.resize(length).await?)
    }

    async fn sync(&self) -> Result<(), Error> {
        Ok(self.file.sync().await?)
    }

    async fn start_sync(&self) -> Handle<()> {
        let (finish, outcome) = oneshot::channel();
        let file = self.file.clone();
        self.host
            .spawn(async move { finish.send(file.sync().await.map_err(Error::from)).ok() })
            .detach();
        Handle::from_receiver(outcome)
    }
}
