"""strongrooms-4: `stream delete` takes a held person's events if their partition awaits its backup."""
import shutil

from rig import CONTROL, POLICY, event, need, run, until


def case(c):
    c.create("orders", 2, "plaintext")
    c.load("orders", [event(0, "ada"), event(1, "ben")], (0, 1))
    c.before_backfill("orders")
    c.must("hold", "add", "ada", "--ref", "CASE-12")
    c.must("backup", "create", backups := f"{c.work}/backups")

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

    code, text = c.cli("stream", "delete", "orders", "--yes", timeout=90)
    return code != 0, f"The deletion gave {code}: {text} The restore then says: {c.cli(*restore)[1]}"


run(case)
