"""wickets-3: a `node add` that was cut short can't be repeated if a removed node had the name.

CONTROL=1 gives the new node another name."""
from rig import CONTROL, PORT, run


def case(c):
    def add(name):
        return "node", "add", c.folder, name, "--zone", "e", "--port", PORT + 60, "--memory-mb", 1024

    c.must(*add("log-e"))
    removed = next(node for node in c.api("node/list") if node["name"] == "log-e")
    c.must("node", "remove", "log-e", "--yes")
    name = "log-f" if CONTROL else "log-e"
    c.api("node/add", **{**removed, "id": removed["id"] + 1, "name": name})  # The command's request, after which it is cut short.
    code, text = c.cli(*add(name))
    return code == 0, f"The repeat ended with {code}: {text}"


run(case)
