"""latches-10: a wrapper that answers at once, and leaves a program running, is said not to have answered."""
import os
import time

from rig import CONTROL, need, run, until

WRAPPER = f"""#!/bin/sh
if [ -e "$0.agent" ]; then sleep 40 >/dev/null {"2>&1" if CONTROL else ""} & fi
exec openssl enc -aes-256-ctr -K {os.urandom(32).hex()} -iv 00000000000000000000000000000000
"""


def case(c):
    def rewrap():
        return next(row for row in c.api("keeper/rewrap", timeout=40) if row["keeper"] == "keeper-1")
    os.chmod(path := c.file("wrapper", WRAPPER), 0o755)
    c.configure({"keeper-1": f"share_wrap: [{{name: own, command: [{path}]}}]"})
    need(until(lambda: "wrapping" in rewrap(), 60), "no wrapping")
    c.file("wrapper.agent", "")
    answer = rewrap()
    time.sleep(0 if "wrapping" in answer else 8)
    return "wrapping" in answer, f"the rewrap: {answer}. Alarms: {[a for a in c.alarms() if a[0] == 'kms-failing']}"


run(case, "--secure", "--nodes", 1)
