"""beadles-1: after all nodes are restored, a `--start latest` group skips events of a stream made since the images. CONTROL=1 makes the stream before them."""
import os, shutil, signal, sys, tempfile, time
from contextlib import closing
from cluster import Cluster
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

CONTROL = os.environ.get("CONTROL")


def position(api, stream, group, patience=40):
    """None if the group waits."""
    with closing(Consumer({**api.kafka("billing"), "group.id": group, "enable.auto.commit": False})) as consumer:
        try:
            return consumer.committed([TopicPartition(stream, 0)], patience)[0].offset
        except KafkaException:
            return None


def must(api, *words):
    code, text = api.cli(*words)
    print(*words[:2], "->", code, text[:300].strip())
    if code:
        sys.exit(2)


def create(api, stream):
    api("stream/create", timeout=60, name=stream, partitions=1, contents="no-personal-data")
    must(api, "consumer", "set", "billing", "--stream", stream, "--reads", "open", "--start", "latest")


def send(api, stream, count):
    acked, producer = [], Producer(api.kafka("shop"))
    for n in range(count):
        producer.produce(stream, f"event {n}", on_delivery=lambda error, sent: error or acked.append(sent.offset()))
    producer.flush(60)
    if len(acked) < count:
        sys.exit(2)
    return acked


def take_images(c):
    c.kill(*c.nodes, how=signal.SIGTERM)
    for name in c.nodes:
        shutil.copytree(f"{c.folder}/{name}", f"{c.folder}/{name}.image")
    c.start(*c.nodes)


def restore_images(c):
    time.sleep(3)
    c.kill(*c.nodes)
    for name in c.nodes:
        c.replace_folder(name)
    c.start(*c.nodes)
    c.api("stream/list")
    time.sleep(12)


with tempfile.TemporaryDirectory() as work, closing(Cluster(f"{work}/cluster", 27000)) as c:
    if CONTROL:
        create(c.api, "orders")
        send(c.api, "orders", 1)
    take_images(c)
    if not CONTROL:
        create(c.api, "orders")
    if (first := position(c.api, "orders", "billing")) is None:
        sys.exit(2)
    restore_images(c)
    must(c.api, "partition", "recover-all", "--yes")
    acked = send(c.api, "orders", 5)
    later = position(c.api, "orders", "billing", 8)
    print("It began at", first, "and goes on from", later, "- acknowledged after the recovery:", acked, c.api.cli("alarms")[1])
    sys.exit(1 if later is not None and later > acked[0] else 0)
