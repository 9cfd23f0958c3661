"""Reads partition 0 of each stream with kafka-python, until its position is the one given, and prints the values.

    strict_deserializer.py STREAM=POSITION...

Its deserializer takes only JSON objects. For the position `end` it has none, and asks where the partition ends.
"""
import json
import os
import sys

from kafka import KafkaConsumer, TopicPartition

for stream, position in (word.split("=") for word in sys.argv[1:]):
    strict = None if position == "end" else lambda value: json.loads(value.decode())["type"]
    consumer = KafkaConsumer(bootstrap_servers=os.environ["BOOTSTRAP"].split(","), client_id=os.environ["NAME"], value_deserializer=strict)
    partition = TopicPartition(stream, 0)
    consumer.assign([partition])
    consumer.seek(partition, 0)
    goal = consumer.end_offsets([partition])[partition] if position == "end" else int(position)
    polls = 0
    while polls < 3 or consumer.position(partition) != goal:
        for record in consumer.poll(500).get(partition, []):
            print(stream, record.value, flush=True)
        polls += consumer.highwater(partition) is not None
    consumer.close()
