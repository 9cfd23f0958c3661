# estate-7, estate-8, estate-9: three messages of an import misled

**Found by** a tester who moved a Kafka estate as a new user would (a model).

| id | how it showed | cause | now |
|---|---|---|---|
| estate-7 | Importing again, after the source got more partitions, answered "Import it again." | That stop's text, unlike the others, didn't say where to. | It says to use a new stream, and how to free the name. |
| estate-8 | `--topic 'orders,payments'` advised checking that the broker is up. | The client's `InvalidTopicException` fell to the default advice. | It says to import one topic at a time. |
| estate-9 | "Shredlog has no such setting" was said of `segment.ms`, which it accepts. | Only the settings that the stream has were looked up. | It says that the setting would have no effect. |

**Test.** `GroupsAtTheSourceTest.whatAnImportCannotDoIsExplainedWithAdviceThatWorks`. The fixes cost nothing.
