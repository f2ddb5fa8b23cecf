"""H621. settings.md: `host` is "The name or address at which others reach it", and `listen` is by default "A
loopback `host` itself; else all addresses".

Trigger: the nodes' `host` is a name that has only an IPv6 address. --control: it has only an IPv4 address."""

# Open: H621
# Shows: by timing
import os
import sys

if os.environ.setdefault("OWN_MOUNTS", "no") == "no":
    os.environ["OWN_MOUNTS"] = "yes"
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv])

import subprocess

from harness import CONTROL, main, sh


def scene(f):
    address = "10.9.0.1" if CONTROL else "fd00::1"
    (f.root / "hosts").write_text(f"127.0.0.1 localhost\n{address} store.example\n")
    sh(f"ip addr add {address} dev lo && mount --bind {f.root}/hosts /etc/hosts")  # In this script's own namespaces.
    f.nodes = {
        role: dict(role=role, host="store.example") for role in ("ledger", "gateway", "tagger", "exit", "verifier")
    }
    f.head = "replicas = 1\n"
    f.install(f.init())
    f.start()
    healthy = f.healthy(20)
    bound = subprocess.getoutput("ss -Hltn sport = :7500").split()[3:4]
    return (
        not healthy,
        f"expected a healthy cluster; came {f.status()['health'][:140]}; the ledger node listens on {bound}",
    )


main(scene)
