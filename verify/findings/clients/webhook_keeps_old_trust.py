# Open: the certificate is in SSL_CERT_FILE, and the agent says
"""A receiver's self-signed certificate is renewed, and the new one is put into `SSL_CERT_FILE`. No event arrives any more,
not even after the webhook is set again.

Control: the file has had both certificates from the start.
"""

import http.server
import json
import ssl
import subprocess
import threading
import time

from lib import CONTROL, lane_load, main, say, until


def case(x):
    def certificate(name):
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "ed25519",
                "-nodes",
                "-keyout",
                f"{name}.key",
                "-out",
                f"{name}.pem",
                "-subj",
                f"/CN={name}",
                "-days",
                "2",
                "-addext",
                "subjectAltName=IP:127.0.0.1",
                "-addext",
                "basicConstraints=CA:FALSE",
            ],
            cwd=x.dir,
            check=True,
            capture_output=True,
        )
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(x.dir / f"{name}.pem", x.dir / f"{name}.key")
        return context

    def trust(*names):
        return (x.dir / "trust.pem").write_text("".join((x.dir / f"{it}.pem").read_text() for it in names))

    contexts, heard = [certificate("old"), certificate("new")], []
    trust("old", "new") if CONTROL else trust("old")

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            heard.append(json.loads(self.rfile.read(int(self.headers["content-length"])))["data"]["reference"])
            self.send_response_only(204)
            self.end_headers()

    class Server(http.server.ThreadingHTTPServer):
        def get_request(self):
            link, address = self.socket.accept()
            return contexts[0].wrap_socket(link, server_side=True), address

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    x.env["SSL_CERT_FILE"] = str(x.dir / "trust.pem")
    shipper, webhook = x.bare("shipper-0"), {"url": f"https://127.0.0.1:{server.server_port}/"}

    def expire(reference):
        shipper.must("PUT", f"loads/{reference}", lane_load(100))
        x.close(shipper)
        x.close(shipper)

    shipper.must("PUT", "webhook", webhook)
    expire("A")
    until("the first event comes", lambda: heard)
    trust("old", "new")
    del contexts[0]
    expire("B")
    shipper.must("PUT", "webhook", webhook)
    time.sleep(20)
    say(heard, failure := shipper.get("webhook")["failure"])
    return "B" not in heard and f"the certificate is in SSL_CERT_FILE, and the agent says: {failure}"


main(case, "examples/lane.bh", "--members", 1)
