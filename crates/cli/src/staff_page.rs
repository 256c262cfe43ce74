//! Serving the page of an administrator or a registrar, in the way that an agent serves the board.
//!
//! The page does what the commands do, by the same functions. Its files are in `page/`.

use anyhow::{Context, Result};
use axum::{
    Json, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, State},
    http::{Method, StatusCode, Uri},
    response::{IntoResponse, Response},
    routing::get,
};
use bulkhead_agent::{PagePort, PageSource};
use bulkhead_devnet::local;
use futures::{SinkExt, StreamExt, channel::mpsc};
use serde_json::{Value, json};
use std::{fs::Permissions, os::unix::fs::PermissionsExt};
use tokio::sync::oneshot;

const SOURCE: PageSource = PageSource {
    html: include_str!("../page/index.html"),
    modules: &[
        ("main.js", include_str!("../page/main.js")),
        ("applications.js", include_str!("../page/applications.js")),
        ("motions.js", include_str!("../page/motions.js")),
        ("sections.js", include_str!("../page/sections.js")),
    ],
};
/// A page has a few sections, each of which asks one question at a time.
const REQUESTS_AT_ONCE: usize = 32;

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Options {
    /// The port on this machine through which the page talks to this command [default: any that is free]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

/// Whose page it is, which decides its sections.
#[derive(Debug, Clone, Copy, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Staff {
    Administrator,
    Registrar,
}

pub struct Request {
    pub method: Method,
    /// Without the leading `/v1/`.
    pub path: String,
    pub body: Bytes,
}

type Asked = (Request, oneshot::Sender<Result<Value>>);

/// Prints the page's address, and answers its requests until the command is interrupted.
pub async fn serve(
    options: Options,
    staff: Staff,
    answer: impl AsyncFn(Request) -> Result<Value>,
) -> Result<()> {
    let interruption = local::interruption()?;
    let port = PagePort::open(options.port).await?;
    let folder = tempfile::Builder::new()
        .prefix("bulkhead-page-")
        .permissions(Permissions::from_mode(0o700))
        .tempdir()
        .context("cannot make a temporary folder for the page")?;
    let address = port.write_page(SOURCE, folder.path(), "staff.html");
    let address = address.context("cannot write the page")?;
    crate::print_line_and_go_on(format!("Open {address}"))?;
    eprintln!(
        "If your browser may not read that folder, run this again with TMPDIR set to one that it may."
    );

    // Requests are answered in this task, so that an answer may borrow the command's session.
    let (sender, asked) = mpsc::channel::<Asked>(0);
    let answering = asked.for_each_concurrent(REQUESTS_AT_ONCE, async |(request, reply)| {
        reply.send(answer(request).await).ok();
    });
    let routes = Router::new()
        .route("/v1/status", get(Json(json!({ "staff": staff }))))
        .fallback(pass_on)
        // The port has its own limit.
        .layer(DefaultBodyLimit::disable())
        .with_state(sender);
    tokio::select! {
        () = interruption => Ok(()),
        () = answering => Ok(()),
        outcome = port.serve(routes) => Ok(outcome?),
    }
}

async fn pass_on(
    State(mut sender): State<mpsc::Sender<Asked>>,
    method: Method,
    uri: Uri,
    body: Bytes,
) -> Response {
    let path = uri.path().trim_start_matches("/v1/").to_owned();
    let (reply, answer) = oneshot::channel();
    let answer = async {
        sender.send((Request { method, path, body }, reply)).await?;
        answer.await?
    };
    match answer.await {
        Ok(value) => Json(value).into_response(),
        Err(error) => {
            let problem = json!({"error": format!("{error:#}")});
            (StatusCode::UNPROCESSABLE_ENTITY, Json(problem)).into_response()
        }
    }
}
