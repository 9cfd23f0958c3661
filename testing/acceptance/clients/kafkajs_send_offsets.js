// Usage: TOPIC. Sends the offsets 1 to 3 in a transaction each, and aborts the second.
const { Kafka, logLevel } = require('kafkajs')

async function main(topic) {
  const kafka = new Kafka({ brokers: process.env.BOOTSTRAP.split(','), logLevel: logLevel.NOTHING })
  const producer = kafka.producer({ transactionalId: topic })
  await producer.connect()
  for (const offset of ['1', '2', '3']) {
    const transaction = await producer.transaction()
    await transaction.sendOffsets({
      consumerGroupId: topic,
      topics: [{ topic, partitions: [{ partition: 0, offset }] }],
    })
    await (offset === '2' ? transaction.abort() : transaction.commit())
  }
  await producer.disconnect()
}

main(...process.argv.slice(2))
