"""An Apache Kafka broker to import from."""
import subprocess

from rig import CLIENTS, PORT, java, spawn


def start_kafka(c, number=0):
    """Gives its address."""
    port, words = PORT + 900 + 2 * number, [java(), "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", f"{CLIENTS}/target/dependency/*"]
    settings = c.file(f"kafka-{number}.properties", "\n".join([
        "process.roles=broker,controller", "node.id=1", f"controller.quorum.voters=1@127.0.0.1:{port + 1}", "controller.listener.names=CONTROLLER",
        f"listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{port + 1}", f"log.dirs={c.work}/kafka-{number}",
        "offsets.topic.replication.factor=1", "offsets.topic.num.partitions=1"]))
    subprocess.run([*words, "kafka.tools.StorageTool", "format", "-t", f"AAAAAAAAAAAAAAAAAAA{number}ZA", "-c", settings], check=True, capture_output=True)
    spawn(*words, "kafka.Kafka", settings, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return f"127.0.0.1:{port}"
