"""tolls-3: when an issuer withdraws a key, clients that have its new tokens are denied on their open connections until the old ones expire."""
import collections
import os
import time

from confluent_kafka import KafkaException, Producer

from issuer import Issuer
from rig import CLIENTS, CONTROL, need, run, say, spawn, until

KEPT = []  # confluent-kafka 1.7 is fragile with an oauth_cb, so no such client is freed.
KAFKAJS = """
const { Kafka, logLevel } = require('kafkajs')
const { BOOTSTRAP, AUTHORITY, MINT } = process.env
const kafka = new Kafka({ brokers: BOOTSTRAP.split(','), logLevel: logLevel.NOTHING, connectionTimeout: 10000, ssl: { ca: [require('fs').readFileSync(AUTHORITY, 'utf8')] },
  sasl: { mechanism: 'oauthbearer', oauthBearerProvider: async () => ({ value: (await (await fetch(MINT)).json()).access_token }) } })
const consumer = kafka.consumer({ groupId: 'billing', maxWaitTimeInMs: 500 })
consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || console.log('stopped for good:', payload.error.message))
consumer.connect().then(() => consumer.subscribe({ topic: 'orders', fromBeginning: true }))
  .then(() => consumer.run({ eachMessage: async () => console.log('read') }))
"""


def case(c):
    api, issuer = c.api, Issuer(lasts=3600)
    c.create("orders", 1, "no-personal-data")
    api.admit("billing", "orders", "write", "read")
    c.must("auth", "add", "oidc", "--issuer", issuer.url, "--audience", "kafka")
    env = {**os.environ, "BOOTSTRAP": api.bootstrap, "AUTHORITY": api.authority, "MINT": f"{issuer.url}/mint/billing",
           "NODE_PATH": f"{CLIENTS}/node_modules"}
    spawn("node", "-e", KAFKAJS, env=env, stdout=open(f"{c.work}/out", "w"))

    def producer():  # It takes a new token every 4 s, so it always has a valid one.
        return Producer({"bootstrap.servers": api.bootstrap, "security.protocol": "SASL_SSL", "ssl.ca.location": api.authority, "log_level": 0,
                         "sasl.mechanism": "OAUTHBEARER", "oauth_cb": lambda _: (issuer.token("billing"), time.time() + 5)})

    def send(sender):
        got = []
        sender.poll(0)
        try:
            sender.produce("orders", b"order", on_delivery=lambda error, _: got.append(error.name() if error else "ok"))
        except KafkaException as refusal:
            return refusal.args[0].name()
        until(lambda: sender.poll(0.1) and got, 30, 0)
        return got[0] if got else "no answer"

    KEPT.append(running := producer())
    assert send(running) == "ok" and until(lambda: "read" in open(f"{c.work}/out").read(), 30)
    issuer.rotate()
    until(lambda: running.poll(0.2) and False, 6)
    if not CONTROL:
        issuer.published = issuer.published[-1:]
    withdrawn = time.time()
    KEPT.append(fresh := producer())
    assert send(fresh) == "ok"  # Its new key makes the node fetch the keys now, unless it has just done so.
    need(until(lambda: any(at > withdrawn and path == "/keys" for at, path in issuer.asked), 90), "the keys were not fetched")
    say("a new client has logged in with the new key, and appended")
    outcomes = []
    for _ in range(30):
        outcomes.append(send(running))
        time.sleep(1)
    last = open(f"{c.work}/out").read().splitlines()[-1]
    return set(outcomes) == {"ok"} and last == "read", f"the running librdkafka producer's sends: {dict(collections.Counter(outcomes))}; the kafkajs consumer: {last}"


run(case, "--secure")
