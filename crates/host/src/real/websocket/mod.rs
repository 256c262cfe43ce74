//! Callers that speak WebSocket (RFC 6455), which is all that a web page can.
//!
//! Their binary messages, end to end, are the very bytes that another caller sends over TCP. So TLS
//! runs inside, and a proxy that gives the port a `wss:` address reads nothing.
//!
//! Any path and any origin will do. A caller is known only by its key, which no other page has.

mod framing;

pub use framing::Framing;

use super::{handshake::Handshaking, sockets::Socket};
use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use base64::{Engine, prelude::BASE64_STANDARD};
use std::{future::poll_fn, io, sync::Arc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const HEADERS_MAX: usize = 64;
/// What the standard appends to the caller's key.
const KEY_SUFFIX: &[u8] = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
const REFUSAL: &[u8] = b"HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nConnection: Upgrade, close\r\nContent-Length: 0\r\n\r\n";

/// Whether a new caller has asked for WebSocket. If so, the socket speaks it from now on.
pub async fn accept_if_asked(socket: &Arc<Socket>) -> io::Result<bool> {
    // TLS starts with the byte 22, and the request with `GET`.
    if poll_fn(|context| socket.poll_peek(context)).await? != b'G' {
        return Ok(false);
    }
    let mut stream = Handshaking::new(socket.clone());
    let mut request = Vec::new();
    // A caller sends nothing more until it has the answer.
    while !request.ends_with(b"\r\n\r\n") {
        if stream.read_buf(&mut request).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let Some(answer) = answer(&request) else {
        stream.write_all(REFUSAL).await?;
        return Err(io::Error::other("an HTTP request is not for WebSocket"));
    };
    stream.write_all(answer.as_bytes()).await?;
    socket.speak_websocket();
    Ok(true)
}

fn answer(request: &[u8]) -> Option<String> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut parsed = httparse::Request::new(&mut headers);
    let is_whole = parsed.parse(request) == Ok(httparse::Status::Complete(request.len()));
    let header = |name: &str| {
        let mut headers = parsed.headers.iter();
        Some(headers.find(|it| it.name.eq_ignore_ascii_case(name))?.value)
    };
    if !is_whole
        || parsed.method != Some("GET")
        || !header("Upgrade")?.eq_ignore_ascii_case(b"websocket")
        || header("Sec-WebSocket-Version")? != b"13"
    {
        return None;
    }
    let challenge = [header("Sec-WebSocket-Key")?, KEY_SUFFIX].concat();
    let proof = BASE64_STANDARD.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, &challenge));
    Some(format!(
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Accept: {proof}\r\n\r\n"
    ))
}
