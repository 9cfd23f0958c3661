"""owned-54: `quarantine show` of huge events, by several callers at once, runs a small node out of memory."""
import json
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, POLICY, need, real_sized, run

CALLERS = 1 if CONTROL else 8


def case(c):
    c.create("orders", 1, policy=POLICY + "unattributed: quarantine\n")
    c.load("orders", [json.dumps({"type": "order", "name": "x" * 45_000_000})], message_max_bytes=50_000_000, compression_codec="zstd")
    with ThreadPoolExecutor(CALLERS) as pool:
        answers = list(pool.map(lambda _: c.api.once("quarantine/show", timeout=70, stream="orders", partition=0, offset=0)[0], range(CALLERS)))
    time.sleep(2)
    stopped = c.stopped()
    need(stopped or 200 in answers, f"nobody was shown it: {answers}")
    return not stopped, f"the answers: {answers}. Stopped: {stopped}"


run(case, "--nodes", 1, each=real_sized(1024))
