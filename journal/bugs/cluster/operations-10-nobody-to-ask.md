# operations-10: an added node couldn't rejoin from an empty folder

**Found by** the reviewer of operations (a model).

**How it showed.** Every first machine had been replaced. The first added node was emptied, and waited for ever to join.

**Cause and fix.** It knew only the nodes in its file of settings, which were gone. Every 5 s the controller's leader now asks each silent node whether it has an image, and sends its own to one that has none.

**Test.** `MembersTest.aNodeOnAnEmptyFolderRejoinsThoughItCanAskNobody`.

**Cost.** One new call, and a question to each node that is down every 5 s. Profiles and client files still name only the founders, and are edited by hand.
