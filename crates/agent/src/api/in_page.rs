//! The agent inside its own page. It listens nowhere, so its only caller is its owner.

use super::{Caller, NamesFile, Site, api, page_request::Head};
use crate::driver::{
    AgentContext, Duty,
    arrivals::{Position, next_serial},
};
use anyhow::Result;
use axum::{Extension, Router, body::to_bytes, response::IntoResponse};
use bulkhead_client::{Config, Focus};
use bulkhead_host::Host;
use std::{convert::Infallible, sync::Arc};
use tower_service::Service;

pub struct PageAgent {
    context: Arc<AgentContext>,
    api: Router,
}

pub struct Answer {
    pub status: u16,
    /// Its place among all requests and answers.
    pub serial: u64,
    pub text: String,
}

impl PageAgent {
    pub async fn open(host: Host, config: Config) -> Result<Self> {
        let context = Arc::new(AgentContext::open(host, config, None).await?);
        let api = api(context.clone(), NamesFile(None)).layer(Extension(None::<Site>));
        Ok(Self { context, api })
    }

    /// Ends only if it cannot go on: the storage has failed, the account has replaced its keys, or the
    /// operators have certified two histories.
    pub async fn run(&self) -> Result<Infallible> {
        self.context.attend(Focus::OWN, Duty::Standing).await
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
