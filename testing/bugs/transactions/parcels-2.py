"""parcels-2: a transactional Sarama producer hangs for good in the first transactions after an abort, with no fault."""
import os
import subprocess
import time
from pathlib import Path

from rig import CONTROL, run, spawn, until

CURRENT = os.path.abspath("testing/acceptance/.current-clients")
PATIENCE = 90  # Past the transaction's own timeout.


def case(c):
    subprocess.run([f"{CURRENT}/conda/bin/go", "build", "-o", f"{c.work}/program", Path(__file__).with_name("sarama_aborts.go")], check=True,
                   env={**os.environ, "GO111MODULE": "off", "CGO_ENABLED": "0", "GOPATH": f"{CURRENT}/debian/usr/share/gocode"})
    c.create("orders", 3, "no-personal-data")
    time.sleep(5)
    with open(f"{c.work}/out", "w") as out:
        program = spawn(f"{c.work}/program", c.api.bootstrap, "commit" if CONTROL else "abort", stdout=out)
    until(lambda: program.poll() is not None, PATIENCE)
    done = open(f"{c.work}/out").read().splitlines()
    assert program.poll() in (None, 0), "the program failed"
    return program.poll() == 0, (f"expected 30 transactions; {len(done)} ended, the last being {done[-1:]}"
                                 + (f", and the next has hung for {PATIENCE} s with no error" if program.poll() is None else ""))


run(case)
