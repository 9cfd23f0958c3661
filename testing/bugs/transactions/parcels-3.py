"""parcels-3: librdkafka's abort blocks for the whole transaction timeout if an earlier transaction was aborted too, and readers wait with it."""
import random
import time

from rig import CONTROL, background, run

ABORTS = 40 if CONTROL else 300


def case(c):
    c.create("orders", 3, "no-personal-data")
    time.sleep(5)
    producer = c.producer(transactional_id="billing")
    producer.init_transactions(60)
    producer.list_topics("orders", 10)
    for n in range(1, ABORTS + 1):
        producer.begin_transaction()
        producer.produce("orders", b"doomed", partition=0)
        producer.flush()
        for i in range(random.randint(1, 6)):
            producer.produce("orders", b"doomed", partition=1 + i % 2)
            time.sleep(0.002)
        if CONTROL:
            producer.flush()
        began, abort = time.time(), background(producer.abort_transaction)
        abort.join(10)
        if abort.is_alive():
            c.load("orders", [b"another producer's"] * 3, range(3))
            seen = len(c.read("orders", range(3), 5))
            abort.join(120)
            return False, (f"expected each abort to end at once; abort {n} took {time.time() - began:.0f} s, "
                           f"and meanwhile a reader got {seen} of the 3 events that another producer had stored")
    return True, f"{ABORTS} aborts ended at once"


run(case)
