"""latches-1: one small event, whose id is all capital sigmas, stops other streams' appends."""
import time

from pressure import Bystander, append
from rig import CONTROL, POLICY, event, need, run, say


def case(c):
    c.create("orders", 1, policy=POLICY.replace(", $.user]", "]") + "ids: ignore-case\n")
    c.user("shop", "write", stream="orders")
    writer, bystander = c.producer("shop"), Bystander(c)
    need(append(writer, "orders", event(0, "ada"))[0] is None, "no append")
    c.api("erase", ids=["16"], timeout=70)
    value = event(0, ("Δ" if CONTROL else "Σ") * 12_000)
    sent = append(writer, "orders", value, 20)
    say(f"an event of {len(value)} bytes:", sent)
    time.sleep(1)
    wait, erasure = bystander.longest(), c.api.once("erase", ids=["17"], timeout=10)[0]
    return wait < 5 and sent[1] < 5 and erasure == 200, f"the event took {sent[1]} s, and another stream's append {wait} s. An erasure then got {erasure}. Alarms: {c.alarms()}"


run(case, "--secure", "--nodes", 1)
