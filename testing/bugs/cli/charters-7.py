"""charters-7: a renewal names no scopes, so with an issuer such as Okta an operator loses her groups at the first one."""
import os
import time

from issuer import Issuer
from rig import CONTROL, need, run


def case(c):
    issuer = Issuer(lasts=130, remembers=CONTROL)
    c.must("auth", "add", "oidc", "--issuer", issuer.url, "--audience", "shredlog", "--admin-api", "--user-claim", "email", "--groups-claim", "groups")
    c.must("grant", "group:platform", "admin")
    os.environ["HOME"] = c.work
    c.must("login")
    c.must("user", "list")
    need(not issuer.renewals, "it renewed too soon")
    time.sleep(42)  # The command renews a token 90 s before its end.
    code, said = c.cli("user", "list")
    need(issuer.renewals, "no renewal")
    return code == 0, f"after renewals with the fields {issuer.renewals}: {said}"


run(case, "--secure")
