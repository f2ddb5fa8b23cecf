#!/usr/bin/env python3
"""A reload meets a fault and a change of settings at once, under the deeds of reloads_hide_deeds.py.

The script relays the handover's messages, so that each fault comes between two of them. Each deed has its own
connection. It must be told once, or lie in a time of unknown contents. Nothing else may be accused, and honest packets
must come back. `--seed N` draws other faults, and `--plan TAP,MOMENT,FAULT,CHANGE,` fixes some of the draws. `--pause`
is in seconds, `--keep FOLDER` saves the logs, and `--filters` is as in that script.
"""

# Fixed: N5751 --rounds 5 --plan tagger,replaced,kill-old,,
# Needs: cores

import collections
import datetime
import fcntl
import json
import os
import random
import select
import signal
import socket
import struct
import sys
import time

import net
from reloads_hide_deeds import C4, CLIENT, DEEDS, HONEST, S4, TAPS, forged, prepare, serve, settings
from testbed.script import wait_for


def option(name, default):
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


ROUNDS = int(option("--rounds", 6))
FIRST_PORT = 10000
SERVER = "127.0.0.1"
MOMENTS = ("loaded", "named", "replaced", "logs", "done")
FAULTS = ("kill-old", "kill-new", "pause-old", "pause-new", "kill-verifier", "pause-verifier")
CHANGES = ("key", "permission", "port", "none")
DATING = 0.02


def send():
    """Until the file `done` is there. Returns each deed's port and time, and the times of the honest packets lost."""
    rogue = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    rogue.bind(("rogue", 0))
    net.enter("client")
    honest, lines = net.listen(("", 4000), 256), collections.deque(maxlen=500)
    deeds, awaited = {}, {}

    def collect(patience):
        while select.select([honest], [], [], patience)[0]:
            awaited.pop(honest.recv(100), None)

    for turn in net.paced(50, 600):
        if os.path.exists("done"):
            collect(2)
            return deeds, sorted(awaited.values())
        own, port = FIRST_PORT + turn, list(DEEDS)[turn % len(DEEDS)]
        before = time.time()
        if port == 6003:
            rogue.send(forged(own))
        else:
            lines.append(socket.socket(type=socket.SOCK_DGRAM))
            lines[-1].bind((C4, own))
            lines[-1].sendto(b"\0" + os.urandom(8), (S4, port))
        deeds[own] = port, before, time.time()
        for _ in range(8):
            awaited[datagram := b"\0" + os.urandom(8)] = time.time()
            honest.sendto(datagram, (S4, HONEST))
        collect(0)


class Relay:
    """Stands between a tap's two processes."""

    def __init__(self, tap):
        path = f"data/state/{tap}/handover"
        os.rename(path, path + ".old")
        self.path, self.listener = path, socket.socket(socket.AF_UNIX)
        self.listener.bind(path)
        self.listener.listen()
        self.listener.settimeout(30)

    def connect(self):
        self.new, self.old = self.listener.accept()[0], socket.socket(socket.AF_UNIX)
        self.listener.close()
        self.old.connect(self.path + ".old")

    @staticmethod
    def receive(line):
        header, descriptors, _, _ = socket.recv_fds(line, 4, 1, socket.MSG_WAITALL)
        if not header:
            raise ConnectionError
        size = struct.unpack("I", header)[0]
        return header, descriptors, line.recv(size, socket.MSG_WAITALL) if size else b""

    def run(self, at):
        """Calls at(moment) while it holds the message of that moment."""
        try:
            for moment, source in zip(MOMENTS, (self.new, self.old) * 2):
                target, has_more = self.old if source is self.new else self.new, True
                while has_more:
                    header, descriptors, body = self.receive(source)
                    has_more = moment == "named" and body
                    if not has_more:
                        at(moment)
                    socket.send_fds(target, [header], descriptors)
                    target.sendall(body)
                    list(map(os.close, descriptors))
            at("done")
        except ConnectionError:
            pass
        self.new.close()
        self.old.close()


class Trouble:
    def __init__(self, cluster):
        self.cluster, self.rejects, self.has_port = cluster, False, False

    def change(self, what):
        """The commands return only once the taps have heard, so none is awaited."""
        words = ()
        if what == "key":
            words = "chain", "rotate-key", "web"
        elif what == "permission":
            self.rejects = not self.rejects
            with open("chain.toml", "w") as file:
                file.write(settings("ports/web", ["nat", "reject"][: 1 + self.rejects]))
            words = "chain", "apply", "chain.toml"
        elif what == "port":
            self.has_port = not self.has_port
            if self.has_port:
                net.sh("ip link add name vm up type veth peer name vm-end address 02:00:00:00:00:77")
                words = "port", "put", "web", "vm", SERVER, "--interface", "vm", "--mac", "02:00:00:00:00:77"
            else:
                net.sh("ip link del vm")
                words = "port", "delete", "web", "vm", SERVER
        if words:
            net.start([self.cluster.program, *words, "--data-dir", "data"])
            time.sleep(0.3)

    def reload(self, tap, moment, fault, change, changes_first):
        cluster, old = self.cluster, self.cluster.processes[tap]
        old.send_signal(signal.SIGUSR2)
        with open(f"data/state/{tap}/lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
        relay = Relay(tap)
        if changes_first:
            self.change(change)
        cluster.start(tap)
        relay.connect()
        verb, whom = fault.split("-")
        victim = {"old": old, "new": cluster.processes[tap], "verifier": cluster.processes["verifier"]}[whom]

        def strike(now):
            if now != moment:
                return
            victim.send_signal(signal.SIGKILL if verb == "kill" else signal.SIGSTOP)
            if verb == "pause":
                net.start(["sh", "-c", f"sleep {option('--pause', 1.5)}; kill -CONT {victim.pid}"])
            if not changes_first:
                self.change(change)

        relay.run(strike)
        if verb == "kill" and whom != "old":
            victim.wait()
            cluster.start(tap if whom == "new" else whom)
        old.wait(60)
        wait_for(lambda: cluster.metric(tap, "tap_kernel_chains") and cluster.healthy(), 60, "the cluster")


def seconds(text):
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def audit(verdicts, deeds):
    """Returns what is wrong, and how many deeds lie untold in gaps."""
    wrongs, told, nameless = [], collections.Counter(), collections.Counter()
    names = collections.Counter((verdict["flow"], verdict["block"]) for verdict in verdicts)
    wrongs += [f"two verdicts on {name}" for name, count in names.items() if count > 1]
    for verdict, finding in ((verdict, each) for verdict in verdicts for each in verdict.get("findings", [])):
        readings = {f"{each['kind']} at {each['where']}" for each in (finding, *finding.get("or", []))}
        own = max(finding.get("src_port", 0), finding.get("dest_port", 0))
        if own in deeds and DEEDS[deeds[own][0]] in readings:
            told[own] += finding["packets"]
        elif not own and readings & set(DEEDS.values()):
            nameless[f"{finding['kind']} at {finding['where']}"] += finding["packets"] + finding.get("sequels", 0)
        else:
            wrongs.append(f"not done: {verdict['first_time']} {json.dumps(finding)}")
    wrongs += [f"told twice: {deeds[own]}" for own, count in told.items() if count > 1]
    gaps = [
        (seconds(verdict["first_time"]) - DATING, seconds(verdict["last_time"]) + DATING)
        for verdict in verdicts
        if verdict.get("contents") == "unknown"
    ]
    untold = [deed for own, deed in deeds.items() if own not in told]
    in_gaps = [deed for deed in untold if any(first <= deed[2] and deed[1] <= last for first, last in gaps)]
    for port, name in DEEDS.items():
        if nameless[name] > sum(deed[0] == port for deed in untold):
            wrongs.append(f"too many of {name}")
        plain = [deed for deed in untold if deed[0] == port and deed not in in_gaps]
        if len(plain) > nameless[name]:
            wrongs.append(f"untold: {name} at {[clock(deed[1]) for deed in plain]}")
    return wrongs, len(in_gaps)


def clock(moment):
    return datetime.datetime.fromtimestamp(moment, datetime.timezone.utc).strftime("%T.%f")[:-3]


def job():
    prepare()
    cluster = net.Cluster(settings("ports/web"))
    cluster.run("port", "put", "web", "client", SERVER, "--interface", "to-client", "--mac", CLIENT)
    cluster.run("port", "wait", "web", "client", SERVER)
    net.Job("server", serve)
    wait_for(lambda: net.sh("ss -Hlun sport = :6008", "server"), 30, "the server")
    began = len(cluster.verdicts())
    sender, trouble, draw = net.Job(None, send), Trouble(cluster), random.Random(int(option("--seed", 1)))
    for _ in range(ROUNDS):
        time.sleep(4)
        plan = [draw.choice(each) for each in (TAPS, MOMENTS, FAULTS, CHANGES, (False, True))]
        plan = [given or drawn for given, drawn in zip(option("--plan", ",,,,").split(","), plan)]
        print(clock(time.time()), plan)
        if not net.CONTROL:
            trouble.reload(*plan)
    time.sleep(2)
    open("done", "w").close()
    deeds, lost = sender.result()
    wait_for(cluster.healthy, 30, "the verdicts")
    verdicts = cluster.verdicts()[began:]
    wrongs, hidden = audit(verdicts, deeds)
    hubs = net.sh("ip -o link").count(": cwhub")  # That of the last process to be killed may be left.
    if keep := option("--keep", ""):
        net.sh(f"mkdir -p {keep}; cp *.log {keep}; {cluster.program} observe web --all --data-dir data >{keep}/told")
    seen = wrongs, f"{hidden} of {len(deeds)} deeds in gaps", f"lost {list(map(clock, lost))}", f"{hubs} hubs"
    return bool(wrongs or lost or hubs > 2), (*seen, net.tally(verdicts))


if __name__ == "__main__":
    net.main(job)
