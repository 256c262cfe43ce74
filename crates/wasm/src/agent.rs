//! One party's agent, as the page calls it.

use bulkhead_agent::{Answer, PageAgent};
use bulkhead_client::{Config, Error};
use bulkhead_host::{Host, browser::Store};
use js_sys::Array;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
pub struct Agent(PageAgent);

impl Agent {
    pub async fn open(host: Host, store: Store, config: Config) -> Result<Self, JsError> {
        bulkhead_migrate::bidder::convert(&host)
            .await
            .map_err(thrown)?;
        let agent = PageAgent::open(host, store, config).await;
        Ok(Self(agent.map_err(thrown)?))
    }
}

#[wasm_bindgen]
impl Agent {
    /// Ends once the account has replaced its keys, and fails if the agent cannot go on for another reason.
    pub async fn run(&self) -> Result<(), JsError> {
        let Err(error) = self.0.run().await;
        match error.downcast_ref() {
            Some(Error::KeyReplaced) => Ok(()),
            _ => Err(thrown(error)),
        }
    }

    /// Gives the answer's status, serial and text.
    pub async fn answer(&self, head: &str, body: Vec<u8>) -> Result<Array, JsError> {
        let Answer {
            status,
            serial,
            text,
        } = self.0.answer(head, body).await.map_err(thrown)?;
        Ok(Array::of3(
            &status.into(),
            &(serial as f64).into(),
            &text.into(),
        ))
    }
}

fn thrown(error: anyhow::Error) -> JsError {
    JsError::new(&format!("{error:#}"))
}
