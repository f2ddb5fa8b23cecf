"""An addition to net.py: each machine has a network namespace, an installed program and an `up` of its own.

    client -- [s1] -- link1 -- [s2] -- fw -- [s2] -- link3 -- [s1] -- server

That is the chain of reloads_hide_deeds.py. Three more machines keep the verdicts, and `s3` is yet to join.
"""

import json
import os
import signal
import subprocess
from pathlib import Path

import net
from reloads_hide_deeds import prepare, serve, settings
from testbed.nodes import Nodes
from testbed.script import PROGRAM, wait_for

OLD, NEW = Path(PROGRAM), Path(PROGRAM).parent / "next/chainwitness"
STORES = ("store-a", "store-b", "store-c")
HOSTS = {name: f"10.9.0.{n}" for n, name in enumerate((*STORES, "s1", "s2", "s3", "s4"), 1)}
NODES = {
    "store-a": {"ledger-a": "ledger", "gateway-a": "gateway"},
    "store-b": {"ledger-b": "ledger", "gateway-b": "gateway"},
    "store-c": {"ledger-c": "ledger"},
    "s1": {"tagger": "tagger", "exit": "exit", "verifier-s1": "verifier"},
    "s2": {"witness": "witness", "verifier-s2": "verifier"},
}


def put_between(machine, guest):
    """The guest's port moves to the machine, which bridges it to the link."""
    port, link = f"to-{guest}", "link1" if guest in ("client", "ea") else "link3"
    net.sh(f"ip link set dev {port} netns {machine}")
    net.wire(port, machine, f"up-{guest}", link)
    net.sh(
        f"""ip link add name br-{guest} up type bridge mcast_snooping 0
        ip link set dev up-{guest} master br-{guest}; ip link set dev {port} master br-{guest} up""",
        machine,
    )


class Machines(Nodes):
    def __init__(self, chains=""):
        super().__init__()
        self.root = os.getcwd()
        prepare()
        net.namespaces(*HOSTS)
        net.sh("ip link add name lan up type bridge; ip address add 10.9.0.254/24 dev lan")
        for machine, host in HOSTS.items():
            net.wire(f"lan-{machine}", machine, "lan0", "lan")
            net.sh(f"ip address add {host}/24 dev lan0", machine)
            Path(machine, "data").mkdir(parents=True)
            self.install(machine, OLD)
        for machine, guest in ("s1", "client"), ("s1", "server"), ("s2", "ea"), ("s2", "eb"):
            put_between(machine, guest)
        text = "groups = 1\nreplicas = 3\n"
        for machine, nodes in NODES.items():
            for name, role in nodes.items():
                text += f'[[node]]\nname = "{name}"\nrole = "{role}"\nhost = "{HOSTS[machine]}"\n'
        Path("fleet.toml").write_text(text)
        self.execute("init", "fleet.toml", "--bundles", "bundles")
        for machine in NODES:
            self.unpack("bundles", machine)
            self.start(machine)
        self.await_health()
        self.execute("tenant", "add", "acme")
        self.apply(settings() + chains, "--wait")
        net.Job("server", serve)
        wait_for(lambda: net.sh("ss -Hlun sport = :6008", "server"), 30, "the server")

    def unpack(self, bundles, machine):
        net.sh(f"cp -r {bundles}/{HOSTS[machine]}/. {machine}/data")

    def install(self, machine, release):
        net.sh(f"cp {release} {machine}/new; mv {machine}/new {machine}/chainwitness")

    def on(self, machine, *words):
        words = [f"{machine}/chainwitness", *words, "--data-dir", f"{machine}/data"]
        done = subprocess.run(["ip", "netns", "exec", machine, *words], capture_output=True, text=True, timeout=90)
        done.said = " ".join((done.stdout + done.stderr).split())
        return done

    def start(self, machine):
        up = [f"{machine}/chainwitness", "up", "--data-dir", f"{machine}/data"]
        self.launch(machine, ["ip", "netns", "exec", machine, *up])
        net.started.append(self.processes[machine])

    def stop(self, machine):
        self.signal(signal.SIGTERM, machine)
        self.processes[machine].wait(60)

    def children(self, machine):
        lists = Path(f"/proc/{self.processes[machine].pid}/task").glob("*/children")
        try:
            return {int(pid) for path in lists for pid in path.read_text().split()}
        except OSError:  # A thread has just ended.
            return self.children(machine)

    def change_to(self, release, *machines):
        """Step 2 of the runbook. Returns once their old processes have gone."""
        old = {machine: self.children(machine) for machine in machines}
        for machine in machines:
            self.install(machine, release)
            assert (done := self.on(machine, "upgrade", "check")).returncode == 0, done.said
        self.signal(signal.SIGUSR2, *machines)
        wait_for(lambda: not any(self.children(each) & old[each] for each in machines), 90, "the old nodes to end")

    def link(self, machine, state):
        net.sh(f"ip link set dev lan-{machine} {'master lan' if state == 'up' else 'nomaster'}")

    def invite(self, machine, *flags):
        return self.execute("server", "invite", machine, "--host", HOSTS[machine], *flags).stdout

    def join(self, machine, token):
        Path(machine, "token").write_text(token)
        gateway = f"https://{HOSTS['store-a']}:7602"
        return self.on(machine, "join", "--gateway", gateway, "--token-file", f"{machine}/token")

    def apply(self, chains, *flags):
        Path("chains.toml").write_text(chains)
        return self.execute("chain", "apply", *flags, "chains.toml")

    def await_health(self):
        wait_for(lambda: self.execute("status", "--check", check=False).returncode == 0, 60, "a healthy cluster")

    def verdicts(self, name="web"):
        return [json.loads(line) for line in self.execute("observe", name, "--all", "--json").stdout.splitlines()]
