# rows-8: a restore from images undid `quarantine destroy`

**Found by** the tester of the recovery procedures (a model).

**How it showed.** The images were from before a migration. After it the quarantine key was destroyed, and Ben became `erased`. Once they were restored, a broken event about him was served again.

**Cause.** The partition sealed its history again, under the stream's next quarantine key. Nothing said that the destroyed one had covered those events.

**Fix.** `destroy` first notes the key and the stream's generation. History up to that generation is sealed and audited under that key, which leaves its values out. Later events get the new key.

**Test.** `CatchUpTest.whatWentWithTheQuarantineKeyDoesNotComeBackUnderANewOne`.

**Cost.** A table. `destroy` needs a commit by the controller.

**Not covered.** A key that was destroyed before the switch to 0.3.0, and a takeover from a plaintext backup, have no such note.
