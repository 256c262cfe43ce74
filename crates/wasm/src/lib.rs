//! The client as a WebAssembly module. For any other target this crate is empty.

#![cfg(target_family = "wasm")]

use bulkhead_client::{Client, Config, Order};
use bulkhead_host::browser;
use bulkhead_primitives::{SecretKey, Window};
use serde_json::json;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = console)]
    fn error(text: &str);
}

#[wasm_bindgen(start)]
fn report_panics() {
    std::panic::set_hook(Box::new(|panic| error(&panic.to_string())));
}

/// One party in one deployment.
#[wasm_bindgen]
pub struct Bidder(Client);

#[wasm_bindgen]
impl Bidder {
    /// Takes the text of `cluster.toml`, the party's secret key, and `ws` or `wss`. It waits until no
    /// other tab bids with that key in that deployment.
    pub async fn start(
        cluster: &str,
        deployment: String,
        key: &[u8],
        scheme: &str,
    ) -> Result<Bidder, JsError> {
        let key = key
            .try_into()
            .map_err(|_| JsError::new("a key has 32 bytes"))?;
        let config = Config::new(
            toml::from_str(cluster)?,
            deployment,
            SecretKey::from_seed(key),
        );
        let database = format!("bulkhead/{}/{}", config.deployment, config.key.public());
        let host = browser::host(&database, scheme).await?;
        Ok(Self(Client::start(host, config).await?))
    }

    /// Bids a JSON value in the first slot of a round's first stage, and gives its fate as JSON.
    pub async fn bid(
        &self,
        round: u32,
        auction: u32,
        input: u8,
        value: &str,
    ) -> Result<String, JsError> {
        let window = Window {
            deployment: self.0.welcome().deployment,
            round: round.into(),
            stage: 0,
        };
        let order = Order {
            auction,
            input,
            slot: 0,
            version: None,
            value: Some(serde_json::from_str(value)?),
        };
        let ticket = self.0.submit(window, vec![order]).await?.pop();
        let ticket = ticket.ok_or_else(|| JsError::new("nothing was sent"))?;
        Ok(serde_json::to_string(&ticket.verdict().await?.fate)?)
    }

    /// The values and the fate of each of the round's sheets that this browser has, as JSON.
    pub async fn sheets(&self, round: u32) -> Result<String, JsError> {
        let sheets = self.0.sheets(round.into()).await?.into_iter();
        let described = sheets.map(|it| json!({ "values": it.sheet.values, "fate": it.fate }));
        Ok(serde_json::Value::from_iter(described).to_string())
    }
}
