"""latches-2: `person export` of one id with a long run of spaces in it stops every erasure."""
from pressure import append
from rig import CONTROL, event, need, run, say


def case(c):
    c.create("orders", 1)
    token = c.user("desk", "export")
    c.api("erase", ids=["16"], timeout=70)
    c.user("shop", "write", stream="orders")
    writer, large = c.producer("shop"), event(0, "ada", 200_000)
    need(append(writer, "orders", large)[0] is None, "no append")
    for _ in range(2):  # The second is the caller's retry. A node has a live thread for each core.
        say("the export got", c.api.once("person/export", token=token, timeout=4, id="17" + ("-" if CONTROL else " ") * 200_000 + "18")[0])
    erasure, appended = c.api.once("erase", ids=["19"], timeout=15)[0], append(writer, "orders", large, 10)
    return erasure == 200 and appended[0] is None, f"with the exporter gone, an erasure got {erasure} (0 is no answer); an append of 200 KB: {appended}. Alarms: {c.alarms()}"


run(case, "--secure", "--nodes", 1)
