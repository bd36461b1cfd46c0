"""A small OpenID Connect provider on loopback, which signs whatever claims a script asks for."""

import secrets
from urllib.parse import parse_qs, urlsplit

from rig import *


def _b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def _prime():
    while True:
        n = secrets.randbits(1024) | 3 << 1022 | 1
        if (
            n % 65537 != 1
            and all(n % p for p in range(3, 2000, 2))
            and all(pow(a, n - 1, n) == 1 for a in (2, 3, 5, 7))
        ):
            return n


class Provider:
    client = "jigsaw"

    def __init__(self, rig):
        p, q = _prime(), _prime()
        self._n, self._d = p * q, pow(65537, -1, (p - 1) * (q - 1))
        self.issuer, self.codes, provider = f"http://127.0.0.1:{rig.pager_port}", {}, self
        key = {
            "kty": "RSA",
            "kid": "1",
            "use": "sig",
            "alg": "RS256",
            "e": "AQAB",
            "n": _b64(self._n.to_bytes(256, "big")),
        }
        found = {
            "issuer": self.issuer,
            "jwks_uri": self.issuer + "/keys",
            "subject_types_supported": ["public"],
            "response_types_supported": ["code"],
        }
        found |= {
            "authorization_endpoint": self.issuer + "/ask",
            "token_endpoint": self.issuer + "/token",
            "id_token_signing_alg_values_supported": ["RS256"],
        }

        class Desk(BaseHTTPRequestHandler):
            def answer(self, document):
                body = json.dumps(document).encode()
                self.send_response_only(200)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def do_GET(self):
                self.answer({"keys": [key]} if self.path == "/keys" else found)

            def do_POST(self):
                code = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())[
                    "code"
                ][0]
                self.answer(
                    {
                        "access_token": "x",
                        "token_type": "Bearer",
                        "id_token": provider.codes.pop(code),
                    }
                )

        self.server = ThreadingHTTPServer(("127.0.0.1", rig.pager_port), Desk)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        rig.give(next(iter(rig.nodes)), "access-oidc", issuer=self.issuer, client_id=self.client)

    def token(self, name, *groups, **more):
        claims = {
            "iss": self.issuer,
            "aud": self.client,
            "sub": "id-" + _b64(name.encode()),
            "preferred_username": name,
            "groups": groups,
        }
        claims |= {"iat": now() // 1000, "exp": now() // 1000 + 3600, **more}
        text = ".".join(
            _b64(json.dumps(part).encode())
            for part in ({"alg": "RS256", "kid": "1", "typ": "JWT"}, claims)
        )
        digest = (
            bytes.fromhex("3031300d060960864801650304020105000420")
            + hashlib.sha256(text.encode()).digest()
        )
        padded = int.from_bytes(b"\0\1" + b"\xff" * (253 - len(digest)) + b"\0" + digest, "big")
        return text + "." + _b64(pow(padded, self._d, self._n).to_bytes(256, "big"))

    def sign_in(self, rig, side, name, *groups, node=0, **more):
        """Does what a browser does. Returns the headers with which the console then asks, or the status and text of a refusal."""
        session = "%08x-0000-4000-8000-%012x" % (secrets.randbits(32), secrets.randbits(48))

        def get(target, cookie=""):
            link = rig.link(side, node)
            link.request("GET", target, headers={"Cookie": cookie})
            answer = link.getresponse()
            return answer, "; ".join(
                one.split(";")[0]
                for one in answer.headers.get_all("Set-Cookie") or []
                if not one.split(";")[0].endswith("=")
            )

        answer, cookie = get("/console/sign-in?session=" + session)
        asked = parse_qs(urlsplit(answer.headers["Location"]).query)
        self.codes[session] = self.token(name, *groups, nonce=asked["nonce"][0], **more)
        answer, cookie = get(
            "/console/signed-in?" + urlencode({"code": session, "state": asked["state"][0]}), cookie
        )
        if answer.status != 302:
            return answer.status, answer.read().decode()
        return {"Authorization": "Bearer sso", "Console-Session": session, "Cookie": cookie}


def follow(rig, side, headers, node=0):
    """Opens one feed, and never a second. Returns the list of its lines, each with the time `shown`. The last is {"closed": ...} once it ends."""
    lines, link = [], rig.link(side, node)
    link.request("GET", "/v1/feed", headers=headers)
    answer = link.getresponse()
    if answer.status != 200:
        raise SetupFailed(f"the feed gave {answer.status}: {answer.read()}")

    def run():
        with suppress(OSError, HTTPException):
            for line in answer:
                lines.append(json.loads(line.strip() or "{}") | {"shown": now()})
        lines.append({"closed": True, "shown": now()})

    threading.Thread(target=run, daemon=True).start()
    return lines
