//! What a link's bytes are, whatever carries them: TLS on raw keys, with frames inside.

#![cfg_attr(
    target_family = "wasm",
    expect(dead_code, reason = "a browser neither listens nor speaks QUIC")
)]

pub mod frames;
pub mod tls;

/// The longest WebSocket message that a node takes. It gathers each one whole, even a stranger's.
pub const PAGE_MESSAGE_BYTES_MAX: usize = 2 << 10;
