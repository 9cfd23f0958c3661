"""Usage: TOPIC COUNT. Commits each number to two partitions once, and aborts some others."""

import os
import sys

from confluent_kafka import KafkaException, Producer


def persist(step):
    while True:
        try:
            return step(30)
        except KafkaException as error:
            if not error.args[0].retriable():
                raise


def transfer(producer, topic, value, commit):
    producer.begin_transaction()
    try:
        for partition in (0, 1):
            producer.produce(topic, value, partition=partition)
        producer.flush()
        persist(producer.commit_transaction if commit else producer.abort_transaction)
    except KafkaException:
        persist(producer.abort_transaction)
        transfer(producer, topic, value, commit)


def main(topic, count):
    producer = Producer({"bootstrap.servers": os.environ["BOOTSTRAP"], "transactional.id": "c"})
    persist(producer.init_transactions)
    for number in range(int(count)):
        if number % 5 == 0:
            transfer(producer, topic, "aborted", False)
        transfer(producer, topic, f"librdkafka-{number}", True)
        print(number, flush=True)


main(*sys.argv[1:])
