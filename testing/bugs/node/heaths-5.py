"""heaths-5: renewed `client_tls` files with an unchanged time of modification are never read."""
import os

from pki import DAY, Cert, certificate_alarms, handshake
from rig import CONTROL, need, run, until


def case(c):
    root = Cert("Root", ca=True, until=3650 * DAY)
    first, renewed = Cert("node", root), Cert("node", root)

    def publish(generation, one):
        os.mkdir(store := f"{c.work}/store-{generation}")
        for name, content in (("tls.crt", one.pem), ("tls.key", one.key_pem)):
            os.chmod(path := c.file(f"{store}/{name}", content), 0o600)
            if not CONTROL:
                os.utime(path, (1, 1))
        os.symlink(store, f"{c.work}/next")
        os.rename(f"{c.work}/next", f"{c.work}/current")

    publish(1, first)
    c.configure({"node-1": f"client_tls: {{cert: {c.work}/current/tls.crt, key: {c.work}/current/tls.key}}"})
    need(until(lambda: handshake(c, root) == first.serial, 120), "no restart")
    publish(2, renewed)
    taken = until(lambda: handshake(c, root) == renewed.serial, 30)
    return taken, f"expected the new certificate within seconds; clients get the {'new' if taken else 'old'} one, and the alarms are {certificate_alarms(c)}"


run(case, "--secure", "--nodes", 1)
