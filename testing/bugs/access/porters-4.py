#!/usr/bin/python3
"""A consumer is removed on 0.4.0, and `--acls` is run again after the upgrade (CONTROL=1: it is removed after the upgrade)."""
from rig import *

def case(c, folder, stops):
    kafka = source(folder, stops, "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer\nsuper.users=User:ANONYMOUS\n")
    kafka.create("orders")
    kafka.produce("orders", [order(1)])
    open(f"{folder}/orders.yaml", "w").write(POLICY)
    kafka.tool("org.apache.kafka.tools.AclCommand", "--add", "--operation", "Read", "--topic", "*", "--allow-principal", "User:ads")
    login = {"security.protocol": "SASL_SSL", "ssl.ca.location": c.authority, "sasl.mechanism": "SCRAM-SHA-256",
             "sasl.username": "ads", "sasl.password": c("user/add", user="ads")["password"]}

    def reads():
        consumer = c.consumer("ads", **login)
        consumer.assign([TopicPartition("orders", 0, 0)])
        got = [message.value() for message in take(consumer, 6, 1)]
        consumer.close()
        return got

    def remove():
        until(reads)
        c.say("consumer", "remove", "ads", "--stream", "orders")
        assert not reads()

    command = ("stream", "import", "--from", kafka.bootstrap, "--policies", folder, "--acls", "--match", "*")
    c.say(*command)
    CONTROL or remove()
    c.launcher = SHREDLOG
    for name in sorted(n for n in os.listdir(c.folder) if os.path.exists(f"{c.folder}/{n}/pid")):
        c.kill(name, how=signal.SIGTERM)
        c.start()
    until(lambda: c("cluster/status").get("version") == "0.5.0")
    CONTROL and remove()
    c.say(*command)
    got = reads()
    return bool(got), f"expected the removed consumer to get nothing; got {got}"

run(case, "--secure", launcher=os.path.abspath("testing/acceptance/.releases/0.4.0/bin/shredlog"))
