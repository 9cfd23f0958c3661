"""executors-2: wrong lag. An exactly-once job that has committed everything is behind once it stops (`eos`), and a renamed consumer that is stuck is not (`ren`).
CONTROL=1 gives the job one client id, and leaves the old name unremoved."""
import json, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback

from cluster import SHREDLOG, Cluster
from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition

CONTROL = os.environ.get("CONTROL") == "1"
WORK, BEGAN, CLOSERS = tempfile.mkdtemp(prefix="executors."), time.time(), []
BACKUP = f"{WORK}/backup"
POLICY = "version: 2\ntype: $.type\nentities:\n" + "".join(
    f"  {kind}:\n    clear: [$.type, $.user, $.n]\n    people: [{{id: $.user, owns: [$.name]}}]\n" for kind in ("order", "refund"))


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", " ".join(map(str, words)).replace(WORK + "/", ""), flush=True)


def need(result, what):
    if not result:
        raise RuntimeError(what)
    return result


def until(test, seconds):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end:
        time.sleep(0.3)
    return got


def file(name, text):
    with open(path := f"{WORK}/{name}", "w") as out:
        out.write(text)
    return path


def healthy(c, seconds=90):
    return until(lambda: c.api.once("cluster/status", timeout=5)[1].get("healthy"), seconds)


def site(name, port, *options, **more):
    c = Cluster(f"{WORK}/{name}", port, *options, **more)
    CLOSERS.append(c.close)
    need(healthy(c), f"{name} is not healthy")
    return c


def run(c, *words, **more):
    code, text = c.api.cli(*words, **more)
    lines = [" ".join(line.split()) for line in text.splitlines() if not line.endswith("...")]
    say(f"{os.path.basename(c.folder)}$", *words, "->", code, " | ".join(lines[:2] + lines[2:][-4:])[:1100])
    return code, text


def must(c, *words, **more):
    code, text = run(c, *words, **more)
    need(code == 0, f"{words[:2]} failed")
    return text


def event(user, n=0, kind="order"):
    return {"type": kind, "user": user, "name": f"Name of {user}", "n": n}


def write(settings, stream, events, partition=0, seconds=30):
    """The offsets of those that were acknowledged."""
    producer, offsets = Producer({**settings, "enable.idempotence": True, "message.timeout.ms": seconds * 1000}), []
    for one in events:
        producer.produce(stream, json.dumps(one), partition=partition, on_delivery=lambda error, m: error or offsets.append(m.offset()))
    producer.flush(seconds + 2)
    return offsets


def read(settings, stream, partition=0, start=-2, seconds=20, commit=False):
    """The values up to the end, or None if that isn't reached. A start of -1001 is the group's position."""
    consumer = Consumer({"group.id": settings["client.id"], "enable.auto.commit": False, "enable.partition.eof": True, **settings})
    consumer.assign([TopicPartition(stream, partition, start)])
    got, end = [], time.time() + seconds
    try:
        while time.time() < end:
            for m in consumer.consume(1000, 0.2):
                if not m.error():
                    got.append(json.loads(m.value()))
                elif m.error().code() == KafkaError._PARTITION_EOF:
                    if commit and got:
                        consumer.commit(asynchronous=False)
                    return got
    finally:
        consumer.close()


def main(case):
    """The case says whether the bug showed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = 1 if case() else 0
    except BaseException:
        traceback.print_exc()
        code = 2
    for close in reversed(CLOSERS):
        close()
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)
    say(["right behaviour", "BUG", "could not set the case up"][code])
    os._exit(code)


OLD = os.path.abspath("testing/acceptance/.releases/0.4.0/bin/shredlog")
def behind(c, stream):
    say(stream, text := c.api.cli("consumer", "lag", "--stream", stream)[1])
    return max(int(line.split()[2]) for line in text.splitlines()[1:] if len(line.split()) > 2 and line.split()[2].isdigit())


def case():
    c = site("cluster", 31000)
    K = c.api.kafka
    make = lambda name, group: Consumer({**K(name), "group.id": group, "auto.offset.reset": "earliest", "enable.auto.commit": False, "heartbeat.interval.ms": 500})
    for stream in ("eos", "ren"):
        c.api("stream/create", name=stream, partitions=1, contents="plaintext")
        write(K("w"), stream, map(event, range(50)))
    job = make("job-consumer", "job")
    job.subscribe(["eos"])
    need(len(job.consume(50, 30)) == 50, "the job's read")
    p = Producer({**K("job-consumer" if CONTROL else "job-producer"), "transactional.id": "job"})
    p.init_transactions(30), p.begin_transaction()
    p.send_offsets_to_transaction([TopicPartition("eos", 0, 50)], job.consumer_group_metadata(), 30)
    p.commit_transaction(30), job.poll(3), job.close()
    old = make("old", "billing")
    old.assign([TopicPartition("ren", 0)]), old.consume(50, 20), time.sleep(1), old.commit(asynchronous=False), old.close(), time.sleep(1)
    write(K("w"), "ren", map(event, range(50)))
    CONTROL or must(c, "consumer", "remove", "old", "--stream", "ren")
    new = make("new", "billing")
    new.assign([TopicPartition("ren", 0)])
    need(new.poll(10).offset() == 50, "the new name's read")  # It hangs on this event.
    time.sleep(3)
    for _ in range(int(os.environ.get("LOOKS", 7))):
        if (behind(c, "eos"), behind(c, "ren")) == (0, 50) and (time.sleep(12) or behind(c, "eos") == 0):
            return False
        time.sleep(11)
    return True


main(case)
