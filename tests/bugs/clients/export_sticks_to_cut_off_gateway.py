"""`export` fails on a first gateway that is cut off and answers 503, and never tries the second, which is healthy.

Control: the healthy gateway is named first. Needs nft.
"""

# Fixed: N276

import time

from cuts import GROUP, filter_output, restart_in_group
from harness import API, CONTROL, main


def body(cluster):
    restart_in_group(cluster, "gateway-1", GROUP)
    cluster.wait_healthy()
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    filter_output(f"meta skgid {GROUP} tcp sport != 7602 drop")
    time.sleep(5)
    ports = API[::-1] if CONTROL else API
    assert cluster.cli(token, "observe", "web", ports=ports)[0] == 0
    tries = [cluster.cli(token, "export", "web", "--out", cluster.path(f"export{n}"), ports=ports) for n in range(3)]
    return any(code for code, _, _ in tries), f"observe worked; export gave {[(code, err) for code, _, err in tries]}"


main(body)
