#!/usr/bin/env bash
# Cold downloads with the edge-to-core link on datagrams and on TCP: clean, lossy and flooded.
# Usage: run.sh RIDGELINE, built from commit 6d4ff71 with tcp-links.patch applied
set -euo pipefail
if [ -z "${INSIDE:-}" ]; then
  INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
fi
ridgeline=$1
ip link set lo up
TMPDIR=$(mktemp -d)
export TMPDIR
trap 'rm -r "$TMPDIR"' EXIT

# Drops this percentage of the packets on either kind of link, once the core has its port.
lose() {
  until port=$(jq -er '.nodes[] | select(.id == "core-0").udp | split(":")[1]' \
    "$TMPDIR"/*/cluster/cluster.json 2>/dev/null); do sleep 0.05; done
  nft "add table ip loss; add chain ip loss in { type filter hook input priority 0; }"
  for side in sport dport; do
    nft "add rule ip loss in th $side { $port, 7001 } numgen random mod 100 < $1 drop"
  done
}

for case in clean lossy flooded; do
  for links in datagram-links tcp-links; do
    flood=(--no-flood)
    [ $case = flooded ] && flood=(--attack fake-roots=1000000)
    [ $case = lossy ] && lose 2 &
    echo -n "$case $links: "
    RIDGELINE_LAB=$links "$ridgeline" lab bench --cache cold --files 48 --players 8 \
      --set relay.memory_mib=128 --json "${flood[@]}" 2>/dev/null |
      jq -r '.flooded // .quiet | "\(.megabytes_per_second | round) MB/s, p99 \(.p99_ms) ms, \(.failed) failed"'
    wait
    nft flush ruleset
  done
done
