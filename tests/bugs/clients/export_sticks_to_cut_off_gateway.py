"""`export` fails on a first gateway that is cut off and answers 503, and never tries the second, which is healthy.

Control: the healthy gateway is named first. Needs nft.
"""

# Fixed: N276

import os
import subprocess
import time

from harness import API, CONTROL, main

GROUP = 4321
RULES = f"""table inet cut {{
    chain out {{
        type filter hook output priority 0
        meta skgid {GROUP} tcp sport != 7602 drop
    }}
}}
"""


def cut():
    subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
    time.sleep(5)


def body(cluster):
    cluster.kill("gateway-1")
    os.setegid(GROUP)  # So that the filter can tell its sockets from the others.
    cluster.start("gateway-1")
    os.setegid(0)
    cluster.wait_healthy()
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    cut()
    ports = API[::-1] if CONTROL else API
    assert cluster.cli(token, "observe", "web", ports=ports)[0] == 0
    tries = [cluster.cli(token, "export", "web", "--out", cluster.path(f"export{n}"), ports=ports) for n in range(3)]
    return any(code for code, _, _ in tries), f"observe worked; export gave {[(code, err) for code, _, err in tries]}"


main(body)
