"""A mock OpenID Connect issuer on loopback. `/mint/USER` gives a token for Kafka."""
import base64
import http.server
import json
import time

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from rig import PORT, background


def text(content):
    return base64.urlsafe_b64encode(content if isinstance(content, bytes) else json.dumps(content).encode()).rstrip(b"=").decode()


class Issuer:
    """It signs with its newest key."""

    def __init__(self, lasts):
        self.url, self.lasts = f"http://127.0.0.1:{PORT + 900}", lasts
        self.keys, self.published, self.asked = [], [], []
        self.rotate()
        issuer = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                issuer.asked.append((time.time(), self.path))
                body = json.dumps(issuer.answer(self.path)).encode()
                self.send_response(200)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass
        background(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 900), Handler).serve_forever)

    def rotate(self):
        self.keys.append(rsa.generate_private_key(65537, 2048))
        self.published.append(len(self.keys) - 1)

    def token(self, sub):
        now = int(time.time())
        signed = text({"alg": "RS256", "kid": str(len(self.keys) - 1), "typ": "JWT"}) + "." + text(
            {"iss": self.url, "aud": "kafka", "sub": sub, "iat": now, "exp": now + self.lasts})
        return signed + "." + text(self.keys[-1].sign(signed.encode(), padding.PKCS1v15(), hashes.SHA256()))

    def answer(self, path):
        if path == "/keys":
            return {"keys": [{"kty": "RSA", "kid": str(k), "e": "AQAB", "n": text(self.keys[k].public_key().public_numbers().n.to_bytes(256, "big"))}
                             for k in self.published]}
        if path.startswith("/mint/"):
            return {"access_token": self.token(path.removeprefix("/mint/")), "token_type": "Bearer", "expires_in": self.lasts}
        return {"issuer": self.url, "jwks_uri": f"{self.url}/keys"}
