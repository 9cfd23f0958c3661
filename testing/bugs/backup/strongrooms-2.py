"""strongrooms-2: while a partition awaits its backup, `quarantine list` shows none of its events and `quarantine destroy` takes them unseen."""
import re
import shutil

from rig import CONTROL, event, need, run, until

POLICY = """type: $.type
entities:
  order:
    clear: [$.n, $.user, $.courier]
    people: [{id: $.user, owns: [$.name]}, {id: $.courier, owns: [$.phone]}]
unattributed: quarantine-history
"""


def case(c):
    c.create("orders", 2, "plaintext")
    c.load("orders", [b'{"type":"order","n":0,"user":"ada","name":"Ada","phone":"555-0100"}', event(1, "ben")], (0, 1))
    c.api("consumer/set", name="reader", stream="orders", reads="open")
    c.before_backfill("orders", POLICY)
    c.step("orders", "backfill")
    c.must("backup", "create", backups := f"{c.work}/backups")

    # Partition 0 loses every replica. The manual: run the restore, finish the migration, and run the restore again.
    group = c.api("partition/show", stream="orders", partition=0)["group"]
    c.kill(*c.nodes)
    for node in c.nodes:
        shutil.rmtree(f"{c.folder}/{node}/groups/{group}")
    c.start(*c.nodes)
    restore = "partition", "restore", "orders", 0, "--from", backups, "--yes"
    need(until(lambda: "can go on without it" in c.cli(*restore)[1], 90, 2), "the partition was not restarted")
    c.must("migrate", "run", "orders", "--policy", c.file("orders.yaml", POLICY), "--yes")
    if CONTROL:
        c.must(*restore)

    # quarantine.md: "Once the migration has ended, assign the events that you want to keep, and destroy the rest".
    code, text = c.cli("quarantine", "list", "orders", timeout=60)
    listed = re.findall(r"(?m)^(\d+) +(\d+) +\d{4}-", text)
    for partition, offset in listed:
        c.must("quarantine", "assign", "orders", "--partition", partition, "--offset", offset, "ada", "--yes")
        c.must("backup", "create", backups)
    destroyed = code == 0 and c.cli("quarantine", "destroy", "orders", "--yes", timeout=60)[0] == 0
    if not CONTROL:
        c.must(*restore)
    events = need(c.read("orders"), "no events")
    return b"555-0100" in events[0], f"The list gave {code}, with {len(listed)} of 1 events. Destroyed: {destroyed}. Ada's event is {events[0]}."


run(case)
