"""What the cases `table_under_load` and `purposes_under_load` share: clients that never pause for a fault, and their record."""
import collections
import concurrent.futures
import contextlib
import random
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple

from confluent_kafka import KafkaError, Producer, TopicPartition

from clients import consumer, settings
from model import PARTITIONS, STREAM, now
from scenario import LIMIT
from weather import DESTROYED, Weather

NEVER = float("inf")
Record = tuple[bytes | None, bytes | None]
Breach = tuple[str, object]


class Read(NamedTuple):
    """One partition, from `first` to where the cluster said that it ends."""
    began: float
    ended: float
    partition: int
    first: int
    end: int
    records: list[tuple[int, Record]]


class Load:
    def __init__(self, weather: Weather, rate: int, make: Callable[[random.Random, int], tuple[int, Record]]) -> None:
        self.weather, self.api, self.rate, self.make = weather, weather.api, rate, make
        self.stop, self.rng = threading.Event(), random.Random(weather.options.seed)
        self.sent: list[list[Record]] = [[] for _ in range(PARTITIONS)]  # There is one idempotent producer, so an index is an offset.
        self.reads: list[Read] = []
        self.errors: list[Breach] = []
        self.asked: dict[tuple[int, str | None], float] = {}  # By person and purpose.
        self.destroyed: dict[tuple[int, str | None], float] = {}
        self.producer = Producer({**settings(self.api, "writer"), "enable.idempotence": True, "request.timeout.ms": 4000, "socket.timeout.ms": 5000})

    def send(self, partition: int, record: Record) -> None:
        def answered(error: KafkaError | None, message, offset: int = len(self.sent[partition])) -> None:
            if error or message.offset() not in (None, offset):
                self.errors.append(("append", (partition, offset, error or message.offset())))
        self.sent[partition].append(record)
        self.producer.produce(STREAM, record[1], record[0], partition, on_delivery=answered)

    def write(self) -> None:
        for _ in range(self.rate // 20):
            self.send(*self.make(self.rng, sum(map(len, self.sent))))
        self.producer.poll(0)
        self.stop.wait(0.05)

    def read(self, partition: int, first: int = 0) -> Read:
        began, records = now(), []
        with contextlib.closing(consumer(self.api, "reader", **{"enable.partition.eof": True, "auto.offset.reset": "error"})) as client:
            client.assign([TopicPartition(STREAM, partition, first)])
            while not ((message := client.poll(0.2)) is not None and message.error() and message.error().code() == KafkaError._PARTITION_EOF):
                assert now() < began + 2 * LIMIT, f"a read of partition {partition} did not end"
                if message is not None and message.error():
                    self.api.record("client-error", "reader", message.error().name())
                elif message is not None:
                    records.append((message.offset(), (message.key(), message.value())))
        self.reads.append(read := Read(began, now(), partition, first, message.offset(), records))
        return read

    def erase(self, person: int, purpose: str | None = None) -> None:
        self.asked.setdefault((person, purpose), now())
        reply = self.api("erase", patience=2 * LIMIT, timeout=30, ids=[str(person)], until="key-destroyed", **{"purpose": purpose} if purpose else {})
        if reply["state"] in DESTROYED:
            self.destroyed.setdefault((person, purpose), now())

    @contextlib.contextmanager
    def running(self, *jobs: Callable[[], object]) -> Iterator[None]:
        """Repeats the writer and each job, side by side."""
        def repeat(job: Callable[[], object]) -> None:
            while not self.stop.is_set():
                job()
        self.stop.clear()
        with concurrent.futures.ThreadPoolExecutor(len(jobs) + 1) as pool:
            futures = [pool.submit(repeat, job) for job in (self.write, *jobs)]
            try:
                yield
            finally:
                self.stop.set()
        for future in futures:
            future.result()
        assert not self.producer.flush(LIMIT), "appends are still unanswered"

    def verdict(self, judge: Callable[[Read], Iterator[Breach]], plants: dict[str, Read]) -> bool:
        """Gives whether a read breaks a rule, or a rule misses its plant."""
        broken = collections.defaultdict(list)
        missed = [("plant-missed", rule) for rule, read in plants.items() if rule not in dict(judge(read))]
        for rule, case in [*self.errors, *missed, *(breach for read in self.reads for breach in judge(read))]:
            broken[rule].append(case)
        self.weather.say(f"{sum(map(len, self.sent))} sent; {len(self.reads)} reads of {sum(len(r.records) for r in self.reads)} records;",
                         f"{len(self.destroyed)} erasures; {len(plants) - len(missed)} of {len(plants)} plants caught")
        for rule, cases in broken.items():
            self.weather.say("BROKEN", rule, len(cases), *cases[:6])
        return bool(broken)
