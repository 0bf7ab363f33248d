# shellcheck shell=bash disable=SC2034
# Source this. The options of two rows of `lab rows`, for watch.py.
library="--rig nic --lean --wire-cores 5 --attack-cores 9 --copies 8 --as-installed --workers 3 --receive-cores 3 --real-players --late 100
    --files 200 --file-size 100MB --random-offsets --cold-tenth --seconds 10 --origins 1 --disk /var/tmp --set relay.memory_mib=2048
    --set relay.disk_mib=32768 --players 2250 --line-rate 1-5 --other-lines 250/2250:5-100"
cold="--rig nic --as-installed --workers 2 --receive-cores 2 --attack-cores 6 --copies 8 --cache cold --files 128 --players 16"
tenth="--rig nic --as-installed --workers 2 --receive-cores 2 --wire-cores 2 --real-players --late 100 --files 1 --file-size 2GB
    --random-offsets --set relay.memory_mib=4096 --players 10000 --line-rate 1-5 --cold-tenth --lean --attack-cores 8 --copies 8"
fast="--rig nic --as-installed --interrupt-interval 500 --no-flood --real-players --late 100 --files 20 --file-size 100MB --random-offsets
    --origins 1 --disk /var/tmp --set relay.memory_mib=192 --set relay.disk_mib=8192 --players 140 --line-rate 5-100"
