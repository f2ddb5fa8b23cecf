"""A cluster of separate processes in a temporary folder and a network namespace of its own, with made-up traffic.

Needs root, for `unshare -n`. $CHAINWITNESS is the path of the program. A script passes its body to `main`, and exits 1
while its fault stands, 0 once it is mended, and 2 if the harness failed. `--control` leaves the trigger out.
"""

import datetime
import json
import multiprocessing
import os
import resource
import signal
import socket
import struct
import subprocess
import tempfile
import time

from testbed.nodes import Nodes
from testbed.reading import request, seconds  # noqa: F401
from testbed.script import CONTROL, PROGRAM, isolate, outcome_of, paced, thread, wait_for  # noqa: F401
from testbed.traffic import datagram, listen

isolate()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

TAGGER, WITNESS_RETURN, FUNCTION, API = 7100, 7201, 9000, [7602, 7605]
DROP, MODIFY = 1, 2  # What a packet asks the function to do with it.
fork = multiprocessing.get_context("fork")


class Cluster(Nodes):
    def __init__(self, ledgers=3, gateways=2, verifiers=1, groups=1, replicas=3, verifier_keys=""):
        super().__init__()
        self.counts = dict(tagger=1, witness=1, exit=1, verifier=verifiers, ledger=ledgers, gateway=gateways)
        self.head = f"groups = {groups}\nreplicas = {replicas}\n"
        self.keys, self.nodes, self.others = {"verifier": verifier_keys}, self.processes, []

    def __enter__(self):
        self.folder = tempfile.TemporaryDirectory()
        self.root, self.data = self.folder.name, self.path("d")
        os.mkdir(self.data, 0o700)
        with open(self.data + "/chainwitness.toml", "w") as file:
            file.write('data_dir = "."\n' + self.head)
            file.writelines(
                f'[[node]]\nrole = "{role}"\ncount = {n}\n{self.keys.get(role, "")}\n'
                for role, n in self.counts.items()
            )
        self.execute("init", file.name)
        for role, count in self.counts.items():
            for n in range(count):
                self.start(f"{role}-{n + 1}")
        self.wait_healthy()
        self.operator = open(self.data + "/operator.token").read().strip()
        self.background(function)
        return self

    def __exit__(self, *error):
        for process in [*self.others, *self.nodes.values()]:
            process.kill()
            (process.wait if hasattr(process, "wait") else process.join)()
        self.folder.cleanup()

    def path(self, name):
        return os.path.join(self.folder.name, name)

    def command(self, node):
        return [PROGRAM, "run", node, "--data-dir", self.data, "--parent", os.getpid()]

    def megabytes(self, node):
        return int(open(f"/proc/{self.nodes[node].pid}/statm").read().split()[1]) * 4096 / 1e6

    def wait_healthy(self):
        check = [PROGRAM, "status", "--check", "--data-dir", self.data]
        wait_for(lambda: subprocess.run(check, capture_output=True).returncode == 0, 40, "a healthy cluster")

    def run(self, *words):
        """An operator's command."""
        return self.execute(*words, "--data-dir", self.data, timeout=None).stdout

    def add_tenant(self, name):
        return max(self.run("tenant", "add", name).split(), key=len)

    def add_chain(self, tenant, name, vni, *flags):
        """It has one function, `fw`, which harms the packets that ask for it."""
        taps = ["--tagger", "tagger-1", "--exit", "exit-1", "--egress", "127.0.0.1:8000"]
        self.run(
            "chain",
            "add",
            name,
            "--tenant",
            tenant,
            "--vni",
            vni,
            *taps,
            "--function",
            f"fw=witness-1,127.0.0.1:{FUNCTION}",
            *flags,
        )

    def spawn(self, token, *words, ports=API, **options):
        """A tenant's command, with every gateway named."""
        urls = ",".join(f"http://127.0.0.1:{port}" for port in ports)
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True, **options}
        env = {**os.environ, "CHAINWITNESS_GATEWAY": urls, "CHAINWITNESS_TOKEN": token}
        self.others.append(subprocess.Popen([PROGRAM, *map(str, words)], env=env, **options))
        return self.others[-1]

    def cli(self, token, *words, timeout=60, **options):
        process = self.spawn(token, *words, **options)
        out, err = process.communicate(timeout=timeout)
        return process.returncode, out, err

    def background(self, job, *arguments):
        self.others.append(fork.Process(target=job, args=arguments, daemon=True))
        self.others[-1].start()
        return self.others[-1]


def lines_of(pipe):
    """A list that grows by (time, line)."""
    lines = []
    thread(lambda: [lines.append((time.time(), line.rstrip("\n"))) for line in pipe])
    return lines


def get(token, path, port=API[0]):
    answer = request(token, path, port)
    body = answer.read()
    assert answer.status == 200, (path, answer.status, body)
    return json.loads(body)


def read_all(token, path, member="verdicts", port=API[0]):
    items, cursor = [], ""
    while True:
        page = get(token, path + ("&" if "?" in path else "?") + f"limit=1000{cursor}", port)
        items += page[member]
        cursor = "&cursor=" + page["cursor"]
        if not page["more"]:
            return items


def stamp(moment):
    return datetime.datetime.fromtimestamp(moment, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def packet(vni, serial, port=1024, act=0, host=1):
    return datagram(vni, struct.pack("<BQd", act, serial, time.time()), port, host)


def send(make, rate, duration):
    """Sends make(0), make(1) and so on to the tagger, evenly."""
    out = socket.socket(type=socket.SOCK_DGRAM)
    for serial in paced(rate, duration):
        out.sendto(make(serial), ("127.0.0.1", TAGGER))


def function():
    line = listen(("127.0.0.1", FUNCTION))
    while True:
        data = line.recv(65536)
        if data[50] != DROP:
            line.sendto(data[:-1] + b"!" if data[50] == MODIFY else data, ("127.0.0.1", WITNESS_RETURN))


def main(body, **shape):
    """`body(cluster)` returns whether the fault stands, and what it saw."""

    def give_up(*_):
        raise RuntimeError("out of time")

    def job():
        with Cluster(**shape) as cluster:
            return body(cluster)

    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(int(os.environ.get("REPRO_SECONDS", 175)))
    os._exit(outcome_of(job))
