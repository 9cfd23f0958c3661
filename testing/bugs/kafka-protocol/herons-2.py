"""herons-2: with acks=0, good events that share a batch with a bad one are stored behind later ones. CONTROL=1 sends no bad event."""
import json
import time

from rig import CONTROL, event, need, run


def case(c):
    c.create("orders", 1)
    c.load("orders", [event(-1, "ada")])
    shop = c.producer("shop", acks=0, enable_idempotence=False)
    shop.list_topics("orders", 10)
    time.sleep(1)
    for n in range(3000):
        shop.produce("orders", b'{"type":' if n % 20 == 19 and not CONTROL else event(n, f"u{n // 3}"), partition=0)
        time.sleep(0.001)
    shop.flush(30)
    time.sleep(8)
    numbers = need([json.loads(value)["n"] for value in c.read("orders")][1:], "nothing was stored")
    back = [(a, b) for a, b in zip(numbers, numbers[1:]) if a > b]
    return not back, f"{len(numbers)} events of one connection were stored, and the order goes back {len(back)} times: {back[:5]}"


run(case)
