"""A real Connect worker's sinks read three events of three people. The second is erased first, unless CONTROL=1."""
import json, os, subprocess, tempfile, time, traceback, urllib.request
from contextlib import closing

import cluster
from confluent_kafka import Consumer, Producer, TopicPartition

CLIENTS = os.path.join(os.path.dirname(os.path.abspath(cluster.__file__)), "..", "acceptance", "clients")
BIN = os.environ["JAVA_HOME"] + "/bin/" if "JAVA_HOME" in os.environ else ""
JSON = "org.apache.kafka.connect.json.JsonConverter"
TEXT, INT = {"type": "string", "optional": False}, {"type": "int32", "optional": False}
CLEAR = '$.schema.**, $.payload.customer_id, "header:*"'
OWNS = "$.payload.email, $.payload.phones"


def value(person):
    fields = [{**INT, "field": "customer_id"}, {**TEXT, "field": "email"},
              {"type": "map", "keys": INT, "values": TEXT, "optional": False, "field": "phones"}]
    return json.dumps({"schema": {"type": "struct", "optional": False, "fields": fields},
                       "payload": {"customer_id": person, "email": f"p{person}@example.com", "phones": [[1, "+44 20 7946 0001"]]}})


def case(api, work, cases):
    producer, errors = Producer({**api.kafka("writer"), "enable.idempotence": True}), []
    for name, (clear, owns, settings) in cases.items():
        policy = "entities:\n  '*': {clear: [%s], people: [{id: $.payload.customer_id, owns: [%s]}]}\n" % (clear, owns)
        api("stream/create", timeout=30, name=name, partitions=1, contents="sealed", policy=policy)
        for person in 1, 2, 3:
            producer.produce(name, value(person), headers={"source": json.dumps({"schema": TEXT, "payload": "shop"})},
                             on_delivery=lambda error, _: errors.append(error))
        with open(f"{work}/{name}.properties", "w") as out:
            out.writelines(f"{k}={v}\n" for k, v in {"name": name, "connector.class": "PrintingSink", "topics": name, **settings}.items())
        with open(f"{work}/policy.yaml", "w") as out:
            out.write(policy)
        assert producer.flush(60) == 0 and not any(errors), errors
        print(name, "policy check:", api.cli("policy", "check", name, "--policy", f"{work}/policy.yaml"))
    if os.environ.get("CONTROL") != "1":
        assert api.cli("erase", "2", "--ref", "r1", "--yes")[0] == 0
    for name in cases:
        consumer = Consumer({**api.kafka("look"), "group.id": "look", "enable.auto.commit": False})
        consumer.assign([TopicPartition(name, 0, 1)])
        record = consumer.poll(30)
        print(name, "is served", record.value()[-110:], record.headers()[1:])
        consumer.close()
    jars = f"{CLIENTS}/target/debezium/*"
    subprocess.run([BIN + "javac", "-cp", jars, "-d", f"{work}/classes", f"{CLIENTS}/PrintingSink.java"], check=True)
    with open(f"{work}/worker", "w") as out:
        out.write(f"bootstrap.servers={api.bootstrap}\nkey.converter={JSON}\nvalue.converter={JSON}\noffset.flush.interval.ms=1000\n"
                  f"offset.storage.file.filename={work}/offsets\nlisteners=http://127.0.0.1:30900\n")
    worker = subprocess.Popen([BIN + "java", "-Xmx600m", "-cp", f"{jars}:{work}/classes", "org.apache.kafka.connect.cli.ConnectStandalone",
                               f"{work}/worker", *(f"{work}/{name}.properties" for name in cases)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    fates, end = {}, time.monotonic() + 120
    try:
        while len(fates) < len(cases):
            assert time.monotonic() < end, fates
            time.sleep(1)
            try:
                states = json.load(urllib.request.urlopen("http://127.0.0.1:30900/connectors?expand=status"))
            except OSError:
                continue
            for name, state in states.items():
                for task in state["status"]["tasks"]:
                    if task["state"] == "FAILED":
                        fates[name] = [line[:200] for line in task["trace"].splitlines() if line.startswith("Caused by")]
            fates.update({row["stream"]: "read all" for row in api("offsets/list") if row["offset"] == 3})
    finally:
        worker.kill()
    print(*fates.items(), sep="\n")
    assert fates["usual"] == "read all"
    return any(fate != "read all" for fate in fates.values())


def main(cases):
    """By its stream's name, each case has what is clear, what is owned, and the sink's own settings."""
    try:
        with tempfile.TemporaryDirectory() as work, closing(cluster.Cluster(f"{work}/cluster", 30000)) as nodes:
            code = int(case(nodes.api, work, {"usual": (CLEAR, OWNS, {}), **cases}))
    except Exception:
        traceback.print_exc()
        code = 2
    print("exit", code, flush=True)
    os._exit(code)
