# access-11: refused logins left no trace

**Found by** the reviewer of access control, by reading (a model).

**How it showed.** Two right passwords were once refused after a power cut. It has not been reproduced.

**Cause and fix.** Every failure of a login gave the same final error, and none was logged. Each is now logged with its reason, and a failure of the node's own closes the connection, which clients retry.

**Never repeated.** The two refusals remain unexplained. They lost nothing, and nobody has seen another, so this is no longer a known issue. The logging stays.

**Tried.** A secure cluster with 600 users lost all power eight times, with its unsynced writes and names taken back or torn. Before every other cut a user had just been added. Of 5,308 logins that were answered across those restarts, none was refused, and no node logged a failed one.

The code of that run was read again. Its saved image was synced, and so was its folder. A node counted as current only once it had applied the controller's image. A user who is a minute old is therefore in every image, and the known race needs one who is not. What remains is an exception inside the exchange, which is now logged, or a fault in the client.

A third reading, of today's code, found no way either. It covered the framing of a login's bytes, the exchange, the saved image and its separate file of schemas, and when a node counts as current. A node counts as current only once its image has reached the controller's version, and a login asks that before it looks the user up.
The load generator made each password once, and never reset it.

**Test.** None: there is no known way to make it happen.

**Cost.** A line in the log for each failed login.
