"""hoppers-2: a `--by-key` store refuses customers whom the job's sealed input names, and the job dies at every start."""
import os

from counting import ORDERS, committed, count_job, place
from rig import CONTROL, run, say

EMPTY = os.environ.get("CASE") == "empty"  # Then a customer's first event has no personal value. Otherwise the input's ids ignore case.


def case(c):
    c.create("orders", 1, policy=ORDERS + ("" if EMPTY or CONTROL else "ids: ignore-case\n"))
    c.must("stream", "rule", "add", "totals-*", "--by-key")
    place(c, 0, "ada@example.org", None if EMPTY and not CONTROL else "Ada")
    place(c, 1, "bob@example.org")
    for number in 1, 2, 3:
        if not (death := count_job(c, "state", 2)):
            return number == 1, f"start {number} has counted every order"
        say(f"start {number} died at offset {committed(c)}")
    return False, f"the job dies at every start: {death} Alarms: {c.alarms()}"


run(case)
