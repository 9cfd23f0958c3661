# buckets-12: after a takeover, an emptied keeper never rejoined

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** Before `keeper adopt`, a keeper on an empty folder was still joining after 33 s, and the cluster was `healthy`.

**Cause.** It waited for the dead controller to enrol its disk.

**Fix.** A keeper goes on after 5 s with the image that its peers give it. It holds no stream, and the ledger keeps track of keepers' disks itself. It still enrols when a controller answers. For `healthy`, see [buckets-6](buckets-6-unreachable-keeper-kept-the-lead.md).

**Test.** `TakenOverKeepersTest.oneRejoinsOnAnEmptyFolderAndItsDiskIsThenTrusted`.

**Cost.** None.
