"""lodgers-6: the manual gives write-offs to the `erase` grant, and the cluster demands `admin`."""
import re
from pathlib import Path

from rig import CONTROL, event, need, run

SENTENCES = [("docs/threat-model.md", "holders of the `erase` grant | Erase the right people, and write off"),
             ("docs/access.md", "holds, copies, receipts")]


def case(c):
    token = c.user("dpo", "erase", "export", *["admin"] * CONTROL)
    officer = c.file("dpo.yaml", re.sub(r"(?m)^token:.*", f'token: "{token}"', Path(c.api.profile).read_text()))
    c.create("orders", 1, "plaintext")
    c.api.admit("writer", "orders", "write")
    c.load("orders", [event(0, 17)])
    c.must("backup", "create", f"{c.work}/backups")
    copy = re.search(r"(?m)^backup-\S+", c.must("copy", "list", "--profile", officer))[0]
    code, said = c.cli("copy", "write-off", copy, "--reason", "The tape is destroyed", "--yes", "--profile", officer)
    need(code == 0 or "admin grant" in said, said)
    promising = [page for page, words in SENTENCES if words in Path(page).read_text()]
    return code == 0 or not promising, f"{promising} give her write-offs, and she was told: {said}"


run(case, "--secure")
