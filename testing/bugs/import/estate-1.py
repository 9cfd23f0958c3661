"""estate-1: a declared consumer that stays at an import's source, and never commits, misses every event after promotion with no alarm."""
import time

from broker import start_kafka
from rig import CONTROL, POLICY, event, need, run, until


def case(c):
    def named():
        return [alarm for alarm in c.alarms() if "forgotten" in alarm[1]]
    source = start_kafka(c)
    c.load("orders", [event(n, n) for n in range(100)], bootstrap_servers=source)
    reader = c.consumer("forgotten", "orders", [0], bootstrap_servers=source)
    need(len(reader.consume(100, 30)) == 100, "it read nothing at the source")
    if CONTROL:
        reader.commit(asynchronous=False)
    c.must("stream", "import", "orders", "--from", source, "--topic", "orders", "--policy", c.file("policy.yaml", POLICY))
    c.api("consumer/set", name="forgotten", stream="orders", reads="open", new_name=True, max_stall_millis=10_000)
    need(until(lambda: c.api("stream/import-status", name="orders", timeout=30).get("offsets_behind") == 0, 60), "the import did not catch up")
    time.sleep(3)
    c.must("stream", "promote", "orders", "--yes")
    c.load("orders", [event(n, n) for n in range(100, 600)])
    return until(named, 65, 5), f"it has missed 500 events. Alarms: {c.alarms()}"


run(case)
