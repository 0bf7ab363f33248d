# Revoking bytes that HTTP has already handed on

## The problem

A key must be out of use 10 s after its revocation. Checking it before each write is not enough on
TCP: a reader that stops reading leaves bytes in hyper, in rustls and in the kernel, makes no further
write, and can collect them an hour later. A closed socket is worse, since the kernel goes on sending
and the process can no longer stop it. Browsers and proxies keep copies too.

## Options for connections

| Option | Why not, or what it costs |
|---|---|
| Reset every connection at each revocation | One publisher's revocation would break all other publishers' downloads |
| Reset those whose current response is under the key | Misses a small file, whose response ends as soon as the kernel has it |
| `TCP_USER_TIMEOUT` of a second or two | Would also end every paused video |
| Remember each key until the peer has acknowledged its last byte | One comparison a write, and one `SIOCOUTQ` call when the key changes or is barred |

We chose the last. Sockets have a zero linger time from birth, so even a killed edge resets them. An
orderly close waits, in the connection table, until the kernel's queue is empty. The tests hold bytes
in each place: in mid-body, with the whole response in the kernel, and after our own close.

It does not cover a frozen process, whose kernel keeps sending what it has.

## Options for caches downstream

`max-age=1` would let a proxy absorb a burst, and 8 s of lease plus 1 s is inside the window. But a
cache may serve a stale copy when it cannot reach us, and a cut-off edge is just that case. We send
`no-cache`, with the file's digest as the ETag. Each use then costs a round trip and no body.
