"""charters-5: `keeper rewrap` never succeeds with a wrapper that answers in 13 s, though the manual allows 30 s."""
import json
import os
import time

from rig import CONTROL, need, run, sh, until


def case(c):
    sh(f"head -c 32 /dev/urandom | base64 >{c.work}/key")
    command = ["sh", "-c", f'sleep {5 if CONTROL else 13}; exec "$@"', "-", os.path.abspath("testing/history/wrap-mock"), c.work]
    c.configure(dict.fromkeys(c.keepers, "share_wrap: " + json.dumps([{"name": "slow", "command": command}])))
    need(until(lambda: c.api.cli("keeper", "status")[1].count("slow at") == 4, 120), "no wrapping")
    for _ in range(3):
        time.sleep(30)  # Until no earlier wrapping is under way.
        code, said = c.cli("keeper", "rewrap")
        if code == 0:
            break
    return code == 0, said


run(case)
