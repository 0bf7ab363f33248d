#!/bin/bash
# usage: lossy.sh PROGRAM LINE DELAY_MS LOSS_PERCENT OPTION...
# A cold edge with no flood, whose parent's packets are delayed and lost by LINE, which is built from line.c.
# The lab runs this script as its relays' program too, so that the path is there before the first connection.
if [ "$1" = node ]; then
  if [[ $2 = *core-0* ]]; then
    # The data port is the second address in the core's record, in seven bits to a byte.
    port=$(python3 -c 'import sys,tomllib; b=bytes.fromhex(tomllib.load(sys.stdin.buffer)["body"]).split(bytes([10,20,0,1]))[2]; print(b[0] & 127 | (b[1] & 127) << 7 | (b[1] >> 7) * b[2] << 14)' <"${2%/*}/credential.toml")
    ip tuntap add far0 mode tun
    ip link set far0 up txqueuelen 30000
    sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.far0.accept_local=1 net.ipv4.conf.{all,far0}.rp_filter=0
    ip route add default dev far0 table 77
    ip rule add pref 1 iif lo to 10.20.0.2 sport "$port" table 77
    ip rule add pref 2 table local
    ip rule del pref 0
    setpriv --pdeathsig KILL chrt --fifo 1 taskset -c "$LOSSY_CORE" "$LOSSY_LINE" far0 "$LOSSY_DELAY" "$LOSSY_PERCENT" &
  fi
  exec "$LOSSY_PROGRAM" "$@"
fi
# The last core is a player's. On one that the rig keeps polling, each packet would take LINE 2 ms.
LOSSY_CORE=$(taskset -cp $$ | grep -o '[0-9]*$')
export LOSSY_CORE LOSSY_PROGRAM=$1 LOSSY_LINE=$2 LOSSY_DELAY=$3 LOSSY_PERCENT=$4
shift 4
TMPDIR=/dev/shm "$LOSSY_PROGRAM" lab bench --json --rig nic --as-installed --no-flood --cache cold --origins 1 --relay-program "$(realpath "$0")" "$@" 2>/dev/null |
  python3 -c 'import json,sys; r=json.load(sys.stdin); t=r.get("quiet") or sys.exit(r); print(sys.argv[1], round(t["megabytes_per_second"], 1), "MB/s; downloads p50", round(t["p50_ms"] or -1), "p99", round(t["p99_ms"] or -1), "ms;", t["failed"], "failed")' "$LOSSY_DELAY ms, $LOSSY_PERCENT%:"
