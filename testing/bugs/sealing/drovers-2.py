"""drovers-2: an erasure stops a Connect sink if the policy doesn't leave each record's schema clear."""
from sinks import CLEAR, OWNS, main

main({"whole": ('"header:*"', "$", {}),
      "schema-undeclared": ('$.payload.customer_id, "header:*"', OWNS, {}),
      "map-entries": (CLEAR, '$.payload.email, "$.payload.phones[*]"', {})})
