# latches-1, latches-2: some long ids cost the square of their length

**Found by** the tester of rights and bad input (a model).

**How it shows.** Under `ids: ignore-case`, an event whose id is 12,000 times `Σ` stops other streams' appends for 18 s (latches-1). Two exports of an id with 200,000 spaces stop that node's erasures, by reckoning for 15 minutes (latches-2). Neither raises an alarm.

**Cause.** `String.toLowerCase` looks for the word's end at each `Σ`. `Padding`'s patterns try again from every space or leading zero. Both run on the live threads.

**Fix.** `Padding` uses loops. `LetterCase` maps an id of over 64 characters in pieces, having found its words once. Key ids are hashes of the result, so it must equal the JDK's, and Unicode's rule for a final sigma doesn't.

Two more differences showed only on random text. Asked about one place, the JDK finds a word's end after every surrogate pair, where going through the text finds none. And it doesn't if that pair begins the text, or follows U+FFFF. With both copied, 1.2 million random texts gave no difference.

The event now takes 0.14 s, and the erasure beside the exports is answered. Ids still have no greatest length.

**Tests.** `LetterCaseTest` and `PaddingTest` compare with the JDK and the old patterns, and give ids that those would take hours over. The first also fails if a later JDK changes its rule.

**Cost.** None.
