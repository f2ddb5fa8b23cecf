"""H625. Promise 10: a stolen server's certificate gives "no power over the cluster. Once expelled it is refused
everywhere." install.md: after `server admit`, "Its older certificates stay refused."

Trigger: an edge server is expelled, rebuilt and admitted. Its old certificate then opens TLS connections to this
cluster's ledger nodes and taps, and sends nothing on them. --control: the same connections, with the certificate of
another expelled server."""

# Open: H625
# Shows: by timing
import collections
import multiprocessing
import ssl

import json
import shutil
import socket
import subprocess
import time

from harness import CONTROL, EDGE, EDGE2, Receiver, Sender, main, wait


def connect_often(certificate, address):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(certificate)
    tls.set_alpn_protocols(["chainwitness/2"])
    held = collections.deque(maxlen=100)
    while True:
        try:
            held.append(tls.wrap_socket(socket.create_connection(address, 2)))
        except OSError:
            pass
        time.sleep(0.003)


def scene(f):
    f.nodes["other"] = dict(role="witness", host=EDGE2)
    f.boot()
    old = shutil.copy(f.setup / "identities" / ("other.pem" if CONTROL else "verifier.pem"), f.root / "old.pem")
    f.run("server", "expel", EDGE2), f.run("node", "remove", "other"), f.run("server", "expel", EDGE)
    f.stop("tagger", "exit", "verifier", "other")
    shutil.rmtree(f.folder("tagger"))
    f.run("server", "admit", EDGE, f.settings)
    f.install(f.init(), "tagger")
    f.start("tagger", "exit", "verifier")
    Receiver(), Sender()
    assert wait(lambda: f.node("verifier").get("chains") == 1, 60) and f.healthy()

    def opened():
        return {
            line.split()[3]
            for line in subprocess.getoutput("ss -Htnp").splitlines()
            if f"pid={f.processes['verifier'].pid}," in line and line.split()[3].startswith("127.0.0.1:")
        }

    addresses = [(f"127.0.1.{n}", 7500) for n in (1, 2, 3)] + [(EDGE, 7100), (EDGE, 7300)]
    callers = [multiprocessing.Process(target=connect_often, args=(old, address), daemon=True) for address in addresses]
    before, seen, behind = opened(), set(), 0
    try:
        for caller in callers:
            caller.start()
        for _ in range(60):
            seen |= opened()
            behind += json.loads(f.http("/v1/chains/web/verdicts?last=1")[1]).get("freshness", {}).get("behind", True)
            time.sleep(0.25)
    finally:
        for caller in callers:
            caller.kill()
    return (
        len(seen - before) > 15,
        (
            "expected the rebuilt server to keep its connections; its verifier had to open at least"
            f" {len(seen - before)} new ones, and its chain was behind at {behind} of 60 looks"
        ),
    )


main(scene)
