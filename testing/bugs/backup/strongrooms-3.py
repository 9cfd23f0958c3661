"""strongrooms-3: a finding and a partition that awaits its backup block each other: no amendment before the load, and no load before the migration's end."""
import shutil

from rig import CONTROL, POLICY, event, need, run, until

AMENDED = POLICY + "  refund:\n    clear: [$.user]\n    people: [{id: $.user, owns: [$.name]}]\n"


def case(c):
    c.create("orders", 2, "plaintext")
    c.load("orders", [event(n, f"user-{n}") for n in range(20)], (0, 1))
    c.api("consumer/set", name="reader", stream="orders", reads="open")
    c.step("orders", "readers", policy=POLICY)
    c.must("backup", "create", backups := f"{c.work}/backups")
    if not CONTROL:  # The other partition gets a type that the policy lacks.
        c.load("orders", [b'{"type":"refund","user":"user-1","name":"Ben"}'], (1,))

    group = c.api("partition/show", stream="orders", partition=0)["group"]
    c.kill(*c.nodes)
    for node in c.nodes:
        shutil.rmtree(f"{c.folder}/{node}/groups/{group}")
    c.start(*c.nodes)
    restore = "partition", "restore", "orders", 0, "--from", backups, "--yes"
    need(until(lambda: "can go on without it" in c.cli(*restore)[1], 90, 2), "the partition was not restarted")

    amendment = "none was needed"
    if c.cli("migrate", "run", "orders", "--policy", c.file("orders.yaml", POLICY), "--yes", timeout=60)[0] != 0:
        amendment = c.cli("policy", "apply", "orders", "--policy", c.file("orders.yaml", AMENDED), "--yes")[1]
        c.cli("migrate", "run", "orders", "--policy", f"{c.work}/orders.yaml", "--yes", timeout=60)
    code, text = c.cli(*restore)
    return code == 0 and len(c.read("orders")) == 10, f"The amendment: {amendment}. The restore: {text}"


run(case)
