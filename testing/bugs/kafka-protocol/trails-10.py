"""trails-10: a retention of 0 is refused, though the manual says that these settings work as in Kafka."""
import sys
import tempfile
from contextlib import closing

from cluster import Cluster
from confluent_kafka.admin import AdminClient, ConfigResource

with tempfile.TemporaryDirectory() as work, closing(Cluster(f"{work}/cluster", 31000)) as cluster:
    cluster.api("stream/create", timeout=60, name="orders", partitions=1, contents="plaintext")
    admin = AdminClient(cluster.api.kafka("tool"))
    errors = {}
    for value in ("1", "0"):
        (answer,) = admin.alter_configs([ConfigResource("topic", "orders", {"retention.ms": value})]).values()
        errors[value] = answer.exception()
    print(errors)
    sys.exit(2 if errors["1"] else 1 if errors["0"] else 0)
