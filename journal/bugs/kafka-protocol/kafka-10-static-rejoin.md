# kafka-10: a static member was refused in favour of itself

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** A join was answered as failed and committed later. The retry got `UNRELEASED_INSTANCE_ID`.

**Cause.** Kafka's coordinator refuses a join for an active instance, even from its own member.

**Fix.** On that error we make the sender leave and join again. The coordinator lets only the instance's own member leave, so another is still refused.

**Test.** `ListenerEdgesTest.aStaticMemberMayRepeatItsJoinButNobodyElseMayTakeItsPlace`.

**Cost.** Nothing that was measured.
