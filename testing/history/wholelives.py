"""The returning customers of whole.py, and the rules about them. They have a stream of their own, and each value says which life it is of."""
import collections
import itertools
import random
import re
import threading
import time

from confluent_kafka import KafkaException, Producer, TopicPartition

from clients import consumer, settings
from model import History, now

STREAM, PEOPLE, YEAR_MS = "returns", ("Ada", "bo", "r-3"), 365 * 86_400_000
POLICY = "version: 2\nids: ignore-case\nlate_writes: drop\nentities: {sale: {clear: [$.id], people: [{id: $.id, owns: [key, $.own]}, {id: $.id, purpose: ads, owns: [$.ads]}]}}"
VALUE = re.compile(rb"LIFE-[\w-]+")


def create(api):
    api("stream/create", timeout=30, name=STREAM, partitions=1, contents="sealed", policy=POLICY)
    api("consumer/set", name="probe", stream=STREAM, reads="open")


def read(api, record, where, patience=100):
    """The whole stream, with the offset that the read reached."""
    began, client, seen, end = now(), consumer(api, "probe", **{"enable.partition.eof": True}), [], None
    client.assign([TopicPartition(STREAM, 0, 0)])
    while end is None and now() < began + patience:
        for m in client.consume(1000, 0.2):
            if not m.error():
                seen += [v.decode() for v in VALUE.findall(m.value())] + [name for name, _ in m.headers() or [] if name != "shredlog-erased"]
            elif m.error().name() == "_PARTITION_EOF":
                end = m.offset()
    client.close()
    assert end is not None or where == "main", f"a whole read of {STREAM} in {where}"
    record("life-read", where, began, seen, end or 0)


def customers(api, folder, stop):
    record, serial = History(folder), itertools.count()

    def insist(path, wanted=lambda reply: True, **body):
        while not stop.is_set():
            status, reply = api.once(path, timeout=25, **body)
            if status == 200 and wanted(reply):
                return reply
            time.sleep(0.5)
        raise SystemExit

    def lives(person):
        plain = Producer({**settings(api, "writer"), "enable.idempotence": True, "message.timeout.ms": 0})

        def write(life, timestamp=None, transactional=False):
            """With the life that it may be shown in."""
            text, acks = f"LIFE-{person}-{life}-{next(serial)}", []
            try:
                producer = Producer({**api.kafka("writer"), "transactional.id": f"returns-{person}"}) if transactional else plain
                transactional and (producer.init_transactions(20), producer.begin_transaction())
                producer.produce(STREAM, f'{{"id":"{person.upper()}","own":"{text}","ads":"{text}"}}', text, 0, timestamp=timestamp or int(time.time() * 1000),
                                 on_delivery=lambda error, m: error or acks.append(m.offset()))
                producer.commit_transaction(20) if transactional else producer.flush(120)
            except KafkaException:
                return
            for offset in acks:
                record("life-wrote", person, life, text, offset)

        was_alive = None
        for life in itertools.count():
            alive = int(time.time() * 1000)
            write(life), write(life, alive + YEAR_MS), write(life, transactional=True)
            if life:
                write(life - 1, was_alive)
                record("life-old-request", person, api.once("erase", ids=[person], ref=f"{person}-{random.randrange(life)}", skip_other_forms=True)[0])
            if stop.wait(random.uniform(4, 20)):
                return
            request, was_alive = {"ids": [person], "ref": f"{person}-{life}", "skip_other_forms": True}, alive
            if random.random() < 0.3:
                insist("hold/add", ids=[person], ref=person), insist("erase", **request)
                read(api, record, "main", 10)
                record("life-ending", person, life)
                while api.once("hold/release", timeout=10, ids=[person], ref=person)[0] != 200:
                    time.sleep(0.5)
            record("life-ending", person, life)
            insist("erase", lambda reply: reply["state"] not in ("accepted", "held"), **request, until="key-destroyed")
            record("life-ended", person, life)
            write(life)
            insist("person/readmit", ids=[person], ref="back")

    threads = [threading.Thread(target=lives, args=(person,)) for person in PEOPLE]
    [t.start() for t in threads]
    while not stop.wait(2):
        read(api, record, "main", 10)
    [t.join() for t in threads]


def judge(by, fail, count):
    ending, ended = ({(p, life): at for at, p, life in reversed(by[kind])} for kind in ("life-ending", "life-ended"))
    never = float("inf")
    for at, where, began, seen, end in by["life-read"]:
        shown = collections.Counter(seen)
        for _, person, life, text, offset in by["life-wrote"]:
            if shown[text] and ended.get((person, life), never) < began:
                fail("V1 ended-life-shown", at, where, text)
            elif shown[text] != 2 and offset < end and at < ending.get((person, life), never):
                fail("V2 present-life-missed", at, where, text)
            count["later lives' values read"] += bool(shown[text] and life)
        for name in shown:
            if not name.startswith("LIFE-"):
                fail("B2 bytes", at, where, name)
    for at, person, status in by["life-old-request"]:
        if status == 200:
            fail("V3 old-request-taken", at, person)
    notices = collections.Counter(row[0] for _, some in by["notices"] for row in some)
    for person in PEOPLE if by["end"] else ():
        if not sum(p == person for p, _ in ended) <= notices[person] <= sum(p == person for p, _ in ending):
            fail("V4 notices", by["end"][0][0], person, notices[person])
    count["lives ended"] = len(ended)
