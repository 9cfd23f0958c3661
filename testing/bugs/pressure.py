"""For scripts that starve a cluster: cores that are taken away, and a bystander who times its appends."""
import subprocess
import time

from rig import CORES, background, event, need, spawn


def need_cores(count):
    need(len(CORES) >= count, f"it takes {count} cores")


def pin(pid, cores):
    subprocess.run(["taskset", "-acp", ",".join(map(str, cores)), str(pid)], capture_output=True)


def hog(cores):
    """A busy loop, which stands for other work."""
    spawn("sh", "-c", "while :; do :; done", cores=cores)


class Trickle:
    """Appends at a steady rate, and keeps (when it was sent, how long it took, partition) for each."""

    def __init__(self, c, stream, partitions, rate, user=lambda n: 10**8 + n):
        # librdkafka's idempotent producer spins on a core while its requests are slow.
        self.writer, self.acks = c.producer(message_timeout_ms=0, enable_idempotence=False), []
        background(self.go, stream, partitions, rate, user)

    def go(self, stream, partitions, rate, user):
        began, n = time.time(), 0
        while True:
            while n < (time.time() - began) * rate and len(self.writer) < 90_000:
                n += 1
                self.writer.produce(stream, event(n, user(n)), partition=n % partitions, on_delivery=lambda error, message, since=time.time():
                                    error or self.acks.append((since, time.time() - since, message.partition())))
            self.writer.poll(0)
            time.sleep(0.02)

    def slowest(self, since):
        return round(max((took for at, took, _ in list(self.acks) if since <= at), default=0), 2)


def append(writer, stream, value, seconds=30, **more):
    """(The error, None or "no answer"; the seconds that it took)."""
    got, began = [], time.time()
    writer.produce(stream, value, on_delivery=lambda error, _: got.append(error), **more)
    writer.flush(seconds)
    return got[0] if got else "no answer", round(time.time() - began, 2)


class Bystander:
    """Another user of a secure cluster, who appends to another stream five times a second."""

    def __init__(self, c):
        c.create("bystander", 3)
        c.user("bystander", "write", stream="bystander")
        self.writer, self.waits, self.since = c.producer("bystander", message_timeout_ms=0), [], None
        for partition in range(3):
            need(append(self.writer, "bystander", event(0, "b"), 60, partition=partition)[0] is None, "the bystander can't append")
        background(self.go)

    def go(self):
        while True:
            self.since = time.time()
            self.writer.produce("bystander", event(len(self.waits), "b"), partition=len(self.waits) % 3)
            while self.writer.flush(0.2):
                pass
            self.waits.append(time.time() - self.since)
            self.since = None
            time.sleep(0.2)

    def longest(self):
        since = self.since
        return round(max([0, *self.waits, time.time() - since if since else 0]), 1)
