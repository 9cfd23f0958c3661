"""Usage: (confluent_kafka | kafka_python) NAME. Makes the topic NAME, and says so.
Ten seconds later it deletes the topic NAME-busy and, if the library can, the group NAME, each at one try."""
import os
import sys
import time

library, name = sys.argv[1:]
if library == "kafka_python":
    from kafka.admin import KafkaAdminClient, NewTopic

    admin = KafkaAdminClient(bootstrap_servers=os.environ["BOOTSTRAP"].split(","))
    admin.create_topics([NewTopic(name, 1, 1)])
    admin.list_consumer_group_offsets(name)
    print("made", flush=True)
    time.sleep(10)
    admin.delete_topics([name + "-busy"])
    [(_, error)] = admin.delete_consumer_groups([name])
    assert error.errno == 0, error
else:
    from confluent_kafka.admin import AdminClient, NewTopic

    admin = AdminClient({"bootstrap.servers": os.environ["BOOTSTRAP"]})
    admin.create_topics([NewTopic(name, 1)])[name].result()
    print("made", flush=True)
    time.sleep(10)
    admin.delete_topics([name + "-busy"], operation_timeout=30)[name + "-busy"].result()
