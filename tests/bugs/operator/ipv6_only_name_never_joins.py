"""The nodes' `host` is a name that has only an IPv6 address. The cluster must form. Control: it has only IPv4."""
# Fixed: H621

import subprocess

from fleet import CONTROL, main


def scene(f):
    address = "10.9.0.1" if CONTROL else "fd00::1"
    (f.root / "hosts").write_text(f"127.0.0.1 localhost\n{address} store.example\n")
    subprocess.run(["ip", "addr", "add", address, "dev", "lo"], check=True)
    subprocess.run(["mount", "--bind", f.root / "hosts", "/etc/hosts"], check=True)  # In its own mount namespace.
    f.nodes = {role: dict(role=role, host="store.example") for role in "ledger gateway tagger exit verifier".split()}
    f.head = "replicas = 1\n"
    f.install(f.init())
    f.start()
    if not f.healthy():
        return True, f.status()["health"]
    named = f.operator("tenant", "list", "--gateway", "https://STORE.example:7602", check=False)
    return named.returncode != 0, named.said


main(scene)
