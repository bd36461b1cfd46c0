#!/usr/bin/env python3
"""A named token that is replaced after a theft is sent to the stolen node by the next command.

1. Ada, an admin, has the folder that `access add --folder` wrote.
2. n1 is revoked. A listener with n1's certificate stands in for it at its address, and answers 503.
3. As the manual says for a theft, Ada gets a new token: `access remove`, then `access add`.
4. She runs `status` and `audit` with it, from her folder.

Expected: no `jigsaw` command sends a token that was made after the revocation to the revoked node.
Control: she is given the cluster's new admin token instead.
"""

from rig import *


def listen(t, node, heard):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(t.home(node) / "node.pem", t.home(node) / "secrets" / "node.key")

    class Mock(BaseHTTPRequestHandler):
        def do_GET(self):
            heard.add(self.headers.get("Authorization", "").removeprefix("Bearer "))
            self.send_error(503)

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", t.port(node) + 2), Mock)
    server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def script(t):
    write_mission(t.m, [{"agent": "d-1"}])
    t.create(4)
    t.ask("cluster", "ready")
    add = "access", "add", "ada", "--role", "admin", "--reason", "a trial"
    t.ask(*add, "--folder", t.dir / "ada")
    t.order("cluster", "revoke", "n1")
    t.kill("n1")
    listen(t, "n1", heard := set())
    t.order("access", "remove", "ada")
    new = t.token("admin") if CONTROL else t.ask(*add).stdout.strip()
    (t.dir / "new.token").write_text(new)
    for command in ("status", "audit") * 2:
        t.ask(command, "--token-file", t.dir / "new.token", folder=t.dir / "ada")
    return (
        new in heard,
        f"the revoked node {'was' if new in heard else 'was not'} sent the admin's token that was made after the revocation",
    )


main(script)
