"""A syslog receiver reads each batch at once, and takes 2.5 s to close. 300 chains are added.

With `--control` it takes 0.3 s.
"""

# Open: N3222

import ssl
import time

from harness import CONTROL, main
from receivers import Syslog, add_chains
from testbed.script import wait


def close_slowly(line, unwrap=ssl.SSLSocket.unwrap):
    time.sleep(0.3 if CONTROL else 2.5)
    return unwrap(line)


def body(cluster):
    ssl.SSLSocket.unwrap = close_slowly
    token = cluster.add_tenant("a")
    receiver = Syslog(cluster, "a", token, 5000)
    add_chains(cluster, "a", 300)

    def count():
        return len({incident["id"] for _, incident in receiver.got if incident["type"] == "settings_changed"})

    began = time.time()
    wait(lambda: count() == 300, 45)
    return count() < 300, f"{count()} of the chains' 300 incidents had come after {time.time() - began:.0f} s"


main(body)
