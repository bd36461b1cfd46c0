"""A small OpenID Connect provider on loopback."""

import base64
import hashlib
import secrets
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlencode, urlsplit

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


class Key:
    def __init__(self):
        p, q = _prime(), _prime()
        self.n, self.d, self.id = p * q, pow(65537, -1, (p - 1) * (q - 1)), secrets.token_hex(8)

    def public(self):
        return {
            "kty": "RSA",
            "kid": self.id,
            "use": "sig",
            "alg": "RS256",
            "e": "AQAB",
            "n": _b64(self.n.to_bytes(256, "big")),
        }

    def sign(self, claims):
        text = ".".join(
            _b64(json.dumps(part).encode())
            for part in ({"alg": "RS256", "kid": self.id, "typ": "JWT"}, claims)
        )
        digest = (
            bytes.fromhex("3031300d060960864801650304020105000420")
            + hashlib.sha256(text.encode()).digest()
        )
        padded = int.from_bytes(b"\0\1" + b"\xff" * (253 - len(digest)) + b"\0" + digest, "big")
        return text + "." + _b64(pow(padded, self.d, self.n).to_bytes(256, "big"))


class Provider:
    """The cluster trusts it, and gives its group `shift` that role. It signs with the last of `keys`."""

    def __init__(self, rig, role="operator"):
        self.rig, self.issuer, self.keys, self.codes, provider = (
            rig,
            f"http://127.0.0.1:{rig.spare}",
            [Key()],
            {},
            self,
        )
        found = {
            "issuer": self.issuer,
            "jwks_uri": self.issuer + "/keys",
            "authorization_endpoint": self.issuer + "/ask",
            "token_endpoint": self.issuer + "/token",
            "subject_types_supported": ["public"],
            "response_types_supported": ["code"],
            "id_token_signing_alg_values_supported": ["RS256"],
            "scopes_supported": ["openid", "email", "groups", "profile"],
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
                self.answer(
                    {"keys": [key.public() for key in provider.keys]}
                    if self.path == "/keys"
                    else found
                )

            def do_POST(self):
                code = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())[
                    "code"
                ][0]
                self.answer(
                    {
                        "access_token": "opaque",
                        "token_type": "Bearer",
                        "id_token": provider.codes.pop(code),
                    }
                )

        threading.Thread(
            target=ThreadingHTTPServer(("127.0.0.1", rig.spare), Desk).serve_forever, daemon=True
        ).start()
        rig.order("access", "oidc", self.issuer, "--client-id", "jigsaw")
        rig.order("access", "grant", "--group", "shift", "--role", role)

    def token(self, name="ada", seconds=3600, key=None, **more):
        claims = {
            "iss": self.issuer,
            "aud": "jigsaw",
            "sub": "1001",
            "preferred_username": name,
            "groups": ["shift"],
            "iat": now() // 1000 - 1,
            "exp": now() // 1000 + seconds,
            **more,
        }
        return (key or self.keys[-1]).sign(
            {claim: value for claim, value in claims.items() if value is not None}
        )

    def sign_in(self, claims_for):
        """Does what a browser does. `claims_for` gets the scopes that are asked for. Returns those, and the last answer's status and text."""
        session = "%08x-0000-4000-8000-%012x" % (secrets.randbits(32), secrets.randbits(48))
        status, headers, text = self.rig.http("/console/sign-in?session=" + session)
        need(status == 302, f"the sign-in began with {status}: {text}")
        asked = parse_qs(urlsplit(headers["Location"]).query)
        scopes = asked["scope"][0].split()
        self.codes[session] = self.token(nonce=asked["nonce"][0], **claims_for(scopes))
        cookies = "; ".join(one.split(";")[0] for one in headers.get_all("Set-Cookie"))
        status, _, text = self.rig.http(
            "/console/signed-in?" + urlencode({"code": session, "state": asked["state"][0]}),
            headers={"Cookie": cookies},
        )
        return scopes, status, text.strip()
