# core-2: a leader with no room for the new stream stranded its consumers

**Found by** the tester of the core (a model).

**How it showed.** One node's disk had room for appends and none for range files. It went on leading, and after the cutover its consumers got nothing.

**Cause.** A range is verified once a majority has it, and a leader read only its own disk.

**Fix.** It reads the page from a peer (`PeerPages`). Handing the lead over was rejected: no one replica need have every file.

**Test.** `RetirementTest.aLeaderThatLacksTheNewStreamServesItFromItsPeers`.

**Cost.** One new call. Such reads cross the network, and need a peer on 0.3.0.
