"""Copies a stream into SQLite, each event exactly once, however often it is killed.

Usage: exactly_once.py BOOTSTRAP STREAM DATABASE
"""
import sqlite3
import sys

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, TopicPartition

bootstrap, stream, path = sys.argv[1:]
db = sqlite3.connect(path)
db.execute("CREATE TABLE IF NOT EXISTS events (value TEXT)")
db.execute("CREATE TABLE IF NOT EXISTS positions (part INTEGER PRIMARY KEY, next INTEGER)")

consumer = Consumer({
    "bootstrap.servers": bootstrap,
    "client.id": "ledger",
    "group.id": "ledger",
    "enable.auto.commit": False,
    "auto.offset.reset": "error",
})

# The database says where to resume, not the group.
positions = dict(db.execute("SELECT part, next FROM positions"))
partitions = consumer.list_topics(stream).topics[stream].partitions
consumer.assign([TopicPartition(stream, p, positions.get(p, OFFSET_BEGINNING)) for p in partitions])

while True:
    messages = consumer.consume(100, timeout=0.2)
    with db:  # One transaction holds the output and the offsets: both are kept, or neither.
        for message in messages:
            if message.error():
                raise KafkaException(message.error())
            db.execute("INSERT INTO events VALUES (?)", [message.value().decode()])
            db.execute("REPLACE INTO positions VALUES (?, ?)", [message.partition(), message.offset() + 1])
