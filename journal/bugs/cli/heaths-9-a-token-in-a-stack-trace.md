# heaths-9: a token that ended in a line break was printed in a stack trace

**Found by** a tester (a model) who tried files as people save them.

**How it showed.** With `token: |` in the profile, every command failed with the whole token in its message.

**Cause and fix.** The text went unchecked to the HTTP client. The command and the reader library now strip it, and refuse any other character that no token has, without showing it.

**Test.** `aTokenLosesItsLineBreakAndABrokenOneIsNotShown`, in `ProfileTest` and `HttpLenderTest`.

**Cost.** None.
