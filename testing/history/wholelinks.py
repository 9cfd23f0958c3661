"""The customers of whole.py who have several ids, and the rules about them. Their officer uses the commands, on lists."""
import glob
import itertools
import json
import os
import random
import re
import shutil
import time

from confluent_kafka import KafkaException, Producer, TopicPartition

from clients import consumer, settings
from model import History, now

STREAM, PREFIX, DAY_MS = "linked", "link-", 86_400_000
POLICY = """{version: 2, type: $.type, entities: {
  order: {people: [{id: $.id, owns: [$.email, $.own], also_known_as: [{id: $.email}]}]},
  signup: {people: [{id: $.email, owns: [$.own]}]}}}"""
VALUE = re.compile(r"OWN:(link-[\w-]+)")


def create(api):
    api("stream/create", timeout=30, name=STREAM, partitions=2, contents="sealed", policy=POLICY)
    api("consumer/set", name="probe", stream=STREAM, reads="open", compression="zstd")


def read(api, record, where, patience=100):
    """The ids whose values a read of the whole stream shows, with the offsets that it reached."""
    began, client, seen, ends = now(), consumer(api, "probe", **{"enable.partition.eof": True}), set(), {}
    client.assign([TopicPartition(STREAM, p, 0) for p in (0, 1)])
    while len(ends) < 2 and now() < began + patience:
        for m in client.consume(1000, 0.2):
            if not m.error():
                seen.update(VALUE.findall(m.value().decode()))
            elif m.error().name() == "_PARTITION_EOF":
                ends[m.partition()] = m.offset()
    client.close()
    assert len(ends) == 2 or where == "main", f"a whole read of {STREAM} in {where}"
    record("link-read", where, began, sorted(seen), ends)


def officer(api, folder, stop):
    record, work = History(folder), f"{os.path.dirname(folder)}/requests"
    plain = Producer({**settings(api, "writer"), "enable.idempotence": True, "message.timeout.ms": 0})

    def event(owner, email=None, days_ago=60):
        value = {"type": "order", "id": owner, "email": email} if email else {"type": "signup", "email": owner}
        return {"value": json.dumps({**value, "own": f"OWN:{owner}"}), "partition": random.randrange(2), "timestamp": int(time.time() * 1000) - days_ago * DAY_MS}

    def write(owner, *rest):
        plain.produce(STREAM, **event(owner, *rest), on_delivery=lambda error, m: error or record("link-wrote", owner, m.partition(), m.offset()))

    def flush():
        while plain.flush(1):
            if stop.is_set():
                raise SystemExit

    def abort(owner, email):
        try:
            producer = Producer({**api.kafka("writer"), "transactional.id": "linker"})
            producer.init_transactions(10), producer.begin_transaction(), producer.produce(STREAM, **event(owner, email)), producer.flush(10), producer.abort_transaction(10)
        except KafkaException:
            pass

    def insist(*words, unless="\0"):
        """Runs a command again, whatever stopped it."""
        while not stop.is_set():
            code, output = api.cli(*words)
            if not code or unless in output:
                return
            record("link-retry", words[0], output[-200:])
            stop.wait(1)
        raise SystemExit

    def export(name, *words):
        began, out = now(), f"{work}/{name}"
        insist("person", "export", *words, "--out", out)
        record("link-export", began, {os.path.basename(f).removesuffix(".jsonl"): sorted(set(VALUE.findall(open(f).read()))) for f in glob.glob(f"{out}/*.jsonl")})

    def request(n):
        """Each user has an address. Only those of `plain` and `held` may go, and `woken` stays whole."""
        users = {kind: f"{PREFIX}{n}-{kind}" for kind in ("plain", "shared", "late", "reused", "held", "woken")}
        mail = {kind: f"{user}-mail" for kind, user in users.items()}
        for kind, user in users.items():
            write(mail[kind], None, 500 if kind == "reused" else 61), write(user, mail[kind])
        write(f"{PREFIX}{n}-partner", mail["shared"].upper()), write(f"{PREFIX}{n}-stranger")
        abort(users["plain"], f"{PREFIX}{n}-stranger"), flush()
        found, ids = f"{work}/{n}", f"{work}/{n}.txt"
        with open(ids, "w") as file:
            file.write("".join(f"{user}\n" for user in users.values()))
        record("link-export-due", list(users.values())), export(f"{n}-list", "--file", ids)
        insist("person", "find", "--file", ids, "--out", found, "--unless-seen-since", time.strftime("%F", time.gmtime(time.time() - 30 * 86_400)))

        write(f"{PREFIX}{n}-rival", mail["late"]), write(mail["woken"], None, 0), flush()
        insist("hold", "add", mail["held"], "--ref", "linked")
        going = [users[kind] for kind in ("plain", "shared", "late", "reused")] + [mail["plain"]]
        later = [users["held"], mail["held"]]
        record("link-export-due", going + later), export(f"{n}-people", "--people", found, "--doubts", "skip")
        erase = ("erase", "--people", found, "--doubts", "skip", "--yes", "--until", "key-destroyed")
        record("link-ending", going), insist(*erase, unless="A legal hold covers"), record("link-ended", going)
        read(api, record, "main", 10)
        insist("hold", "release", mail["held"], "--ref", "linked")
        record("link-ending", later), insist(*erase), record("link-ended", later)
        read(api, record, "main", 10)

    os.makedirs(work, exist_ok=True)
    try:
        for n in itertools.count():
            request(n)
    finally:
        while api.once("hold/list", ref="linked")[1] != [] and api.once("hold/release", ids=[f"{PREFIX}{n}-held-mail"], ref="linked")[0] != 200:
            time.sleep(0.5)
        shutil.rmtree(work)


def judge(by, fail, count):
    ending, ended = ({one: at for at, ids in by[kind] for one in ids} for kind in ("link-ending", "link-ended"))
    never = float("inf")
    for at, where, began, seen, ends in by["link-read"]:
        seen = set(seen)
        for _, owner, partition, offset in by["link-wrote"]:
            if owner in seen and ended.get(owner, never) < began:
                fail("W1 other-id-shown", at, where, owner)
            elif owner not in seen and offset < ends.get(partition, 0) and at < ending.get(owner, never):
                fail("W2 bystander-erased", at, where, owner)
    for at, began, files in by["link-export"]:
        due = max((row for row in by["link-export-due"] if row[0] <= began), default=(0, []))[1]
        if files != {one: [one] for one in due}:
            fail("W3 wrong-export", at, due, files)
    count.update({"linked ids erased": len(ended), "exports of lists": len(by["link-export"]), "commands on lists run again": len(by["link-retry"])})
