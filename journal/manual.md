# A manual that is run

## The problem

The manual had grown by one sentence for each bug. Its 18 pages were cut by component, so the steps for a lost disk were in three of
them, between descriptions of mechanisms. Two thirds of a README of 2,500 words was known issues. The changelog had 11,300 words, with
the upgrade steps scattered among fixes. "Core" meant both a relay and a processor. Only one of the manual's examples was ever run.

## What was chosen

Pages are cut by what the reader is doing: a guide for a task, a runbook for a symptom, the reference, and the internals. A fact that
a reader must act on is in a guide or a runbook, and the reason for it is in the internals. Plain sentences did not make the whole
shorter, but a reader now needs one page for a job.

| Question | Chosen | Not chosen |
|---|---|---|
| How are examples run? | Each page's `sh` blocks go to one bash, against a new `ridgeline up`. HTML comments hold set-up and checks | Copies of the examples in tests drift from the pages. Tools that compare output, such as trycmd, do not fit random ports and key ids |
| Which are run? | All, unless a comment gives a reason | Opting in leaves each new example untested |
| What of those that need root or other hosts? | Their options are checked against `--help`, as are those in running text | |
| Where does the reference come from? | The built program's `--help` | clap's own tree is private to the binary, so it would need a second test build of the command |
| Where do old release notes go? | [Here](earlier-releases.md), whole. The changelog keeps their steps | Cutting them would lose the tables that an upgrade from 0.2 still needs |

Pages run one at a time, since runbooks stop nodes and need their ports back. That took 166 s on a machine with a load of 60.

## What it found

Turning a paragraph into numbered steps shows what it leaves out. The list of what a restore loses had no line for accounts, and a
trial showed that a restore served a paid folder for free. Nothing said what to do about a stolen root key or a bad release.

Running the steps exactly as written found two more bugs. `ingest` refused the key for one folder that its guide gave it. And a
`registry redo` that came at once after the replicas' start exited 0 and resumed delivery without the lost rollback. Both showed only
once the examples used an exported key and had something to lose, so give each example a check that can fail.

## Guides that had grown again

Two versions later the guides had 19,700 words, since each fix had added its exception where the feature was taught. The known issues
mixed bugs with limits and missed goals, and older versions were named on 20 pages.

| Question | Chosen | Not chosen |
|---|---|---|
| Where do exceptions go? | Seven pages of the reference, by subject. Each guide ends with a link, and the guides now have 11,000 words | One page for each guide would double the index. Deleting them would drop promises |
| Where do older versions go? | Two tables on the page on upgrading: what they left, and how their programs behave | The changelog is read once, and stored data outlives that |
| What is a bug? | Whatever breaks a promise, or loses or leaks data under default settings. What is so by design is in `docs/limits.md` | One page with two parts: no reader could tell how many bugs are open |

## What is not tested

No container engine has built the Containerfile. The Rust and Python examples are not compiled, and the figures and time-outs that the
pages state are not compared with the code's constants.
