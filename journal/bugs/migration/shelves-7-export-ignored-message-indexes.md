# shelves-7: `person export` didn't decode a message that `message_indexes` names

**Found by** the tester of the late fixes to backups and sealing (a model).

**How it showed.** A `.proto` text had a map before two nested messages, and the policy said `message_indexes: count-maps`. The export had the event's raw bytes, and no `value_schema`.

**Cause.** `EventText` got the held schemas without the policy's way of counting, so the index stayed ambiguous.

**Fix.** It takes the stream's rules too, for exports and for `quarantine show`. The other users of `FramedJson` already had them.

**Test.** `UnknownSchemaTest.anExportCountsNestedMessagesAsThePolicySays`.

**Cost.** None.
