# cellars-5: 0.4.0's command erased the other form of a held id

**Found by** the tester of the operator's tools (a model).

**How it showed.** With `--other-forms include` against a 0.5.0 cluster, the form without dashes of a held UUID lost its values.

**Cause.** The command adds the forms to the list itself, and only the new one looks at `held_apart`.

**Fix.** An earlier command is refused a preview that has such a form.

**Test.** `MixedCommandsTest.anEarlierCommandErasesNoOtherFormOfAHeldId`.

**Cost.** Such an erasure needs the new command.
