# Tests in tiers

## The problem

CI took 27 minutes in one queue. Timed one by one, 1,486 tests of 0.3.1 used only 48 minutes of processor time, which is a minute and
a half of 32 cores. They mostly wait, for leases, time-outs and far paths, and `cargo test` runs its programs one after another.
The longest test of each program, or its share of 32 threads, added up to 12 minutes. The timed tests of the flood came on top.

## Options

| Option | Result |
|---|---|
| nextest, a process for each test | 6 minutes for those tests. But the Wine tests share one server, and a second runner would hide what only shows when tests share a process, as they do under the README's command |
| The README's command, beside a run of only the tests that need features | Not built. Some tests do more in a build with planted bugs, such as running lying cores, and would have lost that |
| The README's command cut up by program, with several running at once | Chosen. It needs no new tool |

## What each change gained

All on 32 cores that other work also used, in single runs.

| Change | Gain |
|---|---|
| The flood's timed tests became [a benchmark](a-rig-that-says-when-it-is-the-limit.md) | Not timed apart |
| The quick, cluster and root tiers run side by side | They take as long as the cluster's: 7 minutes in place of about 12 |
| Lints, the Windows build and the tests' build run at once, in folders of their own | 6 minutes for the three, from nothing |
| All together | 14.5 minutes |

## What it costs

The load is higher for a few minutes. That showed two tests that assumed a quiet machine. One read a counter before the edge had
counted. The other, the forgotten acknowledgement, slept 400 ms and assumed that a replica then had the revocation. Under load the replica had only the
entry before it, so the registry forked over that one, and the checker filed the old leader's exit as a lack of progress. Both now wait for the event.

Stable Rust prints a test's time only with `RUSTC_BOOTSTRAP`. `.ci/timed` sets that for the test programs alone, since setting it for
cargo would change how some dependencies are built.
