#!/usr/bin/python3
"""A token is first tried just before its key is published, and then again (CONTROL=1: only afterwards)."""
from raw_logins import *

def case(c, folder, stops):
    prepare(c)
    issuer = Issuer(folder, PORT + 95)
    issuer.keys = [issuer.key("a", "a")]
    ok(c, "auth", "add", "oidc", "--issuer", issuer.url, "--audience", "kafka")
    until(lambda: sees(c, issuer.token("a", "a")) == "in")
    key = issuer.key("b", "b")
    token = issuer.token("b", "b")
    CONTROL or until(lambda: sees(c, token) == "refused", 20)
    issuer.keys.append(key)
    began = time.time()
    got = within(lambda: sees(c, token) == "in", 15)
    return not got, f"expected a login once the key is published; got {'one' if got else 'only refusals'} in {time.time() - began:.0f} s"

run(case, "--secure")
