# Replicated multipart uploads

## Problem

Uploads and parts were rows without versions, so a switchover ended every open upload with `NoSuchUpload`. As records they ship
like objects. The difficulty is the completion, which changes two records that ship separately: the object, which can wait long
for its last parts, and the upload's tombstone, which has no body and overtakes it. In between, the peer would have neither the
upload nor the object, and would drop the parts that it already holds.

## Options

| Option | Result |
|---|---|
| One offer with both records | Every pipeline, the copy to a rebuilt cluster and repair would need the special case. Not built |
| The peer answers *need content* to the tombstone until the object is there | Each completion would count as a shipping failure, and its retry delay would lengthen a switchover. Not built |
| Only the object is dirty, and the peer derives the tombstone | Wrong: if the object is superseded before it ships, the upload stays open on one cluster. Not built |
| Both are dirty. The object's merge ends the upload, and a completion's tombstone takes effect only once the object has reached its version | Built. It needs one more lookup per read of a completed upload, and no state |

Parts get no tombstones of their own. Each cluster removes the parts of ended uploads by itself. A part can be newer than the end
of its upload, if a client sent it to the new primary before an abort drained, and it can also arrive before its upload. Only the
stable version tells the two apart, so such a part stays until that has passed it.

Uploads of the first storage format keep their old code path, because an old log entry must have its old effect. The primary
converts them to records with a command of its own.

## Slow requests

Replicating the upload was not enough. A 2 MiB body that took 8 s was still refused, because the old primary stopped forwarding
3 s after the switchover. Its nodes now report such requests with their lease renewals, and forwarding lasts until they end, or
for a minute. Handing the commit to a gateway of the new primary would need no limit, but a second path for every write. It was not built.
