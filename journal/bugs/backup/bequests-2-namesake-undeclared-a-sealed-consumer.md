# bequests-2: a takeover served plaintext to a sealed consumer of a stream that was made again

**Found by** a tester (a model) as a lead from reading, and shown by a fixer (a model) in the simulator.

**How it showed.** A stream was backed up, migrated, deleted and made again, with no declarations. After a takeover its `sealed` consumer was served the backup's events, with the values that the migration had sealed.

**Cause.** A namesake's declarations replaced all of the deleted stream's, so having none removed the consumer's.

**Fix.** The deleted stream's `sealed` consumers stay, as they do when there is no namesake, and wait for their new cutover. Only a declaration on the namesake replaces one. A row that merely notes a fetch does not.

**Test.** `SealedConsumersTest.soItDoesIfALaterStreamOfThatNameDoesNotDeclareIt`.

**Cost.** A consumer that was retired with the deleted stream comes back, and must be removed again.
