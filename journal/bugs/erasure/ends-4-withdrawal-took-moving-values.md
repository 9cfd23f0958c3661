# ends-4: erasing one purpose during a migration took a living person's other values

**Found by** the tester of purposes and receipts (a model).

**How it showed.** An entity had only a `marketing` role. A migration gave its address to the person, and an undeclared invoice to `tax`. Withdrawing `marketing` meanwhile destroyed both.

**Cause.** An undeclared value was taken to be under the person's own key, and only moves to kept purposes were guarded.

**Fix.** See [ends-2](ends-2-amended-values-lost-their-keep.md). An undeclared value now comes from each purpose whose role can name someone whom no role without a purpose names. Counting every purpose would refuse withdrawals during any migration that declares a field.

**Test.** `PurposesTest.anUndeclaredValueComesFromAPurposeThatAloneNamesItsPerson`, with trials-3's test.

**Cost.** None beyond that of ends-2.
