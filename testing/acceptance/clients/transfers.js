// Usage: TOPIC COUNT. Commits that many values to two partitions each, and prints them. It aborts
// some others. After any failure it goes on with a new producer, as kafkajs needs, and a new value.
const { Kafka, Partitioners, logLevel } = require('kafkajs')

async function main(topic, count) {
  const kafka = new Kafka({ brokers: process.env.BOOTSTRAP.split(','), logLevel: logLevel.NOTHING })
  const make = () => kafka.producer({ transactionalId: 'js', createPartitioner: Partitioners.DefaultPartitioner })
  let producer = make()
  for (let tried = 1, done = 0; done < Number(count); tried++) {
    const value = tried % 6 === 0 ? 'aborted' : `kafkajs-${tried}`
    try {
      await producer.connect()
      const transaction = await producer.transaction()
      await transaction.send({ topic, messages: [0, 1].map(partition => ({ partition, value })) })
      if (value === 'aborted') {
        await transaction.abort()
      } else {
        await transaction.commit()
        console.log(value)
        done++
      }
    } catch (error) {
      console.error(error.message)
      await producer.disconnect()
      producer = make()
    }
  }
  await producer.disconnect()
}

main(...process.argv.slice(2))
