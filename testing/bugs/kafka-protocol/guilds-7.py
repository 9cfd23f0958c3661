"""guilds-7: a new Kafka Streams job whose consumer is declared with --start stalls in its first rebalance, if it has a source table.
CONTROL=1 declares it without --start."""
import glob, json, os, subprocess, sys, tempfile, time, traceback
from contextlib import closing

from cluster import Cluster
from confluent_kafka import Producer

CONTROL = os.environ.get("CONTROL") == "1"
JAVA = [f"{os.environ['JAVA_HOME']}/bin/java" if "JAVA_HOME" in os.environ else "java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1",
        "--enable-native-access=ALL-UNNAMED", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]


def until(what, test, limit=90):
    end = time.monotonic() + limit
    while not (got := test()):
        assert time.monotonic() < end, f"timed out: {what}"
        time.sleep(0.2)
    return got


def cli(api, *words):
    code, text = api.cli(*words)
    assert code == 0, text
    return text


def send(producer, stream, *records):
    """Appends records, each the arguments of `produce`, to partition 0, and gives their offsets."""
    got = []
    for record in records:
        producer.produce(stream, **{"partition": 0, **record}, on_delivery=lambda error, sent: got.append(error or sent.offset()))
    assert producer.flush(60) == 0 and all(isinstance(each, int) for each in got), got[:5]
    return got


PROGRAM = """
import java.util.*;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.kstream.*;
import org.apache.kafka.streams.state.Stores;

public class Job {
  public static void main(String[] words) {
    var settings = new Properties();
    settings.putAll(Map.of("bootstrap.servers", words[0], "state.dir", words[1], "application.id", "job", "client.id", "job", "topology.optimization", "all"));
    var builder = new StreamsBuilder();
    builder.table("customers", Consumed.with(Serdes.String(), Serdes.String()), Materialized.<String, String>as(Stores.inMemoryKeyValueStore("rows")).withCachingDisabled())
        .toStream().foreach((key, value) -> Runtime.getRuntime().halt(0));
    new KafkaStreams(builder.build(settings), settings).start();
  }
}
"""


def case(cluster, api, work):
    with open(f"{work}/Job.java", "w") as file:
        file.write(PROGRAM)
    cli(api, "stream", "create", "customers", "--no-personal-data", "--compact")
    cli(api, "consumer", "set", "job-StreamThread-1-consumer", "--stream", "customers", "--reads", "open", *([] if CONTROL else ["--start", "earliest"]))
    send(Producer(api.kafka("writer")), "customers", {"key": "1", "value": "a row"})
    began = time.monotonic()
    done = subprocess.run(["timeout", "-s", "KILL", "140", *JAVA, "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", "testing/acceptance/clients/target/dependency/*",
                           f"{work}/Job.java", api.bootstrap, f"{work}/state"], capture_output=True, text=True)
    took = time.monotonic() - began
    print(*[line[:260] for line in done.stderr.splitlines() if not line.startswith("\t")][:8], sep="\n")
    print(f"{'no' if done.returncode else 'its first'} row after {took:.0f} s.", api.cli("alarms")[1])
    assert done.returncode == 0 or took > 30
    return took > 30


try:
    with tempfile.TemporaryDirectory() as work, closing(Cluster(f"{work}/cluster", 25000)) as cluster:
        until("health", lambda: cluster.api("cluster/status")["healthy"])
        code = int(bool(case(cluster, cluster.api, work)))
except Exception:
    traceback.print_exc()
    code = 2
print("exit", code, flush=True)
os._exit(code)
