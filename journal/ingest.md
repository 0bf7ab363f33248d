# A gateway for game servers

**The problem.** A game server that is not written in Rust had to start a command for each replay, and to hold a key that never expires.
Tens of thousands of rented hosts would each have that key.

| Choice | Instead of | Why |
|---|---|---|
| A command of its own, with no state | A port on origins | Origins would hold publishers' keys. Any number of gateways can run, and the registry settles their races as it does any publishers' |
| The whole body goes to a temporary file first | Sending it on while it arrives | Every leaf commits to the file's digest, so no tree exists before the last byte. A cut body then publishes nothing by construction |
| Tickets' format and keys, with another audience | Signed addresses | A matchmaker already has a library for it, and the token stays out of proxies' logs |
| Tokens last at most a day | A list of revoked tokens | Gateways would have to share that list |
| A repeat gets 200 | 201 | A server can tell its own first success, and both mean that the publish is acknowledged |

A request with no length has an empty body by HTTP's rules, and one with `Content-Range` or an encoding has other bytes than its sender
means. A name is bound for good, so all three are refused.

**Not done.** Its rate has not been measured. A gateway sends eight large uploads at a time, each three times over.
One valid token can take all of a gateway's connections, and fill its
temporary folder.
