# heaths-6: a byte-order mark becomes part of a password, and makes a sound receipt "altered"

**Found by** the tester of files as people save them (a model).

**How it shows.** `user add --password-stdin` succeeds, and the application can't log in. `erasure verify --public-key` says that the receipt was altered.

**Cause.** `AccessCommands` and `ReceiptCommands` don't read them as `Documents.text` does.

**The bug is still open.** Proposed: drop the mark in both, and refuse a key that can't be parsed before any receipt is judged.

**Test.** `testing/bugs/cli/heaths-6.py` is expected to fail.
