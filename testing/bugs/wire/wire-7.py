#!/usr/bin/python3
"""Consumers with all three addresses start while one node is cut off from the others (not with CONTROL=1)."""
import os
import signal
import subprocess
import time

import rig

rig.own_namespace()
CONSUMERS = """
const { Kafka, logLevel } = require(process.env.KAFKAJS)
for (let n = 0; n < 6; n++) (async () => {
  const consumer = new Kafka({ brokers: process.env.BROKERS.split(','), logLevel: logLevel.NOTHING }).consumer({ groupId: 'g' + n })
  consumer.on(consumer.events.CRASH, e => console.log(`g${n} crash ${e.payload.error.name} (${e.payload.error.message}) restart=${e.payload.restart}`))
  await consumer.connect()
  await consumer.subscribe({ topic: 't', fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => console.log(`g${n} got ${message.value}`) })
})().catch(e => console.log(`g${n} crash at start ${e.name} (${e.message}) restart=false`))
setInterval(() => {}, 1000)
"""


def case(cluster):
    cluster.cli("stream", "create", "t", "--plaintext")
    cluster.own_processes()
    cluster.until(lambda: cluster.link(cluster.leader("t")).produce("t", 0, rig.batch([b"event"]))[0] == 0)
    time.sleep(3)
    if not rig.CONTROL:
        cluster.cut("node-1")
    time.sleep(8)
    path = cluster.folder + "/out"
    said = lambda words: [line for line in open(path).read().splitlines() if words in line]
    cluster.spawn("node", "-e", CONSUMERS, stdout=open(path, "w"),
                  env={**os.environ, "KAFKAJS": rig.CLIENTS + "/node_modules/kafkajs", "BROKERS": cluster.bootstrap})
    time.sleep(60)
    cluster.heal()
    going = lambda: len({line.split()[0] for line in said("got event")})
    try:
        cluster.until(lambda: going() + len(said("restart=false")) >= 6, 60)
    except TimeoutError:
        pass
    print(*said("crash"), sep="\n")
    return "6 consumers read, 0 stopped for good", f"{going()} consumers read, {len(said('restart=false'))} stopped for good"


rig.run(case)
