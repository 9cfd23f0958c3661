"""floods-3: a node whose key shards are within their stated room takes far more than its memory_mb."""
import re
import time
from pathlib import Path

from rig import CONTROL, real_sized, run, say

MEMORY = 1024
PEOPLE = MEMORY * 10_000  # docs/sizing.md: 44 million for 4,096 MB.
PARTIES = 'type: $.type\nentities:\n  party:\n    clear: ["$.g[*].id"]\n    people: [{id: "$.g[*].id", owns: ["$.g[*].m"]}]\n'


def party(n):
    first = (n % 1000 if CONTROL else n) * 100
    return ('{"type":"party","g":[' + ",".join('{"id":%d,"m":"x"}' % (first + i) for i in range(100)) + "]}").encode()


def megabytes(c, name, which):
    return 0 if name in c.died() else int(re.search(which + r":\s*(\d+)", Path(f"/proc/{c.pid(name)}/status").read_text())[1]) >> 10


def case(c):
    c.must("stream", "create", "parties", "--partitions", 3, "--policy", c.file("policy.yaml", PARTIES), "--retain-bytes", 30_000_000)
    step = PEOPLE // 1000
    for first in range(0, 10 * step, step):
        c.load("parties", map(party, range(first, first + step)), range(3), queue_buffering_max_messages=1500, batch_num_messages=100)
        say(f"{(first + step) * 100:,} named; resident MB", [megabytes(c, n, "VmRSS") for n in c.nodes], sorted({kind for kind, _ in c.alarms()}))
    time.sleep(10)
    resident = [megabytes(c, n, "VmRSS") for n in c.nodes]
    return max(resident) <= 1.2 * MEMORY, f"memory_mb {MEMORY}; resident at rest {resident}; peak {[megabytes(c, n, 'VmHWM') for n in c.nodes]}; stopped: {c.stopped()}"


run(case, each=real_sized(MEMORY))
