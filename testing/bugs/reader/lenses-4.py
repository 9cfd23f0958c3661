#!/usr/bin/python3
"""lenses-4: a consumer with OpeningDeserializer gets a tombstone's partly sealed key with its null, and no error.
CONTROL=1 gives the record a value."""
from rig import *

POLICY = """entities:
  cart: {clear: ["key:$.shop"], people: [{id: "key:$.user", owns: [$.name]}]}
  no_value: {clear: ["key:$.shop"], people: [{id: "key:$.user"}]}
"""


def case(d):
    d.sealed("carts", POLICY, "--compact")
    d.run("consumer", "set", "job", "--stream", "carts", "--reads", "sealed")
    d.append("carts", ('{"shop":"uk","user":"ada"}', {"name": "Ada"} if CONTROL else None))
    java = f"{os.environ['JAVA_HOME']}/bin/java" if "JAVA_HOME" in os.environ else "java"
    done = subprocess.run([java, "-cp", "apps/distribution/target/shredlog/lib/*", "testing/bugs/reader/Keys.java",
                           d.api.bootstrap, d.api.profile], capture_output=True, text=True, timeout=90)
    need(done.returncode == 0 or "ReaderException" in done.stderr, done.stderr)
    return '"user":null' in done.stdout and f"it deletes the row {done.stdout.strip()}"


main(28900, case)
