"""What `--stores` adds to the main scenario: faults of fronts and stores, and stores that must lead across cutovers and erasures."""
import random
import signal
import threading
import time
from collections.abc import Callable
from multiprocessing.synchronize import Event

import admin
import clients
from cluster import Api
from model import PARTITIONS, STREAM, History, now
from scenario import LIMIT, Run

FAULTS = """kill_store term_store freeze_store cut_store keyless_store empty_store old_store kill_stores freeze_stores cut_stores
    keyless_stores kill_front+store cut_front+store kill_fronts freeze_fronts cut_fronts away_front away_front heir_front stale_front""".split()


def probe_sealed(api: Api, folder: str, stop: Event, length: int) -> None:
    """A `sealed` consumer asks every node for history, whether it leads or not."""
    record = History(folder)

    def ask(node: int) -> None:
        while not stop.wait(0.15):
            began = now()
            if events := clients.fetch(api, node, "archive-replay", random.randrange(PARTITIONS), random.randrange(length)):
                record("read", "archive-replay", f"probe {began}", began, events)
    admin.run_all([lambda node=node: ask(node) for node in range(len(api.admin))])


class StoresRun(Run):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.fronts, self.stores = self.cluster.nodes[:self.options.nodes], self.cluster.nodes[self.options.nodes:]
        self.at_cutovers = self.rng.sample(["stale_front", "heir_front"], 2)

    def groups(self) -> dict[int, dict]:
        return {g["number"]: g for g in self.api("cluster/status")["groups"] if (g["kind"], g.get("stream")) == ("partition", STREAM)}

    def hosts(self) -> tuple[int, str, list[str]]:
        """Any partition, its front and its stores."""
        number, group = self.rng.choice(sorted(self.groups().items()))
        return number, next(n for n in group["replicas"] if n in self.fronts), [n for n in group["replicas"] if n in self.stores]

    def targets(self, whom: str) -> list[str]:
        if whom == "fronts":
            return self.fronts
        if whom not in ("store", "stores", "front+store"):
            return super().targets(whom)
        _, front, stores = self.hosts()
        return {"store": [self.rng.choice(stores)], "stores": stores, "front+store": [front, self.rng.choice(stores)]}[whom]

    def settle(self) -> None:
        super().settle()
        self.until("the fronts to lead", lambda: all(g.get("leader") in self.fronts and not g["leaving"] for g in self.groups().values()))
        self.record("layout", {number: g["replicas"] for number, g in self.groups().items()}, self.stores)

    def heir(self, number: int) -> str:
        leaders = []

        def store_leads() -> bool:
            leaders.append(self.groups()[number].get("leader"))
            return leaders[-1] in self.stores
        self.until("a store to lead", store_leads)
        self.record("store-leads", number, leaders[-1])
        return leaders[-1]

    def fault(self, name: str, during: Callable[[], object] | None = None) -> None:
        """The three faults of a `front` take it away until a store has led its partition."""
        how, whom = ("away", "front") if during == self.storms else name.split("_")
        if whom != "front":
            return super().fault(name, during)
        c, rng, (number, front, stores) = self.cluster, self.rng, self.hosts()
        self.say(f"{how}_front", front, *stores)
        self.record("fault", f"{how}_front", [front, *stores])
        helper, moment = threading.Thread(target=during or (lambda: None), daemon=True), rng.choice([0.005, 0.05, 0.15, 0.4, 0.8])
        if how == "heir":  # The step comes while a store leads, and that store is then cut off from all but the clients.
            c.kill(front)
            heir = self.heir(number)
            time.sleep(3)
            helper.start()
            time.sleep(moment)
            c.cut([heir], c.all)
            time.sleep(rng.uniform(8, 13))
        elif how == "stale":  # The stores hear of neither the step nor an erasure, and are then left to themselves.
            c.cut(stores, [n for n in c.all if n not in stores and n != front])
            if c.leader("controller") == front:
                c.send(signal.SIGSTOP, front)
            helper.start()
            helper.join(15)
            self.erases()
            c.kill(front)
            time.sleep(rng.uniform(3, 8))
        else:
            helper.start()
            time.sleep(moment)
            c.kill(front)
        c.heal()
        self.heir(number)
        self.carries_on("stores stall")
        c.start(front)
        self.settle()
        helper.join(LIMIT)

    def step(self, word: str, fault: str | None = None, label: str | None = None, **body) -> None:
        if word == "readers":
            self.cluster.image(self.stores[0], "ancient")
        super().step(word, self.at_cutovers.pop() if word == "cutover" and fault else fault, label, **body)
        if word == "retire":
            self.fault(f"ancient_{self.stores[0]}")
            self.scan(self.stores[0])

    def begin(self, stop_writing: Event, stop_reading: Event) -> tuple[list, list]:
        writers, readers = super().begin(stop_writing, stop_reading)
        return writers, [*readers, self.spawn(probe_sealed, stop_writing, self.options.history // PARTITIONS // 2)]
