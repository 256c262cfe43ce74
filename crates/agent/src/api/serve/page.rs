//! The web page. It is plain files, the same for every program and party, which learn the rest from
//! the API.
//!
//! A browser loads a page anew from whoever holds its port by then. So the owner's page is never
//! served. It is put into the bidder's folder, where no other user can replace it. Colleagues get the
//! same page over TLS, where the certificate tells the agent from a stranger.

use axum::{
    http::header,
    response::{Html, IntoResponse},
};
use std::collections::BTreeMap;

/// A page that starts at `main.js`. It may import `api.js` and `parts.js` too, and use the board's styles.
#[derive(Clone, Copy)]
pub struct PageSource {
    pub html: &'static str,
    /// Each one's name, and its text.
    pub modules: &'static [(&'static str, &'static str)],
}

pub const BOARD: PageSource = PageSource {
    html: include_str!("../../../page/index.html"),
    modules: BOARDS_MODULES,
};

/// A file's name, and its text.
macro_rules! page_file {
    ($name:literal) => {
        ($name, include_str!(concat!("../../../page/", $name)))
    };
}

/// Each with its media type.
const RESOURCES: [((&str, &str), &str); 3] = [
    (page_file!("icon.svg"), "image/svg+xml"),
    (page_file!("page.css"), "text/css;charset=utf-8"),
    (page_file!("board.css"), "text/css;charset=utf-8"),
];

const SHARED_MODULES: &[(&str, &str)] = &[
    page_file!("api.js"),
    page_file!("parts.js"),
    page_file!("wording.js"),
];
const BOARDS_MODULES: &[(&str, &str)] = &[
    page_file!("awards.js"),
    page_file!("bid-form.js"),
    page_file!("bidding.js"),
    page_file!("colleagues.js"),
    page_file!("confirming.js"),
    page_file!("failures.js"),
    page_file!("fields.js"),
    page_file!("following.js"),
    page_file!("limits.js"),
    page_file!("loads.js"),
    page_file!("main.js"),
    page_file!("mismatches.js"),
    page_file!("network-choice.js"),
    page_file!("networks.js"),
    page_file!("news.js"),
    page_file!("outliers.js"),
    page_file!("own-account.js"),
    page_file!("posting-form.js"),
    page_file!("posting.js"),
    page_file!("preferences.js"),
    page_file!("profiles.js"),
    page_file!("questions.js"),
    page_file!("results.js"),
    page_file!("rule.js"),
    page_file!("search.js"),
    page_file!("sending.js"),
    page_file!("span-fields.js"),
    page_file!("standing-form.js"),
    page_file!("standing.js"),
    page_file!("successor.js"),
    page_file!("unsaved.js"),
    page_file!("unsent.js"),
    page_file!("upload.js"),
];

/// A page for this machine.
pub fn as_one_file(source: PageSource) -> String {
    assemble(source, "http://127.0.0.1:*").html
}

/// The answer to `GET /` on the TLS port. It has no secret in it, and needs no token.
pub async fn for_colleagues() -> impl IntoResponse {
    let Assembled { html, policy } = assemble(BOARD, "'self'");
    // Only a header can forbid frames.
    let policy = format!("{policy}; frame-ancestors 'none'");
    ([(header::CONTENT_SECURITY_POLICY, policy)], Html(html))
}

struct Assembled {
    html: String,
    /// The content security policy, which `html` states too.
    policy: String,
}

/// A page that may talk to `agent` alone. A browser lets a file load no modules from beside it, so they
/// are all inside.
fn assemble(source: PageSource, agent: &str) -> Assembled {
    let mut page = source.html.to_owned();
    for ((name, text), kind) in RESOURCES {
        let address = data_address(kind, text);
        page = page.replace(&format!("\"{name}\""), &format!("\"{address}\""));
    }
    let mut modules = BTreeMap::new();
    for (name, text) in SHARED_MODULES.iter().chain(source.modules) {
        // Nothing is relative to a `data:` address, so modules are imported by their bare names.
        let text = text.replace("from \"./", "from \"");
        modules.insert(name, data_address("text/javascript;charset=utf-8", &text));
    }
    let nonce = hex::encode(rand::random::<[u8; 16]>());
    let policy = format!(
        "default-src 'none'; script-src 'nonce-{nonce}'; style-src data:; img-src data:; \
         connect-src {agent}; base-uri 'none'; form-action 'none'"
    );
    let imports = serde_json::json!({ "imports": modules });
    let scripts = format!(
        r#"<meta http-equiv="Content-Security-Policy" content="{policy}">
  <script type="importmap" nonce="{nonce}">{imports}</script>
  <script type="module" nonce="{nonce}">import "main.js";</script>"#
    );
    let html = page.replace(r#"<script type="module" src="main.js"></script>"#, &scripts);
    Assembled { html, policy }
}

fn data_address(kind: &str, text: &str) -> String {
    format!("data:{kind},{}", escaped(text.as_bytes()))
}

/// For the path of an address.
pub fn escaped(bytes: &[u8]) -> String {
    let escape = |&byte: &u8| match byte {
        b'/' | b'.' | b'-' | b'_' => char::from(byte).to_string(),
        _ if byte.is_ascii_alphanumeric() => char::from(byte).to_string(),
        _ => format!("%{byte:02X}"),
    };
    bytes.iter().map(escape).collect()
}
