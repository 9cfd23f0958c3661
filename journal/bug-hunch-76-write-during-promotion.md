# hunch-76: `source-written` can name events that were copied

**Found by** the tester of connectors (a model), from reading. It has not been run.

**Cause.** A write to the source between promotion's last look and the end of the copier is copied, though the alarm then says that it isn't here. Whoever sends it again stores it twice.

**Still open.** Promotion would have to close the stream to loads before its last look. That has not been tried, and no test shows it.
