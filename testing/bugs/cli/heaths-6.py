"""heaths-6: a byte-order mark becomes part of a password, and in a public key's file makes a sound receipt "altered"."""
import subprocess

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

from cluster import SHREDLOG
from rig import CONTROL, run

MARK, PASSWORD = "" if CONTROL else "\ufeff", "tidal-ferry-lantern-42"


def logs_in(c):
    try:
        return bool(AdminClient({**c.api.kafka("admin"), "sasl.username": "billing", "sasl.password": PASSWORD}).list_topics(timeout=15))
    except KafkaException:
        return False


def case(c):
    added = subprocess.run([SHREDLOG, "user", "add", "billing", "--password-stdin", "--profile", c.api.profile],
                           input=f"{MARK}{PASSWORD}\r\n".encode(), capture_output=True)
    locked_out = added.returncode == 0 and not logs_in(c)

    c.must("erase", 17, "--ref", "GDPR-1", "--yes")
    receipts = c.file("receipts.json", c.must("erasure", "receipts", "--ref", "GDPR-1", "--json").splitlines()[0])
    key = c.file("key.txt", f"{MARK}{c.must('erasure', 'public-key').strip()}\r\n")
    doubted = "altered" in c.cli("erasure", "verify", receipts, "--public-key", key)[1]
    return not (locked_out or doubted), f"expected both to work, or refusals that name the mark; locked out: {locked_out}, receipt called altered: {doubted}"


run(case, "--secure", "--nodes", 1)
