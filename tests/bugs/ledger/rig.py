"""A cluster of separate `chainwitness run` processes, in a temporary folder and namespaces of its own.

Needs root, for `unshare -nm`. $CHAINWITNESS is the path of the program. Scripts exit 1 while their fault stands,
0 once it is mended or with --control, and 2 if the rig itself failed.
"""

import http.client
import json
import multiprocessing
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback

if os.environ.get("RIG_NAMESPACE") != "1":
    os.environ["RIG_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-nm", sys.executable, "-B", "-u", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

PROGRAM = os.environ["CHAINWITNESS"]
CONTROL = "--control" in sys.argv
FIRST_PORT = {"tagger": 7100, "witness": 7200, "exit": 7300, "verifier": 7400, "ledger": 7500, "gateway": 7600}
STARTED = time.monotonic()


def say(*words):
    print(f"{time.monotonic() - STARTED:6.1f}", *words, flush=True)


def port_of(node):
    role, number = node.split("-")
    return FIRST_PORT[role] + 3 * (int(number) - 1)


def wait_for(check, seconds, step=0.2):
    """Returns the first true result of check(), or None after that many seconds."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if result := check():
            return result
        time.sleep(step)


def need(check, seconds, what):
    result = wait_for(check, seconds)
    assert result, f"no luck waiting for: {what}"
    return result


def chain_toml(name, vni, tenant="acme", tagger="tagger-1", exit="exit-1", more=""):
    return (
        f'[[chain]]\ntenant = "{tenant}"\nname = "{name}"\nvni = {vni}\ntagger = "{tagger}"\nexit = "{exit}"\n'
        f'egress = "127.0.0.1:7399"\n{more}\n'
    )


class Cluster:
    def __init__(
        self,
        ledgers=5,
        verifiers=2,
        witnesses=0,
        gateways=1,
        taggers=1,
        exits=1,
        head="groups = 1",
        chains=None,
        extra=None,
    ):
        counts = {
            "tagger": taggers,
            "witness": witnesses,
            "exit": exits,
            "verifier": verifiers,
            "ledger": ledgers,
            "gateway": gateways,
        }
        self.nodes = [f"{role}-{n + 1}" for role, count in counts.items() for n in range(count)]
        self.head, self.extra, self.running, self.mounts = head, extra or {}, {}, []
        self.chains = chain_toml("web", 100) if chains is None else chains

    def __enter__(self):
        self.folder = tempfile.mkdtemp()
        self.data = self.folder + "/d"
        self.init()
        self.token = open(self.data + "/operator.token").read().strip()
        self.sink = socket.socket(type=socket.SOCK_DGRAM)
        self.sink.bind(("127.0.0.1", 7399))
        return self

    def __exit__(self, *error):
        for child in multiprocessing.active_children():
            child.kill()
        for node in list(self.running):
            self.kill(node)
        if keep := os.environ.get("RIG_KEEP_LOGS"):
            shutil.copytree(self.folder + "/logs", keep, dirs_exist_ok=True)
        for path in self.mounts:
            subprocess.run(["umount", "-l", path])
        self.sink.close()
        shutil.rmtree(self.folder)

    def init(self):
        nodes = "".join(
            f'[[node]]\nname = "{node}"\nrole = "{node.split("-")[0]}"\nport = {port_of(node)}\n'
            f'{self.extra.get(node, "")}\n'
            for node in self.nodes
        )
        with open(self.folder + "/c.toml", "w") as out:
            out.write(f'data_dir = "d"\n{self.head}\n{nodes}[[tenant]]\nname = "acme"\n{self.chains}')
        os.makedirs(self.folder + "/logs", exist_ok=True)
        done = subprocess.run([PROGRAM, "init", self.folder + "/c.toml"], capture_output=True, text=True)
        assert done.returncode == 0, done.stderr

    def start(self, *nodes, env=None):
        for node in nodes:
            with open(f"{self.folder}/logs/{node}", "a") as log:
                self.running[node] = subprocess.Popen(
                    [PROGRAM, "run", node, "--settings", self.folder + "/c.toml", "--parent", str(os.getpid())],
                    stdout=log,
                    stderr=log,
                    env={**os.environ, **(env or {})},
                    group=port_of(node),
                )

    def start_all(self):
        self.start(*self.nodes)
        self.await_health()

    def kill(self, *nodes, how=signal.SIGKILL):
        for node in nodes:
            self.running[node].send_signal(how)
        for node in nodes:
            self.running.pop(node).wait()

    def alive(self, node):
        return node in self.running and self.running[node].poll() is None

    def log(self, node):
        return open(f"{self.folder}/logs/{node}", errors="replace").read()

    def state(self, node):
        return f"{self.data}/state/{node}"

    def small_disk(self, node, mib):
        """Moves a stopped node's files to a file system of their own."""
        path = self.state(node)
        os.makedirs(path, exist_ok=True)
        os.rename(path, path + ".was")
        os.mkdir(path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", path], check=True)
        self.mounts.append(path)
        shutil.copytree(path + ".was", path, dirs_exist_ok=True)

    def fill_disk(self, node, leave=0):
        room = os.statvfs(self.state(node))
        with open(self.state(node) + "/filler", "ab") as out:
            subprocess.run(
                ["head", "-c", str(max(0, room.f_bavail * room.f_frsize - leave)), "/dev/zero"],
                stdout=out,
                stderr=subprocess.DEVNULL,
            )

    def cut(self, these, those):
        """Drops TCP between two sets of nodes. Each process has its port for a group id."""
        a, b = (",".join(str(port_of(node)) for node in side) for side in (these, those))
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input=(
                "add table ip rig\nadd chain ip rig out { type filter hook output priority 0; }\n"
                f"add rule ip rig out meta skgid {{ {a} }} tcp dport {{ {b} }} drop\n"
                f"add rule ip rig out meta skgid {{ {b} }} tcp dport {{ {a} }} drop\n"
            ),
        )

    def mend(self):
        subprocess.run(["nft", "flush", "ruleset"], check=True)

    def run(self, *words):
        return subprocess.run([PROGRAM, *map(str, words), "--data-dir", self.data], capture_output=True, text=True)

    def must(self, *words):
        done = self.run(*words)
        assert done.returncode == 0, (words, done.stdout, done.stderr)
        return done.stdout

    def ask(self, path, method="GET", body=None, gateway="gateway-1", token=None, timeout=15):
        """Returns the HTTP status, or 0, and the body."""
        line = http.client.HTTPConnection("127.0.0.1", port_of(gateway) + 2, timeout=timeout)
        try:
            line.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {token or self.token}"},
            )
            answer = line.getresponse()
            return answer.status, json.loads(answer.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, {"error": str(error)}
        finally:
            line.close()

    def status(self):
        code, body = self.ask("/v1/operator/status")
        return body if code == 200 else {}

    def await_health(self, seconds=30):
        need(lambda: self.status().get("health") == "healthy", seconds, "a healthy cluster")

    def group(self, number):
        return next((group for group in self.status().get("groups", []) if group.get("id", 0) == number), {})

    def metrics(self, node):
        line = http.client.HTTPConnection("127.0.0.1", port_of(node) + 1, timeout=3)
        try:
            line.request("GET", "/metrics")
            rows = (row.rsplit(" ", 1) for row in line.getresponse().read().decode().splitlines() if row[:1] != "#")
            return {name: float(value) for name, value in rows}
        except (OSError, http.client.HTTPException):
            return {}

    def verdicts(self, chain="web", most=None):
        """Pages through a chain's list. Returns the verdicts, and the error that stopped it or None."""
        found, cursor = [], ""
        while True:
            code, body = self.ask(f"/v1/chains/{chain}/verdicts?limit={min(most or 10000, 10000)}{cursor}")
            if code != 200:
                return found, f"{code} {body.get('error')}"
            found += body["verdicts"]
            cursor = "&cursor=" + body["cursor"]
            if not body["more"] or (most and len(found) >= most):
                return found[:most], None


def packet(vni, serial, connection=0):
    """VXLAN around a UDP packet."""
    ip = struct.pack("!BBHIBBH2BH4B", 0x45, 0, 78, 0, 64, 17, 0, 198, 18, connection >> 15 & 0xFFFF, 198, 19, 0, 1)
    ip = ip[:10] + struct.pack("!H", ~(sum(struct.unpack("!10H", ip)) % 0xFFFF) & 0xFFFF) + ip[12:]
    udp = struct.pack("!4H", 1024 + (connection & 0x7FFF), 53, 58, 0) + struct.pack("<Q", serial)
    return (struct.pack("!II", 8 << 24, vni << 8) + bytes.fromhex("020000000001 020000000002 0800") + ip + udp).ljust(
        100, b"\0"
    )


def traffic(make, rate, seconds, tagger="tagger-1"):
    """Sends make(0), make(1) and so on to a tagger, evenly, in the background."""

    def send():
        out, start = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
        for serial in range(int(rate * seconds)):
            if (early := start + serial / rate - time.monotonic()) > 0:
                time.sleep(early)
            out.sendto(make(serial), ("127.0.0.1", port_of(tagger)))

    process = multiprocessing.get_context("fork").Process(target=send, daemon=True)
    process.start()
    return process


def main(story):
    """`story` returns whether the fault showed, and what it saw."""
    try:
        faulty, seen = story()
    except Exception:
        traceback.print_exc()
        print("the rig failed")
        sys.exit(2)
    print(("FAULT: " if faulty else "ok: ") + seen)
    sys.exit(1 if faulty else 0)


# RocksDB's write-ahead log, and the steps that the scripts about it share.
BLOCK = 32768
FULL, FIRST, MIDDLE, LAST = 1, 2, 3, 4


def records(data):
    """Yields each write's offset, end and bytes."""
    at = start = 0
    parts = []
    while at + 7 <= len(data):
        if BLOCK - at % BLOCK < 7:
            at += BLOCK - at % BLOCK
            continue
        length, kind = struct.unpack_from("<HB", data, at + 4)
        if at + 7 + length > len(data) or kind == 0:
            return
        if kind in (FULL, FIRST):
            start, parts = at, []
        parts.append(data[at + 7 : at + 7 + length])
        at += 7 + length
        if kind in (FULL, LAST):
            yield start, at, b"".join(parts)


def keys(write):
    def string():
        nonlocal at
        length = shift = 0
        while True:
            length |= (write[at] & 127) << shift
            at, shift = at + 1, shift + 7
            if write[at - 1] < 128:
                at += length
                return write[at - length : at]

    at = 12
    while at < len(write):
        tag, at = write[at], at + 1
        yield string()
        if tag != 0:
            string()


def kind_of(write):
    """`e` for a Raft entry, `p` for an applied page of verdicts, `a` for another applied entry; then the group."""
    all_keys = list(keys(write))
    letter = (
        "p"
        if any(key[:1] == b"s" and key[6:7] == b"p" for key in all_keys)
        else "a" if any(key[:1] == b"a" for key in all_keys) else "e" if all_keys[0][:1] == b"l" else "?"
    )
    return f"{letter}{all_keys[0][4] if len(all_keys[0]) > 4 else ''}"


def saved(cluster, chain):
    return int(cluster.ask(f"/v1/chains/{chain}/verdicts?last=0")[1].get("cursor", ".0").split(".")[1])


def stagger(cluster, env=None):
    """Restarts the ledger nodes in turn, so that their logs begin at different writes."""
    for node in (node for node in cluster.nodes if "ledger" in node):
        cluster.kill(node)
        cluster.start(node, env=env)
        time.sleep(2)
        need(
            lambda: all(group.get("healthy") == 5 for group in cluster.status().get("groups", [{}])),
            20,
            "five replicas",
        )


def revive(cluster, node):
    """Starts it as its supervisor would. Returns its last words if it stops three times."""
    for _ in range(3):
        cluster.start(node)
        time.sleep(5)
        if cluster.alive(node):
            return None
    return cluster.log(node).splitlines()[-1]


def make_leader(cluster, node, group=1):
    for _ in range(30):
        leader = need(lambda: cluster.group(group).get("leader"), 10, "a leader")
        if leader == node:
            return
        cluster.running[leader].send_signal(signal.SIGSTOP)
        time.sleep(1)
        cluster.running[leader].send_signal(signal.SIGCONT)
        need(lambda: cluster.group(group).get("healthy", 0) >= 3 and cluster.group(group).get("leader"), 10, "a leader")
        time.sleep(0.6)
    raise AssertionError(f"{node} never led")
