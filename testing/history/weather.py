"""The main scenario's faults, for a scripted case that brings its own cluster and load."""
import argparse
import os
import random

from cluster import Cluster
from model import PARTITIONS, STREAM
from scenario import FAULTS, Run

DESTROYED = ("key-destroyed", "erased-in-part", "erased")
EACH_KIND = ["kill_leader", "freeze_leader", "cut_leader", "term_leader", "kill_all"]


class Weather(Run):
    scans = False

    def __init__(self, cluster: Cluster, work: str, stream: str = STREAM, partitions: int = PARTITIONS) -> None:
        super().__init__(argparse.Namespace(seed=int(os.environ.get("SEED", random.randrange(10**6))), work=work), cluster)
        self.stream, self.partitions = stream, partitions
        self.say("SEED", self.options.seed)

    def destroys(self, person: int) -> bool:
        return self.api.once("erase", ids=[str(person)], until="key-destroyed")[1].get("state") in DESTROYED

    def spell(self, extra: int = 2) -> None:
        """A kill, a pause, a cut and two kinds of restart, with some other faults, in any order."""
        faults = EACH_KIND + self.rng.sample(FAULTS, extra)
        for fault in self.rng.sample(faults, len(faults)):
            self.fault(fault)

    def migrate(self, *words: str, policy: str = "") -> None:
        """Those steps, each with a fault."""
        for word in words:
            self.step(word, self.rng.choice(FAULTS), **{"readers": {"policy": policy}, "cutover": {"all": True}}.get(word, {}))
            self.until(word, lambda: self.finished(word))
