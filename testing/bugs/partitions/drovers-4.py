"""drovers-4: a kafkajs send to three partitions stores one's event twice, if that goes back to its node between two tries. CONTROL=1 leaves that node down."""
import os
import subprocess

from rig import CONTROL, need, run, spawn, until

CLIENTS = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "acceptance", "clients")
PROGRAM = """
const net = require('node:net')
const { Kafka, Partitioners } = require('kafkajs')
const [brokers, cutPort] = process.argv.slice(1)
let cuts = 1
function socketFactory({ host, port, onConnect }) {
  const socket = net.connect({ host, port }, onConnect)
  const write = socket.write.bind(socket)
  socket.write = (request, ...rest) =>
    port == cutPort && request.readInt16BE(4) === 0 && cuts-- > 0 ? socket.destroy(new Error('cut')) : write(request, ...rest)
  return socket
}
const retry = { initialRetryTime: 40000, maxRetryTime: 60000, factor: 0 }
const producer = new Kafka({ brokers: brokers.split(','), logLevel: 0, socketFactory, requestTimeout: 2000 })
  .producer({ idempotent: true, metadataMaxAge: 1000, createPartitioner: Partitioners.DefaultPartitioner, retry })
const messages = [0, 1, 2].map(partition => ({ partition, value: `event-${partition}` }))
producer.connect().then(() => producer.send({ topic: 'orders', messages })).then(() => process.exit())
"""


def case(c):
    c.create("orders", 3, "no-personal-data")
    client = c.producer()

    def ports():
        cluster = client.list_topics("orders", 10)
        leaders = [one.leader for one in cluster.topics["orders"].partitions.values()]
        return [cluster.brokers[leader].port for leader in leaders if leader in cluster.brokers]

    need(until(lambda: len(set(ports())) == 3, 60), "the leaders were not spread")
    c.kill("node-1")
    need(until(lambda: len(now := ports()) == 3 and len(set(now)) == 2, 30), "nobody took over")
    now = ports()
    brokers = ",".join(f"127.0.0.1:{port}" for port in set(now))
    program = spawn("node", "-e", PROGRAM, brokers, min(now, key=now.count), cwd=CLIENTS, stdout=subprocess.DEVNULL)
    need(until(lambda: len(c.read("orders", (0, 1, 2))) == 2, 20), "the first try did not store two events")
    if not CONTROL:
        c.start("node-1")
        need(until(lambda: len(set(ports())) == 3, 30), "node-1 did not get its partition back")
    need(program.wait(120) == 0, "the send failed")
    stored = sorted(c.read("orders", (0, 1, 2)))
    return len(stored) == len(set(stored)) == 3, f"one send of three events stored {stored}"


run(case)
