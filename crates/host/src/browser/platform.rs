//! The calls of `platform.js`.

use futures::{FutureExt, future::RemoteHandle};
use js_sys::{Promise, Uint8Array};
use std::io;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, spawn_local};

#[wasm_bindgen(module = "/src/browser/platform.js")]
extern "C" {
    #[wasm_bindgen(js_name = monotonicMs)]
    pub fn monotonic_ms() -> f64;

    pub type Timer;
    #[wasm_bindgen(constructor)]
    pub fn new(ms: f64) -> Timer;
    #[wasm_bindgen(method, getter)]
    pub fn ended(this: &Timer) -> Promise;
    #[wasm_bindgen(method)]
    pub fn end(this: &Timer);

    pub type Socket;
    #[wasm_bindgen(constructor, catch)]
    pub fn new(url: &str) -> Result<Socket, JsValue>;
    #[wasm_bindgen(method)]
    pub fn opened(this: &Socket) -> Promise;
    #[wasm_bindgen(method)]
    pub fn receive(this: &Socket) -> Promise;
    #[wasm_bindgen(method)]
    pub fn send(this: &Socket, bytes: &[u8]) -> Promise;
    #[wasm_bindgen(method)]
    pub fn close(this: &Socket);
}

/// What a promise comes to. Unlike a [`JsFuture`], it is `Send`, as a host's futures must be.
pub type Outcome = RemoteHandle<io::Result<JsValue>>;

pub fn outcome(promise: Promise) -> Outcome {
    let settled = JsFuture::from(promise).map(|it| it.map_err(failure));
    let (task, outcome) = settled.remote_handle();
    spawn_local(task);
    outcome
}

pub fn failure(thrown: JsValue) -> io::Error {
    io::Error::other(format!("{thrown:?}"))
}

pub fn bytes_of(array: JsValue) -> Vec<u8> {
    array.unchecked_into::<Uint8Array>().to_vec()
}
