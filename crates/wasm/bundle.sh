#!/usr/bin/env bash
# Puts the agent's page, this crate's page and the module into one folder of static files. `make phone` calls it.
# Usage: crates/wasm/bundle.sh WASM_BINDGEN MODULE OUT     All from the top of the checkout. OUT is emptied first.
set -euo pipefail
cd "$(dirname "$0")/../.."
rm -rf "$3"
"$1" --target web --no-typescript --remove-name-section --out-dir "$3" "$2"
cp crates/agent/page/*.{js,css,svg} crates/wasm/page/*.{js,css} "$3"
page=$(<crates/agent/page/index.html)
cd "$3"

# Browsers let a secure page dial ws: only on its own machine.
policy="default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; connect-src 'self' wss: ws:; base-uri 'none'; form-action 'none'"
head="<meta http-equiv=\"Content-Security-Policy\" content=\"$policy\">
  <link rel=\"stylesheet\" href=\"phone.css\">
$(printf '  <link rel="modulepreload" href="%s">\n' *.js)
  <script type=\"module\" src=\"phone.js\"></script>"
script='<script type="module" src="main.js"></script>'
[[ $page == *"$script"* ]]
printf '%s\n' "${page/"$script"/"$head"}" >index.html

sums=$(find . -type f | LC_ALL=C sort | xargs sha256sum)
printf '%s\n' "$sums" >SHA256SUMS
