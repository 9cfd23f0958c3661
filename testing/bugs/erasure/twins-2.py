"""twins-2: a held person's new events are destroyed, once another spelling is readmitted and erased again."""
import time

from rig import CONTROL, POLICY, event, need, run, say


def case(c):
    c.create("logins", 1, policy="ids: ignore-case\n" + POLICY)
    c.create("orders", 1)
    c.api("consumer/set", name="reader", stream="logins", reads="open")
    c.load("orders", [event(1, "ada")])
    c.load("logins", [event(2, "Ada")])
    c.api("erase", timeout=30, ids=["Ada"], ref="R-1", until="erased", skip_other_forms=True)
    if not CONTROL:
        say("hold:", c.api("hold/add", timeout=30, ids=["ada"], ref="CASE"))
    status, reply = c.api.once("person/readmit", ids=["Ada"], ref="BACK")
    if status == 409:
        return True, f"the readmission is refused: {reply}"
    need(status == 200, reply)
    if CONTROL:
        say("hold:", c.api("hold/add", timeout=30, ids=["ada"], ref="CASE"))
    time.sleep(1)
    c.load("logins", [hers := event(3, "ada")])
    need(hers in c.read("logins"), "her new event is not readable")
    say("show:", shown := c.api("erasure/show", ids=["ada"])["people"][0])
    need(shown["held"], "she is not held")
    say("erase:", reply := c.api("erase", timeout=30, ids=["Ada"], ref="R-2", until="erased", skip_other_forms=True))
    return hers in (now := c.read("logins")), f"erasing Ada is {reply['state']}, and the held ada's event is {now[-1]}"


run(case)
