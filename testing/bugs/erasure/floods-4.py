"""floods-4: one accepted erasure of a huge id stops the erasure topic, so no later erasure is announced."""
import json
import time

from rig import CONTROL, need, real_sized, run, say, until

HUGE = "7" * 26_000_000 + ("" if CONTROL else ".0")  # An id like 17.0 is announced in two forms.


def case(c):
    c.create("orders", 3)

    def announced():
        reader, ids, end = c.consumer("purger", "shredlog-erasures", [0], enable_partition_eof=True), [], time.time() + 15
        while time.time() < end:
            got = reader.consume(100, 1)
            ids += [json.loads(m.value())["id"][:8] for m in got if not m.error()]
            if any(m.error() for m in got):
                break
        reader.close()
        return ids

    c.api("erase", ids=["1"], ref="BEFORE", until="erased", timeout=70)
    need(until(lambda: announced() == ["1"], 60), "the first erasure was not announced")
    say("the huge id:", c.api.once("erase", node=0, ids=[HUGE], ref="HUGE", skip_other_forms=True, timeout=70))
    need(until(lambda: "HUGE" in str(c.api("erasure/list", timeout=30)), 60), "it was not accepted")
    say("person 2:", c.api("erase", ids=["2"], ref="AFTER", until="erased", timeout=70))
    if not until(lambda: "2" in announced(), 60, 3):
        say("announced:", announced(), "alarms:", c.alarms(), "Restarting every log node.")
        c.kill(*c.nodes)
        c.start(*c.nodes)
        need(until(c.healthy, 120), "not healthy")
        until(lambda: "2" in announced(), 60, 3)
    ids = announced()
    return "2" in ids, f"announced: {ids}; alarms: {c.alarms()}; stopped: {c.stopped()}"


run(case, each=real_sized(2048))
