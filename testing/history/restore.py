"""The main scenario's clients, while a partition loses its front and both its stores and is brought back by `partition restore`."""
import argparse
import os
import sys
import tempfile
import threading
import time

import admin
import check
from model import PEOPLE, POLICY, SIDE, STREAM, now
from scenario import LIMIT, ONE_FAILS, record_and_check
from stores import StoresRun


class RestoreRun(StoresRun):
    people = PEOPLE
    retries_in_place = True  # As stock clients do. Otherwise the known bug menders-2 holds them up.

    def restore(self, stream: str, number: int, backup: str) -> bool:
        code, output = self.api.cli("partition", "restore", stream, number, "--from", backup, "--yes")
        self.say("restore of", stream, number, "exits with", code, output.strip())
        if stream.startswith("passing-") and "has no stream" in output:  # It was made since the backup, and can only be deleted.
            return admin.change(self.api, self.record, {f"stream {stream}": False}, "stream/delete", name=stream) is not None
        return not code

    def lose(self, backup: str, backup_began: float) -> None:
        c, api = self.cluster, self.api

        def lost(names: list[str]) -> list[tuple[str, int]]:
            """But for the erasure topic, which `recover-all` rebuilds from the keepers."""
            return [(g["stream"], g["number"]) for g in api("cluster/status")["groups"]
                    if g["kind"] == "partition" and g["stream"] != "shredlog-erasures" and {*g["replicas"]} <= {*names}]
        names = self.rng.choice([g["replicas"] for g in self.groups().values() if (SIDE, 0) not in lost(g["replicas"])])
        self.say("empty_replicas", *names, lost(names))
        self.record("fault", "empty_replicas", names)
        c.kill(*names)
        for stream, number in lost(names):
            if stream == STREAM:
                self.record("lost", backup_began, number)
        for name in names:
            c.replace_folder(name, None)
        c.start(*names)
        self.until("the emptied nodes", lambda: all(api.once("stream/list", c.nodes.index(name), timeout=3)[0] == 200 for name in names))
        self.say("recover-all:", *api.cli("partition", "recover-all", "--yes"))

        def strike() -> None:
            """One of its hosts dies as the load begins."""
            while not done.wait(0.05) and all(alarm["kind"] != "partition-restoring" for alarm in api("alarms")):
                pass
            self.say("kill_host", victim := self.rng.choice(names), "after the load" if done.is_set() else "in the load")
            self.record("fault", "kill_host", [victim])
            c.kill(victim)
            c.start(victim)
        done, striker = threading.Event(), threading.Thread(target=strike)
        striker.start()
        try:
            for stream, number in lost(names):  # A passing stream may be deleted meanwhile.
                self.until("the restore", lambda: stream != STREAM and (stream, number) not in lost(names) or self.restore(stream, number, backup), LIMIT * 2)
        finally:
            done.set()
            striker.join()
        self.settle()
        self.carries_on("restore stall")

    def migrate(self) -> None:
        self.step("readers", policy=POLICY)
        self.step("writers")
        self.step("backfill")
        self.until("backfill", lambda: self.finished("backfill"))
        self.step("cutover", None, "cutover-sealed", consumers=list(check.SEALED))
        self.step("cutover", all=True)
        self.step("retire")
        began, backup = now(), f"{self.options.work}/backup"
        code, output = self.api.cli("backup", "create", backup)
        assert not code, output
        self.fault(self.rng.choice(ONE_FAILS))  # The backup ages, and some of its people are erased.
        time.sleep(10)
        self.lose(backup, began)
        for fault in ("away_front", "kill_all"):
            self.fault(fault)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("seed", type=int)
    for flag, default in {"port": 13000, "history": 60_000, "work": ""}.items():
        parser.add_argument(f"--{flag}", type=type(default), default=default)
    options = parser.parse_args(namespace=argparse.Namespace(nodes=3, stores=6, keepers=4, secure=False, faults=[]))
    options.work = os.path.abspath(options.work or f"{tempfile.gettempdir()}/restore-history-{options.seed}")
    os.makedirs(options.work)
    sys.exit(record_and_check(RestoreRun(options)))
