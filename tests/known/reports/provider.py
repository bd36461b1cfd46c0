"""A small OpenID Connect provider on loopback, which signs with RS256."""

import base64
import hashlib
import json
import secrets
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

SHA256_PREFIX = bytes.fromhex("3031300d060960864801650304020105000420")
EXPONENT = 65537


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def prime():
    while True:
        n = secrets.randbits(1024) | 3 << 1022 | 1
        if (
            all(n % small for small in range(3, 2000, 2))
            and (n - 1) % EXPONENT
            and all(pow(a, n - 1, n) == 1 for a in (2, 3, 5, 7))
        ):
            return n


class Key:
    def __init__(self, name):
        p, q = prime(), prime()
        self.name, self.n, self.d = name, p * q, pow(EXPONENT, -1, (p - 1) * (q - 1))

    def public(self):
        return {
            "kty": "RSA",
            "use": "sig",
            "alg": "RS256",
            "kid": self.name,
            "n": b64(self.n.to_bytes(256)),
            "e": b64(EXPONENT.to_bytes(3)),
        }

    def sign(self, claims):
        text = ".".join(
            b64(json.dumps(part).encode())
            for part in ({"alg": "RS256", "typ": "JWT", "kid": self.name}, claims)
        )
        digest = SHA256_PREFIX + hashlib.sha256(text.encode()).digest()
        padded = b"\0\1" + b"\xff" * (253 - len(digest)) + b"\0" + digest
        return text + "." + b64(pow(int.from_bytes(padded), self.d, self.n).to_bytes(256))


class Provider:
    def __init__(self, port, path="/realms/field"):
        self.issuer, self.keys, provider = f"http://127.0.0.1:{port}{path}", [Key("k1")], self
        base = self.issuer.rstrip("/")

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                body = json.dumps(
                    {"keys": [key.public() for key in provider.keys]}
                    if self.path.endswith("/keys")
                    else {
                        "issuer": provider.issuer,
                        "authorization_endpoint": base + "/auth",
                        "token_endpoint": base + "/token",
                        "jwks_uri": base + "/keys",
                        "response_types_supported": ["code"],
                        "subject_types_supported": ["public"],
                        "scopes_supported": ["openid", "profile", "email", "groups"],
                        "id_token_signing_alg_values_supported": ["RS256"],
                    }
                ).encode()
                self.send_response(200)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        threading.Thread(
            target=ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True
        ).start()

    def token(self, groups, **claims):
        issued = int(time.time())
        usual = {
            "iss": self.issuer,
            "aud": "jigsaw",
            "sub": "1001",
            "preferred_username": "operator-1",
            "iat": issued,
            "exp": issued + 3600,
            "groups": groups,
        }
        return self.keys[-1].sign(
            {key: value for key, value in (usual | claims).items() if value is not None}
        )
