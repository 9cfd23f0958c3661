# Keeping two foundings of a cluster apart

**The problem.** A cluster's id is in its settings, so machines that all start on empty folders found it again under the same id. Raft takes two entries with one index and term for the same entry, and both foundings begin at term 1. When the mounts were mended one at a time, the real replicas joined the wrong groups, the ledger with the master key among them ([platters-3](bugs/raft/platters-3-starts-without-mounts.md)).

| option | verdict |
|---|---|
| Forbid a second founding by a mark beside the settings | A service often can't write there, and would then have no protection. |
| At its start, a node asks its peers and waits if any differs | A cut or a slow peer gets past it, and one stray node would stop the real ones. |
| A random first term for each group | Logs would never falsely match, but a real replica would still be overwritten or contradicted. Metadata and keepers' shares don't travel by Raft. |
| A random id, drawn at the founding | Older clusters have none. If two forks of one cluster's metadata each drew one, it would split for good. |
| **Each connection names the first keepers' disks** | Chosen. Every release has stored them, and they differ only if the master key does. One check covers every call. |

A first keeper's disk is blanked when it leaves, and a blank matches any. That loses nothing, since a second founding needs every founder to enrol.

A cluster with borrowed keepers names no founding. It can't make a second master key, and its empty nodes must be able to take the metadata back.

**A wrong guess** was that this would do for the log nodes alone. They learn the real founding from the keepers, and so passed the check, but had begun the controller's log again at term 1. That log now begins in a recovery's term, as a forgetful partition's already did.

**What it leaves.** A node on an empty folder belongs to the first founding whose metadata reaches it. Nodes on 0.6.0 name none.
