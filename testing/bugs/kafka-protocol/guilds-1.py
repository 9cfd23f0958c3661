"""guilds-1: kafka-python's deserializer is handed a blank record, if it asks for the end of a partition that has only aborted events.
CONTROL=1 doesn't ask. A partition that only ends in filtered or aborted events is mended, and a failure there gives no verdict."""
import json, os, tempfile, time, traceback
from contextlib import closing

from cluster import Cluster
from confluent_kafka import Producer
from kafka import KafkaConsumer, TopicPartition

CONTROL = os.environ.get("CONTROL") == "1"


def until(what, test, limit=90):
    end = time.monotonic() + limit
    while not (got := test()):
        assert time.monotonic() < end, f"timed out: {what}"
        time.sleep(0.2)
    return got


def send(producer, stream, *records):
    """Appends records, each the arguments of `produce`, to partition 0, and gives their offsets."""
    got = []
    for record in records:
        producer.produce(stream, **{"partition": 0, **record}, on_delivery=lambda error, sent: got.append(error or sent.offset()))
    assert producer.flush(60) == 0 and all(isinstance(each, int) for each in got), got[:5]
    return got


POLICY = """type: $.type
entities:
  order: {clear: [$.n], people: [{id: $.user, owns: [$.name]}]}
  view: {clear: [$.n], people: [{id: $.user, owns: [$.name]}]}
"""


def event(kind, n):
    return {"value": json.dumps({"type": kind, "n": n, "user": 7, "name": "Ada"})}


def consume(api, stream):
    """The JSON consumer of kafka-python's own manual. Gives its events, and what stopped it."""
    consumer = KafkaConsumer(stream, bootstrap_servers=api.bootstrap.split(","), client_id="billing", group_id=stream,
                             auto_offset_reset="earliest", consumer_timeout_ms=6000,
                             value_deserializer=lambda m: json.loads(m.decode("ascii")))
    got = []
    try:
        for message in consumer:
            got.append(message.value["n"])
        return got, None
    except AttributeError as error:
        return got, error
    finally:
        consumer.close()


def case(cluster, api, work):
    api("stream/create", timeout=30, name="filtered", partitions=1, contents="sealed", policy=POLICY)
    api("consumer/set", timeout=30, name="billing", stream="filtered", reads="open", types=["order"], start="earliest")
    api("stream/create", timeout=30, name="aborted", partitions=1, contents="no-personal-data")
    plain = Producer({**api.kafka("writer"), "enable.idempotence": True})
    send(plain, "filtered", event("order", 0), event("view", 1), event("view", 2))
    send(plain, "aborted", event("order", 0))
    teller = Producer({**api.kafka("teller"), "transactional.id": "teller"})
    teller.init_transactions(60)
    teller.begin_transaction()
    send(teller, "aborted", event("order", 1), event("order", 2))
    teller.abort_transaction(60)
    broken = False
    for stream in "filtered", "aborted":
        for start in "first start", "restart after one more unwanted event":
            got, error = consume(api, stream)
            print(f"{stream}, {start}: got {got}, stopped by {error!r}")
            assert error or start != "first start" or got[:1] == [0], "it read nothing"
            broken |= error is not None
            if stream == "filtered":
                send(plain, stream, event("view", 4))
            else:
                teller.begin_transaction()
                send(teller, stream, event("order", 4))
                teller.abort_transaction(60)
    assert not broken, "a mended case fails again"
    return only_aborted(api, teller)


def only_aborted(api, teller):
    api("stream/create", timeout=30, name="void", partitions=1, contents="no-personal-data")
    teller.begin_transaction()
    send(teller, "void", *(event("order", n) for n in range(3)))
    teller.abort_transaction(60)
    handed, partition = [], TopicPartition("void", 0)
    consumer = KafkaConsumer(bootstrap_servers=api.bootstrap.split(","), value_deserializer=handed.append, consumer_timeout_ms=6000)
    consumer.assign([partition])
    consumer.seek(partition, 0)
    if not CONTROL:
        consumer.end_offsets([partition])
    print("delivered", list(consumer), "and deserialized", handed)
    assert consumer.highwater(partition) == 3
    return handed


try:
    with tempfile.TemporaryDirectory() as work, closing(Cluster(f"{work}/cluster", 25000)) as cluster:
        until("health", lambda: cluster.api("cluster/status")["healthy"])
        code = int(bool(case(cluster, cluster.api, work)))
except Exception:
    traceback.print_exc()
    code = 2
print("exit", code, flush=True)
os._exit(code)
