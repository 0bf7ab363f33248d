# More than one address for a node

**The problem.** A record held one IP address, used both to reach a node and to admit its calls. An
IPv6 edge under IPv4 cores, and a core behind a NAT gateway, were reset by their parents, and neither
end logged anything. Records are signed, and stored in registries, bulletins and node folders, so the
released ones had to keep their bytes.

**The options.** None was timed; they differ in what they break.

- *Admit by credential alone.* No new format, but anyone could then spend a control port's handshake
  budget, which the address check exists to protect.
- *A second signed record, in a table of its own.* A new table root in every bulletin, and two records
  that can disagree.
- *Extra addresses in each parent's config file.* Every change would touch every parent's host.
- *A version inside the record.* Chosen. The encoding begins with a socket address, whose first byte is
  0 or 1. A 2 there introduces the longer form, and a record that does not need it may not use it, so
  each record has one encoding and old signatures hold.

**Launchers.** The signed list of edges keeps its format: an edge with two addresses has two entries.
The first plan was to let the client treat those as two edges. But it asks a second edge before it
believes that a name is missing, and one edge must not count twice. So it keeps one entry, by asking
the kernel for a route. The other entry is [another way to that edge](bugs/dead-ipv4-route.md).

**Host names** are resolved when a node is issued. Resolving them in nodes would make admission depend
on DNS, which the operator's key does not cover.
