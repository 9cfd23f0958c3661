"""Usage: (produce CODEC | consume) TOPIC. Events are lines, and settings are in the environment."""
import os
import signal
import sys
import time
from typing import Any

from confluent_kafka import Consumer, KafkaException, Producer

settings: dict[str, Any] = {"bootstrap.servers": os.environ["BOOTSTRAP"], "client.id": os.environ["NAME"]}
if "PASSWORD" in os.environ:
    settings |= {
        "security.protocol": "SASL_SSL",
        "ssl.ca.location": os.environ["AUTHORITY"],
        "sasl.mechanism": "SCRAM-SHA-512",
        "sasl.username": os.environ["NAME"],
        "sasl.password": os.environ["PASSWORD"],
    }
if "TOKEN" in os.environ:
    settings |= {"sasl.mechanism": "OAUTHBEARER", "oauth_cb": lambda _: (os.environ["TOKEN"], time.time() + 600)}


def produce(codec, topic):
    errors = []
    producer = Producer(settings | {"compression.type": codec, "enable.idempotence": True})
    for line in sys.stdin.buffer:
        key, value = line.rstrip(b"\n").split(b"\t")
        producer.produce(topic, value, key, on_delivery=lambda error, _: error and errors.append(error))
    producer.flush()
    if errors:
        raise KafkaException(errors[0])


def consume(topic):
    stopping = []
    signal.signal(signal.SIGTERM, lambda *_: stopping.append(True))
    consumer = Consumer(settings | {"group.id": os.environ["NAME"], "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    while not stopping:
        for message in consumer.consume(500, 0.1):
            if message.error():
                raise KafkaException(message.error())
            print(message.value().decode(), flush=True)
    consumer.close()


if sys.argv[1] == "produce":
    produce(*sys.argv[2:])
else:
    consume(*sys.argv[2:])
