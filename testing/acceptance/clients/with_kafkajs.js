// Usage: (produce CODEC | consume | follow | assign) TOPIC. Events are lines, and settings are in the environment.
const fs = require('node:fs')
const { Kafka, CompressionTypes, PartitionAssigners, Partitioners, logLevel } = require('kafkajs')

const { BOOTSTRAP, NAME, PASSWORD, AUTHORITY } = process.env
const kafka = new Kafka({
  brokers: BOOTSTRAP.split(','),
  clientId: NAME,
  logLevel: logLevel.WARN,
  logCreator: () => ({ log }) => console.error(JSON.stringify(log)),
  ...(PASSWORD && {
    ssl: { ca: [fs.readFileSync(AUTHORITY, 'utf8')] },
    sasl: { mechanism: 'scram-sha-256', username: NAME, password: PASSWORD },
  }),
})

async function produce(codec, topic) {
  const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  const lines = fs.readFileSync(0, 'utf8').split('\n').filter(Boolean)
  const messages = lines.map(line => line.split('\t')).map(([key, value]) => ({ key, value }))
  const compression = { none: CompressionTypes.None, gzip: CompressionTypes.GZIP }[codec]
  await producer.send({ topic, messages, compression })
  await producer.disconnect()
}

async function consume(topic, fromBeginning = true, partitionAssigners) {
  const consumer = kafka.consumer({ groupId: NAME, maxWaitTimeInMs: 200, partitionAssigners })
  process.on('SIGTERM', () => consumer.disconnect())
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning })
  await consumer.run({ eachMessage: async ({ message }) => console.log(message.value.toString()) })
}

function ownAssigner(context) {
  const stock = PartitionAssigners.roundRobin(context)
  return { ...stock, name: 'own' }
}

const [action, ...rest] = process.argv.slice(2)
const actions = {
  produce,
  consume,
  follow: topic => consume(topic, false),
  assign: topic => consume(topic, false, [ownAssigner]),
}
actions[action](...rest)
