"""twins-1: a returned customer's deleted row comes back, if she deletes it while her erasure waits for a hold."""
import time
from contextlib import closing

from confluent_kafka import KafkaError
from rig import CONTROL, need, run, say, until

POLICY = "entities: {row: {people: [{id: key, purpose: tax, owns: [key, value]}]}, no_value: {people: [{id: key, purpose: tax, owns: [key]}]}}"


def case(c):
    c.api("purpose/set", timeout=30, name="tax", keep_for="10y")
    c.create("accounts", 1, policy=POLICY, topic_settings={"cleanup.policy": "compact"})
    c.api("consumer/set", name="reader", stream="accounts", reads="open")

    def table():
        rows, end = {}, time.time() + 60
        with closing(c.consumer("reader", "accounts", [0], enable_partition_eof=True)) as reader:
            while need(time.time() < end, "the read did not end"):
                record = reader.poll(0.3)
                if record is None:
                    continue
                if not record.error():
                    rows[record.key()] = record.value()
                elif record.error().code() == KafkaError._PARTITION_EOF:
                    return {key: value for key, value in rows.items() if value is not None}

    c.load("accounts", [b"iban OLD"], key=b"17")
    c.load("accounts", [b"bystander"], key=b"18")
    c.api("erase", timeout=30, ids=["17"], ref="R-1", until="erased-in-part")
    c.api("person/readmit", timeout=30, ids=["17"], ref="BACK")
    c.api("purpose/set", timeout=30, name="tax", keep_for="5s")
    c.api("hold/add", timeout=30, ids=["17"], ref="CASE")
    if CONTROL:
        c.load("accounts", [b"iban NEW", None], key=b"17")
    say("erase:", c.api.once("erase", ids=["17"], ref="R-2", until="accepted"))
    if not CONTROL:
        c.load("accounts", [b"iban NEW", None], key=b"17")
    need(table() == {b"18": b"bystander"}, "her row is not deleted")
    say("release:", c.api.once("hold/release", ids=["17"], ref="CASE"))
    back = until(lambda: b"17" in table(), 30, 2)
    return not back, f"the table is {table()}"


run(case)
