"""Usage: NAME idle|busy. Asks the first node who the controller is, and prints its port.

On SIGUSR1 it makes the topic NAME, at one try. A busy client meanwhile keeps asking the first node for its settings.
"""
import os
import signal
import sys
import time

from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic

name = sys.argv[1]
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
admin = AdminClient({"bootstrap.servers": os.environ["BOOTSTRAP"].split(",")[0]})
cluster = admin.list_topics(timeout=60)
print(cluster.brokers[cluster.controller_id].port, flush=True)
signal.sigwait([signal.SIGUSR1])
made = admin.create_topics([NewTopic(name, 1)], operation_timeout=30)[name]
while sys.argv[2] == "busy" and not made.done():
    admin.describe_configs([ConfigResource("broker", str(min(cluster.brokers)))])
    time.sleep(0.5)
made.result()
