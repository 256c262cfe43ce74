//! Calling a folder's agent from a command: over its socket if one runs, and otherwise in this process.

use crate::{home, tables};
use anyhow::{Context, Result, bail};
use axum::{
    body::{Body, Bytes, to_bytes},
    http::{Request, Response},
};
use bulkhead_agent::{Local, SOCKET_FILE};
use bulkhead_host::{Runtime, Threads};
use hyper_util::rt::TokioIo;
use serde::Deserialize;
use serde_json::Value;
use std::{fs, io, path::Path, time::Duration};
use tokio::net::UnixStream;

const NO_ANSWER: &str = "the agent gave no answer; it is safe to run this again";

pub struct Agent<'a> {
    home: &'a Path,
    /// It places no standing bid.
    local: Option<Local>,
}

/// `errand` runs again if the account has got a new key meanwhile. `patience` is for fetching that.
pub fn with_agent(
    home: &Path,
    patience: Duration,
    errand: impl AsyncFn(&Agent) -> Result<()>,
) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()?;
    if runtime.block_on(connect(home)).is_ok() {
        return runtime.block_on(errand(&Agent { home, local: None }));
    }
    home::run_as_party(home, patience, |config| {
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
        runtime.block_on(async {
            let local = Some(Local::open(runtime.host(home), config, home).await?);
            errand(&Agent { home, local }).await
        })
    })
}

impl Agent<'_> {
    pub async fn get(&self, path: &str) -> Result<Bytes> {
        self.ask(Request::get(path).body(Body::empty())?, None)
            .await
    }

    pub async fn get_json(&self, path: &str) -> Result<Value> {
        Ok(serde_json::from_slice(&self.get(path).await?)?)
    }

    /// Gives the body of a success. A refusal's rows are the lines of `file`.
    pub async fn ask(&self, request: Request<Body>, file: Option<&Path>) -> Result<Bytes> {
        let answer = match &self.local {
            Some(local) => local.call(request).await?,
            None => self.over_socket(request).await.context(NO_ANSWER)?,
        };
        let is_success = answer.status().is_success();
        let body = to_bytes(answer.into_body(), usize::MAX);
        let body = body.await.context(NO_ANSWER)?;
        if is_success {
            return Ok(body);
        }
        let problem: Value = serde_json::from_slice(&body)?;
        let words = |it: &Value| it["error"].as_str().unwrap_or_default().to_owned();
        let flags = Vec::from_iter(items(&problem["confirm"]).filter_map(Value::as_str));
        let in_query = format!("?{}=true", flags.join("=true&"));
        let as_options = format!("--{}", flags.join(" --"));
        let mut lines = vec![words(&problem).replace(&in_query, &as_options)];
        for complaint in items(&problem["rows"]) {
            let line = usize::deserialize(&complaint["row"])?;
            lines.push(match file {
                Some(file) => tables::complaint(file, line, &words(complaint)),
                None => words(complaint),
            });
        }
        bail!("{}", lines.join("\n"))
    }

    async fn over_socket(&self, request: Request<Body>) -> Result<Response<Body>> {
        let stream = TokioIo::new(connect(self.home).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        tokio::spawn(connection);
        Ok(sender.send_request(request).await?.map(Body::new))
    }
}

pub fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

async fn connect(home: &Path) -> io::Result<UnixStream> {
    match UnixStream::connect(home.join(SOCKET_FILE)).await {
        // A socket's path has about 100 bytes at most. On Linux an open folder has a short name too.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
            let folder = fs::File::open(home)?;
            let number = std::os::fd::AsRawFd::as_raw_fd(&folder);
            UnixStream::connect(format!("/proc/self/fd/{number}/{SOCKET_FILE}")).await
        }
        outcome => outcome,
    }
}
