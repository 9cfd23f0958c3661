# Programs for Avro and Protobuf

**Problem.** Once JSON had [programs](compiled-sealing.md), the same events took 1.3 times its CPU in Avro, and 1.45 in Protobuf.

## The design

A binary document's *outline* already named its shape, as a skeleton does for JSON. So the same recorder, layouts and one-pass writer now serve both, and a policy's meaning is still decided only by `Attribution`.
An event follows a program if it has the outline, the same places are null or left out, and the same lengths enclose its holes. That last check is needed because an outline does not say how a list is cut into blocks.

`OnePassOpener` now opens binary holes, sealed names and JSON in strings. No stored format changed.

`BinaryProgramsTest` holds both paths to the same bytes under random schemas, policies, purposes, amendments, erasures and damage.
