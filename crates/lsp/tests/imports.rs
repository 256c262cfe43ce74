//! The server, on rules that share a file.

use bulkhead_lsp::serve;
use lsp_server::{Connection, Message, Notification, Request};
use serde_json::{Value as Json, json};
use std::{collections::BTreeMap, fs};

const MONEY: &str =
    "// Prices.\nfn taxed(price: u32) { price +| tax(price) }\nfn tax(price) { price / 5 }\n";

fn rule(names: &str, value: &str) -> String {
    format!(
        "import {{ {names} }} from shared.money;\ncommittee 4 tolerating 1;\n\
         program p(n: u32) {{\n    output it to all = {value};\n}}\n"
    )
}

/// On a folder with `a.bh`, `b.bh` and `shared/money.bh`.
struct Editor {
    connection: Connection,
    folder: tempfile::TempDir,
    /// The latest of each file, by its address.
    diagnostics: BTreeMap<String, Json>,
}

impl Editor {
    fn start() -> Self {
        let (server, connection) = Connection::memory();
        std::thread::spawn(move || serve(&server));
        let folder = tempfile::Builder::new().prefix("with space").tempdir();
        let mut editor = Self {
            connection,
            folder: folder.unwrap(),
            diagnostics: BTreeMap::new(),
        };
        fs::create_dir(editor.folder.path().join("shared")).unwrap();
        editor.save("shared/money.bh", MONEY);
        editor.save("a.bh", &rule("taxed", "taxed(n)"));
        editor.save("b.bh", &rule("taxed", "[n].map(|fee| taxed(fee))"));
        editor.ask("initialize", json!({ "capabilities": {} }));
        editor.tell("initialized", json!({}));
        editor
    }

    fn save(&self, path: &str, text: &str) {
        fs::write(self.folder.path().join(path), text).unwrap();
    }

    fn uri(&self, path: &str) -> String {
        format!("file://{}/{path}", self.folder.path().display()).replace(' ', "%20")
    }

    fn tell(&self, method: &str, params: Json) {
        let notification = Notification::new(method.into(), params);
        self.connection.sender.send(notification.into()).unwrap();
    }

    fn ask(&mut self, method: &str, params: Json) -> Json {
        let request = Request::new(1.into(), method.into(), params);
        self.connection.sender.send(request.into()).unwrap();
        loop {
            let message = self.connection.receiver.recv().unwrap();
            let Message::Notification(Notification { params, .. }) = message else {
                return json!(message);
            };
            let uri = params["uri"].as_str().unwrap().into();
            self.diagnostics.insert(uri, params["diagnostics"].clone());
        }
    }

    fn open(&self, path: &str, text: &str) {
        let document =
            json!({ "uri": self.uri(path), "languageId": "bulkhead", "version": 1, "text": text });
        self.tell("textDocument/didOpen", json!({ "textDocument": document }));
    }

    fn errors(&mut self, path: &str) -> Json {
        // All that the first request brings about comes before the answer to the second.
        self.ask("nothing", Json::Null);
        self.ask("nothing", Json::Null);
        self.diagnostics[&self.uri(path)].clone()
    }

    /// Opens a text in which `$` marks the cursor, and sends a request about that place.
    fn ask_at(&mut self, method: &str, path: &str, marked: &str, mut params: Json) -> Json {
        self.open(path, &marked.replace('$', ""));
        let lines: Vec<_> = marked[..marked.find('$').unwrap()].split('\n').collect();
        let position =
            json!({ "line": lines.len() - 1, "character": lines[lines.len() - 1].len() });
        params["textDocument"] = json!({ "uri": self.uri(path) });
        params["range"] = json!({ "start": position, "end": position });
        params["position"] = position;
        self.ask(&format!("textDocument/{method}"), params)
    }
}

#[test]
fn a_definition_and_a_hover_come_from_the_imported_file() {
    let mut editor = Editor::start();
    let marked = rule("taxed", "tax$ed(n)");
    let found = editor.ask_at("definition", "a.bh", &marked, json!({}));
    assert_eq!(found["result"][0]["uri"], editor.uri("shared/money.bh"));
    let start = &found["result"][0]["range"]["start"];
    assert_eq!(start, &json!({ "line": 1, "character": 3 }));

    let hover = editor.ask_at("hover", "a.bh", &marked, json!({}));
    assert!(hover.to_string().contains("// Prices."), "{hover}");

    let marked = rule("taxed", "n").replace("money", "mon$ey");
    let found = editor.ask_at("definition", "a.bh", &marked, json!({}));
    assert_eq!(found["result"][0]["uri"], editor.uri("shared/money.bh"));
}

#[test]
fn completion_offers_what_is_imported_or_could_be() {
    let mut editor = Editor::start();
    let mut offered = |marked: String| -> Vec<Json> {
        let answer = editor.ask_at("completion", "a.bh", &marked, json!({}));
        let items = answer["result"].as_array().unwrap().iter();
        items.map(|item| item["label"].clone()).collect()
    };
    let in_code = offered(rule("taxed", "n.$"));
    assert!(in_code.contains(&json!("taxed")) && !in_code.contains(&json!("tax")));
    assert_eq!(offered(rule("$", "n")), ["tax", "taxed"]);
}

#[test]
fn a_rename_reaches_every_rule_that_imports_the_name() {
    let from_the_rule = ("a.bh", rule("taxed", "tax$ed(n)"));
    let from_the_library = ("shared/money.bh", MONEY.replace("taxed", "tax$ed"));
    for (path, marked) in [from_the_rule, from_the_library] {
        let mut editor = Editor::start();
        let answer = editor.ask_at("rename", path, &marked, json!({ "newName": "gross" }));
        for (path, edits) in [("a.bh", 2), ("b.bh", 2), ("shared/money.bh", 1)] {
            let made = answer["result"]["changes"][editor.uri(path)].as_array();
            assert_eq!(made.map(Vec::len), Some(edits), "{path}: {answer}");
        }
        // Only b.bh, which is not open, has a variable that would capture this name.
        let answer = editor.ask_at("rename", path, &marked, json!({ "newName": "fee" }));
        let reason = answer["error"]["message"].as_str().unwrap();
        assert!(reason.contains("b.bh: `fee` would clash"), "{reason}");
    }
}

#[test]
fn a_rule_follows_the_file_that_it_imports() {
    let mut editor = Editor::start();
    editor.open("a.bh", &rule("taxed", "taxed(n)"));
    assert_eq!(editor.errors("a.bh"), json!([]));

    editor.save("shared/money.bh", "fn taxed(");
    let error = editor.errors("a.bh")[0].clone();
    assert_eq!(
        error["range"]["start"],
        json!({ "line": 0, "character": 22 })
    );
    let origin = &error["relatedInformation"][0]["location"];
    assert_eq!(origin["uri"], editor.uri("shared/money.bh"));

    // What the editor holds counts, and not what was saved.
    editor.open("shared/money.bh", MONEY);
    assert_eq!(editor.errors("shared/money.bh"), json!([]));
    assert_eq!(editor.errors("a.bh"), json!([]));
}

#[test]
fn a_missing_import_has_a_quick_fix() {
    let mut editor = Editor::start();
    let context = json!({ "context": { "diagnostics": [] } });
    let answer = editor.ask_at("codeAction", "a.bh", &rule("taxed", "t$ax(n)"), context);
    let edit = &answer["result"][0]["edit"]["changes"][editor.uri("a.bh")][0];
    assert_eq!(edit["newText"], "import { tax } from shared.money;\n");
}
