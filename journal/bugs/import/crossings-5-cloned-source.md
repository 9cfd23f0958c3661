# crossings-5: a clone of a source passed for its new address

**Found by** the fixer of imports and logins (a model), from a lead.

**How it showed.** Importing another topic from a Kafka that was started from the source's disk moved the source's imports to it. Promotion and `import-finish` would then have asked the clone.

**Cause.** Sources were told apart by the ids of cluster and topics, which a clone has too.

**Fix.** `Clones` asks the old address, then the new, then the old again. In one cluster the brokers' listeners agree, and the controllers' epoch and log and the partitions' ends never go back. Comparing brokers' addresses wouldn't do, since each listener gives others. A deleted stream's source is no longer cleared by a topic id alone.

**Test.** `SeveralSourcesTest.aCloneOfItsDisksIsNotANewAddressWhileTheSourceRuns`.

**Cost.** A change of address waits 4 s for an old one that is silent.

**Limit.** Then a clone can't be told from a source that has moved, and is taken for it. The import still stops if it lacks an event that was compared.
