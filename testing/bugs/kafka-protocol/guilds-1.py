"""guilds-1: kafka-python's deserializer is handed a record that nobody sent, when a partition ends in filtered or aborted events.
CONTROL=1 ends each partition with a wanted, committed event."""
import glob, json, os, subprocess, sys, tempfile, time, traceback
from contextlib import closing

from cluster import Cluster
from confluent_kafka import Producer

CONTROL = os.environ.get("CONTROL") == "1"
JAVA = [f"{os.environ['JAVA_HOME']}/bin/java" if "JAVA_HOME" in os.environ else "java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1",
        "--enable-native-access=ALL-UNNAMED", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]


def until(what, test, limit=90):
    end = time.monotonic() + limit
    while not (got := test()):
        assert time.monotonic() < end, f"timed out: {what}"
        time.sleep(0.2)
    return got


def cli(api, *words):
    code, text = api.cli(*words)
    assert code == 0, text
    return text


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
    from kafka import KafkaConsumer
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
        if CONTROL:
            send(plain, stream, event("order", 3))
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
            if CONTROL:
                send(plain, stream, event("order", 5))
    return broken


try:
    with tempfile.TemporaryDirectory() as work, closing(Cluster(f"{work}/cluster", 25000)) as cluster:
        until("health", lambda: cluster.api("cluster/status")["healthy"])
        code = int(bool(case(cluster, cluster.api, work)))
except Exception:
    traceback.print_exc()
    code = 2
print("exit", code, flush=True)
os._exit(code)
