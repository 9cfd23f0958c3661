"""heaths-4: a node takes up a `client_tls` chain that clients refuse, with no alarm, and doesn't warn of an intermediate's expiry."""
import os
import time

from cryptography.hazmat.primitives import serialization

from pki import DAY, Cert, certificate_alarms, handshake
from rig import CONTROL, need, run, until


def install(c, chain, key):
    for name, content in ("tls.key", key), ("tls.crt", chain):
        os.chmod(c.file(f"{name}.new", content), 0o600)
    for name in "tls.key", "tls.crt":
        os.rename(f"{c.work}/{name}.new", f"{c.work}/{name}")


def case(c):
    root = Cert("Root", ca=True, until=3650 * DAY)
    issuing = Cert("Issuing", root, ca=True, until=1000 * DAY)
    first = Cert("node", issuing)
    install(c, first.pem + issuing.pem, first.key_pem)
    c.configure({"node-1": f"client_tls: {{cert: {c.work}/tls.crt, key: {c.work}/tls.key}}"})
    need(until(lambda: handshake(c, root) == first.serial and c.api.cli("alarms")[0] == 0, 120), "no restart")
    faults = []
    for what, tail in {
        "an expired intermediate": Cert("Issuing", root, ca=True, since=-900 * DAY, until=-DAY, key=issuing.key).pem,
        "the intermediate from before its authority changed keys": Cert("Issuing", root, ca=True).pem,
        "an intermediate in DER": issuing.cert.public_bytes(serialization.Encoding.DER),
        "an intermediate with an hour left": Cert("Issuing", root, ca=True, since=-900 * DAY, until=3600, key=issuing.key).pem,
    }.items():
        install(c, first.pem + issuing.pem, first.key_pem)
        need(until(lambda: handshake(c, root) == first.serial and not certificate_alarms(c), 60), "the sound chain was not taken up")
        renewed = Cert("node", issuing)
        install(c, renewed.pem + (issuing.pem if CONTROL else tail), renewed.key_pem)
        time.sleep(6)
        shown, raised = handshake(c, root), certificate_alarms(c)
        print(f"{what}: clients {'connect' if isinstance(shown, int) else 'fail with ' + repr(shown)}; alarms {raised}", flush=True)
        if not isinstance(shown, int) or ("hour" in what and not raised and not CONTROL):
            faults.append(what)
    return not faults, f"expected clients to go on connecting, and a warning of the expiry; wrong with {faults}"


run(case, "--secure", "--nodes", 1)
