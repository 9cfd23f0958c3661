"""salvors-6: imports of large, compressible events from several sources at once run a small node out of memory."""
import json
from concurrent.futures import ThreadPoolExecutor

from broker import start_kafka
from rig import CONTROL, POLICY, need, real_sized, run, until

SOURCES, EVENTS = 1 if CONTROL else 4, 6


def case(c):
    def caught_up():
        return all(c.api.once("stream/import-status", name=f"orders-{n}")[1].get("offsets_behind") == 0 for n in range(SOURCES))
    sources, policy = [start_kafka(c, n) for n in range(SOURCES)], c.file("policy.yaml", POLICY)
    for n, source in enumerate(sources):
        c.load(f"orders-{n}", [json.dumps({"type": "order", "user": user, "name": "x" * 30_000_000}) for user in range(EVENTS)],
               bootstrap_servers=source, message_max_bytes=31_000_000, compression_codec="zstd")
    with ThreadPoolExecutor(SOURCES) as pool:
        list(pool.map(lambda n: c.cli("stream", "import", f"orders-{n}", "--from", sources[n], "--topic", f"orders-{n}", "--policy", policy), range(SOURCES)))
    need(until(lambda: c.died() or caught_up(), 240, 2), "the imports did not catch up")
    stopped = until(c.stopped, 20)
    return not stopped, f"stopped: {stopped}"


run(case, "--nodes", 1, each=real_sized(1024))
