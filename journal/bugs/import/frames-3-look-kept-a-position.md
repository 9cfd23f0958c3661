# frames-3: one look by a tool kept a position that the source had deleted

**Found by** the tester of the fixes to groups and imports (a model).

**How it showed.** A lag monitor and an unrelated consumer both had librdkafka's default client id. The monitor asked for a group's position, the group was deleted at the source for a replay, and here it skipped 15 events.

**Cause.** A fix of [pipes-4](pipes-4-joined-by-a-pattern.md) counted a group as reading if any asker's name was a consumer of the stream.

**Fix.** Only a name that is the group's own counts, or the id that Java makes from it. For other names that fix is undone.

**Not taken.** Requiring a fetch at the position that was given. On a quiet stream every reader fetches there.

**Cost.** pipes-4 was open again in part, until 0.4.0 stopped guessing. Its page names the tests of both.
