"""tolls-1: kafka-go's consumers stand still for as long as the first of their addresses is cut off from the other nodes."""
import os
import time

from confluent_kafka import Producer

from rig import CONTROL, run, say, spawn, until

PROGRAM = os.path.abspath("testing/acceptance/.current-clients/with_go")
CUT = 60


def case(c):
    api = c.api
    c.create("orders", 3, "no-personal-data")
    first, *rest = api.bootstrap.split(",")
    producer = Producer({**api.kafka("writer"), "bootstrap.servers": ",".join(rest), "enable.idempotence": True})

    def send(label):
        done = []
        for partition in range(3):
            producer.produce("orders", f"{label}-{partition}", partition=partition, on_delivery=lambda error, _: done.append(error))
        assert producer.flush(30) == 0 and done == [None] * 3, done

    def read(name, label):
        with open(f"{c.work}/{name}") as file:
            return len({line for line in file if line.startswith(label)})

    readers = {"kafka-go": "kafka_go", "sarama": "sarama"}  # Sarama shows that the cluster serves.
    for name, library in readers.items():
        env = {**os.environ, "NAME": name, "BOOTSTRAP": ",".join([*rest, first] if CONTROL else [first, *rest])}
        spawn(PROGRAM, library, "consume", "orders", env=env, stdout=open(f"{c.work}/{name}", "w"), stderr=open(f"{c.work}/{name}.err", "w"))
    send("before")
    assert until(lambda: all(read(name, "before") == 3 for name in readers), 60), "they read nothing"
    time.sleep(3)
    assert "node-1" in [c.leader("partition", number, "orders") for number in range(3)], "node-1 leads nothing"
    c.cut(["node-1"], c.all)
    time.sleep(4)
    send("during")
    say("node-1 is gone, and the others have acknowledged an event in each partition")
    until(lambda: all(read(name, "during") == 3 for name in readers), CUT)
    got = {name: read(name, "during") for name in readers}
    print("kafka-go's last words:", *open(f"{c.work}/kafka-go.err").readlines()[-3:], sep="  ")
    assert got["sarama"] == 3, "the cluster doesn't serve"
    return got["kafka-go"] == 3, f"of 3 events that were appended during the cut, each has read {got}"


run(case)
