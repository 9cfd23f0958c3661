"""kilns-4: while a partition's replica is being moved, a store that has come to lead never hands back to the front."""
import json
import os
import signal

from rig import CONTROL, need, run, say, until


def case(c):
    def group():
        return c.groups("prices")[0]
    fronts, stores = c.nodes[:3], c.nodes[3:]
    c.create("prices", 1, "no-personal-data")
    c.load("prices", [json.dumps(os.urandom(50_000).hex()) for _ in range(1500)])
    replicas = group()["replicas"]
    front, leaving = next(n for n in replicas if n in fronts), next(n for n in replicas if n in stores)
    say("The partition has 150 MB on", replicas)
    # A real partition takes many minutes to copy. This one is small, so the links to the nodes that may be sent it take 1 MB a second.
    for name in set(c.nodes) - set(replicas):
        c.nft(f"add rule inet cuts out tcp dport {c.ports[name]} meta length gt 4000 limit rate over 1 mbytes/second drop\n"
              f"add rule inet cuts out tcp sport {c.ports[front]} ct mark {c.ports[name]} meta length gt 4000 limit rate over 1 mbytes/second drop\n")
    if not CONTROL:
        c.must("node", "drain", leaving, "--no-wait")
        say("It moves:", need(until(lambda: (g := group())["leaving"] and g, 30), "the move"))
    c.kill(front, how=signal.SIGTERM)
    heir = need(until(lambda: (leader := group().get("leader")) in stores and leader, 30), "a store to lead")
    c.start(front)
    need(until(lambda: all(n["state"] == "up" for n in c.api("cluster/status")["nodes"]), 90), "the front's return")
    say(front, "has restarted, and", heir, "leads")
    back = until(lambda: group().get("leader") == front, 60)
    seen = "The front leads again." if back else f"A minute later a store still leads: {group()}. Alarms: {c.alarms()}"
    say("The front leads", next(n["leads"] for n in c.api("cluster/status")["nodes"] if n["name"] == front), "groups")
    c.heal()
    need(until(lambda: not group()["leaving"], 120), "the move's end")
    say("The move has ended")
    say("Leader:", until(lambda: (leader := group().get("leader")) in fronts and leader, 60))
    return back, seen


run(case, "--stores", 6)
