//! A language server for `.bh` files.
//!
//! A program is one file and compiles in milliseconds, so there is nothing incremental here: each
//! change sends the whole text, and the whole compiler runs on it.

mod document;

pub use lsp_server::{Connection, ProtocolError};

use document::Document;
use lsp_server::{ErrorCode, Message, Notification, Request, Response};
use lsp_types::{
    DocumentFormattingParams, HoverParams, OneOf, PublishDiagnosticsParams, ServerCapabilities,
    TextDocumentSyncKind, Uri,
    notification::{
        DidChangeTextDocument, DidCloseTextDocument, DidOpenTextDocument, Notification as Kind,
        PublishDiagnostics,
    },
    request::{Formatting, HoverRequest, Request as _},
};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

/// Serves one editor until it says goodbye or goes away.
pub fn serve(connection: &Connection) -> Result<(), ProtocolError> {
    connection.initialize(json!(ServerCapabilities {
        text_document_sync: Some(TextDocumentSyncKind::FULL.into()),
        hover_provider: Some(true.into()),
        document_formatting_provider: Some(OneOf::Left(true)),
        ..ServerCapabilities::default()
    }))?;
    let mut server = Server::default();
    for message in &connection.receiver {
        let reply = match message {
            Message::Request(request) if connection.handle_shutdown(&request)? => break,
            Message::Request(request) => Some(server.answer(request).into()),
            Message::Notification(notification) => server.note(&notification).map(Message::from),
            Message::Response(_) => None,
        };
        if reply.is_some_and(|reply| connection.sender.send(reply).is_err()) {
            break;
        }
    }
    Ok(())
}

#[derive(Default)]
struct Server {
    /// Those that are open, by their address.
    documents: BTreeMap<String, Document>,
}

impl Server {
    fn answer(&self, Request { id, method, params }: Request) -> Response {
        let answer = match method.as_str() {
            HoverRequest::METHOD => serde_json::from_value(params).map(|params| self.hover(params)),
            Formatting::METHOD => serde_json::from_value(params).map(|params| self.format(params)),
            _ => return Response::new_err(id, ErrorCode::MethodNotFound as i32, method),
        };
        match answer {
            Ok(answer) => Response::new_ok(id, answer),
            Err(error) => Response::new_err(id, ErrorCode::InvalidParams as i32, error.to_string()),
        }
    }

    fn hover(&self, params: HoverParams) -> Json {
        let at = params.text_document_position_params;
        let document = self.documents.get(at.text_document.uri.as_str());
        json!(document.and_then(|document| document.hover(at.position)))
    }

    fn format(&self, params: DocumentFormattingParams) -> Json {
        let document = self.documents.get(params.text_document.uri.as_str());
        let edit = document.and_then(Document::formatting);
        json!(edit.map(|edit| [edit]))
    }

    /// Follows a change to a document, and gives its errors as they are now.
    fn note(&mut self, notification: &Notification) -> Option<Notification> {
        let (uri, text) = change(notification)?;
        self.documents.remove(uri.as_str());
        let document = text.map(|text| {
            &*self
                .documents
                .entry(uri.to_string())
                .or_insert(Document::new(text))
        });
        let diagnostics = document.map_or(Vec::new(), |document| document.diagnostics(&uri));
        let published = PublishDiagnosticsParams {
            uri,
            diagnostics,
            version: None,
        };
        Some(Notification::new(
            PublishDiagnostics::METHOD.into(),
            published,
        ))
    }
}

/// The document that a notification is about, and its new text unless it was closed.
fn change(notification: &Notification) -> Option<(Uri, Option<String>)> {
    if let Some(opened) = parse::<DidOpenTextDocument>(notification) {
        Some((opened.text_document.uri, Some(opened.text_document.text)))
    } else if let Some(mut changed) = parse::<DidChangeTextDocument>(notification) {
        Some((
            changed.text_document.uri,
            Some(changed.content_changes.pop()?.text),
        ))
    } else {
        parse::<DidCloseTextDocument>(notification).map(|closed| (closed.text_document.uri, None))
    }
}

fn parse<K: Kind>(notification: &Notification) -> Option<K::Params> {
    if notification.method != K::METHOD {
        return None;
    }
    serde_json::from_value(notification.params.clone()).ok()
}
