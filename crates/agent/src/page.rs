//! The web page. It is plain files, the same for every program and party, which learn the rest from
//! the API.
//!
//! A browser loads a page anew from whoever holds its port by then. So the page is never served. It is
//! put into the bidder's folder, where no other user can replace it.

use std::collections::BTreeMap;

const PAGE: &str = include_str!("../page/index.html");

/// Each with its name and its media type.
const RESOURCES: [(&str, &str, &str); 2] = [
    (
        "icon.svg",
        "image/svg+xml",
        include_str!("../page/icon.svg"),
    ),
    (
        "page.css",
        "text/css;charset=utf-8",
        include_str!("../page/page.css"),
    ),
];

const MODULES: [(&str, &str); 6] = [
    ("main.js", include_str!("../page/main.js")),
    ("api.js", include_str!("../page/api.js")),
    ("parts.js", include_str!("../page/parts.js")),
    ("bidding.js", include_str!("../page/bidding.js")),
    ("results.js", include_str!("../page/results.js")),
    ("rule.js", include_str!("../page/rule.js")),
];

/// The page as one file. A browser lets a file load no modules from beside it, so they are all inside.
pub fn as_one_file() -> String {
    let mut page = PAGE.to_owned();
    for (name, kind, text) in RESOURCES {
        let address = data_address(kind, text);
        page = page.replace(&format!("\"{name}\""), &format!("\"{address}\""));
    }
    let mut modules = BTreeMap::new();
    for (name, text) in MODULES {
        // Nothing is relative to a `data:` address, so modules are imported by their bare names.
        let text = text.replace("from \"./", "from \"");
        modules.insert(name, data_address("text/javascript;charset=utf-8", &text));
    }
    let nonce = hex::encode(rand::random::<[u8; 16]>());
    let policy = format!(
        "default-src 'none'; script-src 'nonce-{nonce}'; style-src data:; img-src data:; \
         connect-src http://127.0.0.1:*; base-uri 'none'; form-action 'none'"
    );
    let imports = serde_json::json!({ "imports": modules });
    let scripts = format!(
        r#"<meta http-equiv="Content-Security-Policy" content="{policy}">
  <script type="importmap" nonce="{nonce}">{imports}</script>
  <script type="module" nonce="{nonce}">import "main.js";</script>"#
    );
    page.replace(r#"<script type="module" src="main.js"></script>"#, &scripts)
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
