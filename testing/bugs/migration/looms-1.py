"""looms-1: a backfill with --max-rate never ends while one replica is a round trip of over 300 ms from the first partition's leader."""
import time

import links
from rig import CONTROL, event, need, run, say, until

EVENTS, PARTITIONS, RATE = 4000, 3, 1000
ROUND_TRIP = 320


def case(c):
    api = c.api
    c.create("orders", PARTITIONS, "plaintext")
    for partition in range(PARTITIONS):
        c.load("orders", [event(n, n % 500, 10) for n in range(EVENTS)], [partition])
    c.before_backfill("orders")
    links.delay(c, {pair: ROUND_TRIP for other in c.all if other != "node-3" for pair in (("node-3", other), (other, "node-3"))})
    api.admin = api.admin[:2]
    need(until(lambda: all(name not in (None, "node-3") for name in c.leaders("orders").values()), 60), "node-3 still leads")
    time.sleep(3)
    say(f"node-3 is {ROUND_TRIP} ms away; leaders:", c.leaders("orders"))
    api("migrate/backfill", stream="orders", max_rate=0 if CONTROL else RATE)
    api("erase", ids=["7"], timeout=30)
    done = until(lambda: c.migration("orders")["state"] == "done", 90)
    say(stuck := c.migration("orders"))
    say("leaders:", c.leaders("orders"), "alarms:", c.alarms())
    say("an erasure from the backfill's start is", api("erasure/show", ids=["7"])["people"][0]["state"])
    if done:
        return True, "the backfill ended"
    say("lifting the limit, with the link as slow")
    c.step("orders", "backfill", max_rate=0)
    say("done")
    return False, f"a backfill of {EVENTS * PARTITIONS // RATE} s stood at {stuck['events_verified']} of {stuck['events_total']} events after 90 s"


if __name__ == "__main__":  # The links' processes import this file.
    run(case)
