# storage-4: a node started on a peer's folder, or another cluster's

**Found by** the reviewer of storage (a model).

**How it showed.** An erasure finished while a copied disk had the name in the clear. Another cluster's folder served that cluster's topics.

**Cause.** Nothing in a folder said whose it was.

**Fix.** The file `owner` names the node and the cluster, and any other refuses to start. An adopted keeper changes its cluster.

**Test.** `ForeignFolderTest`.

**Cost.** A folder that this release has never started on names no owner, and is believed.
