"""drovers-3: a kafkajs producer with the manual's settings and several sends under way, each to one partition, is refused until its sends fail after a leader's node
has been paused, and stores events twice. CONTROL=1 awaits each send. FAULT=kill or term stops the node instead."""
import collections, json, os, signal, subprocess, tempfile, time, traceback
from contextlib import closing

import cluster
from confluent_kafka import Consumer, TopicPartition

CLIENTS = os.path.join(os.path.dirname(os.path.abspath(cluster.__file__)), "..", "acceptance", "clients")
LANES, FAULT, PRODUCERS = 1 if os.environ.get("CONTROL") == "1" else 12, os.environ.get("FAULT", "pause"), 15
KINDS = "default time limits", "requestTimeout 3 s", "requestTimeout 3 s, metadataMaxAge 2 s"
PROGRAM = """
const { Kafka, Partitioners } = require('kafkajs')
const [brokers, producers, lanes] = process.argv.slice(1)
for (let p = 0; p < producers; p++) (async () => {
  const logCreator = () => ({ log }) => console.log(JSON.stringify(['log', p, Date.now(), log.error || log.message]))
  const producer = new Kafka({ brokers: brokers.split(','), logLevel: 1, logCreator, requestTimeout: p % 3 ? 3000 : undefined })
    .producer({ idempotent: true, metadataMaxAge: p % 3 == 2 ? 2000 : undefined, createPartitioner: Partitioners.DefaultPartitioner, retry: { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 2000 } })
  await producer.connect()
  let n = 0
  for (let lane = 0; lane < lanes; lane++) (async () => {
    for (;;) {
      const value = `${p}:${n++}`
      try { await producer.send({ topic: 'orders', messages: [{ partition: n % 3, value }] }) }
      catch (error) { return console.log(JSON.stringify(['failed', p, Date.now(), error.message])) }
      await new Promise(go => setTimeout(go, lane < 6 ? 0 : 3000 * Math.random()))
      console.log(JSON.stringify(['acked', p, Date.now(), value]))
    }
  })()
})()
"""


def case(nodes, api, work):
    api("stream/create", timeout=30, name="orders", partitions=3, contents="no-personal-data")
    time.sleep(5)
    with open(f"{work}/out", "w") as out:
        program = subprocess.Popen(["node", "-e", PROGRAM, api.bootstrap, str(PRODUCERS), str(LANES)], stdout=out, cwd=CLIENTS)
    try:
        time.sleep(4)
        for leader, seconds in ("node-2", 8), ("node-3", 36):
            print(FAULT, leader)
            if FAULT == "pause":
                nodes.send(signal.SIGSTOP, leader)
                time.sleep(seconds)
                nodes.send(signal.SIGCONT, leader)
            else:
                nodes.kill(leader, how=signal.SIGKILL if FAULT == "kill" else signal.SIGTERM)
                time.sleep(3)
                nodes.start(leader)
            time.sleep(8)
        time.sleep(37)
        assert api("cluster/status")["healthy"]
    finally:
        program.kill()
    end, rows = time.time(), [json.loads(line) for line in open(f"{work}/out") if line.endswith("\n")]
    consumer, stored = Consumer({**api.kafka("check"), "group.id": "check", "enable.auto.commit": False}), collections.Counter()
    consumer.assign([TopicPartition("orders", p, 0) for p in range(3)])
    while records := consumer.consume(100000, 4):
        stored.update(record.value().decode() for record in records)
    acked = {row[3] for row in rows if row[0] == "acked"}
    twice, lost, stuck = [value for value, count in stored.items() if count > 1], acked - set(stored), 0
    for p in range(PRODUCERS):
        silent = end - max(row[2] for row in rows if row[:2] == ["acked", p]) / 1000
        stuck += silent > 30
        print(f"producer {p} ({KINDS[p % 3]}): last acknowledgement {silent:.0f} s ago; failed sends {[row[3] for row in rows if row[:2] == ['failed', p]]};",
              "errors in the last 15 s", dict(collections.Counter(row[3][:60] for row in rows if row[:2] == ["log", p] and row[2] > (end - 15) * 1000 and not row[3].startswith("Failed to"))))
    print(f"{len(acked)} acknowledged, lost {lost}, stored twice {twice}, {stuck} of {PRODUCERS} producers stuck")
    return stuck or twice or lost


try:
    with tempfile.TemporaryDirectory() as work, closing(cluster.Cluster(f"{work}/cluster", 14000)) as nodes:
        code = int(bool(case(nodes, nodes.api, work)))
except Exception:
    traceback.print_exc()
    code = 2
print("exit", code, flush=True)
os._exit(code)
