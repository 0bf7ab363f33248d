# A node's next process takes over

## The problem

An edge that got SIGTERM refused HTTP connections for its whole drain, and the next process could not
start until the data folder's lock was free. A lone edge could keep its slow downloads or its port, not both.

## Options

| Option | Why not, or why |
|---|---|
| systemd holds the sockets | Connections wait in the queue for the whole drain, and it needs systemd. |
| Both processes listen with `SO_REUSEPORT` | Closing one listener resets the connections in its queue. |
| Pass the open connections too | The state of HTTP, TLS and each read would need a format that lasts across versions. |
| Pass the listeners, and let the old process drain | Chosen, as in HAProxy and Pingora. |

**One data folder.** The old process stops writing before it unlocks the folder: its catalogue freezes, and
its disk cache is only read. It keeps its own rounds, so P4 binds it as before. A frozen catalogue must not
answer for long, so it closes each HTTP connection after the response under way, and data connections at once.

**Memory.** By default each process may take half of the machine's. The old one drops to a quarter of its share.

**XDP.** An interface takes one program. If both builds have the same, the new process joins it as any
neighbour would, and it is never detached. Otherwise the old one lets go first, and the interface is
unfiltered while the new program loads.

**Privileges.** A node gives up its capabilities once the filter is attached, so it cannot start its own
successor. `--supervise` is a parent that keeps them and opens no socket. It also gives systemd one lasting
process, with no notification protocol.

With 2,000 slow players the first build cut 223 of them short. The drain took a connection for idle when
the kernel had delivered all that was written, though its response was not over. A hundred never showed it.

Other roles stop before their successor starts. Their peers fail over at once, and a replica or an origin
cannot share its folder for a moment.

## When the successor fails

At first the old process ended whenever its successor hung up, so a changed port that was in use stopped the node.
Binding every port before taking the folder would have covered ports alone. Now the successor says when it has started,
and if it dies first, the old process starts its components again from what it had read, on the same listeners. That is
one rule for every cause and role. It cannot attach XDP again, having no privileges, which matters only if the program changed.

The door's name was a hash of the node's id, which any local user could bind first. A socket in the data folder would
have reached across network namespaces, where the listeners are of no use. So the name is random, and kept in a file there.
A lock on that file makes starts take turns: of four take-overs at once, three used to fail.
