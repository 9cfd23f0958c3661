"""beadles-4: after a recovery of key shards that a node on 0.4.0 serves, an import's lost values are promoted. CONTROL=1 asks an upgraded node."""
import os
import shutil
import time
from contextlib import closing
from pathlib import Path

import yaml
from cluster import SHREDLOG, Cluster
from source import CONTROL, follow, main, until

OLD = os.path.abspath("testing/acceptance/.releases/0.4.0/bin/shredlog")


def follow_to_the_end(api, topic, people):
    follow(api, topic, 1, people, "Ada")
    until(lambda: api("stream/import-status", name=topic).get("offsets_behind") == 0)
    time.sleep(5)


def recover_at(api, node):
    path = Path(api.profile)
    profile = yaml.safe_load(before := path.read_text())
    path.write_text(yaml.safe_dump({**profile, "admin": [profile["admin"][node]]}))
    until(lambda: "none needs" in api.cli("key-shard", "recover", "--yes")[1])
    path.write_text(before)


def case(work, stack):
    cluster = stack.enter_context(closing(Cluster(f"{work}/cluster", 31400, launcher=OLD)))
    api = cluster.api
    follow_to_the_end(api, "early", range(50))
    cluster.kill(*cluster.all)
    shards = {shard: Path(work, f"shard-{n}") for n, shard in enumerate(Path(cluster.folder).glob("node-*/groups/keys-*"))}
    for shard, copy in shards.items():
        shutil.copytree(shard, copy)
    cluster.launchers.update({name: SHREDLOG for name in cluster.all if name != "node-3"})
    api.launcher = SHREDLOG
    cluster.start(*cluster.all)
    follow_to_the_end(api, "lost", range(100, 150))
    cluster.kill(*cluster.nodes)
    for shard, copy in shards.items():
        shutil.rmtree(shard)
        shutil.copytree(copy, shard)
    cluster.start(*cluster.nodes)
    until(lambda: "keys-lost" in str(api("alarms")))
    time.sleep(5)
    recover_at(api, 0 if CONTROL else 2)
    time.sleep(8)
    print(promotion := api.cli("stream", "promote", "lost", "--yes", timeout=100))
    return promotion[0] == 0


main(case)
