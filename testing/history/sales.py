"""Sales with three purposes, and anonymous clicks, written, read and erased without a pause, through faults and a migration."""
import json
import random
from collections.abc import Iterator

from cluster import Cluster
from loaded import NEVER, Breach, Load, Read, Record
from model import PARTITIONS, STREAM, now
from weather import Weather

POLICY = """\
type: $.type
entities:
  sale:
    clear: [$.n, $.id]
    people: [{id: $.id, owns: [$.own]}, {id: $.id, purpose: tax, owns: [$.tax]}, {id: $.id, purpose: ads, owns: [$.ads]}]
  click: {anonymous: {expire: 30d}, clear: [$.n, $.id], people: [{id: $.id, owns: [$.own]}]}
"""
PEOPLE, KEPT_SECONDS = 4000, 25


def sale(person: int, n: int) -> Record:
    return None, json.dumps({"type": "sale", "n": n, "id": person, "own": f"o{n}", "tax": f"t{n}", "ads": f"a{n}"}).encode()


def event(rng: random.Random, n: int) -> tuple[int, Record]:
    """The erased go on buying, so there are late writes too."""
    click = None, json.dumps({"type": "click", "n": n, "own": f"o{n}"}).encode()
    return rng.randrange(PARTITIONS), click if n % 10 == 0 else sale(int(PEOPLE * rng.random() ** 3), n)


def window(load: Load, person: int, field: str) -> tuple[float, float]:
    """From when that value may be hidden, and from when it must be."""
    if field == "tax":
        return load.asked.get((person, None), NEVER) + KEPT_SECONDS, load.destroyed.get((person, "tax"), NEVER)
    purposes = {"own": [None], "ads": [None, "ads"]}.get(field, [])
    may, must = (min((times.get((person, purpose), NEVER) for purpose in purposes), default=NEVER) for times in (load.asked, load.destroyed))
    return may, must


def judge(load: Load, read: Read) -> Iterator[Breach]:
    if [offset for offset, _ in read.records] != list(range(read.first, read.end)):
        yield "order", read[2:5]
    for offset, (_, value) in read.records:
        got, sent = json.loads(value), json.loads(load.sent[read.partition][offset][1])
        for field in sent | got:
            may, must = window(load, sent.get("id", -1), field)
            if got.get(field) is None:
                if read.ended < may:
                    yield "hidden-early", (read.partition, offset, got, field, may - read.ended)
            elif got[field] != sent.get(field):
                yield "diverged", (read.partition, offset, got, sent)
            elif must < read.began:
                yield "erased-shown", (read.partition, offset, got, field, read.began - must)


def plants(load: Load, read: Read) -> dict[str, Read]:
    sent = list(enumerate(load.sent[read.partition]))
    forms = {"order": read.records[1:], "diverged": [(0, sent[1][1])], "erased-shown": sent,
             "hidden-early": [(offset, (None, json.dumps(json.loads(value) | {"tax": None}).encode())) for offset, (_, value) in sent if b"tax" in value]}
    return {rule: read._replace(records=records) for rule, records in forms.items()}


def run(c: Cluster, work: str) -> bool:
    api = c.api
    api("purpose/set", timeout=30, name="tax", keep_for=f"{KEPT_SECONDS}s")
    api("purpose/set", timeout=30, name="ads")
    api("stream/create", timeout=30, name=STREAM, partitions=PARTITIONS, contents="plaintext")
    api("consumer/set", name="reader", stream=STREAM, reads="open")
    load = Load(weather := Weather(c, work), 300, event)
    for person in range(PEOPLE):  # Nothing is kept of someone who has no invoice.
        load.send(person % PARTITIONS, sale(person, person))
    assert not load.producer.flush(60)

    def read() -> None:
        partition = random.randrange(PARTITIONS)
        end = max((r.end for r in load.reads if r.partition == partition), default=0)
        load.read(partition, 0 if random.random() < 0.1 else max(0, end - 1500))
        load.stop.wait(0.3)

    def erase() -> None:
        load.erase(int(PEOPLE * random.random() ** 2), random.choice([None, "ads"]))
        load.stop.wait(0.3)

    def all_dates_passed() -> bool:
        waiting = [str(person) for person, purpose in list(load.asked) if not purpose and (person, "tax") not in load.destroyed]
        for row in api.once("erasure/show", timeout=5, ids=waiting)[1].get("people", ()) if waiting else ():
            if row["state"] == "erased":
                load.destroyed[int(row["id"]), "tax"] = now()
        load.stop.wait(0.3)
        return not waiting
    with load.running(read):
        weather.migrate("readers", policy=POLICY)
    with load.running(read, read, erase, erase, all_dates_passed):
        weather.migrate("writers", "backfill", "cutover", "retire")
        weather.spell(4)
    weather.until("every kept purpose to go", all_dates_passed)
    for partition in range(PARTITIONS):
        if (last := load.read(partition)).end != len(load.sent[partition]):
            load.errors.append(("lost", (partition, last.end)))
    return load.verdict(lambda read: judge(load, read), plants(load, last))
