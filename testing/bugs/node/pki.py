"""A company's authorities and certificates, and what a node shows its clients."""
import datetime
import ipaddress
import json
import socket
import ssl

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

DAY = 86_400


def at(seconds):
    return datetime.datetime.utcnow() + datetime.timedelta(seconds=seconds)


class Cert:
    def __init__(self, name, issuer=None, ca=False, since=-30 * DAY, until=365 * DAY, key=None, host="127.0.0.1"):
        self.key = key or ec.generate_private_key(ec.SECP256R1())
        self.name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
        issuer = issuer or self
        self.serial = x509.random_serial_number()
        made = (x509.CertificateBuilder().subject_name(self.name).issuer_name(issuer.name).public_key(self.key.public_key())
                .serial_number(self.serial).not_valid_before(at(since)).not_valid_after(at(until))
                .add_extension(x509.BasicConstraints(ca, None), True)
                .add_extension(x509.SubjectKeyIdentifier.from_public_key(self.key.public_key()), False)
                .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer.key.public_key()), False))
        if not ca:
            made = made.add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host))]), False)
        self.cert = made.sign(issuer.key, hashes.SHA256())
        self.pem = self.cert.public_bytes(serialization.Encoding.PEM)
        self.key_pem = self.key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def handshake(c, root):
    """The serial number that a client of that root is shown, or why it fails."""
    host, port = c.api.bootstrap.split(":")
    try:
        with ssl.create_default_context(cadata=root.pem.decode()).wrap_socket(socket.create_connection((host, int(port)), 10), server_hostname=host) as link:
            return int(link.getpeercert()["serialNumber"], 16)
    except OSError as error:
        return getattr(error, "verify_message", None) or repr(error)


def certificate_alarms(c):
    """Through the command, which trusts the cluster's own authority whatever clients are shown."""
    text = c.api.cli("alarms", "--json")[1]
    return [alarm["kind"] for alarm in json.loads(text.splitlines()[0]) if alarm["kind"].startswith("certificate")]
