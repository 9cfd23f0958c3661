"""One Apache Kafka broker with its default limits, from the acceptance tests' jars."""
import json
import os
import subprocess
import sys
import time
import traceback
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

SOURCE = "127.0.0.1:31590"
KAFKA = {"bootstrap.servers": SOURCE, "log_level": 0}
POLICY = "entities: {order: {clear: [$.id], people: [{id: $.id, owns: [$.name]}]}}"
CONTROL = os.environ.get("CONTROL") == "1"


def until(test, seconds=90):
    deadline = time.monotonic() + seconds
    while not test():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(0.2)


def start(work, stack):
    java = [f"{os.environ['JAVA_HOME']}/bin/java" if "JAVA_HOME" in os.environ else "java", "-Xmx400m", "-cp", "testing/acceptance/clients/target/dependency/*"]
    config = Path(work, "kafka.properties")
    config.write_text(f"process.roles=broker,controller\nnode.id=1\ncontroller.quorum.voters=1@127.0.0.1:31591\nlog.dirs={work}/kafka\n"
                      f"controller.listener.names=CONTROLLER\nlisteners=PLAINTEXT://{SOURCE},CONTROLLER://127.0.0.1:31591\n"
                      "offsets.topic.num.partitions=1\noffsets.topic.replication.factor=1\nlog.cleaner.dedupe.buffer.size=8000000\n")
    subprocess.run([*java, "kafka.tools.StorageTool", "format", "-t", "peerpeerpeerpeerpeerpA", "-c", config], capture_output=True, check=True)
    stack.callback(subprocess.Popen([*java, "kafka.Kafka", config], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)


def follow(api, topic, partitions, people, name):
    """Makes a topic with an event for each person, and begins to import it."""
    admin = AdminClient(KAFKA)
    admin.create_topics([NewTopic(topic, partitions, 1)])[topic].result(90)
    producer = Producer({**KAFKA, "message.max.bytes": 100_000_000, "compression.type": "zstd", "enable.idempotence": True})
    for person in people:
        producer.produce(topic, json.dumps({"id": person, "name": name}), partition=person % partitions)
        assert not producer.flush(30)
    until(lambda: api("cluster/status")["healthy"])
    api("stream/import", timeout=30, name=topic, topic=topic, policy=POLICY, **{"from": SOURCE})


def main(case):
    """The case says whether its bug showed."""
    try:
        with TemporaryDirectory() as work, ExitStack() as stack:
            start(work, stack)
            status = int(bool(case(work, stack)))
    except Exception:
        traceback.print_exc()
        status = 2
    print("exit", status)
    sys.exit(status)
