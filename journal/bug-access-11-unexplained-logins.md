# access-11: refused logins left no trace

**Found by** the reviewer of access control, by reading (a model).

**How it showed.** Two right passwords were once refused after a power cut. It has not been reproduced.

**Cause and fix.** Every failure of a login gave the same final error, and none was logged. Each is now logged with its reason, and a failure of the node's own closes the connection, which clients retry.

**Still open.** The two refusals remain unexplained.

**Test.** None: there is no known way to make it happen.

**Cost.** A line in the log for each failed login.
