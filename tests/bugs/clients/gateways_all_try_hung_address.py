"""A webhook's name has two addresses, and the second hangs. The first answers one 503, and is never tried again.

There are three gateways. With `--control` the first server answers no 503.
"""

# Fixed: N3220

import pathlib
import socket
import subprocess
import time

from harness import CONTROL, main, thread
from receivers import PORT, Webhook, add_chains
from testbed.script import wait


def body(cluster):
    hosts = pathlib.Path(cluster.path("hosts"))
    hosts.write_text("127.0.0.1 localhost\n127.0.0.1 hooks.test\n127.0.0.2 hooks.test\n")
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)  # In the script's own mount namespace.
    order = [each[4][0] for each in socket.getaddrinfo("hooks.test", PORT, type=socket.SOCK_STREAM)]
    assert order == ["127.0.0.1", "127.0.0.2"], order
    hung, held = socket.create_server(("127.0.0.2", PORT)), []
    thread(lambda: [held.append(line) for line in iter(hung.accept, None)])
    token = cluster.add_tenant("a")
    receiver = Webhook(cluster, "a", token, 1000, "hooks.test", refusals=0 if CONTROL else 1)
    cluster.run("push", "allow", "a", "127.0.0.0/24", "hooks.test")
    time.sleep(3)
    began = time.time()
    add_chains(cluster, "a", 1)
    came = wait(lambda: receiver.got, 100)
    state = " ".join(cluster.cli(token, "push", "list")[1].splitlines()[1].split())
    seen = f"the sound server got {len(came)} incidents in {time.time() - began:.0f} s"
    return not came, f"{seen}, and the hung one {len(held)} connections; {state}"


main(body, gateways=3)
