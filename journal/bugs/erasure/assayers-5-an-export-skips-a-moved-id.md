# assayers-5: an export leaves out an old event that has a moved id

**Found by** the tester of the search for moved ids (a model). The fix for notaries-4 brought this event into a kind that exports already left out.

**How it shows.** 0.4.0 took `{"buyer": "bob", "name": "Bob Smith", "courier": null, "courier_id": "ada"}`. After the switch, bob's export lacks it, and says that the policy can't say whose one event is.

**Cause.** `PartitionSearch` judges stored events by the present rules, and leaves out the whole of one that is a finding.

**Why it is open.** No fix was tried. The mask has no owner for the doubtful field, so exporting the event as it stands could give bob another person's values. It needs a mask that withholds such fields.
The fix for notaries-4 stays, since without it that id outlives its erasure unnoticed.

**Test.** `testing/bugs/erasure/assayers-5.py`, which is expected to fail.
