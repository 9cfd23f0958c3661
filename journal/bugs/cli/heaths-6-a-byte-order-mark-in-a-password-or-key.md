# heaths-6: a byte-order mark becomes part of a password, and makes a sound receipt "altered"

**Found by** the tester of files as people save them (a model).

**How it shows.** `user add --password-stdin` succeeds, and the application can't log in. `erasure verify --public-key` says that the receipt was altered.

**Cause.** `AccessCommands` and `ReceiptCommands` don't read them as `Documents.text` does.

**Fix.** Both drop the mark. A key that is not 64 hexadecimal digits is refused before any receipt is judged. A password that was stored with a mark needs `user reset`.

**Test.** `PrivacyOfficerTest` and `PasswordLoginTest`.

**Cost.** None.
