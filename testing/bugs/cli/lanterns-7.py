"""lanterns-7: an interrupted `migrate run STREAM` stops after the backfill, though the guide says that it goes on."""
from pathlib import Path

from cluster import SHREDLOG
from rig import CONTROL, POLICY, event, need, run, spawn, until


def case(c):
    def stands():
        status = c.api.once("migrate/status", stream="orders")[1]
        return status.get("step"), status.get("state")
    c.create("orders", 1, "plaintext")
    c.load("orders", [event(n, n % 500) for n in range(3000)])
    command = spawn(SHREDLOG, "migrate", "run", "orders", "--policy", c.file("policy.yaml", POLICY), "--max-rate", 200, "--yes", "--profile", c.api.profile)
    need(until(lambda: stands() == ("backfill", "running"), 120), "no backfill")
    if not CONTROL:
        command.terminate()  # As Ctrl-C does. A background job would ignore that signal.
    need(until(lambda: stands() != ("backfill", "running"), 120), "the backfill did not end")
    retired = until(lambda: stands() == ("retire", "done"), 60)
    promised = "it goes on if you interrupt the command" in Path("docs/guides/migrate.md").read_text()
    return retired or not promised, f"after the backfill, the migration stays at {stands()}"


run(case)
