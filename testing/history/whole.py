"""Transactions, tables, purposes, holds, returning customers, people with several ids, backups and a migration in one history, through faults. wholecheck.py checks it."""
import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback

from confluent_kafka import Producer, TopicPartition

import clients
import wholecheck
import wholeclients
import wholelinks
import wholelives
from cluster import SHREDLOG, Api, scan
from model import now
from scenario import FAULTS, ONE_FAILS, Run, processes
from wholemodel import FILTERS, KEPT, PARTS, PEOPLE, POLICIES, STREAMS, TABLES

GROUPS = {"billing": "ledger", "refunds": "events", "copier": "events", "folder": "accounts"}
LONG_HELD = list(range(8, 400, 16))


class Whole(Run):
    scans, partitions = False, 2

    def destroys(self, person):
        return self.api.once("erase", ids=[str(person)], until="key-destroyed")[1].get("state") in ("key-destroyed", "erased-in-part", "erased")

    def amid(self, job=None, faults=None):
        """Does the job, with a fault a moment after it begins."""
        self.stream, outcome = self.rng.choice(STREAMS), []

        def work():
            try:
                outcome.append(job and job())
            except Exception as error:
                outcome.append(error)
        work() if self.options.calm else self.fault(self.rng.choice(faults or self.options.faults), work)
        self.until("a job", lambda: outcome, 150)
        if isinstance(outcome[0], Exception):
            raise outcome[0]

    def each(self, word, label=None, wait=True, **body):
        """That step on all four streams at once."""
        done = []

        def one(stream):
            self.record("step-asked", stream, label or word)
            self.api(f"migrate/{word}", stream=stream, patience=140, **body, **{"policy": POLICIES[stream]} if word == "readers" else {})
            while wait and [self.api.once("migrate/status", stream=stream, timeout=3)[1].get(k) for k in ("step", "state")] != [word, "done"]:
                time.sleep(0.2)
            self.record("step", stream, label or word)
            done.append(stream)
        threads = [threading.Thread(target=one, args=(s,), daemon=True) for s in STREAMS]
        [t.start() for t in threads], [t.join() for t in threads]
        assert len(done) == 4, word
        self.say("step", label or word)

    def storm(self):
        def part(people):
            while not wholeclients.erase(self.api, self.record, people):
                time.sleep(1)
        threads = [threading.Thread(target=part, args=(list(range(first, first + self.options.storm * 2, 4)),), daemon=True) for first in (4, 4 + self.options.storm * 2)]
        [t.start() for t in threads], [t.join() for t in threads]
        self.say("the storm is over")

    def backup(self):
        began = now()
        code, output = self.api.cli("backup", "create", f"{self.options.work}/backup")
        self.record("backup", began, code, output[-600:])
        self.say("backup", code, output[-200:].strip())
        self.backed = self.backed or not code

    def disks(self):
        self.until("states", lambda: wholeclients.show(self.api, self.record, range(PEOPLE)))
        self.scan(*self.cluster.nodes)

    def drill(self, where):
        folder = f"{self.options.work}/{where}"
        try:
            self.record("drill", where)
            code, output = self.api.cli("local", "restore", f"{self.options.work}/backup", folder, "--port", self.options.port + 100)
            assert not code, output
            drill = Api(folder)
            done = processes.Event()
            for node in range(len(drill.admin)):
                self.spawn(wholeclients.prober, done, node, "drill-probe", api=drill)
            time.sleep(4)
            self.amid(lambda: wholeclients.erase(self.api, self.record, list(range(7, 800, 32))), [f for f in FAULTS if f.endswith(("_keeper", "_keepers"))])
            done.set()
            self.read(drill, where)
            self.record("scan", where, scan(folder))
            self.say(where, "is read")
        finally:
            subprocess.run([SHREDLOG, "local", "stop", folder], capture_output=True)
        shutil.rmtree(folder)
        for copy in self.api("copy/list"):  # After a second migration, earlier backups and their drills hold erasures up.
            if copy["kind"] == "drill":
                self.api("copy/write-off", timeout=30, id=copy["id"], reason="deleted")
        for backup in self.api("backup/list"):
            self.api.cli("backup", "revoke", backup["id"], "--yes")

    def read(self, api, where):
        jobs = [("probe", s) for s in PARTS] + [("sieve", "events")]
        for child in [self.spawn(wholeclients.read_all, None, where, *job, api=api) for job in jobs]:
            child.join()
            assert not child.exitcode, f"a whole read of {where}"
        wholelives.read(api, self.record, where)
        wholelinks.read(api, self.record, where)
        for group in ["teller-5", "teller-6", "teller-7", *GROUPS]:
            stream = GROUPS.get(group, "clock")
            client = clients.consumer(api, group.split("-")[0], **{"group.id": group})
            self.record("position", where, group, [c.offset for c in client.committed([TopicPartition(stream, p) for p in range(PARTS.get(stream, 1))], 30)])
            client.close()

    def lives(self, stop, name, slot):
        while not stop.is_set():
            child = self.spawn(wholeclients.member, stop, name, GROUPS[name], random.uniform(15, 50), random.random() < 0.4 and not self.may_stop.is_set(), slot)
            child.join(130)
            child.kill()

    def main(self):
        api, o, self.backed = self.api, self.options, False
        stop, stop_reading, holding = self.may_stop, processes.Event(), processes.Event()
        self.until("the start", lambda: api.once("cluster/status")[1].get("healthy"))
        api("purpose/set", timeout=30, name="tax", keep_for=f"{KEPT}s")
        api("purpose/set", timeout=30, name="ads")
        for s in STREAMS:
            api("stream/create", timeout=30, name=s, partitions=PARTS[s], contents="plaintext", **{"topic_settings": {"cleanup.policy": "compact" + ",delete" * o.expire, "retention.ms": "-1", "max.compaction.lag.ms": "1"}} if s in TABLES else {})
            api("consumer/set", name="probe", stream=s, reads="open")
            api("consumer/set", name="archive", stream=s, reads="sealed")
        for s in ("copies", "clock"):
            api("stream/create", timeout=30, name=s, partitions=PARTS.get(s, 1), contents="no-personal-data")
        wholelives.create(api)
        api.links = "skip"
        wholelinks.create(api)
        ticks = Producer(api.kafka("writer"))
        [ticks.produce("clock", b"") for _ in range(20_000)], ticks.flush(30)
        for name, s in [*GROUPS.items(), ("sieve", "events"), ("sieve", "ledger")]:
            api("consumer/set", name=name, stream=s, reads="open", **{"compression": "zstd"} if name == "billing" else {}, **{"types": [FILTERS[name]], "start": "earliest"} if name in FILTERS else {})
        self.spawn(clients.watch_machine, None)
        writers = [self.spawn(wholeclients.teller, stop, n) for n in (5, 6, 7)]
        self.spawn(wholeclients.writer, stop, 0, 6000, o.history, "zstd").join()
        writers += [self.spawn(wholeclients.writer, stop, 1, 100), self.spawn(wholeclients.writer, stop, 2, 60, None, "lz4"), self.spawn(wholeclients.officer, stop, holding)]
        for node in range(o.nodes):
            self.spawn(wholeclients.prober, stop, node)
        for name, slot in [*((g, 0) for g in GROUPS), ("copier", 1), ("refunds", 1)]:
            threading.Thread(target=self.lives, args=(stop_reading, name, slot), daemon=True).start()
        time.sleep(5)
        for name in ("node-2", "keeper-2"):
            self.cluster.image(name, "ancient")
        self.amid()
        holding.set()
        self.until("a hold", lambda: wholeclients.hold(api, self.record, LONG_HELD, "long") == 200)
        self.amid(lambda: self.each("readers"))
        self.amid(lambda: self.each("writers"))
        writers.append(self.spawn(wholelives.customers, stop))
        writers.append(self.spawn(wholelinks.officer, stop))
        moment = o.seed % 3  # When the backup of the drill is taken.
        if moment == 0 or o.backups:
            self.amid(self.backup, ONE_FAILS)
        self.each("backfill", "slow", False, max_rate=o.history // 200)
        self.amid(self.storm)
        if moment == 1 or o.backups:
            self.amid(self.backup, ONE_FAILS)
        if o.seed % 2:
            self.amid(lambda: self.each("rollback", "discard", False, backfill=True))
        self.amid(lambda: self.each("backfill", max_rate=0))
        self.amid(lambda: self.each("cutover", all=True))
        self.disks()
        if not o.seed % 2:
            self.amid(lambda: self.each("rollback", wait=False, consumers=["archive", "probe"]))
            self.amid(lambda: self.each("cutover", all=True))
            self.disks()
        if o.backups:
            self.backup()
        self.amid(lambda: self.each("retire"))
        self.disks()
        for s in STREAMS[1:] * o.expire:  # Every timestamp is years old, so only holds keep anything.
            self.record("expiring", s)
            api("stream/alter", timeout=30, name=s, retention_millis=1000)
        self.amid(None, ["ancient_imaged"])
        for _ in range(o.rounds):
            self.amid()
        if not self.backed or o.backups:
            self.amid(self.backup, ONE_FAILS)
        if o.again:
            for word, body in {"readers": {"again": True}, "writers": {}, "backfill": {"max_rate": 0}, "cutover": {"all": True}, "retire": {}}.items():
                self.amid(lambda: self.each(word, f"{word}-2", **body))
        self.drill("drill")
        wholeclients.release(api, self.record, LONG_HELD, "long")
        stop.set()
        self.until("the writers", lambda: not any(w.is_alive() for w in writers))
        self.record("quiet")
        for s in TABLES:
            self.record("compacted", s, *api.cli("stream", "compact", s, timeout=90))
        time.sleep(22)
        stop_reading.set()
        time.sleep(2)
        for slot in (0, 1):
            Producer({**api.kafka("writer"), "transactional.id": f"copier-{slot}"}).init_transactions(30)
        self.read(api, "final")
        self.disks()
        self.record("last-states")
        self.until("states", lambda: wholeclients.show(api, self.record, [*range(PEOPLE), *range(PEOPLE, o.storm * 4, 400)]))
        notices, last = clients.consumer(api, "notices", **{"queued.max.messages.kbytes": 200_000}), now() + 3
        notices.assign([TopicPartition("shredlog-erasures", 0, 0)])
        while now() - last < 2:
            if rows := [json.loads(m.value()) for m in notices.consume(10_000, 0.2) if not m.error()]:
                self.record("notices", [(r.get("id"), r.get("purpose"), r.get("person"), r["position"], r.get("of_position"), bool(r.get("kept"))) for r in rows])
                last = now()
        for s in STREAMS:
            self.record("report", s, api("migrate/report", stream=s))
        self.record("end", api("alarms"), api("copy/list"), api("transaction/list"), api("hold/list"))
        self.scan("logs", "../backup")


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("seed", type=int)
    for flag, default in {"port": 21500, "nodes": 3, "keepers": 4, "history": 40_000, "rounds": 1, "storm": 200_000, "work": ""}.items():
        parser.add_argument(f"--{flag}", type=type(default), default=default)
    parser.add_argument("--faults", type=lambda text: text.split(","), default=FAULTS)
    for flag in ("secure", "again", "calm", "backups", "expire"):
        parser.add_argument(f"--{flag}", action="store_true")
    options = parser.parse_args()
    options.work = os.path.abspath(options.work or f"{tempfile.gettempdir()}/whole-{options.seed}")
    os.makedirs(options.work)
    run = Whole(options)
    try:
        run.main()
    except Exception as error:
        traceback.print_exc()
        asks = [(p, {}) for p in ("alarms", "copy/list", "transaction/list", "keeper/status", "cluster/status")] + [("migrate/status", {"stream": s}) for s in STREAMS]
        with open(f"{options.work}/evidence.json", "w") as file:
            json.dump([(p, run.api.once(p, timeout=5, **b)) for p, b in asks], file, indent=1)
        run.record("stuck", repr(error))
    finally:
        run.spawn = lambda *_: threading.Event().wait()
        for child in run.children:
            child.kill()
        run.cluster.close()
    run.say("the record is in", run.folder)
    broken = wholecheck.main(run.folder)
    if not broken:  # A failed run keeps everything.
        for name in ("cluster", "backup"):
            shutil.rmtree(f"{options.work}/{name}")
    sys.exit(broken)
