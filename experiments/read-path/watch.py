#!/usr/bin/env python3
"""Runs one `lab bench`, and says what the edge's threads, disk and links did while it was measured.

usage: watch.py PROGRAM WAIT SECONDS OPTION...
It looks for SECONDS, from WAIT seconds after the first byte of each trial. Times are cores, and counts are for a second.
With PROFILE set, perf samples the last two seconds of those, and so many of the busiest functions are named.
"""
import collections, glob, json, os, re, subprocess, sys, time, urllib.request

HZ = 999
# The first rule that matches a sample's stack names it.
RULES = [(name, re.compile(pattern)) for name, pattern in [
    ("hash", r"^\S+ \S*blake3"),
    ("mac", r"^\S+ \S*(gcm|ghash|polyval)"),
    ("copy", r"^\S+ \S*(memmove|memcpy|memset)"),
    ("fault", r" (asm_exc_page_fault|__x64_sys_madvise|__x64_sys_fallocate) "),
    ("disk", r" (__x64_sys_p(read|write)\w*|\w*io_uring\w*|io_\w+|blk_\w+|__x64_sys_f\w*sync) "),
    ("tcp-in", r" (tcp_v4_rcv|tcp_gro_receive|tcp4_gro_receive) "),
    ("tcp-read", r" tcp_recvmsg "),
    ("tcp-send", r" (tcp_sendmsg|tcp_write_xmit) "),
    ("send-copy", r" ip_generic_getfrag "),
    ("udp-send", r" udp_sendmsg "),
    ("udp-read", r" (udp_recvmsg|__x64_sys_recvm\w+) "),
    ("stack", r"^(napi|cpumap).* (netif_receive_skb\w*|\w*gro_receive\w*|gro_flush\w*|__xdp_build_skb\w*) "),
    ("filter", r"^napi\S* (.* )?bpf_prog_"),
    ("ring", r"^napi.* veth_poll "),
    ("sleep", r" (do_epoll_\w+|schedule|\w*timerfd\w*|do_futex) "),
    ("kernel", r" (do_syscall_64|entry_SYSCALL\w*|asm_\w+|ret_from_fork) "),
    ("ours", r""),
]]
SHOWN = {"serve_content_bytes": "sent", "relay_fetched_bytes": "fetched", "relay_upstream_asks": "upasks",
         "relay_disk_segments": "disk", "relay_mac_segments": "mac", "relay_pending_created": "pieces",
         "relay_memory_waits": "memwaits", "relay_evicted_unsent_bytes": "unsent", "relay_disk_written_bytes": "written",
         "relay_disk_writes_skipped": "skipped", "relay_failovers": "failovers", "relay_fetches_failed": "fetchfail",
         "udp_sends": "sends", "udp_zero_copy_sends": "nocopy", "udp_sent_bytes": "udp", "udp_received": "requests",
         "relay_refusals": "refusals", "serve_turned_away": "away", "relay_disk_batched_reads": "batched"}

TCP = "InSegs OutSegs RetransSegs TCPTimeouts TCPLossProbes TCPDSACKRecv TCPBacklogDrop TCPOFODrop TCPRcvQDrop TCPRcvCollapsed PruneCalled TCPOFOQueue".split()


def output(*command):
    return subprocess.run(command, capture_output=True, text=True, errors="replace").stdout


def short(number):
    for scale, unit in ((1e9, "G"), (1e6, "M"), (1e3, "k"), (1, "")):
        if number >= scale or scale == 1:
            return f"{number / scale:.3g}{unit}"


class Node:
    def __init__(self, lab, name):
        children = output("pgrep", "-P", str(lab)).split()
        nodes = [node for path in glob.glob("/dev/shm/ridgeline-*/cluster/cluster.json") for node in json.load(open(path))["nodes"]]
        node = next(node for node in nodes if node["id"] == name and str(node["pid"]) in children)
        self.pid, self.admin = node["pid"], node["admin"]

    def inside(self, *command):
        return output("nsenter", "-t", str(self.pid), "-n", *command)

    def metrics(self):
        found = collections.Counter()
        page = self.inside("curl", "-s", "-m", "2", f"http://{self.admin}/metrics")
        for name, value in re.findall(r"^ridgeline_(\w+?)(?:_total)?(?:{.*})? (\S+)$", page, re.M):
            found[name] += float(value)
        found.update({"drop " + reason: float(value) for reason, value in re.findall(r'^ridgeline_relay_drops_total{reason="(\w+)"} (\S+)$', page, re.M)})
        return found

    def threads(self):
        found = collections.Counter()
        for task in glob.glob(f"/proc/{self.pid}/task/*"):
            try:
                name = open(task + "/comm").read().strip().rstrip("-0123456789")
                ran, waited, _ = map(int, open(task + "/schedstat").read().split())
                found[name, "ran"] += ran / 1e9
                found[name, "waited"] += waited / 1e9
            except OSError:
                pass
        return found

    def tcp(self):
        found = collections.Counter()
        for table, prefix in (("snmp", "Tcp:"), ("netstat", "TcpExt:")):
            names, values = [line.split()[1:] for line in open(f"/proc/{self.pid}/net/{table}") if line.startswith(prefix)]
            found.update(dict(zip(names, map(int, values))))
        return found


def disk():
    rows = [list(map(int, line.split()[3:14])) for line in open("/proc/diskstats")]
    return max(rows, key=lambda row: row[2] + row[6])


def look(edge, core):
    return time.time(), edge.metrics(), edge.threads(), core.threads(), core.tcp(), disk(), edge.tcp()


def watch(lab, wait, seconds, path):
    edge, core = Node(lab, "edge-0"), Node(lab, "core-0")
    sent, until = edge.metrics()["serve_content_bytes"], time.time() + 60
    while edge.metrics()["serve_content_bytes"] < sent + 1e6 and time.time() < until:
        time.sleep(0.05)
    time.sleep(wait)
    before = look(edge, core)
    sampled = min(seconds, 2) if "PROFILE" in os.environ else 0
    time.sleep(seconds - sampled)
    links = core.inside("ss", "-tinH", "state", "established", "dst", edge.admin.split(":")[0])
    if sampled:
        perf = subprocess.Popen(["perf", "record", "-q", "-N", "-B", "-e", "cpu-clock", "-F", str(HZ), "-g", "-a", "-o", path, "sleep", str(sampled)], stderr=subprocess.DEVNULL)
        time.sleep(sampled)
    after = look(edge, core)
    took = after[0] - before[0]
    metrics, own, parents, tcp = (after[at] - before[at] for at in (1, 2, 3, 4))
    lines = [" ".join(f"{label} {short(metrics[name] / took)}" for name, label in [*SHOWN.items(), *((name, name[5:]) for name in metrics if name.startswith("drop "))] if metrics[name]) + f" framed={short(after[1]['relay_framed_bytes'])}"]
    for label, threads in (("edge", own), ("core", parents)):
        lines.append(label + " ran/waited " + " ".join(f"{name} {time / took:.2f}/{threads[name, 'waited'] / took:.2f}" for (name, kind), time in threads.items() if kind == "ran" and time > took / 50))
    io = [late - early for late, early in zip(after[5], before[5])]
    if io[0] > 100:
        lines.append(f"disk reads {short(io[0] / took)} {short(io[2] * 512 / took)}B {io[3] / io[0]:.1f}ms writes {short(io[6] * 512 / took)}B {io[7] / max(io[4], 1):.1f}ms")
    busiest = sorted((link for link in links.split("\n") if "bytes_sent" in link), key=lambda link: -int(re.search(r"bytes_sent:(\d+)", link)[1]))
    for label, counts in (("world", tcp), ("edge", after[6] - before[6])):
        lines.append(label + " tcp " + " ".join(f"{name.removeprefix('TCP')} {short(counts[name] / took)}" for name in TCP if counts[name]))
    for link in busiest[:2]:
        lines.append(" ".join(re.findall(r"\b(?:rtt|cwnd|unacked|notsent|rwnd_limited|sndbuf_limited|busy|snd_wnd):\S+", link)))
    if sampled:
        perf.wait()
    return lines, sampled


def profile(path, cores, seconds):
    counts = collections.defaultdict(collections.Counter)
    leaves = collections.Counter()
    cpus = ",".join(map(str, cores["server"] + cores["receive"]))
    for sample in output("perf", "script", "-i", path, "-C", cpus, "-F", "comm,cpu,ip,sym").strip().split("\n\n"):
        head, *frames = sample.split("\n")
        thread = re.match(r"\s*(.*?)\s+\[", head)
        if thread and thread[1] not in ("meter", "swapper"):
            stack = " ".join([thread[1].replace(" ", "_")] + [(frame.split(None, 1) + ["?"])[1].replace(" ", "") for frame in frames if frame.strip()]) + " "
            counts[re.split(r"[/:]|-\d", thread[1])[0]][next(name for name, rule in RULES if rule.search(stack))] += 1 / HZ / seconds
            if thread[1].startswith(("worker", "cpumap")):
                leaves[thread[1][0] + ":" + re.sub(r"<.*?>|::{{closure}}", "", stack.split(" ")[1]).split("::")[-1][:18]] += 1 / HZ / seconds
    yield " ".join(f"{name} {100 * share:.0f}" for name, share in leaves.most_common(int(os.environ["PROFILE"])))
    for thread, count in counts.items():
        if count.total() > 0.03:
            yield f"{thread} {count.total():.2f}: " + " ".join(f"{name} {share:.2f}".replace(" 0.", " .") for name, share in count.most_common() if share > 0.015)


def summary(trial):
    value = lambda key, scale=1: (trial.get(key) or 0) * scale
    return (f"{value('megabytes_per_second', .008):.2f}G line {value('line_percent'):.0f} s/GB {value('cpu_seconds_per_gb'):.2f} srv {value('server_cores'):.2f}"
            f" rx {value('receive_cores'):.2f} in {short(value('arrived_per_second'))} lost {short(value('overflowed_per_second'))} read {value('disk_megabytes_per_second'):.0f}"
            f" pl {value('players_busy_percent'):.0f}% st {value('stolen_percent'):.0f} fb {value('first_byte_p99_ms'):.0f} {trial['failures'] or ''} {str(trial['invalid_because'] or 'valid')[:90]}")


def main():
    program, wait, seconds, *options = sys.argv[1:]
    lab = subprocess.Popen([program, "lab", "bench", "--json", *options], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env={**os.environ, "TMPDIR": "/dev/shm"})
    seen, last, passes = {}, "", []
    for last in lab.stderr:
        passes += re.findall(r"warming the disk: (\S+)%", last)
        if last.startswith("measuring"):
            weather = "quiet" if "without" in last else "flooded"
            try:
                seen[weather] = watch(lab.pid, float(wait), float(seconds), f"/dev/shm/{weather}.{lab.pid}.perf")
            except Exception as error:
                seen[weather] = [repr(error)], 0
    text = lab.stdout.read()
    if lab.wait():
        sys.exit(print("broken:", last.strip()[:200]))
    report = json.loads(text)
    if passes:
        print("passes", *passes)
    for weather, (lines, sampled) in seen.items():
        path = f"/dev/shm/{weather}.{lab.pid}.perf"
        print(weather[0].upper(), summary(report[weather]), *lines, *(profile(path, report["cores"], sampled) if sampled else []), sep="\n ")
        if sampled:
            os.remove(path)


main()
