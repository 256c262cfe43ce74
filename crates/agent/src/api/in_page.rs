//! The agent inside its own page. It listens nowhere, so its only caller is its owner.

use crate::{
    arrivals::{Position, next_serial},
    bidder::AgentContext,
    caller::Caller,
    page_request::Head,
    platform, routes,
};
use anyhow::Result;
use axum::{Router, body::to_bytes, response::IntoResponse};
use bulkhead_client::{Config, Focus};
use bulkhead_host::{Host, browser::Store};
use std::{convert::Infallible, path::Path, sync::Arc};
use tower_service::Service;

/// The agent's folder in the store.
const HOME: &str = "agent";

pub struct PageAgent {
    context: Arc<AgentContext>,
    config: Config,
    api: Router,
}

pub struct Answer {
    pub status: u16,
    /// Its place among all requests and answers.
    pub serial: u64,
    pub text: String,
}

impl PageAgent {
    pub async fn open(host: Host, store: Store, config: Config) -> Result<Self> {
        platform::mount(store, HOME).await?;
        let context = Arc::new(AgentContext::open(host, &config, Path::new(HOME))?);
        let api = routes::api(context.clone());
        Ok(Self {
            context,
            config,
            api,
        })
    }

    /// Ends only if it cannot go on: the storage has failed, the account has replaced its keys, or the
    /// operators have certified two histories.
    pub async fn run(&self) -> Result<Infallible> {
        let config = self.config.clone();
        self.context
            .attend(config, Path::new(HOME), Focus::OWN)
            .await
    }

    /// Carries out a request of `page/api.js`. Changes count in the order in which they come here.
    pub async fn answer(&self, head: &str, body: Vec<u8>) -> Result<Answer> {
        let head: Head = serde_json::from_str(head)?;
        let response = match head.request(Caller::Owner, body.into()) {
            Ok(mut request) => {
                request
                    .extensions_mut()
                    .insert(Position::next_for(head.click));
                self.api.clone().call(request).await?
            }
            Err(problem) => problem.into_response(),
        };
        let status = response.status().as_u16();
        let body = to_bytes(response.into_body(), usize::MAX).await?;
        Ok(Answer {
            status,
            serial: next_serial(),
            text: String::from_utf8(body.into())?,
        })
    }
}
