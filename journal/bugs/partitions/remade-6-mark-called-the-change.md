# remade-6: `stream delete` said that the change was made, and the stream was still there

**Found by** the tester of the fixes to disks and clients (a model).

**How it showed.** A log node and the keepers were down.

**Cause.** Since the fix of [kafka-3](kafka-3-remade-stream.md), every deletion first stops appends. The failure to confirm that was passed on as if it were about the deletion. The tester of the core had suspected it by reading.

**Fix.** It says that the stream is not deleted.

**Test.** `ErrandsTest.aDeletionThatCannotStopEveryNodesAppendsSaysThatNothingWasDeleted`. The finder's script gives no verdict now, since it counts a refusal as a failed set-up.

**Cost.** With a log node and the keepers out of reach, no stream can be deleted.
