"""A cluster of separate "servers" (loopback addresses with a bundle each), in a network namespace and a temporary
folder of its own, and a small client for the calls between nodes. Needs root, for `unshare -n`. $CHAINWITNESS is the
program.

Tenant `acme` has chain `web` (VNI 100) on server A. Tenant `other` has chain `own` (VNI 200) on server B. The client
uses only the bundle that `init` made for server B. A script calls main(scene). The scene returns (fault stands, what
it saw).
"""

import collections
import http.client
import json
import multiprocessing
import os
import pathlib
import resource
import select
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

if os.environ.get("GUARDS_NAMESPACE") != "1":
    os.environ["GUARDS_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, "-B", "-u", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

CONTROL = "--control" in sys.argv
A, B, FRONT = "127.0.2.1", "127.0.2.2", "127.0.3.1"
LEDGERS = {f"ledger-{n}": f"127.0.1.{n}" for n in range(1, 6)}
PULL, FIND_LEADER, WRITE, REPORT, SYNC, RENEW = 1, 21, 40, 41, 60, 70
ROLES = {"tagger": (1, 7100), "witness": (2, 7200), "exit": (3, 7300), "verifier": (4, 7400)}


def chain(tenant, name, vni, side, more=""):
    return (
        f'[[chain]]\ntenant = "{tenant}"\nname = "{name}"\nvni = {vni}\ntagger = "tagger-{side}"\nexit ='
        f' "exit-{side}"\negress = "127.0.0.1:{9000 + vni}"\n{more}'
    )


def firewall(port, more=""):
    return f'[[chain.function]]\nname = "firewall"\nwitness = "witness-a"\naddress = "{A}:{port}"\n{more}'


def wait(test, seconds, step=0.25):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(step)
    return result


def checksum(data):
    data += b"\0" * (len(data) % 2)
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    return struct.pack("!H", ~(total % 0xFFFF or 0xFFFF) & 0xFFFF)


def ipv4(proto, body, ident=0, fragment=0, src=(198, 18, 0, 1), dest=(198, 19, 0, 1)):
    ip = struct.pack("!BBHHHBBH4B4B", 0x45, 0, 20 + len(body), ident & 0xFFFF, fragment, 64, proto, 0, *src, *dest)
    return ip[:10] + checksum(ip) + ip[12:] + body


def vxlan(vni, body, ether_type=0x0800):
    return (
        struct.pack("!II", 8 << 24, vni << 8)
        + bytes.fromhex("020000000001 020000000002")
        + struct.pack("!H", ether_type)
        + body
    )


def packet(vni, serial, port=1024):
    return vxlan(vni, ipv4(17, struct.pack("!4H", port, 53, 58, 0) + struct.pack("<Q", serial).ljust(50, b"\0")))


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out + bytes([number]))


def text(data):
    return varint(len(data)) + data


def message(**fields):
    """Protobuf. f3=7 is field 3, x2=7 a fixed64, and a list a repeated field."""
    out = []
    for key, values in fields.items():
        number = int(key[1:])
        for value in values if isinstance(values, list) else [values]:
            value = value.encode() if isinstance(value, str) else value
            out.append(
                varint(number << 3 | 1) + struct.pack("<Q", value)
                if key[0] == "x"
                else (
                    varint(number << 3 | 2) + text(value)
                    if isinstance(value, bytes)
                    else varint(number << 3) + varint(value)
                )
            )
    return b"".join(out)


def fields(data):
    """Protobuf, as {number: [values]}."""
    at, out = 0, {}

    def number():
        nonlocal at
        value = shift = 0
        while True:
            byte, at = data[at], at + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    while at < len(data):
        key = number()
        if key & 7 == 0:
            value = number()
        else:
            size = number() if key & 7 == 2 else 8 if key & 7 == 1 else 4
            value, at = data[at : at + size], at + size
        out.setdefault(key >> 3, []).append(value)
    return out


def spec(role, more=b""):
    """Server B's node of that role, as it describes itself."""
    number, port = ROLES[role]
    tap = {} if role == "verifier" else {"f5": f"{B}:{port}"}
    return message(f1=f"{role}-b", f2=number, f3=B, f4=f"{B}:{port}", **tap) + more


class Refused(Exception):
    pass


class Link:
    """A connection to a node, under server B's certificate."""

    def __init__(self, rig, host, port=7500, timeout=10):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(rig.certificate)
        context.set_alpn_protocols(["chainwitness/2"])
        self.line, self.calls = context.wrap_socket(socket.create_connection((host, port), timeout)), 0

    def send(self, method, body, answered=True):
        self.calls += 1
        self.line.sendall(struct.pack("<IIBB", len(body), self.calls if answered else 0, 0, method) + body)

    def take(self, size):
        data = bytearray()
        while len(data) < size:
            part = self.line.recv(min(size - len(data), 1 << 20))
            if not part:
                raise ConnectionError("closed")
            data += part
        return bytes(data)

    def answer(self):
        size, _, kind, _ = struct.unpack("<IIBB", self.take(10))
        body = self.take(size)
        if kind == 2:
            raise Refused(body[1:].decode(errors="replace"))
        return body

    def call(self, method, body):
        self.send(method, body)
        return self.answer()


class Rig:
    def __init__(self, root):
        self.root, self.processes, self.over = pathlib.Path(root), {}, False
        self.nodes = {name: dict(role="ledger", host=host) for name, host in LEDGERS.items()}
        for side, host in ("a", A), ("b", B):
            self.nodes |= {f"{role}-{side}": dict(role=role, host=host) for role in ("tagger", "exit", "verifier")}
        self.nodes["gateway"] = dict(role="gateway", host=FRONT)
        self.chains = chain("acme", "web", 100, "a") + chain("other", "own", 200, "b")
        self.sent, self.arrived, self.groups = {}, {}, 2

    def run(self, *words, timeout=40):
        try:
            done = subprocess.run(
                [os.environ["CHAINWITNESS"], *map(str, words)],
                capture_output=True,
                text=True,
                timeout=timeout,
                cwd=self.root,
            )
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(words, 124, "", f"no answer in {timeout} s")
        done.said = " ".join((done.stdout + done.stderr).split())
        return done

    def operator(self, *words, **options):
        return self.run(*words, "--data-dir", self.root / "setup", **options)

    def start(self, *names):
        for name in names or self.nodes:
            with open(self.root / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [
                        os.environ["CHAINWITNESS"],
                        "run",
                        name,
                        "--data-dir",
                        self.root / "servers" / self.nodes[name]["host"],
                        "--parent",
                        str(os.getpid()),
                    ],
                    stdout=log,
                    stderr=log,
                    cwd=self.root,
                )

    def kill(self, *names):
        for process in [self.processes.pop(name) for name in names or list(self.processes)]:
            process.kill()
            process.wait()

    def dead(self):
        return {name: process.returncode for name, process in self.processes.items() if process.poll() is not None}

    def log(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def mib(self, name, key="VmHWM"):
        lines = pathlib.Path(f"/proc/{self.processes[name].pid}/status").read_text().splitlines()
        return next((int(line.split()[1]) >> 10 for line in lines if line.startswith(key)), 0)

    def cpu(self, name):
        parts = pathlib.Path(f"/proc/{self.processes[name].pid}/stat").read_text().rsplit(")")[-1].split()
        return (int(parts[11]) + int(parts[12])) / 100

    def status(self, timeout=20):
        done = self.operator("status", "--json", timeout=timeout)
        return json.loads(done.stdout) if done.returncode == 0 else {"health": "fails: " + done.said[:200]}

    def healthy(self, seconds=40):
        return wait(lambda: self.status()["health"] == "healthy", seconds)

    def boot(self):
        settings = f'data_dir = "setup"\ngroups = {self.groups}\n'
        for name, keys in self.nodes.items():
            settings += f'[[node]]\nname = "{name}"\n' + "".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items())
        (self.root / "fleet.toml").write_text(
            settings + '[[tenant]]\nname = "acme"\n[[tenant]]\nname = "other"\n' + self.chains
        )
        done = self.run("init", "fleet.toml", "--bundles", "servers")
        assert done.returncode == 0, done.said
        self.certificate = self.root / "server-b.pem"
        shutil.copy(
            next(p for p in (self.root / "servers" / B).rglob("*.pem") if "PRIVATE KEY" in p.read_text()),
            self.certificate,
        )
        self.start()
        assert self.healthy(), self.status()

    def get(self, path, host=FRONT, port=7602, timeout=8):
        link = http.client.HTTPConnection(host, port, timeout=timeout)
        try:
            link.request(
                "GET",
                path,
                headers={"Authorization": "Bearer " + (self.root / "setup/operator.token").read_text().strip()},
            )
            answer = link.getresponse()
            return answer.status, answer.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            link.close()

    def page(self, name="web", query="limit=10000"):
        code, body = self.get(f"/v1/chains/{name}/verdicts?{query}")
        return json.loads(body) if code == 200 else {"verdicts": [], "error": f"{code} {body.strip()[:150]}"}

    def current(self, name="web"):
        page = self.page(name, "limit=1")
        return "error" not in page and not page["freshness"]["behind"]

    def traffic(self, vni=100, host=A, rate=300, seconds=170):
        def send():
            out, start = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
            for serial in range(rate * seconds):
                time.sleep(max(0, start + serial / rate - time.monotonic()))
                if self.over:
                    return
                times.append(time.monotonic())
                out.sendto(packet(vni, serial), (host, 7100))
                self.sent[vni] += 1

        def receive():
            while not self.over:
                serial = struct.unpack_from("<Q", line.recv(2048), 50)[0]
                self.slowest = max(self.slowest, time.monotonic() - times[serial])
                self.arrived[vni] += 1

        self.sent[vni] = self.arrived[vni] = self.slowest = 0
        times = []
        line = socket.socket(type=socket.SOCK_DGRAM)
        line.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)
        line.bind(("127.0.0.1", 9000 + vni))
        for job in send, receive:
            threading.Thread(target=job, daemon=True).start()

    def function(self, port, witness=A, drops=lambda datagram: False, delay=0.0):
        """A function for an inline witness, in a process of its own, that hands back what it gets."""

        def serve():
            line, held = socket.socket(type=socket.SOCK_DGRAM), collections.deque()
            line.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)
            line.bind((witness, port))
            while True:
                if select.select([line], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
                    data = line.recv(65536)
                    drops(data) or held.append((time.monotonic() + delay, data))
                while held and held[0][0] <= time.monotonic():
                    line.sendto(held.popleft()[1], (witness, 7201))

        multiprocessing.get_context("fork").Process(target=serve, daemon=True).start()

    def limit_memory(self, mib, *names):
        """As on a machine of that size, so that a runaway cannot hurt this one."""
        for name in names:
            resource.prlimit(self.processes[name].pid, resource.RLIMIT_DATA, (mib << 20, mib << 20))

    def leader(self, group):
        return next(each["leader"] for each in self.status()["groups"] if int(each.get("id", 0)) == group)

    def chains_of_b(self, host=None):
        """What a sync gives verifier-b: {name: (id, group, assignment, key)}."""
        link = Link(self, host or LEDGERS[self.leader(0)])
        update = fields(link.call(SYNC, message(f1=1, f2=spec("verifier"), f5=1)))
        records = [(fields(record[1][0]), record) for record in map(fields, update.get(4, []))]
        return {c[2][0].decode(): (c[1][0], r[2][0], r[4][0], c.get(6, [b""])[0]) for c, r in records}

    def claim_own(self):
        """Stops verifier-b and claims its chain. Returns append(page), which gives the ledger's refusal."""
        chain_id, group, assignment, _ = self.chains_of_b()["own"]
        link = Link(self, LEDGERS[self.leader(group)])
        self.kill("verifier-b")

        self.own = chain_id, group, assignment, link

        def write(serial, **action):
            answer = link.call(WRITE, message(f1=2, x2=77, f3=message(f1=serial, **action)) + struct.pack("<I", group))
            assert answer[-1] == 1, "it does not lead"
            return fields(fields(answer[:-1])[1][0])

        claim = write(1, f2=message(f1=chain_id, f2=assignment))
        assert 1 not in claim, claim
        state = {"serial": 1, "next": claim.get(3, [0])[0]}

        def append(page, verdicts=1, **more):
            state["serial"] += 1
            answer = write(state["serial"], f3=message(f1=chain_id, f2=claim[2][0], f3=state["next"], f4=page, **more))
            state["next"] += 0 if 1 in answer else verdicts
            return answer.get(1, [b""])[0].decode()

        return append


def main(scene):
    root = tempfile.mkdtemp(prefix="cw-")
    rig = Rig(root)
    try:
        stands, saw = scene(rig)
        code, saw = int(stands), ("FAULT: " if stands else "ok: ") + saw
    except Exception as error:
        traceback.print_exc()
        code, saw = 2, f"the harness failed: {error!r}"[:600]
    finally:
        rig.over = True
        rig.kill()
        print("kept", root) if "--keep" in sys.argv else shutil.rmtree(root, ignore_errors=True)
    print(saw)
    sys.exit(code)
