// Usage: (produce CODEC | persist CODEC | consume | follow | assign | reconnect | hold | resume | seek | share | end) TOPIC. Events are lines, and settings are in the environment.
const fs = require('node:fs')
const { setTimeout: sleep } = require('node:timers/promises')
const net = require('node:net')
const { Kafka, CompressionTypes, PartitionAssigners, Partitioners, logLevel } = require('kafkajs')

const { BOOTSTRAP, NAME, PASSWORD, TOKEN, AUTHORITY } = process.env
const settings = {
  brokers: BOOTSTRAP.split(','),
  clientId: NAME,
  logLevel: logLevel.WARN,
  logCreator: () => ({ log }) => console.error(JSON.stringify(log)),
  ...(PASSWORD && {
    ssl: { ca: [fs.readFileSync(AUTHORITY, 'utf8')] },
    sasl: { mechanism: 'scram-sha-256', username: NAME, password: PASSWORD },
  }),
  ...(TOKEN && { sasl: { mechanism: 'oauthbearer', oauthBearerProvider: async () => ({ value: TOKEN }) } }),
}
const kafka = new Kafka(settings)

function readMessages() {
  const lines = fs.readFileSync(0, 'utf8').split('\n').filter(Boolean)
  return lines.map(line => line.split('\t')).map(([key, value]) => ({ key, value }))
}

async function produce(codec, topic, messages = readMessages(), retry = {}) {
  const producer = kafka.producer({ idempotent: true, retry, createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  const compression = { none: CompressionTypes.None, gzip: CompressionTypes.GZIP }[codec]
  await producer.send({ topic, messages, compression })
  await producer.disconnect()
}

// Each key has a producer, so that each send is to one partition, as the manual asks.
async function persist(codec, topic) {
  const all = readMessages()
  const keys = [...new Set(all.map(message => message.key))]
  const retry = { retries: Number.MAX_SAFE_INTEGER }
  await Promise.all(keys.map(key => produce(codec, topic, all.filter(message => message.key === key), retry)))
  // The client leaks a connection when it drops a broker, which would keep the process alive.
  process.exit()
}

async function consume(topic, fromBeginning = true, { partitionAssigners, client = kafka, onJoin, groupId = NAME } = {}) {
  const consumer = client.consumer({ groupId, maxWaitTimeInMs: 200, partitionAssigners })
  process.on('SIGTERM', () => consumer.disconnect())
  consumer.on(consumer.events.GROUP_JOIN, () => onJoin?.(consumer))
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning })
  await consumer.run({ eachMessage: async ({ message }) => console.log(message.value.toString()) })
  return consumer
}

function ownAssigner(context) {
  const stock = PartitionAssigners.roundRobin(context)
  return { ...stock, name: 'own' }
}

function reconnectAsItJoins(topic) {
  const sockets = []
  const socketFactory = ({ host, port, onConnect }) => {
    sockets.push(net.connect({ host, port }, onConnect))
    return sockets.at(-1)
  }
  const onJoin = () => sockets.splice(0).forEach(socket => socket.destroy(new Error('cut')))
  return consume(topic, false, { client: new Kafka({ ...settings, socketFactory }), onJoin })
}

// Prints a line once it has asked for its position, and goes on 3 s later.
function pauseAsItJoins(topic, beforeResuming) {
  const onJoin = consumer => {
    consumer.pause([{ topic }])
    setTimeout(() => console.log('paused'), 1000)
    setTimeout(() => {
      beforeResuming(consumer)
      consumer.resume([{ topic }])
    }, 4000)
  }
  return consume(topic, false, { onJoin })
}

// Prints a line once it has asked for its position, and never goes on.
function pauseForGood(topic) {
  const onJoin = consumer => {
    consumer.pause([{ topic }])
    consumer.on(consumer.events.REQUEST, ({ payload }) => payload.apiName === 'OffsetFetch' && console.log('paused'))
  }
  return consume(topic, false, { onJoin })
}

// Three groups of one name. After the first event the last one starts, and the others seek to the end.
async function seekBesideANewGroup(topic) {
  const paused = await consume(topic, false, { groupId: 'paused', onJoin: one => one.pause([{ topic }]) })
  const reading = await consume(topic, false)
  await new Promise(resolve => reading.on(reading.events.COMMIT_OFFSETS, resolve))
  await consume(topic, false, { groupId: 'newcomer' })
  await sleep(2000)
  for (const one of [reading, paused]) one.seek({ topic, partition: 0, offset: '-1' })
  paused.resume([{ topic }])
  await sleep(3000)
  console.log('sought')
}

async function end(topic) {
  const admin = kafka.admin()
  await admin.connect()
  console.log('asking')
  console.log((await admin.fetchTopicOffsets(topic))[0].high)
  await admin.disconnect()
}

const [action, ...rest] = process.argv.slice(2)
const actions = {
  produce,
  persist,
  consume,
  end,
  follow: topic => consume(topic, false),
  assign: topic => consume(topic, false, { partitionAssigners: [ownAssigner] }),
  reconnect: reconnectAsItJoins,
  share: seekBesideANewGroup,
  hold: pauseForGood,
  resume: topic => pauseAsItJoins(topic, () => {}),
  seek: topic => pauseAsItJoins(topic, consumer => consumer.seek({ topic, partition: 0, offset: '-1' })),
}
actions[action](...rest)
