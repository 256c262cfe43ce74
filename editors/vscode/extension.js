// Starts `bulkhead lsp` when the first .bh file is opened.

const { workspace } = require("vscode");
const { LanguageClient } = require("vscode-languageclient/node");

let client;

exports.activate = async () => {
  const command = workspace.getConfiguration("bulkhead").get("path");
  const server = { command, args: ["lsp"] };
  const options = { documentSelector: [{ language: "bulkhead" }] };
  client = new LanguageClient("bulkhead", "Bulkhead", server, options);
  await client.start();
};

exports.deactivate = () => client?.stop();
