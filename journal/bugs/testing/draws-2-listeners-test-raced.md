# draws-2: a test of the listener raced with another connection's thread

**Found by** a full run of the tests, which failed once on code that had passed.

**How it showed.** `KafkaServerTest.smallAppendsOverlapOnlyWhileTheNodeHasRoomAndEveryConnectionGoesOn` waited 20 s for its last append to start.

**Cause,** by reading. It completed three replies on one connection, and then expected an append on another to overlap. If the third had not yet given its room back, that append rightly waited for its own connection's earlier one, which the test never answers.

**Fix.** The test first reads the three answers. Room is given back before an answer leaves. It then passed 20 times in a row on busy cores.
