# Measuring without flattering ourselves

## The problem

Ridgeline's speed is stated against other servers and against its own earlier commits. A benchmark
that we write, of a program that we tune, errs in our favour unless each choice is checked.

## One load generator

`wrk` is the usual client for nginx, but it checks no bytes and cannot speak our protocol. So every
server gets the same players: the same Zipf choice of files, the same late arrivals, and a `memcmp`
of every byte. Files repeat a 256 KiB pattern of prime length, so the comparison stays in the
players' cache while each server still holds 512 MiB. The HTTP player is a bare reader, to be sure
that it is not the limit. Each row shows how much of its core the server used, for the same reason.

A failed download counts as never finishing, so it raises the p99 and cannot improve it. That column
found the worst fault in the HTTP face, where goodput alone had shown nothing.

## iroh-blobs

| Set-up, one server core, 16 MiB files | MB/s |
|---|--:|
| `sendme`, a sender for each file, 48 players | 126 |
| `sendme`, one sender and one file, 6 players | 186 |
| The same with a file of 256 MiB | 188 |
| The library with its memory store and lasting connections, 48 players | 400 |

We began with `sendme`, its official command line. It serves from a file store, connects anew for
each download, and cannot turn its address look-up off, so it had to run in a network namespace. At
126 MB/s the goal of five times iroh-blobs would have been met by almost anything. We wrote 60 lines
on the library instead, and kept them outside the workspace so that nobody else has to build iroh.

## What still leans one way

- Runs on a shared machine moved by up to 30%, so servers take turns, each repeat starts afresh, and
  the range is printed beside the median.
- nginx gave 2,703, 2,582 and 1,830 MB/s on large cached files in three single runs. The 3,718 that
  Ridgeline gave under the flood in the last of them is 2.0 times that run, but 1.4 times the others.
- Ridgeline is measured under the flood and the others without one, as the goal asks.
- Cold runs pay for the first touch of fresh memory, which is slow in a virtual machine: it was 38%
  of the edge's time in the first profile. It costs nginx too, for its cache files.
