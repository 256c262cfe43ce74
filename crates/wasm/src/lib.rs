//! The agent as a WebAssembly module, for a bidder that has only a browser. For any other target this
//! crate is empty.
//!
//! `page/phone.js` makes the browser a `Device` of an account, starts its `Agent`, and hands over to
//! the agent's ordinary page. `page/bulkhead_wasm.d.ts` declares the same calls.

#![cfg(target_family = "wasm")]

mod agent;
mod device;

pub use agent::Agent;
pub use device::Device;

use wasm_bindgen::prelude::*;

/// A panic ends the whole module, which must then be called no more. `report` gets its message first.
#[wasm_bindgen(js_name = onPanic)]
pub fn on_panic(report: js_sys::Function) {
    std::panic::set_hook(Box::new(move |panic| {
        report.call1(&JsValue::NULL, &panic.to_string().into()).ok();
    }));
}
