# lenders-5: a zone that was lost while a replica moved inside it left the group with no leader

**Found by** the tester of the core (a model).

**How it showed.** A node was drained whose zone had another, and both were killed while a group had four voters. The two other zones had no majority until one of the two returned. Nothing was lost.

**Cause.** A move promotes the new replica, and then removes the old one. In between, one zone has half of the votes.

**Fix.** The promotion names the two voters that stay, and those decide by themselves, as any three of the four do. These are the quorums of Raft's joint consensus for a change of one voter in three, with no new kind of entry.

| option | verdict |
|---|---|
| Remove at once, and not at the next tick | Kept, but the window is still one commit long, or a handover long if the leader is leaving. |
| Remove first | No. The group then needs both of the other zones. |
| Joint consensus for any change | More than is needed: groups that move have three voters, and the ledger's four are replaced by hand. |

The pair does not overlap every majority of five voters, nor of three that lack one of the pair. So before either change, the leader commits the four voters with no pair, and only if three of them are in sync.
The pair also counts as a majority where voters may have forgotten entries, and one of it must have answered before a forgetful voter counts again.

**Test.** `RedundancyTest.aGroupOutlivesTheZoneWithinWhichItsReplicaIsMoving` and `ReplacedVoterTest`. Half of the `raft` scenario's promotions now name a voter to replace.

**Cost.** A new member in membership entries, after the switch to 0.5.0. A move that changes its mind takes one more commit.
