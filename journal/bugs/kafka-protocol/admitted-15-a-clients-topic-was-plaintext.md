# admitted-15: a topic that a job made was plaintext by default

**Found by** the reviewer of open bugs (a model), in the manual.

**How it showed.** A Streams job that read a sealed stream opened made its changelog through Kafka's API. On an open cluster, or as an administrator, it got a plaintext stream with every customer's values, which then held up every erasure.

**Cause.** `TopicAdminApi` made an exception for administrators, and on an open cluster everyone is one.

**Fix.** The exception ends once any stream has a policy. The refusal names `stream rule add`. A topic that exists still gets `TOPIC_ALREADY_EXISTS`, which Streams and Connect expect at each start.

**Test.** `ClientsTopicsTest.besideASealedStreamNotEvenAnAdministratorMakesATopicThatNoRuleCovers`.

**Cost.** A new job needs a rule first.
