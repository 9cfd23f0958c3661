"""assayers-5: after the upgrade, an export leaves out an event in which 0.4.0 took a moved id. CONTROL=1 moves none."""
import json
import os
import signal
import sys
import tempfile
import time
from contextlib import closing

from cluster import SHREDLOG, Cluster
from confluent_kafka import Producer

OLD = os.path.abspath("testing/acceptance/.releases/0.4.0/bin/shredlog")
POLICY = "entities: {e: {people: [{id: $.buyer, owns: [$.name]}, {id: $.courier.id, owns: [$.courier]}]}}"
FIELD = "previous" if os.environ.get("CONTROL") == "1" else "courier_id"


def is_exported(api):
    status, *said = api.cli("person", "export", "bob")
    print(*said)
    return "Bob Smith" in str(said) if status == 0 else sys.exit(2)


with tempfile.TemporaryDirectory() as work, closing(Cluster(f"{work}/cluster", 31000, launcher=OLD)) as cluster:
    cluster.api("stream/create", timeout=60, name="rides", partitions=1, contents="sealed", policy=POLICY)
    producer = Producer(cluster.api.kafka("shop"))
    producer.produce("rides", json.dumps({"buyer": "bob", "name": "Bob Smith", "courier": None, FIELD: "ada"}))
    if producer.flush(60) or not is_exported(cluster.api):
        sys.exit(2)
    cluster.kill(*cluster.all, how=signal.SIGTERM)
    cluster.launchers, cluster.api.launcher = dict.fromkeys(cluster.all, SHREDLOG), SHREDLOG
    cluster.start(*cluster.all)
    cluster.api("erasure/show", ids=["0"])
    time.sleep(20)
    sys.exit(0 if is_exported(cluster.api) else 1)
