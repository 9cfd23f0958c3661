# hunch-60: an image of a disk with no byte free passed for the disk

**Found by** the tester of disks (a model), from reading.

**How it showed.** In the simulator, a node whose disk had no byte free was imaged, ran on for 20 s, and was put back on the image. Nothing found the disk old, though the manual allows that only for the last 2 s. Such a node still acknowledges small entries, into room that it had set aside.

**Cause.** Its count was saved by replacing a file, which takes room, so it stopped counting.

**Fix.** It then overwrites two spare files in turn, and a start takes the highest count (`CountFiles`).
Overwriting the one file was rejected, since a power cut on several full disks would make them all look old. So was reporting a count that was not saved, for the same reason.

**Tests.** `WitnessTest.imageOfADiskWithNoByteFreeIsFoundOld`, and `diskThatStoppedWithNoByteFreeIsNotTakenForAnImage`.

**Cost.** Two files of 4 KiB. A file system that copies on write, such as ZFS, may refuse the overwrite too.
