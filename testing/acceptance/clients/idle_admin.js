// Usage: NAME. Does with kafkajs what idle_admin.py does.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

async function main(name) {
  const admin = new Kafka({ brokers: process.env.BOOTSTRAP.split(','), logLevel: logLevel.NOTHING }).admin()
  await admin.connect()
  await admin.createTopics({ topics: [{ topic: name }] })
  await admin.describeGroups([name])
  console.log('made')
  await sleep(10000)
  await admin.deleteTopics({ topics: [`${name}-busy`] })
  await admin.deleteGroups([name])
  await admin.disconnect()
}

main(process.argv[2])
