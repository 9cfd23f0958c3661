"""guilds-1: kafka-python's deserializer is handed a blank record, if it asks for the end of a partition that has only aborted events.
CONTROL=1 doesn't ask."""
import json
import os
import sys
import tempfile
from contextlib import closing

from cluster import Cluster
from confluent_kafka import Producer
from kafka import KafkaConsumer, TopicPartition

with tempfile.TemporaryDirectory() as work, closing(Cluster(f"{work}/cluster", 25000)) as cluster:
    api = cluster.api
    api("stream/create", timeout=30, name="aborted", partitions=1, contents="no-personal-data")
    teller = Producer({**api.kafka("teller"), "transactional.id": "teller"})
    teller.init_transactions(60)
    teller.begin_transaction()
    for n in range(3):
        teller.produce("aborted", json.dumps(n))
    teller.flush(60)
    teller.abort_transaction(60)

    handed, partition = [], TopicPartition("aborted", 0)
    consumer = KafkaConsumer(bootstrap_servers=api.bootstrap.split(","), value_deserializer=handed.append, consumer_timeout_ms=6000)
    consumer.assign([partition])
    consumer.seek(partition, 0)
    if os.environ.get("CONTROL") != "1":
        consumer.end_offsets([partition])
    print("delivered", list(consumer), "and deserialized", handed)
    sys.exit(2 if consumer.highwater(partition) != 3 else 1 if handed else 0)
