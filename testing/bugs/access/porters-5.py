#!/usr/bin/python3
"""An intermediate is left out of its authority's file (CONTROL=1: it is revoked instead)."""
from raw_logins import *
from certs import *

def case(c, folder, stops):
    prepare(c)
    root = make("Root", ca=True)
    a, b = make("A", root, ca=True), make("B", root, ca=True)
    add = lambda all, *more: ok(c, "auth", "add", "mtls", "--ca", save(f"{folder}/ca", *all)[0], *more)
    add([root, a, b])
    client = save(f"{folder}/client", make("billing", a))
    tls = ssl.create_default_context(cafile=c.authority)
    tls.load_cert_chain(*client)
    host, port = c.bootstrap.split(",")[0].split(":")
    link = tls.wrap_socket(socket.create_connection((host, int(port)), 10), server_hostname=host)

    def served():
        try:
            return b"orders" in call(link, 3, 1, struct.pack(">i", -1))
        except OSError:
            return False

    assert served()
    add([root, a, b], "--crl", crl(f"{folder}/crl", root, a)) if CONTROL else add([root, b])
    until(lambda: sees(c, cert=client) != "in", 10)
    out = within(lambda: not served(), 10)
    return not out, f"new logins are refused; expected the open connection to end too; it {'did' if out else 'is served 10 s later'}"

run(case, "--secure")
