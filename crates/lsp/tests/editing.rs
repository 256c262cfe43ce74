//! The server, as an editor sees it.

use bulkhead_language::KEYWORDS;
use bulkhead_lsp::serve;
use lsp_server::{Connection, Message, Notification, Request};
use serde_json::{Value as Json, json};

const URI: &str = "file:///rule.bh";
const LANE: &str = include_str!("../../../examples/lane.bh");

struct Editor(Connection);

impl Editor {
    fn tell(&self, method: &str, params: Json) {
        self.0
            .sender
            .send(Notification::new(method.into(), params).into())
            .expect("the server is there");
    }

    fn hear(&self) -> Json {
        json!(self.0.receiver.recv().expect("the server is there"))
    }

    fn ask(&self, method: &str, params: Json) -> Json {
        self.0
            .sender
            .send(Message::from(Request::new(1.into(), method.into(), params)))
            .expect("the server is there");
        self.hear()
    }

    fn errors_after_typing(&self, text: &str) -> Json {
        let change = json!({ "textDocument": { "uri": URI, "version": 2 }, "contentChanges": [{ "text": text }] });
        self.tell("textDocument/didChange", change);
        self.hear()["params"]["diagnostics"].clone()
    }

    /// Hovers over the last character of the first `words` in the lane rule.
    fn hover(&self, words: &str) -> Json {
        let position = position(
            LANE,
            LANE.find(words).expect("those words") + words.len() - 1,
        );
        let hover = self.ask(
            "textDocument/hover",
            json!({ "textDocument": { "uri": URI }, "position": position }),
        );
        hover["result"]["contents"]["value"].clone()
    }
}

fn position(text: &str, offset: usize) -> Json {
    let lines: Vec<_> = text[..offset].split('\n').collect();
    json!({ "line": lines.len() - 1, "character": lines[lines.len() - 1].encode_utf16().count() })
}

fn with_lane_open(test: impl FnOnce(&Editor)) {
    let (server, client) = Connection::memory();
    let server = std::thread::spawn(move || serve(&server));
    let editor = Editor(client);
    assert_eq!(
        editor.ask("initialize", json!({ "capabilities": {} }))["result"]["capabilities"]["hoverProvider"],
        true
    );
    editor.tell("initialized", json!({}));
    let document = json!({ "uri": URI, "languageId": "bulkhead", "version": 1, "text": LANE });
    editor.tell("textDocument/didOpen", json!({ "textDocument": document }));
    assert_eq!(
        editor.hear()["params"],
        json!({ "uri": URI, "diagnostics": [] })
    );
    test(&editor);
    editor.ask("shutdown", Json::Null);
    editor.tell("exit", Json::Null);
    assert!(matches!(server.join(), Ok(Ok(()))));
}

#[test]
fn a_leak_is_shown_while_it_is_there() {
    with_lane_open(|editor| {
        let leaky = LANE.replace("output winner to all;", "output best to all = deal;");
        let errors = editor.errors_after_typing(&leaky);
        assert_eq!(
            errors[0]["range"]["start"],
            position(&leaky, leaky.find("output best").unwrap())
        );
        assert!(
            errors[0]["message"]
                .as_str()
                .unwrap()
                .contains("declassify"),
            "{errors}"
        );
        assert_ne!(errors[0]["relatedInformation"], json!([]));
        assert_eq!(editor.errors_after_typing(LANE), json!([]));
    });
}

#[test]
fn columns_are_counted_in_utf16() {
    with_lane_open(|editor| {
        let range =
            json!({ "start": { "line": 1, "character": 1 }, "end": { "line": 1, "character": 3 } });
        assert_eq!(editor.errors_after_typing("// é\n 🚚")[0]["range"], range);
    });
}

#[test]
fn hovering_shows_a_label_and_a_mechanism() {
    with_lane_open(|editor| {
        assert_eq!(
            editor.hover("offer.fuel"),
            "```\noffer.fuel: u16 {read: sender, trust: sender}  local\n```"
        );
        assert!(
            editor
                .hover("let [best")
                .as_str()
                .unwrap()
                .contains("best.price: u32")
        );
        assert_eq!(editor.hover("// One load"), Json::Null);
    });
}

#[test]
fn nonsense_is_answered_and_survived() {
    with_lane_open(|editor| {
        assert_eq!(
            editor.ask("textDocument/hover", json!(7))["error"]["code"],
            -32602
        );
        assert_eq!(
            editor.ask("textDocument/rename", json!({}))["error"]["code"],
            -32601
        );
        editor.tell("textDocument/didOpen", json!(7));
    });
}

#[test]
fn the_grammar_colours_every_keyword() {
    let grammar: Json = serde_json::from_str(include_str!(
        "../../../editors/vscode/bulkhead.tmLanguage.json"
    ))
    .unwrap();
    let patterns = grammar["patterns"]
        .as_array()
        .unwrap()
        .iter()
        .filter_map(|pattern| pattern["match"].as_str());
    let words: Vec<_> = patterns
        .flat_map(|pattern| pattern.split(['(', '|', ')']))
        .collect();
    assert_eq!(
        KEYWORDS.iter().find(|keyword| !words.contains(keyword)),
        None
    );
}

#[test]
fn formatting_replaces_the_whole_file_unless_it_does_not_parse() {
    with_lane_open(|editor| {
        let request = json!({ "textDocument": { "uri": URI }, "options": { "tabSize": 4, "insertSpaces": true } });
        let unindented = LANE.replace("    ", "");
        editor.errors_after_typing(&unindented);
        let edits = editor.ask("textDocument/formatting", request.clone());
        assert_eq!(edits["result"][0]["newText"], LANE);
        assert_eq!(
            edits["result"][0]["range"]["end"],
            position(&unindented, unindented.len())
        );

        editor.errors_after_typing("program (");
        assert_eq!(
            editor.ask("textDocument/formatting", request)["result"],
            Json::Null
        );
    });
}
