# Keeping the Raft thread off the disk

## The problem

A reading of the code found that the one Raft thread truncated logs, reset them, saved members and renamed fetched snapshots. Each of these syncs. A truncation
also takes a lock that a scrub holds through a checkpoint of the journal, so one group could hold up every group's heartbeats. We did not measure such a stall.

## The choice

We could have let appends go on while the store caught up behind them. The log in memory and the log on disk would then differ, and every
acknowledgement would need to know how. These changes are rare, so the replica simply waits.

While the work runs on a disk thread, `RaftLog` is busy. It already shows its new end, and it can be read. Heartbeats are answered. Every other message is
held, and handled afterwards, which Raft can't tell from a slow network. The append that needed the room is handled again first. A leader holds its proposals while it saves a change of members.

Members are saved before their entry is appended, and are matched to it by index and term. So a leader that saves them and then can't append the
entry must step down, or its next entry would pass for the change. The earlier code did not.

## What is left

An append still writes to the page cache, and creates a file when a segment is full. If the disk fills between two segments of one append, the store
takes the first part back on the Raft thread.
