"""tolls-4: without the controller, a withdrawn signing key goes on working, and tokens under the issuer's new key log nobody in."""
import os
import subprocess
import time

from issuer import Issuer
from rig import CLIENTS, CONTROL, Founded, run, say

KAFKAJS = """
const { Kafka, logLevel } = require('kafkajs')
const { BOOTSTRAP, AUTHORITY, TOKEN } = process.env
const producer = new Kafka({ brokers: BOOTSTRAP.split(','), logLevel: logLevel.NOTHING, connectionTimeout: 15000, retry: { retries: 3 },
  ssl: { ca: [require('fs').readFileSync(AUTHORITY, 'utf8')] }, sasl: { mechanism: 'oauthbearer', oauthBearerProvider: async () => ({ value: TOKEN }) } }).producer()
producer.connect().then(() => producer.send({ topic: 'orders', messages: [{ value: 'order' }] }))
  .then(() => process.exit(0), error => { console.log('  kafkajs:', error.name, error.message); process.exit(3) })
"""
NODES = ([{"name": f"node-{z}", "zone": z, "roles": ["log", "key-shard"], "memory_mb": 768} for z in "abc"]
         + [{"name": f"controller-{z}", "zone": z, "roles": ["controller"], "memory_mb": 384} for z in "abc"]
         + [{"name": f"keeper-{z}", "zone": z, "roles": ["keeper"], "memory_mb": 384} for z in "abcd"])


def case(c):
    api, issuer = c.api, Issuer(lasts=3600)
    c.create("orders", 1, "no-personal-data")
    api.admit("billing", "orders", "write")
    c.must("auth", "add", "oidc", "--issuer", issuer.url, "--audience", "kafka")

    def appends(token):
        env = {**os.environ, "BOOTSTRAP": api.bootstrap, "AUTHORITY": api.authority, "TOKEN": token,
               "NODE_PATH": f"{CLIENTS}/node_modules"}
        code = subprocess.run(["node", "-e", KAFKAJS], env=env, timeout=120).returncode
        assert code in (0, 3)
        return code == 0

    old = issuer.token("billing")
    assert appends(old)
    if not CONTROL:
        c.kill("controller-a", "controller-b")
    time.sleep(8)
    assert appends(old), "clients don't go on"
    issuer.rotate(keep=False)
    withdrawn = time.time()
    say("the issuer has replaced its key")
    time.sleep(130)
    asked = sum(at > withdrawn and path == "/keys" for at, path in issuer.asked)
    old_works, new_works = appends(old), appends(issuer.token("billing"))
    seen = f"in 130 s the keys were fetched {asked} times. A new connection appends: with the withdrawn key {old_works}, with the new one {new_works}"
    if not new_works:
        say("after the nodes have fetched the new keys themselves, the withdrawn one appends:", appends(old))
    return new_works and not old_works, seen


run(case, NODES, kind=Founded)
