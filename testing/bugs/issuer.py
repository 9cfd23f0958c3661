"""A mock OpenID Connect issuer on loopback. `/mint/USER` gives a token for Kafka, and Ada, of the group `platform`, confirms every code at once."""
import base64
import http.server
import json
import time
import urllib.parse

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from rig import PORT, background


def text(content):
    return base64.urlsafe_b64encode(content if isinstance(content, bytes) else json.dumps(content).encode()).rstrip(b"=").decode()


class Issuer:
    """It signs with its newest key. Unless it `remembers` the scopes, a renewed ID token has groups only if the renewal names that scope."""

    def __init__(self, lasts, remembers=True):
        self.url, self.lasts, self.remembers = f"http://127.0.0.1:{PORT + 900}", lasts, remembers
        self.keys, self.published, self.asked, self.scopes, self.renewals = [], [], [], [], []
        self.rotate()
        issuer = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                form = dict(urllib.parse.parse_qsl(self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()))
                issuer.asked.append((time.time(), self.path))
                body = json.dumps(issuer.answer(self.path, form)).encode()
                self.send_response(200)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)
            do_POST = do_GET

            def log_message(self, *_):
                pass
        background(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 900), Handler).serve_forever)

    def rotate(self, keep=True):
        self.keys.append(rsa.generate_private_key(65537, 2048))
        self.published = (self.published if keep else []) + [len(self.keys) - 1]

    def token(self, sub, **claims):
        now = int(time.time())
        signed = text({"alg": "RS256", "kid": str(len(self.keys) - 1), "typ": "JWT"}) + "." + text(
            {"iss": self.url, "aud": "kafka", "sub": sub, "iat": now, "exp": now + self.lasts, **claims})
        return signed + "." + text(self.keys[-1].sign(signed.encode(), padding.PKCS1v15(), hashes.SHA256()))

    def answer(self, path, form):
        if path == "/keys":
            return {"keys": [{"kty": "RSA", "kid": str(k), "e": "AQAB", "n": text(self.keys[k].public_key().public_numbers().n.to_bytes(256, "big"))}
                             for k in self.published]}
        if path.startswith("/mint/"):
            return {"access_token": self.token(path.removeprefix("/mint/")), "token_type": "Bearer", "expires_in": self.lasts}
        if path == "/device":
            self.scopes = form["scope"].split()
            return {"device_code": "d", "user_code": "ABCD", "verification_uri": f"{self.url}/activate", "expires_in": 600, "interval": 1}
        if path == "/token":
            scopes = self.scopes
            if form["grant_type"] == "refresh_token":
                self.renewals.append(sorted(form))
                scopes = form.get("scope", " ".join(scopes) if self.remembers else "").split()
            return {"token_type": "Bearer", "access_token": "opaque", "refresh_token": "r", "expires_in": self.lasts,
                    "id_token": self.token("00u1", aud="shredlog", email="ada@shop.example", **{"groups": ["platform"]} if "groups" in scopes else {})}
        return {"issuer": self.url, "jwks_uri": f"{self.url}/keys", "token_endpoint": f"{self.url}/token",
                "device_authorization_endpoint": f"{self.url}/device", "scopes_supported": ["openid", "email", "groups", "offline_access"]}
