"""wharves-4: a reader that is 15 s late when its partition gets a new leader is taken for a replay, and stays behind."""
import os
import random
import signal
import time

from confluent_kafka import KafkaException, TopicPartition

from pressure import hog, need_cores, pin
from rig import CONTROL, CORES, background, event, need, processes, run, say, until

RATE, SIZE, KEPT, LATE, WATCH = 25_000, 800, 26, 15, 40
SERVERS, OTHERS = CORES[:4], CORES[4:]


def write(c, partition):
    writer, began, n = c.producer(enable_idempotence=False, linger_ms=20, message_timeout_ms=0, queue_buffering_max_messages=10**6, delivery_report_only_error=True), time.time(), 0
    while True:
        while n < (time.time() - began) * RATE:
            n += 1
            writer.produce("live", event(n, n * 7919 % 20_000, SIZE), partition=partition)
        writer.poll(0.01)


def read(c, name, partition, start, at):
    reader = c.consumer(name, "live", [partition], start, auto_offset_reset="error", fetch_max_bytes=50 << 20, max_partition_fetch_bytes=16 << 20, queued_min_messages=10**6, queued_max_messages_kbytes=10**6)
    while at.value >= 0:
        for message in reader.consume(10_000, 0.1)[-1:]:
            at.value = message.offset() if not message.error() else -1 if "ffset" in message.error().str() else at.value


def stall(c, followers):
    """Some appends then take over 100 ms, as on a slow disk."""
    while True:
        c.send(signal.SIGSTOP, *followers)
        time.sleep(0.12)
        c.send(signal.SIGCONT, *followers)
        time.sleep(random.uniform(0.2, 0.9))


def case(c):
    need_cores(6)
    c.create("live", 3, retention_bytes=KEPT * RATE * (SIZE + 50))
    first = need(until(lambda: len(set(c.leaders("live").values()) - {None}) == 3 and c.leaders("live"), 30), "the leaders are not spread")
    for name in "moved", "stayed":
        c.api("consumer/set", name=name, stream="live", reads="open")
    pin(os.getpid(), OTHERS)
    readers = {}

    def start(name, partition, offset):
        at = processes.Value("q", max(offset, 0))
        (process := processes.Process(target=read, args=(c, name, partition, offset, at))).start()
        readers[name] = process, partition, at

    for partition in 0, 1:
        processes.Process(target=write, args=(c, partition)).start()
    start("moved", 0, -2), start("stayed", 1, -2)
    time.sleep(12)
    [os.kill(process.pid, signal.SIGSTOP) for process, _, _ in readers.values()]
    froze = time.time()
    if not CONTROL:
        c.kill(first[0], how=signal.SIGTERM)
    time.sleep(froze + LATE - time.time())
    for _ in range(12):  # Stand for a live load that fills the cores.
        hog(SERVERS)
    [os.kill(process.pid, signal.SIGCONT) for process, _, _ in readers.values()]
    probe, began, caught = c.consumer("stayed", "live", []), time.time(), {}
    say("leaders were", first, "and are", now := c.leaders("live"))
    background(stall, c, [node for node in c.nodes if node in c.running and node != now[0]])
    while time.time() < began + WATCH:
        time.sleep(4)
        try:
            ends = [probe.get_watermark_offsets(TopicPartition("live", p), 10) for p in (0, 1)]
        except KafkaException as error:
            say(error, c.leaders("live"))
            continue
        lags = {name: "overtaken" if at.value < 0 else round((ends[p][1] - at.value) / RATE, 1) for name, (_, p, at) in readers.items()}
        say(f"+{time.time() - began:.0f} seconds behind: {lags}; kept {(ends[0][1] - ends[0][0]) / RATE:.0f} s")
        caught = {**{name: round(time.time() - began) for name, lag in lags.items() if lag != "overtaken" and lag < 2}, **caught}
        if all(lag == "overtaken" or name in caught for name, lag in lags.items()):
            break
    need("stayed" in caught, "the reader whose leader stayed did not catch up either")
    return all(caught.get(name, 999) <= caught["stayed"] + 9 for name in lags), f"seconds to catch up: {caught}; at the end they are behind by {lags}"


run(case, in_memory=True, each=lambda name: {"cores": SERVERS, "memory": 2048, "alone": True} if name.startswith("node") else {"cores": OTHERS or CORES})
