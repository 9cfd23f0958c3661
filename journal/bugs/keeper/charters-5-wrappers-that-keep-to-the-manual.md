# charters-5, latches-10: two wrappers that keep to the manual fail

**Found by** the testers of the code against outside programs and of rights and bad input (models).

**How it shows.** With a wrapper that takes 13 s of the 30 allowed, `keeper rewrap` always times out (charters-5). One that answers at once, and leaves a program running that has its standard error, is said not to have answered (latches-10).

**Cause.** `Rewrapper.CALL_TIMEOUT` is 25 s, for two calls of up to 30. `CommandWrapper.run` waits for the end of both streams.

**latches-10 is fixed.** `CommandWrapper` waits for the exit and the end of standard output, but not for that of standard error. Both cases are in `CommandWrapperTest`.

The first fix waited for neither stream's end. The tester of that fix (a model) found squalls-2: a wrapper whose output passes through a filter that ends after it "printed nothing". Nothing tells such a filter from a program that merely keeps standard output, so that one must still redirect it.

**charters-5 is still open.** Proposed: have the command start the wrapping and then poll. `testing/bugs/keeper/charters-5.py` is expected to fail.
