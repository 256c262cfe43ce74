//! The agent inside one command, for when none runs.

use super::{Caller, ConnectInfo, NAMES_FILE, NamesFile, Site, api};
use crate::driver::{AgentContext, Duty, arrivals::Position};
use anyhow::Result;
use axum::{Extension, Router, body::Body, http::Request, response::Response};
use bulkhead_client::{Config, Focus};
use bulkhead_host::{Host, Task};
use std::{convert::Infallible, path::Path, sync::Arc};
use tokio::sync::Mutex;
use tower_service::Service;

/// It reads results and news for as long as it lives. It places no standing bid, and sends no webhook.
pub struct Local {
    api: Router,
    /// `None` once its error has been given.
    attendance: Mutex<Option<Task<Result<Infallible>>>>,
}

impl Local {
    /// The caller has `home` to itself.
    pub async fn open(host: Host, config: Config, home: &Path) -> Result<Self> {
        Self::open_with(host, config, home, Focus::OWN).await
    }

    pub async fn open_with(host: Host, config: Config, home: &Path, focus: Focus) -> Result<Self> {
        let context = Arc::new(AgentContext::open(host.clone(), config, Some(home)).await?);
        let api = api(context.clone(), NamesFile(Some(home.join(NAMES_FILE))));
        let attendance = host.spawn(async move { context.attend(focus, Duty::Errand).await });
        Ok(Self {
            api: api
                .layer(Extension(Caller::Owner))
                .layer(Extension(None::<Site>)),
            attendance: Mutex::new(Some(attendance)),
        })
    }

    /// Answers as the socket would. It fails only if the agent has ended.
    pub async fn call(&self, mut request: Request<Body>) -> Result<Response> {
        request
            .extensions_mut()
            .insert(ConnectInfo(Position::next()));
        let mut api = self.api.clone();
        tokio::select! {
            biased;
            error = self.ended() => Err(error),
            response = api.call(request) => Ok(response?),
        }
    }

    /// Says why the agent cannot go on. Whoever reads a stream should watch this beside it.
    pub async fn ended(&self) -> anyhow::Error {
        let mut attendance = self.attendance.lock().await;
        let Some(task) = &mut *attendance else {
            return anyhow::anyhow!("the agent has ended");
        };
        let Err(error) = task.await;
        *attendance = None;
        error
    }
}
