# stress-10: idle connections used up a node's files

**Found by** the reviewer of limits (a model).

**How it showed.** Under a limit of 4,096 files a node took 3,879 connections, and stopped when it next opened a file.

**Cause.** The limit on connections took no account of files.

**Fix.** A connection is refused, with the alarm `open-files-low`, unless it leaves room for the node's own files and its partitions.

**Test.** `KafkaServerTest.connectionsLeaveTheNodeItsFiles`.

**Cost.** Nothing that was measured.

**Limit.** A log's growing number of files is not counted, and connections that are already open are not shed when partitions are added.
