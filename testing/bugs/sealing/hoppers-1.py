"""hoppers-1: `person readmit` kills a Kafka Streams job with a `--by-key` store, and every restart dies too."""
import time

from counting import ORDERS, committed, count_job, place
from rig import CONTROL, need, run, say, until


def case(c):
    c.create("orders", 1, policy=ORDERS)
    c.must("stream", "rule", "add", "totals-*", "--by-key")
    place(c, 0, "ada")
    place(c, 1, "bob")
    need(not count_job(c, "state-0", 2), "no first counts")
    need(until(lambda: c.api("erase", ids=["ada"], until="erased", timeout=40)["state"] == "erased", 60), "no erasure")
    time.sleep(2)
    place(c, 2, "ada")  # It is acknowledged without her values, and raises `late-writes`.
    place(c, 3, "bob")
    if not CONTROL:
        c.must("person", "readmit", "ada", "--ref", "SIGNUP-93", "--yes")
    for number in 1, 2, 3:  # Each with a wiped state folder, as the manual asks after an erasure.
        if not (death := count_job(c, f"state-{number}", 4)):
            return number == 1, f"start {number} has counted every order"
        say(f"start {number} died at offset {committed(c)}")
    return False, f"the job dies at every start: {death} Alarms: {c.alarms()}"


run(case)
