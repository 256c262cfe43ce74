//! Callers that speak WebSocket (RFC 6455), which is all that a web page can.
//!
//! Their binary messages, end to end, are the very bytes that another caller sends over TCP. So TLS
//! runs inside, and a proxy that gives the port a `wss:` address reads nothing.
//!
//! Any path and any origin will do. A caller is known only by its key, which no other page has.

mod framing;

pub use framing::Framing;

use super::{handshake::Handshaking, sockets::Socket};
use std::{future::poll_fn, io, sync::Arc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tungstenite::handshake::{
    machine::TryParse,
    server::{Request, create_response, write_response},
};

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
    stream.write_all(&answer).await?;
    socket.speak_websocket();
    Ok(true)
}

fn answer(bytes: &[u8]) -> Option<Vec<u8>> {
    let (request_bytes, request) = Request::try_parse(bytes).ok()??;
    if request_bytes != bytes.len() {
        return None;
    }
    let mut answer = Vec::new();
    write_response(&mut answer, &create_response(&request).ok()?).ok()?;
    Some(answer)
}
