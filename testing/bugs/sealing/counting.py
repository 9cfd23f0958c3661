"""A Kafka Streams job that counts each customer's orders in a `--by-key` store."""
import json
from contextlib import closing
from pathlib import Path

from confluent_kafka import Consumer, TopicPartition

from rig import CLIENTS, POLICY, java, need, spawn, until

ORDERS = POLICY.replace("clear: [", "clear: [key, ")


def place(c, n, user, name="Ada"):
    c.load("orders", [json.dumps({"type": "order", "n": n, "user": user, "name": name})], key=user)


def committed(c):
    with closing(Consumer({**c.api.kafka("totals"), "group.id": "totals"})) as consumer:
        return consumer.committed([TopicPartition("orders", 0)], 30)[0].offset


def count_job(c, state, orders):
    """Runs it until it has counted so many orders. Gives why it died, if it did."""
    with open(log := f"{c.work}/job.log", "w") as out:
        job = spawn(java(), "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED", "-cp", f"{CLIENTS}/target/dependency/*",
                    Path(__file__).with_name("CountJob.java"), c.api.bootstrap, "totals", "orders", f"{c.work}/{state}", stdout=out, stderr=out)
    need(until(lambda: job.poll() is not None or committed(c) == orders, 90), "the job neither ended nor counted")
    if job.poll() is None:
        job.kill()
        job.wait()
        return None
    said = Path(log).read_text()
    return need([line for line in said.splitlines() if "InvalidRecordException" in line], said[-2000:])[-1]
