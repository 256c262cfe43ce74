//! Calling a folder's agent from a command: over its socket if one runs, and otherwise in this process.

use crate::{home, tables};
use anyhow::{Context, Result};
use axum::{
    body::{Body, Bytes, to_bytes},
    http::{HeaderValue, Request, Response, StatusCode},
};
use bulkhead_agent::{EXACT_INTEGERS, Local, SOCKET_FILE};
use bulkhead_host::{Runtime, Threads};
use futures::StreamExt;
use hyper_util::rt::TokioIo;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;
use std::{fmt, fs, io, path::Path, time::Duration};
use tokio::net::UnixStream;

const NO_ANSWER: &str = "the agent gave no answer";

#[derive(Clone, Copy)]
pub struct Agent<'a> {
    home: &'a Path,
    /// It places no standing bid.
    local: Option<&'a Local>,
    has_exact_integers: bool,
}

/// An answer that is no success, in a command's words.
#[derive(Debug)]
pub struct Refusal {
    pub code: StatusCode,
    /// What has become of the request's bids or loads, if they were signed.
    pub status: Option<String>,
    text: String,
}

/// Server-sent events.
pub struct Events<'a> {
    local: Option<&'a Local>,
    body: axum::body::BodyDataStream,
    unread: Vec<u8>,
}

/// `errand` runs again if the account has got a new key meanwhile. `patience` is for fetching that, and for
/// another command that has the folder.
pub fn with_agent(
    home: &Path,
    patience: Duration,
    errand: impl AsyncFn(&Agent) -> Result<()>,
) -> Result<()> {
    let remote = Agent {
        home,
        local: None,
        has_exact_integers: false,
    };
    let Some(_lock) = home::hold_unless_served(home, patience)? else {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        // Whoever could write to the folder could have put a socket of their own there.
        crate::files::make_private(home)?;
        return runtime.block_on(errand(&remote));
    };
    home::with_present_key(home, patience, |config| {
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
        runtime.block_on(async {
            let local = Local::open(runtime.host(home), config, home).await?;
            let local = Some(&local);
            errand(&Agent { local, ..remote }).await
        })
    })
}

impl<'a> Agent<'a> {
    /// Its answers have integers of any size as numbers.
    pub fn with_exact_integers(self) -> Self {
        Self {
            has_exact_integers: true,
            ..self
        }
    }

    /// Whether it runs in this process, for this command alone.
    pub fn is_ours(&self) -> bool {
        self.local.is_some()
    }

    pub async fn get(&self, path: &str) -> Result<Bytes> {
        self.ask(Request::get(path).body(Bytes::new())?, None).await
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(serde_json::from_slice(&self.get(path).await?)?)
    }

    /// Gives the body of a success, or fails with a [`Refusal`]. Its rows are the lines of `file`.
    pub async fn ask(&self, request: Request<Bytes>, file: Option<&Path>) -> Result<Bytes> {
        let body = self.call(request, file).await?;
        to_bytes(body, usize::MAX).await.context(NO_ANSWER)
    }

    pub async fn events(&self, path: &str) -> Result<Events<'a>> {
        let request = Request::get(path).body(Bytes::new())?;
        Ok(Events {
            local: self.local,
            body: self.call(request, None).await?.into_data_stream(),
            unread: Vec::new(),
        })
    }

    async fn call(&self, request: Request<Bytes>, file: Option<&Path>) -> Result<Body> {
        let mut request = request.map(Body::from);
        if self.has_exact_integers {
            let headers = request.headers_mut();
            headers.insert("prefer", HeaderValue::from_static(EXACT_INTEGERS));
        }
        let answer = match self.local {
            Some(local) => local.call(request).await?,
            None => self.over_socket(request).await.context(NO_ANSWER)?,
        };
        let code = answer.status();
        if code.is_success() {
            return Ok(answer.into_body());
        }
        let body = to_bytes(answer.into_body(), usize::MAX).await;
        let problem = serde_json::from_slice(&body.context(NO_ANSWER)?)?;
        Err(Refusal::of(code, &problem, file)?.into())
    }

    async fn over_socket(&self, request: Request<Body>) -> Result<Response<Body>> {
        let stream = TokioIo::new(connect(self.home).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        tokio::spawn(connection);
        Ok(sender.send_request(request).await?.map(Body::new))
    }
}

impl Events<'_> {
    /// The next one's data. `None` if the agent has ended the stream.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let mut searched = 0;
        loop {
            if let Some(length) = self.unread[searched..].iter().position(|it| *it == b'\n') {
                let line = Vec::from_iter(self.unread.drain(..=searched + length));
                if let Some(data) = line.strip_prefix(b"data:") {
                    return Ok(Some(serde_json::from_slice(data)?));
                }
                searched = 0;
                continue;
            }
            searched = self.unread.len();
            let chunk = tokio::select! {
                biased;
                error = end_of(self.local) => return Err(error),
                chunk = self.body.next() => chunk,
            };
            match chunk {
                Some(chunk) => self.unread.extend(chunk.context(NO_ANSWER)?),
                None => return Ok(None),
            }
        }
    }
}

async fn end_of(local: Option<&Local>) -> anyhow::Error {
    match local {
        Some(local) => local.ended().await,
        None => std::future::pending().await,
    }
}

impl Refusal {
    fn of(code: StatusCode, problem: &Value, file: Option<&Path>) -> Result<Self> {
        let words = |it: &Value| in_a_commands_words(it["error"].as_str().unwrap_or_default());
        let flags = Vec::from_iter(items(&problem["confirm"]).filter_map(Value::as_str));
        let in_query = format!("?{}=true", flags.join("=true&"));
        let as_options = format!("--{}", flags.join(" --"));
        let mut lines = vec![words(problem).replace(&in_query, &as_options)];
        for complaint in items(&problem["rows"]) {
            let line = usize::deserialize(&complaint["row"])?;
            lines.push(match file {
                Some(file) => tables::complaint(file, line, &words(complaint)),
                None => words(complaint),
            });
        }
        Ok(Self {
            code,
            status: problem["status"].as_str().map(String::from),
            text: lines.join("\n"),
        })
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str(&self.text)
    }
}

impl std::error::Error for Refusal {}

fn in_a_commands_words(text: &str) -> String {
    let text = text.replace("Idempotency-Key", "request name");
    let text = text.replace("`replace=true`", "`--replace`");
    text.replace("`again=", "`--again ")
        .replace("`again`", "`--again`")
}

pub fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

/// Prints what the agent has passed over in a file.
pub fn print_notes(answer: &Value, file: Option<&Path>) {
    let source = file.map(|it| format!("{}: ", it.display()));
    for note in items(&answer["notes"]).filter_map(Value::as_str) {
        let note = in_a_commands_words(note);
        eprintln!("note: {}{note}", source.as_deref().unwrap_or_default());
    }
}

/// Whether an agent listens on the folder's socket.
pub fn is_served(home: &Path) -> bool {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build();
    runtime.is_ok_and(|it| it.block_on(connect(home)).is_ok())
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
