// Usage: TOPIC PARTITIONS. Commits one send to all the partitions. Its request to one node, which is
// not the coordinator, is held up until SIGUSR2. Prints that node's port, and then the outcome. After
// a refusal it tries with a new producer.
const net = require('node:net')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const PRODUCE = 0
const INIT_PRODUCER_ID = 22
let coordinator
let holding = true

function socketFactory({ host, port, onConnect }) {
  const socket = net.connect({ host, port }, onConnect)
  const write = socket.write.bind(socket)
  socket.write = (request, ...rest) => {
    const api = request.readInt16BE(4)
    if (api === INIT_PRODUCER_ID) {
      coordinator = port
    }
    if (!holding || api !== PRODUCE || port === coordinator) {
      return write(request, ...rest)
    }
    holding = false
    process.once('SIGUSR2', () => write(request, ...rest))
    console.log(String(port))
    return true
  }
  return socket
}

async function main(topic, count) {
  const kafka = new Kafka({
    brokers: process.env.BOOTSTRAP.split(','),
    logLevel: logLevel.NOTHING,
    socketFactory,
  })
  const make = () =>
    kafka.producer({
      transactionalId: topic,
      createPartitioner: Partitioners.DefaultPartitioner,
      // The other nodes have answered before it tries again.
      retry: { initialRetryTime: 2000 },
    })
  const commit = async (producer, value) => {
    await producer.connect()
    const transaction = await producer.transaction()
    const messages = Array.from({ length: Number(count) }, (_, partition) => ({ partition, value }))
    const stored = await transaction.send({ topic, messages })
    const outcome = await transaction.commit().then(
      () => 'committed',
      () => 'refused',
    )
    console.log(`${value}: sent ${stored.length < messages.length ? 'some' : 'all'}, ${outcome}`)
    return outcome
  }
  let outcome = await commit(make(), 'first')
  while (outcome === 'refused') {
    outcome = await commit(make(), 'again')
  }
  // The client leaks a connection when it drops a broker, which would keep the process alive.
  process.exit()
}

main(...process.argv.slice(2))
