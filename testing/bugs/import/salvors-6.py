"""salvors-6: importing large, compressible events stops log nodes of 1,024 MB. CONTROL=1 makes them 1 MB."""
import re
import time
from contextlib import closing
from pathlib import Path

from cluster import Cluster
from source import CONTROL, follow, main


def case(work, stack):
    cluster = stack.enter_context(closing(Cluster(f"{work}/cluster", 31400)))
    cluster.kill(*cluster.nodes)
    for name in cluster.nodes:
        config = Path(cluster.folder, "config", f"{name}.yaml")
        config.write_text(re.sub(r"memory_mb: \d+", "memory_mb: 1024", config.read_text()))
    cluster.start(*cluster.nodes)
    follow(cluster.api, "big", 9, range(18), "x" * ((1 if CONTROL else 30) << 20))
    time.sleep(30)
    print("Stopped:", cluster.died())
    return cluster.died()


main(case)
