# A producer's spare connection raced the withdrawal of its key

**Found by** a full run. `TokenLoginTest.theLastKeyCanBeWithdrawn` failed in one of three runs: its open producer was refused at a login, and not at an append.

**Cause,** from the client's log and by reading. The producer was logging in at a further node when the key was withdrawn. A node now asks the issuer itself at its first login, so that can fail at once. Either refusal is right, but the test was about connections that are already open.

**Fix.** It and its sibling for a replaced key now log in on a bare connection to each of the three nodes, and require each to refuse an append. So does the case of a removed issuer, which had the same race with a whole command's time to spare.

**Checked by** a second model, from reading, which found it at least as strict about the server. A third found the same of the removed issuer. No case now shows which exception an open stock producer gets when its token is no longer trusted. 
