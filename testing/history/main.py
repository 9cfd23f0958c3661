"""The main scenario's options."""
import argparse
import os
import sys
import tempfile

import secure
import stores
from scenario import FAULTS, Run, record_and_check

if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("seed", type=int)
    for flag, default in {"port": 13000, "nodes": 3, "stores": 0, "keepers": 4, "history": 160_000, "rounds": 4, "work": ""}.items():
        parser.add_argument(f"--{flag}", type=type(default), default=default)
    parser.add_argument("--faults", type=lambda text: text.split(","))
    parser.add_argument("--secure", action="store_true")
    parser.add_argument("--snapshots", action="store_true", help="make every fourth fault `behind_node`")
    parser.add_argument("--upgrade", action="store_true", help="start on $SHREDLOG_OLD, and upgrade during the backfill")
    options = parser.parse_args()
    if options.stores and (options.upgrade or options.stores < 2 * options.nodes):
        parser.error("--stores must be twice --nodes or more, and can't go with --upgrade")
    options.faults = options.faults or FAULTS + stores.FAULTS * bool(options.stores)
    options.faults += ["behind_node"] * (options.snapshots * max(1, len(options.faults) // 3))
    options.work = os.path.abspath(options.work or f"{tempfile.gettempdir()}/history-{options.seed}")
    os.makedirs(options.work)
    kinds = [secure.SecureRun] * (options.secure and not options.upgrade) + [stores.StoresRun] * bool(options.stores)
    sys.exit(record_and_check(type("MainRun", (*kinds, Run), {})(options)))
