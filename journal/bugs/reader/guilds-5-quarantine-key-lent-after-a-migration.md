# guilds-5: after a second migration, the library opened an erased person in an archive

**Found by** the tester of clients and the reader library (a model), on real processes.

**How it showed.** A migration gave two quarantined events to Ada and Ben. The library still opened Ada's kept record after her erasure, and called Ben's erased after `quarantine destroy`.

**Cause.** Only an assignment stopped the lending of the quarantine key.

**Fix.** So do a further migration, and an amendment that may attribute more. At the switch to 0.5.0, the listed keys of streams that have had either are withheld too.

**Test.** `AmendmentTest.theLibraryIsLentThatQuarantineKeyNoMore`.

**Cost.** From then on the library opens none of that key's records, attributed or not.
