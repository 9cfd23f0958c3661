"""floods-7: new groups with a declared start that begin together wait long for their positions, and stop other streams' appends."""
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, TopicPartition

from rig import CONTROL, event, need, processes, real_sized, run, say, until

PARTITIONS, GROUPS, PATIENCE = 600, 300, 150


def pods(c, placed):
    def pod(number):
        """It asks for its group's positions, as a consumer does once it has its partitions, until it is told."""
        client = Consumer({**c.api.kafka("pods"), "group.id": f"pod-{number}"})
        while True:
            try:
                if all(one.offset >= 0 for one in client.committed([TopicPartition("wide", p) for p in range(PARTITIONS)], timeout=60)):
                    break
            except Exception:
                pass
            time.sleep(1)
        with placed.get_lock():
            placed.value += 1
        client.close()

    with ThreadPoolExecutor(4 if CONTROL else GROUPS) as pool:
        list(pool.map(pod, range(GROUPS)))


def case(c):
    c.create("wide", PARTITIONS)
    c.create("orders", 3)
    need(until(c.healthy, 100), "not healthy")
    c.api("consumer/set", name="pods", stream="wide", reads="open", start="latest")
    placed, go = processes.Value("i", 0), processes.Event()
    processes.Process(target=lambda: go.wait() and pods(c, placed)).start()
    writer, waits, sent, worst = c.producer(message_timeout_ms=0), [], 0, 0

    def append_for(seconds):
        nonlocal sent
        end = time.time() + seconds
        while time.time() < end:
            sent += 1
            writer.produce("orders", event(sent, sent), partition=sent % 3, on_delivery=lambda *_, since=time.time(): waits.append(time.time() - since))
            time.sleep(0.05)
            writer.poll(0)

    append_for(12)
    writer.flush(30)
    go.set()
    began = time.time()
    while placed.value < GROUPS and time.time() < began + PATIENCE and not c.died():
        waits.clear()
        append_for(10)
        worst = max([worst, *waits])
        say(f"{placed.value} groups placed; {len(waits)} appends answered, the slowest in {max(waits, default=0):.1f} s; {len(writer)} unanswered")
    return (placed.value == GROUPS and worst < 10 and not c.died(),
            f"{placed.value} of {GROUPS} groups placed in {time.time() - began:.0f} s; the slowest append took {worst:.1f} s; alarms: {c.alarms()}; stopped: {c.stopped()}")


run(case, each=real_sized(2048))
