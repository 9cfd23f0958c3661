# final-7: a producer under a quota stored events twice (open)

**Found by** the last reviewer (a model), with kcat on a secure cluster at f7032a39.

**How it showed.** 40,000 lines became 52,870 events. `quota set` also accepted an unknown user.

**Likely cause,** unconfirmed: the generated `librdkafka.properties` has `socket.timeout.ms=3000` and no idempotence, so a delayed request is sent again.
