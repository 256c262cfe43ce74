// For the whole repository, from whose root `npm run lint` runs ESLint.

import javascript from "@eslint/js";
import { defineConfig, globalIgnores } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";
import { EXEMPT } from "./exempt.js";

export default defineConfig(
  globalIgnores(["**/target/", "**/.*/", "crates/agent/browser/generated/", ...EXEMPT]),
  javascript.configs.recommended,
  { files: ["**/*.{ts,mts}"], extends: [typescript.configs.recommended] },
  { languageOptions: { globals: globals.browser } },
  // Tests run in Node.js, and send functions to the browser.
  { ignores: ["crates/*/page/**", "crates/host/**"], languageOptions: { globals: globals.node } },
  {
    rules: {
      eqeqeq: ["error", "always", { null: "ignore" }],
      "no-eval": "error",
      "no-var": "error",
      "prefer-const": "error",
      "no-restricted-syntax": [
        "error",
        {
          selector: "Identifier[name=/^(innerHTML|outerHTML|insertAdjacentHTML|setHTMLUnsafe|srcdoc)$/]",
          message: "Users' text stays text: build elements with `make`.",
        },
      ],
    },
  },
);
