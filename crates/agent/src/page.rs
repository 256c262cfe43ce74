//! The web page. It is plain files, the same for every program and party, which learn the rest from
//! the API.

use axum::{Router, http::header, routing::get};

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: &[(&str, &str, &str)] = &[
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../page/index.html"),
    ),
    (
        "/icon.svg",
        "image/svg+xml",
        include_str!("../page/icon.svg"),
    ),
    (
        "/page.css",
        "text/css; charset=utf-8",
        include_str!("../page/page.css"),
    ),
    (
        "/board.css",
        "text/css; charset=utf-8",
        include_str!("../page/board.css"),
    ),
    ("/fields.js", SCRIPT, include_str!("../page/fields.js")),
    ("/outliers.js", SCRIPT, include_str!("../page/outliers.js")),
    ("/posting.js", SCRIPT, include_str!("../page/posting.js")),
    (
        "/preferences.js",
        SCRIPT,
        include_str!("../page/preferences.js"),
    ),
    ("/search.js", SCRIPT, include_str!("../page/search.js")),
    ("/sending.js", SCRIPT, include_str!("../page/sending.js")),
    ("/standing.js", SCRIPT, include_str!("../page/standing.js")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/awards.js", SCRIPT, include_str!("../page/awards.js")),
    (
        "/colleagues.js",
        SCRIPT,
        include_str!("../page/colleagues.js"),
    ),
    (
        "/successor.js",
        SCRIPT,
        include_str!("../page/successor.js"),
    ),
    ("/api.js", SCRIPT, include_str!("../page/api.js")),
    ("/parts.js", SCRIPT, include_str!("../page/parts.js")),
    ("/bidding.js", SCRIPT, include_str!("../page/bidding.js")),
    ("/results.js", SCRIPT, include_str!("../page/results.js")),
    ("/rule.js", SCRIPT, include_str!("../page/rule.js")),
];

pub fn routes() -> Router {
    let mut routes = Router::new();
    for &(path, kind, text) in FILES {
        let serve = async move || ([(header::CONTENT_TYPE, kind)], text);
        routes = routes.route(path, get(serve));
    }
    routes
}
