"""executors-1: after a takeover, a `sealed` consumer that had moved gets in the clear the fields that a second migration had sealed.
CONTROL=1 takes the backup after that migration. Stream `gone` is a second form: plaintext, migrated, then deleted."""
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
def policy(clear, owns):
    return file("policy.yaml", f"version: 2\ntype: $.type\nentities:\n  order:\n    clear: [$.type, $.user, $.n{clear}]\n    people: [{{id: $.user, owns: [$.name{owns}]}}]\n")


def in_clear(c, stream):
    k = Consumer({**c.api.kafka("archive"), "group.id": "archive", "enable.auto.commit": False})
    k.assign([TopicPartition(stream, 0, -2)])
    got = [m.value() for m in k.consume(20, 4) if not m.error()]
    k.close()
    shown = [one for one in got if b"@example.com" in one]
    say(f"archive on {stream}: {len(got)} events, {len(shown)} with the address in the clear", got[-1:])
    return len(got), len(shown)


def case():
    from cluster import Api
    a = site("old", 31000)
    orders = lambda users: [{**event(user), "email": f"{user}@example.com"} for user in users]
    must(a, "stream", "create", "orders", "--partitions", 1, "--policy", policy(", $.email", ""))
    a.api("stream/create", name="gone", partitions=1, contents="plaintext")
    for stream in ("orders", "gone"):
        must(a, "consumer", "set", "archive", "--stream", stream, "--reads", "sealed")
        need(len(write(a.api.kafka("shop"), stream, orders(f"u{n}" for n in range(10)))) == 10, "appends")
    CONTROL or must(a, "backup", "create", BACKUP)
    second = policy("", ", $.email")
    moves = [threading.Thread(target=must, args=(a, "migrate", "run", s, "--policy", second, "--until", "cutover", "--yes")) for s in ("orders", "gone")]
    [one.start() for one in moves], [one.join() for one in moves]
    need(in_clear(a, "orders") == in_clear(a, "gone") == (10, 0), "the cutover")
    CONTROL and must(a, "backup", "create", BACKUP)
    run(a, "stream", "delete", "gone", "--yes")
    heir = type("Heir", (), {"folder": f"{WORK}/heir"})
    CLOSERS.append(lambda: subprocess.run([SHREDLOG, "local", "stop", heir.folder], capture_output=True))
    must(a, "local", "restore", BACKUP, heir.folder, "--port", 31300)
    heir.api = Api(heir.folder)
    a.kill(*a.nodes)
    must(heir, "backup", "restore", BACKUP, "--takeover", "--yes")
    for stream in ("orders", "gone"):
        need(write(heir.api.kafka("shop"), stream, orders(["new"])), "an append")
    shown = [in_clear(heir, stream)[1] for stream in ("orders", "gone")]
    run(heir, "alarms")
    return any(shown)


main(case)
