# leads-5: two survivors held one root, and the ledger named the next

**Found by** a reviewer of the design, and shown by a tester (both models).

**How it showed.** One keeper is down. The other three log a change of root, and two of them are lost before the third has destroyed its old share. The two survivors both hold the old root, yet the key stays locked.

**Cause.** The leader tried only the ledger's last root.

**Fix.** When that won't open, `MasterKey` surveys the keepers and opens the newest root that will. It serves from that stand-in, has the shards report the later slots again, and draws the next root from it. Three guards go with that:

- A stand-in is never sent to the keepers as committed, so it condemns no share.
- A root that this leader has not opened takes no erasure to `key-destroyed`. Before, the keepers' confirmations alone could, though the next root might now be drawn from an earlier one.
- A root that is behind `key-destroyed` is refused. So is one whose holders have never learnt of any commit: the candidates for the very first root have different keyrings.

`keeper recover` counts shares by the same rule.

**Test.** `HalfLostTest.theRootBeforeIsEnoughWhenTheSurvivorsCannotOpenTheLast`, with `keeper recover` and with empty folders. Both failed before.

**Cost.** None while the last root opens. No format changed.
