"""lodgers-5: `policy check --strict` still fails on an e-mail address as a second id after the policy has linked it."""
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import SHREDLOG
from rig import CONTROL

POLICY = """
type: $.type
entities:
  signup:
    clear: [$.type, $.user_id]
    people:
      - {id: $.user_id, owns: [$.name, $.email], also_known_as: [{id: $.email}]}
  guest_order:
    clear: [$.type, $.total]
    people: [{id: $.email, owns: [$.address]}]
"""

events = []
for n in range(1001, 1301):
    events += [{"type": "guest_order", "email": f"ada.{n}@example.org", "address": f"{n} Quay Street", "total": n % 7}] * 2
    events.append({"type": "signup", "user_id": n, "name": f"Ada N{n}", "email": f"ada.{n}@example.org"})
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "policy.yaml").write_text(POLICY)
    Path(folder, "sample.jsonl").write_text("".join(json.dumps(one) + "\n" for one in events))
    check = subprocess.run([SHREDLOG, "policy", "check", "--sample", "sample.jsonl", "--policy", "policy.yaml", "--strict", *["--accept", "two-ids:$.user_id"] * CONTROL],
                           cwd=folder, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
print(check.stdout)
sys.exit(0 if check.returncode == 0 else 1 if "second id" in check.stdout else 2)
