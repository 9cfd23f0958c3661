"""kilns-6: in mid-backfill, a front that is away for 90 s leaves its partitions with no front, even once it is back."""
import json
import re

from rig import CONTROL, POLICY, event, need, run, say, until


def zone(found):
    kind, number = found[1].split("-")
    return 'zone: "%s"' % ("abcd" if kind == "keeper" else "abc" * 3)[int(number) - 1]


def case(c):
    def led_by_stores():
        return [(g["number"], g.get("leader"), g["replicas"]) for g in c.groups("orders") if g.get("leader") not in fronts]

    def status():
        return {key: value for key, value in c.migration("orders").items() if key in ("step", "state")}
    fronts = c.nodes[:3]
    c.create("orders", 6, "plaintext")
    for partition in range(6):  # A real backfill takes hours. This one lasts because an event with no id awaits an amendment.
        c.load("orders", [event(n, f"p{n}") for n in range(100)] + [json.dumps({"type": "order", "name": "NAME"})], [partition])
    for step in ["readers", "writers"] + ["backfill"] * (not CONTROL):
        c.api(f"migrate/{step}", timeout=60, stream="orders", **({"policy": POLICY} if step == "readers" else {}))
        need(until(lambda: step == "backfill" or status()["state"] == "done", 60), step)
    need(until(lambda: not led_by_stores(), 60), "the fronts to lead")
    say("The migration is at", status(), "and node-1 stops")
    c.kill("node-1")
    need(until(lambda: all("node-1" not in g["replicas"] + g["leaving"] for g in c.groups("orders")), 180), "the rebuild")
    c.start("node-1")
    need(until(lambda: c.api("cluster/status")["healthy"] or all(n["state"] == "up" for n in c.api("cluster/status")["nodes"]), 90), "its return")
    say("node-1 is back")
    until(lambda: not led_by_stores(), 75)
    left = led_by_stores()
    return not left, f"Led by stores: {left}. The migration is at {status()}. Alarms: {c.alarms()}"


run(case, "--stores", 6, refound=lambda text: re.sub(r'zone: "(.*)"', zone, text))
