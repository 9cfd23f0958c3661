#!/usr/bin/python3
"""150,000 people are held, and then listed for erasure with 10,000 others, while events about new people are appended. Use four cores.
CONTROL=1: nobody is held."""
import os
import sys
import tempfile
import threading
import time
import traceback

os.environ.setdefault("SHREDLOG", os.path.abspath("shredlog"))
os.environ["HISTORY_OWN_NAMESPACE"] = "1"  # testing/bugs/run has made one.
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../../history")
from cluster import Cluster
from confluent_kafka import Producer
from model import POLICY, now, render

LISTED = [str(10**7 + n) for n in range(160_000)]


def longest_gap(api):
    api("stream/create", name="s", partitions=1, contents="sealed", policy=POLICY, timeout=60)
    if os.environ.get("CONTROL") != "1":
        api("hold/add", ids=LISTED[:150_000], ref="H", timeout=100)
    producer, acked, replies, person = Producer(api.kafka("admin")), [], [], 0
    erasing = threading.Thread(target=lambda: replies.append(api("erase", ids=LISTED, ref="T", until="key-destroyed", timeout=100)))
    while not erasing.ident or erasing.is_alive():
        _, key, value, headers = render(person := person + 1, "order", (person,))
        producer.produce("s", value, key, headers=headers, on_delivery=lambda error, _: error or acked.append(now()))
        producer.poll(0)
        time.sleep(0.02)
        if len(acked) > 100 and not erasing.ident:
            erasing.start()
    assert replies, "the erasure failed"
    times = [*acked[100:], now()]
    return max(b - a for a, b in zip(times, times[1:]))


with tempfile.TemporaryDirectory() as work:
    cluster = None
    try:
        cluster = Cluster(f"{work}/cluster", int(os.environ["PORT"]))
        gap = longest_gap(cluster.api)
        print(f"expected: appends go on; got: none for {gap:.1f} s")
        status = int(gap > 3)
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        if cluster:
            cluster.close()
sys.exit(status)
