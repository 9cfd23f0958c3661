"""twins-3: the signed receipt of a repeat for one returned customer says that it is for several people: one for each life."""
from rig import CONTROL, event, run, say


def case(c):
    c.create("orders", 1)
    c.load("orders", [event(1, "17")])
    c.api("erase", timeout=30, ids=["17"], ref="R-0", until="erased")
    for life in () if CONTROL else (1, 2):
        c.api("person/readmit", timeout=30, ids=["17"], ref="BACK")
        c.api("erase", timeout=30, ids=["17"], ref=f"R-{life}", until="erased")
    c.api("erase", timeout=30, ids=["17"], ref="AGAIN", until="erased")
    statements = [receipt["statement"] for receipt in c.api("erasure/receipts", ref="AGAIN")["receipts"]]
    say(statements)
    people = [statement["people"] for statement in statements]
    return people == [1], f"the receipts of a request for one id count {people} people"


run(case)
