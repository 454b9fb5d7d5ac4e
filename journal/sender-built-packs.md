# The sender builds the packs

## The problem

Each backlog byte went to its shard's leader on the new primary, which encrypted it, encoded it and sent it out again. At [full size](where-the-time-goes.md)
80% of the batches in flight waited there for a pack, and nobody was busy.

## The question for separate machines

Does a drain whose fragments go straight to their disks stay at full speed with one slow sender and one slow receiver, and what limits it then?
One machine cannot say, because both clusters share its disk.
