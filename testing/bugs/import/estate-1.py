"""estate-1: a declared consumer that stays at an import's source, and never commits, misses every event after promotion with no alarm."""
import subprocess
import time

from rig import CLIENTS, CONTROL, POLICY, PORT, event, java, need, run, spawn, until

SOURCE = f"127.0.0.1:{PORT + 900}"


def start_kafka(c):
    words = [java(), "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", f"{CLIENTS}/target/dependency/*"]
    settings = c.file("kafka.properties", "\n".join([
        "process.roles=broker,controller", "node.id=1", f"controller.quorum.voters=1@127.0.0.1:{PORT + 901}", "controller.listener.names=CONTROLLER",
        f"listeners=PLAINTEXT://{SOURCE},CONTROLLER://127.0.0.1:{PORT + 901}", f"log.dirs={c.work}/kafka", "offsets.topic.replication.factor=1", "offsets.topic.num.partitions=1"]))
    subprocess.run([*words, "kafka.tools.StorageTool", "format", "-t", "AAAAAAAAAAAAAAAAAAAAZA", "-c", settings], check=True, capture_output=True)
    spawn(*words, "kafka.Kafka", settings, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def case(c):
    def named():
        return [alarm for alarm in c.alarms() if "forgotten" in alarm[1]]
    start_kafka(c)
    c.load("orders", [event(n, n) for n in range(100)], bootstrap_servers=SOURCE)
    reader = c.consumer("forgotten", "orders", [0], bootstrap_servers=SOURCE)
    need(len(reader.consume(100, 30)) == 100, "it read nothing at the source")
    if CONTROL:
        reader.commit(asynchronous=False)
    c.must("stream", "import", "orders", "--from", SOURCE, "--topic", "orders", "--policy", c.file("policy.yaml", POLICY))
    c.api("consumer/set", name="forgotten", stream="orders", reads="open", new_name=True, max_stall_millis=10_000)
    need(until(lambda: c.api("stream/import-status", name="orders", timeout=30).get("offsets_behind") == 0, 60), "the import did not catch up")
    time.sleep(3)
    c.must("stream", "promote", "orders", "--yes")
    c.load("orders", [event(n, n) for n in range(100, 600)])
    return until(named, 65, 5), f"it has missed 500 events. Alarms: {c.alarms()}"


run(case)
