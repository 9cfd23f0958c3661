# hunch-2: a restored node that was down held no erasure up

**Found by** a tester of recoveries (a model), by reading. The simulator then showed it.

**How it showed.** A sealed stream was migrated to a policy that made the city personal, and retired. The log nodes were put back to images from before, and one stayed down. Its disk had the cities in the clear and was not a listed copy, so an erasure could finish.

**Cause.** A restore listed again only the copies that the images themselves listed, and then the stream had no plaintext. Otherwise a node listed itself, once it ran.

**Fix.** The controller lists every disk that held a stream in the images, if the stream has since been retired from that generation or deleted (`Restoration`).

**Test.** `RestoredTogetherTest.aRestoredNodeThatIsDownHoldsErasuresUpForWhatALaterPolicyMadePersonal`.

**Cost.** After a restore, erasures also wait for a node that had a stream which was only deleted, since nothing says which policies that had meanwhile.
