"""tolls-2: a kafkajs producer with the manual's endless retries fails for good, or hangs, at a node that is cut off from the others."""
import os
import time

from rig import CLIENTS, CONTROL, run, say, spawn, until

CUT = 45
PROGRAM = """
const { Kafka, Partitioners, logLevel } = require('kafkajs')
const { setTimeout: sleep } = require('node:timers/promises')
const retry = { retries: Number.MAX_SAFE_INTEGER }
async function produce(name, where, partition) {
  const kafka = new Kafka({ brokers: process.env.BOOTSTRAP.split(','), clientId: name, logLevel: logLevel.NOTHING, ...(where == 'client' && { retry }) })
  const producer = kafka.producer({ idempotent: true, retry, createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  try {
    for (;; await sleep(200)) {
      await producer.send({ topic: 'orders', messages: [{ partition, value: name }] })
      console.log(name, Date.now() / 1000, 'ok')
    }
  } catch (error) { console.log(name, Date.now() / 1000, error.name, error.message) }
}
for (const where of ['producer', 'client']) for (let n = 0; n < 6; n++) produce(`${where}-${n}`, where, +process.env.PARTITION)
"""


def case(c):
    api = c.api
    c.create("orders", 3, "no-personal-data")
    time.sleep(8)
    partition = [c.leader("partition", number, "orders") for number in range(3)].index("node-1")
    env = {**os.environ, "BOOTSTRAP": api.bootstrap, "PARTITION": str(partition), "NODE_PATH": f"{CLIENTS}/node_modules"}
    spawn("node", "-e", PROGRAM, env=env, stdout=open(f"{c.work}/out", "w"))

    def last():
        return {words[0]: (float(words[1]), " ".join(words[2:])) for line in open(f"{c.work}/out") if line.endswith("\n") and (words := line.split())}

    assert until(lambda: len(last()) == 12 and all(what == "ok" for _, what in last().values()), 30), last()
    c.kill("node-1") if CONTROL else c.cut(["node-1"], c.all)
    began = time.time()
    time.sleep(5)
    api.admin = api.admin[1:]
    assert (leader := c.leader("partition", partition, "orders")) != "node-1"
    say("node-1 is gone, and", leader, "leads")
    time.sleep(CUT - 5)
    bad = 0
    for name, (at, what) in sorted(last().items()):
        sound = what == "ok" and time.time() - at < 10
        bad += not sound
        print(f"{name}: " + ("goes on" if sound else f"has had no answer for {time.time() - at:.0f} s" if what == "ok" else f"failed after {at - began:.0f} s: {what}"))
    return not bad, f"{bad} of 12 producers have stopped"


run(case)
