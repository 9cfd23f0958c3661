# charters-1: two HSM wrappers were silently one

**Found by** a tester (a model) who read the code against the outside programs that it runs.

**How it showed.** With the tokens `keepers` and `keepers-spare`, both wrappers used the spare. Once that was lost, no keeper started, and nobody could be read.

**Cause.** OpenSC's `--token-label` compares only as many characters as it is given, and takes the first slot that fits.

**Fix.** `wrap-pkcs11` lists the tokens, demands exactly one with the whole label, and names its slot. What it wraps so begins with a mark. Bytes with no mark are 0.6.0's, and are unwrapped as 0.6.0 did, so a wrongly wrapped file opens, and is wrapped rightly at the keeper's start. A keeper goes back to an earlier release only on an empty folder, so the mark waits for no switch.

Two other ways to a wrong key or PIN are closed: two keys with one id are refused, and a PIN file's byte order mark and carriage return are dropped.

**Rejected.** Trying the exact token and then the others would send a PIN to tokens that it can lock. Refusing two wrappers that give the same bytes would refuse one key that is kept in two HSMs, which do fail apart.

**Test.** The first three of `WrapScriptsTest`.

**Cost.** A wrapping runs `pkcs11-tool` three times, and an unwrapping twice.
