# Telling an unfinished write from damage

## The problem

After a crash, a log may end in bad bytes. If they are an unfinished write, dropping them is right. If
they are damage to synced entries, a replica that drops them and then votes can lose acknowledged events.

## Options

| option | cost |
|---|---|
| Sync a mark of how far the log is synced | A second sync for each append. Earlier measurements put one at 0.55 ms. |
| Treat every bad tail as damage | After a power cut on all nodes, no replica could vote. |
| Write that mark without syncing it | One more write, but the mark may be lost with the power. |
| Judge by the shape of the tail | Needs a header that can be trusted. |

## What failed

We first used the unsynced mark alone, guessing that a lost mark and damage would not come together.
The Raft simulation lost acknowledged entries on 13 of 3,600 seeds: a power cut took the mark, and a
flipped bit then passed for a torn write.

## The choice

Both of the last two. Each entry's header has its own checksum, 4 bytes more, so a file that stops short
of an entry's end is surely an unfinished write. Bad bytes below the mark are surely damage. Anything else
is in doubt, and that replica counts only in unanimous elections until it has caught up.

A disk that silently shortens a file, and also loses the mark, is still not detected.
