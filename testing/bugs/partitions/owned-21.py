"""owned-21: if every log node restarts while the keepers are away, a `sealed` consumer waits at live events, though it needs no person's key."""
from rig import CONTROL, event, need, run, until


def case(c):
    c.create("orders", 1)
    c.api("consumer/set", name="archive", stream="orders", reads="sealed", new_name=True)
    c.load("orders", [event(n, n % 50) for n in range(1000)])
    need(len(c.read("orders", name="archive", seconds=30)) == 1000, "it can't read at all")
    c.kill(*c.keepers)
    if not CONTROL:
        c.kill(*c.nodes)
        c.start(*c.nodes)
    need(until(lambda: c.leaders("orders")[0], 120), "no leader")
    got = len(c.read("orders", name="archive", seconds=60))
    return got == 1000, f"it has read {got} of 1000 events"


run(case)
