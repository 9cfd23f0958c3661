"""floods-5: metadata that is within its documented budget runs every controller of the default size out of memory."""
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from rig import BEGAN, CONTROL, Founded, need, run, say, until

STREAMS, MOST_MIB = [f"topic-{i}" for i in range(100)], 150  # The budget is 160 MiB: a twelfth of a log node's memory, or less.
# The layout of docs/sizing.md for large clusters: controllers on machines of their own, with their default memory.
NODES = ([{"name": f"node-{z}", "zone": z, "roles": ["log", "key-shard"], "memory_mb": 2048} for z in "abc"]
         + [{"name": f"controller-{z}", "zone": z, "roles": ["controller"], **({"memory_mb": 2048} if CONTROL else {})} for z in "abc"]
         + [{"name": f"keeper-{z}", "zone": z, "roles": ["keeper"]} for z in "abcd"])


def case(c):
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda s: c.create(s, 1, "no-personal-data"), STREAMS))
    need(until(c.healthy, 120), "not healthy")
    mib = names = 0
    while not c.died() and mib < MOST_MIB:
        need(time.time() < BEGAN + 900, "too slow")
        more = [f"marketplace-search-indexer-{uuid.uuid4()}" for _ in range(50)]
        c.api.once("consumer/apply", timeout=70, consumers=[{"name": n, "stream": s, "reads": "open", "new_name": True} for n in more for s in STREAMS])
        names, alarms = names + 50, c.alarms()
        told = [message[:41] for kind, message in alarms if kind == "metadata-large"]
        mib = max([mib, *(int(message.split()[3]) for message in told)])
        if names % 500 == 0:
            say(f"{names} consumers of 100 streams.", told[:1])
    until(c.died, 45)
    until(lambda: not c.died() or len(c.died()) >= 3, 30)
    first = c.stopped()
    say(f"With {names} consumers and {mib} MiB, stopped: {first}")
    if not first:
        return True, f"{mib} MiB, and nothing stopped"
    c.start(*first)
    until(lambda: len(c.died()) >= 2, 120)
    return False, f"at {mib} MiB {list(first)} stopped. Started again, with no further change: stopped {c.stopped()}; healthy: {c.healthy()}"


run(case, NODES, kind=Founded, each=lambda name: {"env": {"SHREDLOG_CROWDED": ""}})
