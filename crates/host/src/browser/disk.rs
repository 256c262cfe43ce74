//! Files in a [`Store`]. An open file is in memory, and each sync stores all of it at once.

use super::Store;
use crate::backend::{Attempt, Disk, File};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    sync::Arc,
};

#[derive(Clone)]
pub struct Database {
    store: Store,
    open_paths: Arc<Mutex<BTreeSet<String>>>,
}

impl Database {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            open_paths: Arc::default(),
        }
    }
}

fn path(folder: &str, name: &str) -> String {
    format!("{folder}/{name}")
}

impl Disk for Database {
    fn open<'a>(&'a self, folder: &'a str, name: &'a str) -> Attempt<'a, (Arc<dyn File>, u64)> {
        Box::pin(async move {
            let path = path(folder, name);
            if !self.open_paths.lock().insert(path.clone()) {
                return Err(io::Error::other(format!("{path} is open already")));
            }
            let file = OpenFile {
                database: self.clone(),
                path,
                content: Mutex::default(),
            };
            match self.store.read(&file.path).await? {
                Some(stored) => *file.content.lock() = stored,
                None => file.sync().await?,
            }
            let length = file.content.lock().len() as u64;
            Ok((Arc::new(file) as Arc<dyn File>, length))
        })
    }

    fn remove<'a>(&'a self, folder: &'a str, name: Option<&'a str>) -> Attempt<'a, ()> {
        Box::pin(async move {
            let mut names = self.list(folder).await?;
            names.retain(|it| name.is_none_or(|name| it == name));
            let (first, last) = names.first().zip(names.last()).ok_or(ErrorKind::NotFound)?;
            let (first, last) = (path(folder, first), path(folder, last));
            self.store.remove(&first, &last).await
        })
    }

    fn list<'a>(&'a self, folder: &'a str) -> Attempt<'a, Vec<String>> {
        Box::pin(async move {
            let prefix = path(folder, "");
            let paths = self.store.list(&prefix).await?;
            if paths.is_empty() {
                return Err(ErrorKind::NotFound.into());
            }
            Ok(paths.iter().map(|it| it[prefix.len()..].into()).collect())
        })
    }

    fn folders(&self) -> Attempt<'_, Vec<String>> {
        Box::pin(async move {
            let paths = self.store.list("").await?;
            let folder_of = |path: &String| Some(path.split_once('/')?.0.to_owned());
            let mut folders = Vec::from_iter(paths.iter().filter_map(folder_of));
            folders.dedup();
            Ok(folders)
        })
    }
}

struct OpenFile {
    database: Database,
    path: String,
    content: Mutex<Vec<u8>>,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.database.open_paths.lock().remove(&self.path);
    }
}

fn in_memory(offset: u64) -> io::Result<usize> {
    Ok(offset.try_into().map_err(|_| ErrorKind::FileTooLarge)?)
}

impl File for OpenFile {
    fn read(&self, offset: u64, length: usize) -> Attempt<'_, Vec<u8>> {
        Box::pin(async move {
            let range = in_memory(offset)?..in_memory(offset + length as u64)?;
            let content = self.content.lock();
            Ok(content.get(range).ok_or(ErrorKind::UnexpectedEof)?.to_vec())
        })
    }

    fn write(&self, offset: u64, bytes: Bytes, then_sync: bool) -> Attempt<'_, ()> {
        Box::pin(async move {
            let end = offset + bytes.len() as u64;
            if end > self.content.lock().len() as u64 {
                self.resize(end).await?;
            }
            self.content.lock()[in_memory(offset)?..in_memory(end)?].copy_from_slice(&bytes);
            if then_sync {
                self.sync().await?;
            }
            Ok(())
        })
    }

    fn resize(&self, length: u64) -> Attempt<'_, ()> {
        Box::pin(async move {
            self.content.lock().resize(in_memory(length)?, 0);
            Ok(())
        })
    }

    fn sync(&self) -> Attempt<'_, ()> {
        Box::pin(async move {
            let storing = self.database.store.write(&self.path, &self.content.lock());
            storing.await
        })
    }
}
