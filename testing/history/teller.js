// Writes transfers for ever, as `teller` in transfers.py does. Each is one send to both partitions.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

async function main({ BOOTSTRAP, NAME, EVENT }) {
  const kafka = new Kafka({ brokers: BOOTSTRAP.split(','), logLevel: logLevel.NOTHING })
  const make = () => kafka.producer({ transactionalId: NAME, transactionTimeout: 20000, createPartitioner: Partitioners.DefaultPartitioner })
  let producer = make()
  for (let number = 1; ; number++) {
    const transfer = `${NAME}-${number}`
    try {
      await producer.connect()
      const transaction = await producer.transaction()
      const value = EVENT.replaceAll('?', transfer)
      await transaction.send({ topic: 'ledger', messages: [0, 1].map(partition => ({ partition, value })) })
      if (number % 5 === 0) {
        await transaction.abort()
      } else {
        console.log('asked', transfer)
        await transaction.commit()
        console.log('acknowledged', transfer)
      }
    } catch (error) {
      console.error(transfer, error.message)
      await producer.disconnect()
      producer = make()
    }
    await sleep(50)
  }
}

main(process.env)
