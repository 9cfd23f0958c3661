# porters-4: `--acls` declared a consumer again that was removed under 0.4.0

**Found by** the tester of the fixes to imports and logins (a model).

**How it showed.** After `consumer remove`, an upgrade and the same import, the consumer read personal values again.

**Cause.** 0.4.0 recorded no removal. It left a grant with no declaration, and so did an interrupted `--acls`, which the next run had to finish.

**Fix.** The command declares a reader before it grants it anything on that stream. So it lists a grant with no declaration, and leaves it alone.

**Test.** `ImportAcrossReleasesTest`. It also shows that 0.3.0 and 0.4.0 bear what this build writes before the switch, `import-sightings` and the new members of jobs and revocations, and that going back and up again undoes no removal.

**Cost.** A reader's grants wait for its stream. One that you granted by hand, or that an interrupted run of 0.4.0 did, needs `consumer set`.
