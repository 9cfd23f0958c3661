"""drovers-1: an erasure stops a Connect sink whose header converter demands a schema in each header."""
from sinks import CLEAR, JSON, OWNS, main

main({"header": (CLEAR, OWNS, {"header.converter": JSON})})
