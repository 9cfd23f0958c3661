# tools-7: the cluster switched releases while a node ran 0.1.0

**Found by** the tester of the operator's tools (a model).

**How it showed.** A node was upgraded, and then put back to 0.1.0 on a copy of its folder. It was listed as upgraded. Once the others were, the cluster switched and shut it out.

**Cause.** The switch trusted the row that a node writes when it starts. A copy of the folder has the same disk id, and 0.1.0 doesn't remove the row.

**Fix.** Health reports name the node's release. `ReleaseSwitch` needs the row, and a report from the last 2 s, of every node that has ever started. `cluster status` prefers the report.
Deleting the row on an older report was rejected: a late report could delete the row of the next start, and the switch would never come.

**Test.** `ReleasesTest.theSwitchWaitsForANodeThatRecordedTheReleaseButNoLongerSaysSo`.

**Cost.** One optional field in reports. A node that was upgraded and is now down holds the switch up. While an older release leads the controller, the status still goes by the row.
