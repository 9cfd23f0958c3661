# hunch-193: a controller of 0.2.0 never lifted an abandoned mark

**Found by** a tester (a model), by reading. Real nodes then showed it.

**How it showed.** One of five nodes was upgraded, and was killed while it promoted an import. Once it was back, the partition that it led copied nothing for the 80 s that it was watched, and raised `import-stalled`. By reading, a deletion's mark would have refused appends in the same way.

**Cause.** Only the controller lifted old `Closing` marks, and 0.2.0 has none.

**Fix.** Until the switch, every upgraded node lifts them.

**Test.** `ReleasesTest.anAbandonedMarkIsLiftedWithoutTheControllersHelpBeforeTheSwitch`. A simulation has no old release, so its controller changes too often to lift the mark.

**Cost.** Until the switch, a promotion or deletion that holds its mark for 20 to 40 s is more likely to be told to try again.
