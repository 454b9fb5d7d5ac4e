# Without evidence, ask the operator or fail closed

Five open bugs had one cause. The nodes were in a state that two different pasts produce, and they assumed the harmless one. Each had a proof that no protocol can tell the two apart.
The proofs hold. Their shared premise, that the harmless case must proceed without a command, does not.

| State | Harmless past | Other past | Now |
|---|---|---|---|
| Every initial node is empty | An installation | The loss of their disks | A single-use token, or `bootstrap` |
| Every reachable node has restarted, and the operator forces | A power loss | A rebuild or a new witness that they missed | `--accept-state-from` |
| Every control voter has restarted, and a cluster is silent | A power loss during an outage | That cluster was forced | No leader serves |
| Two forced histories meet | The higher one was later | It was earlier | `--after-generation`, and a report |

## The first start

| Option | Verdict |
|---|---|
| Always require a command | Every local script and test would change |
| A marker in the data directory | It is lost with the disks |
| A flag of `server` | It would stay in the service's unit |
| A file beside the configuration, deleted before use | Chosen. The systemd unit mounts that directory read-only, so a copy on a production host is never usable |

The node deletes the token only after every initial member has answered as empty, so a crash rarely wastes it. It then repeats the permission to the others until the deployment has started.
A real run showed that `dev up` returns while the revision is still the initial one, so a restart at that moment would have needed the command. A control replica on disk now counts as the permission.
Pushing was chosen over polling, in which every waiting node would call every other until the operator acts.
One deletion is not enough if the directory was copied to several hosts, so each node also deletes its own copy once it knows of a running deployment. A token that is restored together with the loss of all disks still starts a second history.

## The date of a state

The time of a node's last contact would need a periodic write on every node. A file's modification time does not survive every copy. The time of the last control change is replicated and costs nothing, and it answers
the operator's question: whether a rebuild or a replacement came later. It orders nothing. The flag takes the date, not a yes, so it cannot be put in a script, and a newer state that appears between the two runs is refused again.

A node that was cut off but kept running is trusted without the question, although it can miss a rebuild too. Asking then would put a second command in the ordinary disaster, and the rebuild's procedure stops the old nodes.

## The restarted control group

The check is in the control server, not in Raft's confirmation. A leader is elected but answers nothing, as one that has found a rollback does. Its planners stop too: it gets no reports, and would take every node for dead.

Evidence passes from node to node, so sites can restart in turn. That is also the limit: a witness that has kept running vouches for a primary that the operator had stopped.
Requiring the other cluster's answer every time would close that, but a power loss of the primary alone would then need a command during every outage of the standby.

A first draft ignored answers from a node that had recorded a successor. That deadlocks a forced cluster that restarts: the other cluster's nodes wait for its leader to merge their state. An answer now carries a generation, and counts unless that is later.
