"""charters-6: on btrfs, a node whose disk fills stops, where it should only refuse appends."""
import json
import os
import signal
import subprocess
import time

from rig import CONTROL, background, run, sh, until


def keep_appending(c):
    producer = c.producer()
    while True:
        for n in range(100 if len(producer) < 20_000 else 0):
            producer.produce("orders", json.dumps({"type": "order", "user": f"b{n}", "name": os.urandom(100).hex()}), partition=n % 6)
        producer.poll(0)
        time.sleep(0.05)


def case(c):
    folder, disk = f"{c.folder}/node-1", f"{c.work}/disk"
    sh(f"truncate -s 900M {disk}; mkfs.{'ext4' if CONTROL else 'btrfs'} -q {disk}")
    c.kill("node-1", how=signal.SIGTERM)
    sh(f"mv {folder} {c.work}/before; mkdir {folder}; mount -o loop {disk} {folder}; cp -a {c.work}/before/. {folder}")
    c.start("node-1")
    c.create("orders", 6)
    background(keep_appending, c)
    for turn in range(1, 9):
        time.sleep(8)
        # Another program takes the rest of the disk.
        subprocess.run(f"fallocate -l $(($(df --output=avail -B1 {folder} | tail -1) - 9000000)) {folder}/other; cat /dev/zero >{folder}/more",
                       shell=True, capture_output=True)
        if stopped := until(c.stopped, 12):
            c.start("node-1")
            return False, f"At filling {turn}: {stopped}. Started again on the full disk, it {'exits' if until(c.died, 30) else 'runs'}."
        sh(f"rm -f {folder}/other {folder}/more; sync -f {folder}")
    return True, "node-1 ran through 8 fillings"


run(case)
