"""A webhook's name has two addresses. The server at the first hangs, and the sound one at the second is never tried.

With `--control` the first server is gone, so that its port refuses connections.
"""

# Fixed: N2824

import pathlib
import socket
import subprocess

from harness import CONTROL, main
from receivers import PORT, Webhook, add_chains
from testbed.script import wait


def body(cluster):
    hosts = pathlib.Path(cluster.path("hosts"))
    hosts.write_text("127.0.0.1 localhost\n::1 hooks.test\n127.0.0.1 hooks.test\n")
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)  # In the script's own mount namespace.
    order = [each[4][0] for each in socket.getaddrinfo("hooks.test", PORT, type=socket.SOCK_STREAM)]
    assert order == ["::1", "127.0.0.1"], order
    # As with a paused process, the kernel takes connections and nobody reads them.
    with socket.create_server(("::1", PORT), family=socket.AF_INET6) as hung:
        if CONTROL:
            hung.close()
        token = cluster.add_tenant("a")
        receiver = Webhook(cluster, "a", token, 1000, "hooks.test")
        add_chains(cluster, "a", 1)
        came = wait(lambda: receiver.got, 60)
        state = cluster.cli(token, "push", "list")[1].splitlines()[1]
    return not came, f"the sound server got {len(came)} incidents within 60 s; {state}"


main(body)
