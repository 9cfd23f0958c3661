"""A compacted stream with sealed keys, written, folded and erased without a pause, through faults and a migration."""
import random
import threading
from collections.abc import Iterator

from cluster import Cluster
from loaded import NEVER, Breach, Load, Read, Record
from model import PARTITIONS, STREAM
from weather import Weather

POLICY = "entities: {row: {people: [{id: key, owns: [key, value]}]}, no_value: {people: [{id: key}]}}"
KEYS = 8000


def change(rng: random.Random, n: int) -> tuple[int, Record]:
    person = int(KEYS * rng.random() ** 3)
    return person % PARTITIONS, (b"%d" % person, None if n % 7 == 0 else b"%d." % n * 10)


def judge(load: Load, read: Read) -> Iterator[Breach]:
    """A pass drops a record only for a committed later one, so a read that reaches the end folds to the table as it is there."""
    sent, last = load.sent[read.partition], -1
    for offset, record in read.records:
        if offset <= last:
            yield "order", (read.partition, last, offset)
        if sent[offset:offset + 1] != [record]:
            yield "diverged", (read.partition, offset, record, sent[offset:offset + 1])
        elif load.destroyed.get((int(record[0]), None), NEVER) < read.began:
            yield "erased-shown", (read.partition, offset, record)
        last = offset
    got = dict(record for _, record in read.records)
    for key, value in dict(sent[:read.end]).items():
        if got.get(key, "absent") != value and load.asked.get((int(key), None), NEVER) > read.ended:
            yield "wrong-row", (read.partition, read.end, key, value, got.get(key, "absent"))


def plants(load: Load, read: Read) -> dict[str, Read]:
    (offset, (key, _)), rest = read.records[0], read.records[1:]
    erased = next(pair for pair in enumerate(load.sent[read.partition]) if (int(pair[1][0]), None) in load.destroyed)
    forms = {"order": read.records[::-1], "diverged": [(offset, (key, b"other")), *rest], "erased-shown": [erased], "wrong-row": rest}
    return {rule: read._replace(records=records) for rule, records in forms.items()}


def run(c: Cluster, work: str) -> bool:
    c.api("stream/create", timeout=30, name=STREAM, partitions=PARTITIONS, contents="plaintext", topic_settings={"cleanup.policy": "compact", "max.compaction.lag.ms": "1"})
    c.api("consumer/set", name="reader", stream=STREAM, reads="open")
    load, has_policy = Load(weather := Weather(c, work), 500, change), threading.Event()

    def fold() -> None:
        load.read(random.randrange(PARTITIONS))
        load.stop.wait(0.5)

    def erase() -> None:
        if not load.stop.wait(0.5) and has_policy.is_set():
            load.erase(int(KEYS * random.random() ** 2))
    with load.running(fold, fold, erase):
        weather.spell()
        weather.migrate("readers", policy=POLICY)
        has_policy.set()
        weather.migrate("writers", "backfill", "cutover", "retire")
        weather.spell()
    code, output = c.api.cli("stream", "compact", STREAM)
    assert not code, output
    for partition in range(PARTITIONS):
        last = load.read(partition)
        if last.end != len(load.sent[partition]):
            load.errors.append(("lost", (partition, last.end)))
        if len(last.records) > len({key for _, (key, _) in last.records}):
            load.errors.append(("not-compacted", (partition, len(last.records))))
    return load.verdict(lambda read: judge(load, read), plants(load, last))
