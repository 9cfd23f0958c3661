# defaults-4: `POST /v1/erase` skipped the search for other forms

**Found by** a reviewer of the design (a model), in the manual.

**How it showed.** With `ada` known, the command stopped on `Ada`. The API answered `erased`.

**Cause.** The server searched only in a dry run, and only the command asked for one.

**Fix.** `erase` runs the dry run's search (`FormChoice`), and refuses unless `include_other_forms` or `skip_other_forms` is set. The refusal gives the id's number, since refusals are logged.
The command has shown the same search's result before it asks to go on, so it skips a second one.

**Options.** Refusing while a key shard is stopped would be simplest, but an erasure must be accepted then. So it is accepted with `keys_unknown`. If the same request sees the keys destroyed, it searches again.

**Tests.** `ErasureTest.aRequestStopsAtAnotherFormUnlessItSaysWhatToDo`.

**Cost.** One more round to the key shards before an erasure is accepted, and up to 5 s while a shard is out of reach. `skip_other_forms` avoids both.
