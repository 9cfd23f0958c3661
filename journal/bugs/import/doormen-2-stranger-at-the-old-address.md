# doormen-2: a source's new address was refused if another Kafka answered at the old one

**Found by** the tester of the fixes to logins and imports (a model).

**How it showed.** The import "began as a copy of another topic". 0.4.0 went on.

**Cause.** crossings-5's fix took any cluster that differed for a clone.

**Fix.** A clone has the same cluster id.

**Test.** `SeveralSourcesTest.aStrangerAtTheOldAddressIsNoClone`.

**Cost.** None.
