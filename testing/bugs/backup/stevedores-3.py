"""stevedores-3: a restore of large events stops nodes of 1,024 MB. CONTROL=1 has the same bytes in events of 500 KB."""
import os
import re
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from cluster import Cluster
from confluent_kafka import Producer

POLICY = "entities: {note: {clear: [$.user], people: [{id: $.user, owns: [$.name]}]}}"
SIZE = 500_000 if os.environ.get("CONTROL") == "1" else 45_000_000


class Small(Cluster):
    def start(self, *names):
        for name in set(names) & set(self.nodes):
            config = Path(self.folder, "config", f"{name}.yaml")
            config.write_text(re.sub(r"memory_mb: \d+", "memory_mb: 1024", config.read_text()))
        super().start(*names)


def restore(drill, backup):
    command = subprocess.Popen([drill.api.launcher, "backup", "restore", backup], env={**os.environ, "SHREDLOG_PROFILE": drill.api.profile})
    while command.poll() is None and not drill.died():
        time.sleep(0.3)
    command.kill()
    print("Stopped:", drill.died())
    return 1 if drill.died() else 2 if command.wait() else 0


with tempfile.TemporaryDirectory() as work, closing(Small(f"{work}/cluster", 29100)) as cluster:
    cluster.api("stream/create", timeout=60, name="big", partitions=8, contents="sealed", policy=POLICY)
    producer, errors = Producer({**cluster.api.kafka("shop"), "message.max.bytes": SIZE + 100_000, "compression.type": "lz4"}), []
    for n in range(720_000_000 // SIZE):
        producer.produce("big", b'{"user":%d,"name":"%s"}' % (n % 4, b"x" * SIZE), partition=n % 8, on_delivery=lambda error, _: errors.append(error))
        if producer.flush(60) or any(errors):
            sys.exit(2)
    if cluster.api.cli("backup", "create", f"{work}/backup")[0]:
        sys.exit(2)
    with closing(Small(f"{work}/drill", 29300, "--keepers-of", cluster.api.profile)) as drill:
        sys.exit(restore(drill, f"{work}/backup"))
