"""owned-21: if every log node restarts while the keepers are away, a `sealed` consumer waits at live events, though it needs no person's key."""
import signal

from rig import CONTROL, event, need, run, until


def case(c):
    c.create("orders", 1)
    c.create("prices", 1, "no-personal-data")  # It shows that the cluster serves.
    c.api("consumer/set", name="archive", stream="orders", reads="sealed", new_name=True)
    for stream in "orders", "prices":
        c.load(stream, [event(n, n % 50) for n in range(1000)])
        need(len(c.read(stream, name="archive", seconds=30)) == 1000, "it can't read at all")
    c.kill(*c.keepers)
    if not CONTROL:
        c.kill(*c.nodes, how=signal.SIGTERM)
        c.start(*c.nodes)
        need(until(lambda: sum(kind == "disk-unvouched" for kind, _ in c.alarms()) == 3, 60), "the nodes did not start")
        c.must("node", "vouch", "--all")  # The keepers would have.
    need(len(c.read("prices", name="archive", seconds=60)) == 1000, f"the cluster serves nothing: {c.leaders('prices')}, {set(dict(c.alarms()))}")
    got = len(c.read("orders", name="archive", seconds=60))
    return got == 1000, f"it has read {got} of 1000 events"


run(case)
