"""Usage: (produce CODEC | consume | end) TOPIC. Events are lines, and settings are in the environment."""
import os
import signal
import sys
from collections.abc import Callable

from kafka import KafkaConsumer, KafkaProducer, TopicPartition

settings = {"bootstrap_servers": os.environ["BOOTSTRAP"].split(","), "client_id": os.environ["NAME"]}
if "PASSWORD" in os.environ:
    settings |= {
        "security_protocol": "SASL_SSL",
        "ssl_cafile": os.environ["AUTHORITY"],
        "sasl_mechanism": "SCRAM-SHA-256",
        "sasl_plain_username": os.environ["NAME"],
        "sasl_plain_password": os.environ["PASSWORD"],
    }


def produce(codec, topic):
    producer = KafkaProducer(compression_type=None if codec == "none" else codec, **settings)
    lines = [line.rstrip(b"\n").split(b"\t") for line in sys.stdin.buffer]
    for sent in [producer.send(topic, value, key) for key, value in lines]:
        sent.get()


def consume(topic):
    stopping = []
    signal.signal(signal.SIGTERM, lambda *_: stopping.append(True))
    consumer = KafkaConsumer(topic, group_id=os.environ["NAME"], auto_offset_reset="earliest", **settings)
    while not stopping:
        for messages in consumer.poll(100).values():
            for message in messages:
                print(message.value.decode(), flush=True)
    consumer.close()


def end(topic):
    consumer = KafkaConsumer(topic, **settings)
    consumer.topics()
    print("asking", flush=True)
    print(*consumer.end_offsets([TopicPartition(topic, 0)]).values())


commands: dict[str, Callable[..., None]] = {"produce": produce, "consume": consume, "end": end}
commands[sys.argv[1]](*sys.argv[2:])
