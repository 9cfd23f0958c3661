# Shares under a KMS

**The problem.** A keeper's share lay on its disk in the clear, so copies of half of the keepers' folders opened everyone. Comparable products keep their master key in a KMS, and a security review asks for that first. We knew from reading their manuals, not from a measurement.

## Options

| design | why not, or why |
|---|---|
| People's keys under one KMS key | An old copy of a wrapped key revives an erased person. The master key that forgets must stay. |
| The root under the KMS | The root changes at every erasure, so erasures would wait for the KMS, and its outage would stop them. |
| Each share wrapped as it is stored | The same: a call for each keeper and erasure. |
| **The share file under a file key, which the KMS wraps** | Chosen. The file key stays in memory, so an erasure makes no call, which a test counts. A keeper makes two calls an hour for each wrapper. |

Only the last was built. A wrapper is a program and not an SDK, so the package gains no library, and each company uses the credentials and the tool that it has.

## What needed care

- **A locked disk must not pass for an empty one.** A keeper takes a damaged share file for an empty one, and is given a new share. Doing that during an outage of the KMS would overwrite the only shares. So unwrapping comes before the keeper listens or joins, and only a bad checksum is damage. A wrong key fails the file's tag, and counts as the wrapper's failure.
- **Nothing is written before the keeper has joined,** since only then is the folder known to be its own.
- **Waiting, or refusing.** A wrapped file waits for any one wrapper, for ever. A first wrapping needs all of them, and exits with the cause, since the operator is at hand and nothing depends on it yet.
- **The version.** A new name for the format would have been simpler to read, but older releases take an unknown name for damage, and an unknown version for a reason to stop. An unwrapped keeper still writes version 1.
- **A wrapper that does nothing,** such as `cat`, passes the round trip. One whose answer has the key's bytes in it is refused. One that only encodes them is not caught.

## Tests

`WrappedSharesTest` runs real keepers under the simulator, with two KMSs that are slow, down, wrong, rotated and trimmed, through power cuts, erasures and rewraps. A thief who takes every disk at every step opens no root. `ShareWrapTest` runs the three programs on a secure cluster.

## What is left

The whole-system seeds and the recorded history run without wrappers. Real AWS and real HSMs are untried.
