"""tolls-5: above 32 nodes and without the controller, a store that takes the lead is not listed, so Java's admin client can't reach its partitions."""
import subprocess
import time

from confluent_kafka import Producer

from rig import CLIENTS, CONTROL, Founded, java, run, say

NODES = ([{"name": f"front-{z}", "zone": z, "roles": ["log", "key-shard"], "memory_mb": 768} for z in "abc"]
         + [{"name": f"controller-{z}", "zone": z, "roles": ["controller"], "memory_mb": 384} for z in "abc"]
         + [{"name": f"keeper-{z}", "zone": z, "roles": ["keeper"], "memory_mb": 384} for z in "abcd"]
         + [{"name": f"store-{n}", "zone": "abc"[n % 3], "roles": ["log"], "leads": False, "memory_mb": 256} for n in range(23)])


def case(c):
    api = c.api
    api.admin, api.bootstrap = api.admin[:2], ",".join(api.bootstrap.split(",")[:2])
    c.create("orders", 9, "no-personal-data")
    with open(f"{c.work}/client.properties", "w") as file:
        file.write(f"security.protocol=SASL_SSL\nssl.truststore.type=PEM\nssl.truststore.location={api.authority}\nsasl.mechanism=PLAIN\n"
                   "default.api.timeout.ms=30000\nsasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required "
                   f'username="admin" password="{api.passwords["admin"]}";\n')

    def append_everywhere():
        got, producer = [], Producer({**api.kafka("admin"), "enable.idempotence": True})
        for partition in range(9):
            producer.produce("orders", b"order", partition=partition, on_delivery=lambda error, _: got.append(error))
        assert producer.flush(90) == 0 and got == [None] * 9, got
        return [one.leader for _, one in sorted(producer.list_topics("orders", 30).topics["orders"].partitions.items())]

    def ends():
        done = subprocess.run([java(), "-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off", "-cp",
                               f"{CLIENTS}/target/dependency/*", "org.apache.kafka.tools.GetOffsetShell", "--bootstrap-server", api.bootstrap,
                               "--command-config", f"{c.work}/client.properties", "--topic", "orders"], capture_output=True, text=True, timeout=150)
        say("kafka-get-offsets:", done.stdout.split(), done.stderr[:600])
        return sum(line.startswith("orders:") for line in done.stdout.split())

    say("the leaders' ids are", append_everywhere())
    assert ends() == 9
    if not CONTROL:
        c.kill("controller-a", "controller-b")
        time.sleep(8)
    c.kill("front-c")
    time.sleep(10)
    say("front-c is dead, each partition has taken an append, and the leaders' ids are", leaders := append_everywhere())
    assert len(set(leaders)) > 2, "no store leads"
    answered = ends()
    say("afterwards appends still go on, at", append_everywhere())
    return answered == 9, f"kafka-get-offsets gave {answered} of 9 partitions"


run(case, NODES, kind=Founded)
