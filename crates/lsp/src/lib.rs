//! A language server for `.bh` files.
//!
//! A program is one file and compiles in milliseconds, so there is nothing incremental here: each
//! change sends the whole text, and the whole compiler runs on it.
//!
//! The compiler supplies errors, labels and mechanisms. It never looks at a function that nothing
//! calls, and it stops at a syntax error, so the module `names` works out from the syntax tree
//! alone what each name refers to. Completion, definitions and rename rest on that.

mod completion;
mod document;
mod fixes;
mod hover;
mod library;
mod names;
mod rename;
mod text;

pub use lsp_server::{Connection, ProtocolError};

use document::Document;
use lsp_server::{ErrorCode, Message, Notification, Request, Response};
use lsp_types::{
    CompletionOptions, OneOf, PublishDiagnosticsParams, ServerCapabilities, TextDocumentSyncKind,
    Uri,
    notification::{
        DidChangeTextDocument, DidCloseTextDocument, DidOpenTextDocument, Notification as Kind,
        PublishDiagnostics,
    },
    request::{
        self, CodeActionRequest, Completion, Formatting, GotoDefinition, HoverRequest, Rename,
        Request as _,
    },
};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

/// Serves one editor until it says goodbye or goes away.
pub fn serve(connection: &Connection) -> Result<(), ProtocolError> {
    connection.initialize(json!(ServerCapabilities {
        text_document_sync: Some(TextDocumentSyncKind::FULL.into()),
        hover_provider: Some(true.into()),
        document_formatting_provider: Some(OneOf::Left(true)),
        completion_provider: Some(CompletionOptions {
            trigger_characters: Some(vec![".".into()]),
            ..CompletionOptions::default()
        }),
        definition_provider: Some(OneOf::Left(true)),
        rename_provider: Some(OneOf::Left(true)),
        code_action_provider: Some(true.into()),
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

/// Why a request was not carried out.
struct Refusal {
    code: ErrorCode,
    message: String,
}

impl Server {
    fn answer(&self, Request { id, method, params }: Request) -> Response {
        match self.dispatch(&method, params) {
            Ok(answer) => Response::new_ok(id, answer),
            Err(refusal) => Response::new_err(id, refusal.code as i32, refusal.message),
        }
    }

    fn dispatch(&self, method: &str, params: Json) -> Result<Json, Refusal> {
        match method {
            HoverRequest::METHOD => {
                let at = read::<HoverRequest>(params)?.text_document_position_params;
                let document = self.document(&at.text_document.uri)?;
                Ok(json!(document.hover(at.position)))
            }
            Completion::METHOD => {
                let at = read::<Completion>(params)?.text_document_position;
                let document = self.document(&at.text_document.uri)?;
                Ok(json!(document.completions(at.position)))
            }
            GotoDefinition::METHOD => {
                let at = read::<GotoDefinition>(params)?.text_document_position_params;
                let document = self.document(&at.text_document.uri)?;
                Ok(json!(document.definitions(at.position)))
            }
            Rename::METHOD => {
                let params = read::<Rename>(params)?;
                let at = params.text_document_position;
                let document = self.document(&at.text_document.uri)?;
                match document.rename(at.position, &params.new_name) {
                    Ok(edit) => Ok(json!(edit)),
                    Err(message) => Err(Refusal {
                        code: ErrorCode::RequestFailed,
                        message,
                    }),
                }
            }
            CodeActionRequest::METHOD => {
                let params = read::<CodeActionRequest>(params)?;
                let document = self.document(&params.text_document.uri)?;
                Ok(json!(document.quick_fixes(params.range)))
            }
            Formatting::METHOD => {
                let document = self.document(&read::<Formatting>(params)?.text_document.uri)?;
                Ok(json!(document.formatting().map(|edit| [edit])))
            }
            _ => Err(Refusal {
                code: ErrorCode::MethodNotFound,
                message: method.into(),
            }),
        }
    }

    fn document(&self, uri: &Uri) -> Result<&Document, Refusal> {
        self.documents.get(uri.as_str()).ok_or_else(|| Refusal {
            code: ErrorCode::InvalidParams,
            message: format!("{} is not open", uri.as_str()),
        })
    }

    /// Follows a change to a document, and gives its errors as they are now.
    fn note(&mut self, notification: &Notification) -> Option<Notification> {
        let (uri, text) = change(notification)?;
        let earlier = self.documents.remove(uri.as_str());
        let mut diagnostics = Vec::new();
        if let Some(text) = text {
            let document = Document::new(uri.clone(), text, earlier);
            diagnostics = document.diagnostics();
            self.documents.insert(uri.to_string(), document);
        }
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

fn read<R: request::Request>(params: Json) -> Result<R::Params, Refusal> {
    serde_json::from_value(params).map_err(|error| Refusal {
        code: ErrorCode::InvalidParams,
        message: error.to_string(),
    })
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
