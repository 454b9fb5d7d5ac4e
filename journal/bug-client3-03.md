# client3-03: HAProxy answers 502 for an object with a long metadata name

- Class: PROMISE
- State: fixed
- Found by: an independent test of clients and connectors
- Test: `TestMetadataNameBeyondTheLoadBalancersLimitIsOmitted` (test/simulation)
- Cost: one more request header from HAProxy

A form upload with a metadata name of 245 bytes or more got 204, and every read of the object through HAProxy then got 502. HAProxy limits a header name to 255 bytes.

Refusing such names would leave stored objects unreadable, and break clients that reach the nodes directly. So HAProxy now announces its limit, and a node omits those entries
from that response and counts them in `x-amz-missing-meta`, as S3 does for metadata that a header cannot hold.
On real processes, names of 245, 246 and 1,000 bytes now get 200 through HAProxy.
