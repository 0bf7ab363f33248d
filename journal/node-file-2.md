# node.toml's second version, and real loss

## The problem

Version 1 was written for datagrams. TCP was configured under `[udp]`, two settings counted the same workers, and five
did nothing. One of those, `udp.loss_percent`, put a 5 ms pause into every server's send path and lost nothing.

## Reading old files

| Option | Why not, or why |
|---|---|
| Accept both sets of names for ever | Every old name stays in the settings' types, and a file can say two things. |
| A command that rewrites the file | Under systemd the file is read-only, and a rewritten file stops a rollback. |
| Migrate the parsed table, each time it is read | Chosen. The settings know only the new names, and errors keep their lines. |

A file of version 2 refuses an old name and gives the new one. A local cluster writes version 1 for a node that runs
another program, so old and new builds can still be timed side by side.

## Losing packets

A socket filter on the relays would drop only what they receive, and players such as curl would lose nothing. An emulated
network needs a namespace, which `up`'s users are not in. So `--loss` is an nftables rule on the cluster's own ports. Its table
belongs to a child process, so the kernel deletes it even after SIGKILL. It needs root or a namespace of one's own, so
the lab's default went from 1% to none, and the tests with loss joined those that need root.
