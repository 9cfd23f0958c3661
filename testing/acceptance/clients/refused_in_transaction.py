"""Usage: TOPIC VALUE... Writes each value in a transaction, and prints what became of it."""

import os
import sys

from confluent_kafka import KafkaException, Producer


def main(topic: str, *values: str) -> None:
    producer = Producer({"bootstrap.servers": os.environ["BOOTSTRAP"], "transactional.id": topic})
    producer.init_transactions()
    for value in values:
        producer.begin_transaction()
        try:
            producer.produce(topic, value, partition=0)
            producer.commit_transaction()
            print("committed")
        except KafkaException as error:
            producer.abort_transaction()
            print(error.args[0].name())


main(*sys.argv[1:])
