"""The main scenario over four distant sites, one of which is the home. A whole site is lost in mid-backfill, and one in mid-storm."""
import argparse
import os
import re
import sys
import tempfile
import threading
import time

import check
import clients
import links
from cluster import Cluster
from model import POLICY, STREAM, now
from scenario import LIMIT, Run, record_and_check

ROUND_TRIPS_MS = {"ab": 30, "ac": 50, "bc": 70, "ad": 60, "bd": 60, "cd": 60}
BRIEF = "kill_home freeze_home cut_home mute_home deaf_home kill_site cut_site old_site term_leader cut_leader kill_keeper".split()


def site_of(name: str) -> str:
    """Sites a, b and c have log nodes and a keeper. Site d has only a keeper."""
    role, number = name.split("-")
    return "abcd"[(int(number) - 1) % (3 if role == "node" else 4)]


def stretched(work: str, port: int, nodes: int = 3, round_trips_ms: dict[str, int] = ROUND_TRIPS_MS) -> Cluster:
    cluster = Cluster(f"{work}/cluster", port, "--nodes", nodes,
                      refound=lambda text: re.sub(r'zone: "(\w+-\d+)"', lambda found: f'zone: "{site_of(found[1])}"', text))
    pairs = {(a, b): "".join(sorted(site_of(a) + site_of(b))) for a in cluster.all for b in cluster.all}
    links.delay(cluster, {pair: round_trips_ms[sites] for pair, sites in pairs.items() if sites in round_trips_ms})
    return cluster


class SitesRun(Run):
    home = "a"

    def targets(self, whom):
        if whom not in ("home", "site"):
            return super().targets(whom)
        site = self.home if whom == "home" else self.rng.choice([s for s in "abcd" if s != self.home])
        return [name for name in self.cluster.all if site_of(name) == site]

    def await_home(self) -> None:
        self.until("leaders at home", lambda: all(
            site_of(group.get("leader") or "keeper-4") == self.home for group in self.api("cluster/status")["groups"]), LIMIT * 2)

    def verified(self, node: int) -> int:
        while (status := self.api("migrate/status", node=node, stream=STREAM)).get("partitions_silent"):
            time.sleep(0.3)
        return status["events_verified"]

    def lose(self, whom: str, length: float, storm: bool) -> None:
        """The site goes silent with no warning, and nobody does anything about it. It returns with its disks, or without."""
        c, rng = self.cluster, self.rng
        names, how = self.targets(whom), rng.choice(["dark", "burnt", "cut"])
        survivor = next(number for number, name in enumerate(c.nodes) if name not in names)
        self.await_home()
        stormed = []
        if storm:
            threading.Thread(target=lambda: (self.storms(), stormed.append(now())), daemon=True).start()
            time.sleep(rng.uniform(0.3, 2.5))
        assert not stormed and not self.finished("backfill"), "the loss comes too late"
        self.say(f"{how}_{whom}", *names, f"{length}s")
        self.record("fault", f"{how}_{whom}", names)
        c.cut(names, [name for name in c.all if name not in names])
        began = now()
        if how != "cut":
            c.hide(*names)
            c.kill(*names)

        def erases():
            self.canary += 1
            return clients.erase(self.api, self.record, [self.canary], node=survivor) in ("key-destroyed", "erased")
        self.until("an erasure without the site", erases)
        self.say(f"    key-destroyed after {now() - began:.1f}s")
        before = self.verified(survivor)
        self.until("the backfill without the site", lambda: self.verified(survivor) > before)
        if storm:
            self.until("the storm without the site", lambda: stormed)
            self.say(f"    the storm ended after {stormed[0] - began:.1f}s")
        while True:  # The other erasers pick any node, and may all spend 30 s dialling a dark one.
            last = now() > began + length
            assert erases(), "a later erasure failed without the site"
            if last:
                break
            time.sleep(2)
        self.record("minority-out", began)
        self.record("site-out", began)
        for name in names if how == "burnt" else ():
            c.replace_folder(name, None)
            self.record("empty", name)
        c.heal()
        c.start(*[name for name in names if name not in c.running])
        self.settle()

    def migrate(self) -> None:
        rng, o = self.rng, self.options
        self.api("cluster/home", zone=self.home)
        self.await_home()
        brief = iter(rng.sample(BRIEF, 4))
        self.step("readers", policy=POLICY)
        self.step("writers", next(brief))
        self.step("backfill", max_rate=o.nodes * 107)  # A range then takes a node about 50 s.
        # One loss is the home's, and one outlasts the 90 s after which replicas are rebuilt.
        for whom, length, storm in zip(rng.sample(["home", rng.choice(["home", "site"])], 2), rng.sample([40, 100], 2), (False, True)):
            self.lose(whom, length, storm)
        self.step("backfill", next(brief), max_rate=0)
        self.until("backfill", lambda: self.finished("backfill"))
        self.scan(*self.cluster.nodes)
        self.step("cutover", None, "cutover-sealed", consumers=list(check.SEALED))
        self.step("cutover", next(brief), all=True)
        self.step("retire", next(brief))
        self.await_home()


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("seed", type=int)
    for flag, default in {"port": 13000, "nodes": 3, "history": 160_000, "work": ""}.items():
        parser.add_argument(f"--{flag}", type=type(default), default=default)
    options = parser.parse_args(namespace=argparse.Namespace(secure=False, faults=[]))
    options.work = os.path.abspath(options.work or f"{tempfile.gettempdir()}/sites-history-{options.seed}")
    os.makedirs(options.work)
    sys.exit(record_and_check(SitesRun(options, stretched(options.work, options.port, options.nodes))))
