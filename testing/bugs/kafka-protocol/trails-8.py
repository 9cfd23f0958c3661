"""trails-8: a `--start latest` group skips events after a recovery has lost its only position. CONTROL=1 lets the survivor have it."""
import glob
import os
import shutil
import sys
import tempfile
import time
from contextlib import closing

from cluster import Cluster
from confluent_kafka import Consumer, Producer, TopicPartition


def position(api):
    with closing(Consumer({**api.kafka("billing"), "group.id": "billing", "enable.auto.commit": False})) as consumer:
        return consumer.committed([TopicPartition("orders", 0)], 90)[0].offset


def must(api, *words):
    code, text = api.cli(*words)
    print(text)
    if code:
        sys.exit(2)


with tempfile.TemporaryDirectory() as work, closing(Cluster(f"{work}/cluster", 31000)) as cluster:
    cluster.api("stream/create", timeout=60, name="orders", partitions=1, contents="plaintext")
    must(cluster.api, "consumer", "set", "billing", "--stream", "orders", "--reads", "open", "--start", "latest")
    if not os.environ.get("CONTROL"):
        cluster.kill("node-3")
    first = position(cluster.api)
    producer = Producer(cluster.api.kafka("shop"))
    producer.produce("orders", "unread")
    if producer.flush(60):
        sys.exit(2)
    cluster.kill(*(name for name in cluster.nodes if name in cluster.running))
    for lost in glob.glob(f"{cluster.folder}/node-[12]/groups/groups-*"):
        shutil.rmtree(lost)
    cluster.start(*cluster.nodes)
    cluster.api("stream/list")
    time.sleep(20)
    must(cluster.api, "partition", "recover-all", "--yes")
    print("It began at", first, "and goes on from", later := position(cluster.api))
    sys.exit(0 if later == first else 1)
