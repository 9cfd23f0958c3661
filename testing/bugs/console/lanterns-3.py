"""lanterns-3: the plaintext that a second migration is to seal counts as 0 bytes."""
from rig import POLICY, event, need, run


def case(c):
    c.create("orders", 1, policy=POLICY.replace("$.user]", "$.user, $.name]").replace("owns: [$.name]", "owns: [$.email]"))
    c.load("orders", [event(n, n % 500) for n in range(50_000)])
    c.step("orders", "readers", policy=POLICY.replace("owns: [$.name]", "owns: [$.name, $.email]"))
    row = c.api("migrate/estate", timeout=30)["streams"][0]
    need(row["holds"] == "plaintext", row)
    return row.get("bytes") != 0, f"with 50,000 names in the clear, the console is told: {row}"


run(case)
