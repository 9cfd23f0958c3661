# annals-3: the manual didn't say that any second migration outdates backups

**Found by** the tester of recorded histories (a model).

**How it showed.** After `migrate run --again` with the same policy, a sealed backup held every erasure up. The manual said that only a stricter policy does that.

**Cause.** Backups are judged by generation, not by policy.

**Fix.** The manual says so, and that `--again` needs `--policy`. Comparing policies would be unsafe: a migration with the same text is what moves misplaced values.

**Test.** None: only the manual changed.

**Cost.** None.
