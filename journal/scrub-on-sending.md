# Scrubbing plaintext as it is sent

## The problem

Plaintext of someone reported `erased` must not come back. Repairs were guarded from the start: a replica
takes entries only from a peer whose file is scrubbed as far as its own. We guessed that Raft's catch-up needed
no guard, since every listed disk is clean before anyone is `erased`.

The whole-system simulation showed otherwise. A node returned on an old image of its disk, became leader
before its scrub had run, and sent the person's plaintext to a new replica.

## Options

| option | why not |
|---|---|
| The receiver scrubs before it writes | It would parse on the Raft loop, and a new replica may not know the policy yet. |
| The sender waits until its own scrub has run | A catch-up, and so perhaps a majority, would wait for a pass over all history. |
| The sender scrubs what it sends | Chosen. |

None was timed. The choice costs one more scan of each plaintext event that is sent from disk. Live
replication and sealed events are not touched.

Without a lease the sender can't know who is erased, so plaintext under a policy waits for the registry.
