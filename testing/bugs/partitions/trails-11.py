"""trails-11: a stream that was deleted under 0.2.0, and is made again right after the upgrade, uses its offsets again."""
import os
import signal
import sys
import tempfile
from contextlib import closing

from cluster import SHREDLOG, Cluster
from confluent_kafka import Producer

OLD = os.path.abspath("testing/acceptance/.releases/0.2.0/bin/shredlog")


def first_offset(api):
    api("stream/create", timeout=60, name="orders", partitions=1, contents="plaintext")
    producer, offsets = Producer(api.kafka("shop")), []
    producer.produce("orders", "event", on_delivery=lambda error, message: error or offsets.append(message.offset()))
    producer.flush(60)
    return offsets[0] if offsets else sys.exit(2)


with tempfile.TemporaryDirectory() as work, closing(Cluster(f"{work}/cluster", 31000, launcher=OLD)) as cluster:
    used = first_offset(cluster.api)
    cluster.api.cli("stream", "delete", "orders", "--yes")
    cluster.kill(*cluster.all, how=signal.SIGTERM)
    cluster.launchers = dict.fromkeys(cluster.all, SHREDLOG)
    cluster.start(*cluster.all)
    print("The first began at", used, "and the second at", again := first_offset(cluster.api))
    sys.exit(0 if again > used else 1)
