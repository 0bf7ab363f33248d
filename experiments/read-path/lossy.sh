#!/bin/bash
# usage: lossy.sh PROGRAM LINE DELAY_MS LOSS_PERCENT OPTION...
# A cold edge with no flood, whose parent's packets are delayed and lost by LINE, which is built from line.c.
program=$1 line=$2 delay=$3 loss=$4; shift 4
log=$(mktemp)
TMPDIR=/dev/shm "$program" lab bench --json --rig nic --as-installed --no-flood --cache cold --origins 1 "$@" >"$log.json" 2>"$log" &
lab=$!
until grep -q publishing "$log"; do kill -0 $lab 2>/dev/null || { cat "$log"; exit 1; }; sleep 0.02; done
read -r core port < <(python3 - "$(pgrep -P $lab -f core-0 | head -1)" <<'END'
import glob, json, sys
nodes = [node for path in glob.glob("/dev/shm/ridgeline-*/cluster/cluster.json") for node in json.load(open(path))["nodes"]]
print(*next((node["pid"], node["udp"].split(":")[1]) for node in nodes if str(node["pid"]) == sys.argv[1]))
END
)
# The core is in the namespace that this lab has made.
world() { nsenter -t "$core" -n "$@"; }
world ip tuntap add far0 mode tun
world ip link set far0 up txqueuelen 30000
world sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.far0.accept_local=1 net.ipv4.conf.{all,far0}.rp_filter=0
world ip route add default dev far0 table 77
world ip rule add pref 1 iif lo to 10.20.0.2 sport "$port" table 77
world ip rule add pref 2 table local
world ip rule del pref 0
# The edge gives up a silent connection, and its next one has only known this path.
kill -STOP $lab; sleep 6
nsenter -t "$core" -n nice -n -20 "$line" far0 "$delay" "$loss" &
carrier=$!
sleep 2; kill -CONT $lab
wait $lab; kill $carrier
python3 -c 'import json,sys; t=json.load(open(sys.argv[1]))["quiet"]; print(sys.argv[2], round(t["megabytes_per_second"]), "MB/s; first byte", round(t["first_byte_p99_ms"]), "ms;", t["failed"], "failed")' "$log.json" "$delay ms, $loss%:" || tail -2 "$log"
rm "$log" "$log.json"
