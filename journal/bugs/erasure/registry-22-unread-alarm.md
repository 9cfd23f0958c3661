# registry-22: `erasures-unread` ended with a change of leader

**Found by** the reviewer of the key registry (a model).

**How it showed.** An id expired unconfirmed, the topic's leader restarted, and the alarm was gone.

**Cause.** The new leader took runs whose notices had been dropped for the cluster's own.

**Fix.** It tells the cluster's own by their references.

**Test.** `ErasureTopicTest.theWarningAboutIdsThatExpiredUnreadOutlivesTheTopicsLeader`.

**Cost.** None.
