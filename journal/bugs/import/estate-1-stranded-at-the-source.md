# estate-1, estate-5: the groups that stayed at an import's source were unknown here

**Found by** a tester who moved a Kafka estate as a new user would (a model).

**How it showed.** `promote` succeeded with a group still reading at the source. A minute and 500 missed events later there was no alarm (estate-1). A group that had read a person at the source was missing from her receipt (estate-5).

**Cause.** Alarms, lag and receipts all start from a consumer's row, which only a fetch or a commit here makes.

**Options.**

- Refuse the promotion. Producers are stopped by then, so a refusal lengthens their outage, and a group that moves afterwards loses nothing.
- Give each group a consumer's row. A row is named by client id or user, and an undeclared one holds up a migration.
- Alarm only for groups with members at the source. A nightly job has none, nor has a consumer that assigns itself partitions.

**Fix.** `import-status` and `promote` name the groups that are still there. `consumer-stranded` has two sources: members on the topic at the source (`SourceMembersWatch`), and copied positions with no commit or member here on a stream that has grown (`StrandedGroups`).
The second reads only the groups' shards, so it outlives the import. Every group that is seen on the topic is a recipient for as long as the stream may hold personal data, or until `consumer purged`.

**Test.** `GroupsAtTheSourceTest.thoseThatHaveNotMovedAreNamedAtPromotionAlarmedAboutAndListedInReceipts`.

**Cost.** A cluster with a promoted stream decodes its groups' rows every 5 s. A dead group raises the alarm until it is deleted. `import-status` asks the source after promotion too, so it takes 8 s while that is down.

**Limits.** A consumer that neither joins nor commits leaves no trace at the source. Receipts lack the groups of an import that had ended before 0.4.0.

**Still open:** a declared consumer that has never read here raises no alarm either, since `Standings` skips it. Proposed: raise `consumer-stranded` for it once a promoted stream has grown. `testing/bugs/import/estate-1.py` is expected to fail.
