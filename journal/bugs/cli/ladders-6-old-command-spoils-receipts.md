# ladders-6: 0.3.0's command wrote receipts that don't verify

**Found by** the tester of upgrades (a model).

**How it showed.** `erasure receipts --out` succeeded, and `erasure verify` called the file altered.

**Cause.** The old command drops the statement's members that it doesn't know, and nodes gave any version to any caller.

**Fix.** A receipt of version 3 or more is refused to a caller that has the command's user agent and names no release. Demanding the header of everyone would have broken every script that follows the manual.

**Test.** `MixedCommandsTest.anEarlierCommandIsRefusedOnlyWhatItWouldGetWrong`.

**Cost.** 0.4.0's command, and a program that uses Java's `HttpURLConnection`, look the same. The refusal says what each must do.
