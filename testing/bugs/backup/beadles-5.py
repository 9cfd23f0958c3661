"""beadles-5: after a takeover, a consumer that read a deleted stream sealed, and its namesake open, gets the deleted one in the clear. CONTROL=1 leaves it undeclared on the namesake."""
import os
import subprocess
import sys
import tempfile
import time
from contextlib import closing

from cluster import SHREDLOG, Api, Cluster
from confluent_kafka import Consumer, Producer, TopicPartition

POLICY = "entities: {order: {clear: [$.id], people: [{id: $.id, owns: [$.name]}]}}"


def must(api, *words):
    status, text = api.cli(*words)
    if status:
        print(text)
        sys.exit(2)


with tempfile.TemporaryDirectory() as work, closing(Cluster(f"{work}/cluster", 27000)) as cluster:
    api = cluster.api
    api("stream/create", timeout=60, name="orders", partitions=1, contents="sealed", policy=POLICY)
    producer = Producer(api.kafka("shop"))
    producer.produce("orders", '{"id":1,"name":"Secret"}')
    if producer.flush(30):
        sys.exit(2)
    must(api, "consumer", "set", "lake", "--stream", "orders", "--reads", "sealed")
    must(api, "backup", "create", f"{work}/backup")
    must(api, "stream", "delete", "orders", "--yes")
    api("stream/create", timeout=60, name="orders", partitions=1, contents="sealed", policy=POLICY)
    if os.environ.get("CONTROL") != "1":
        must(api, "consumer", "set", "lake", "--stream", "orders", "--reads", "open")
    time.sleep(2)
    cluster.kill(*cluster.nodes)
    try:
        must(api, "local", "restore", f"{work}/backup", f"{work}/new", "--port", 27080, "--takeover", "--yes")
        with closing(Consumer({**Api(f"{work}/new").kafka("lake"), "group.id": "lake"})) as consumer:
            consumer.assign([TopicPartition("orders", 0, -2)])
            print("It reads", values := [record.value() for record in consumer.consume(1, 10)])
    finally:
        subprocess.run([SHREDLOG, "local", "stop", f"{work}/new"], capture_output=True)
    sys.exit(1 if "Secret" in str(values) else 0)
