# platters-1: keepers that had gone back to 0.6.0 were taken for old copies at the next upgrade

**Found by** the tester of [anvils-2's fix](anvils-2-replaced-disks-passed-for-current.md) (a model), which had brought it.

**How it showed.** Three keepers were upgraded, and went back on empty folders, as the manual says. After a stopped upgrade all three were called old copies, and the cluster did not become healthy.

**Cause.** Their first disks had taken a generation, which the fourth keeper remembered. Their later disks were made by 0.6.0, and so had none.

**Fix.** No disk takes a generation before the switch, after which no node can go back.

**Test.** `ReplacedDiskTest.noDiskTakesAGenerationWhileItsNodeMayGoBack`.

**Cost.** A disk that is replaced before the switch is found out only as under 0.6.0, until its successor has served after the switch.

**The same tester checked the seeds' allowance** for keys that replaced disks lose, which had been added after three seeds failed. In each, the key was on none of the disks that came back, so the test had been wrong. But the allowance also excused up to 110 people whose keys were there, and it now excuses only those whose key no returned disk has.
