"""latches-4: two requests within the 32 MiB, with far too many short ids, stop a node of the default size."""
import time
from concurrent.futures import ThreadPoolExecutor

import requests

from rig import CONTROL, run


def case(c):
    token, item = c.user("desk", "export"), b"1" * 63 + b"," if CONTROL else b"1,"
    body = b'{"ids":[' + item * (32_000_000 // len(item)) + b"1]}"

    def export(_):
        try:
            return requests.post(f"https://{c.api.admin[0]}/v1/person/export", body, headers={"Authorization": f"Bearer {token}"}, verify=c.api.authority, timeout=70).status_code
        except OSError:
            return "no answer"
    answers = list(ThreadPoolExecutor(2).map(export, range(2)))
    time.sleep(2)
    stopped = c.stopped()
    return not stopped, f"the answers: {answers}. Stopped: {stopped}"


run(case, "--secure", "--nodes", 1)
