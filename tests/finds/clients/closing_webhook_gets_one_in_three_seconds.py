"""A webhook that answers 200 and then closes, without saying that it will, gets one incident in 3 s.

Promise (push.md): "Each incident arrives at least once, within 5 s of being saved". RFC 9112, 9.5, allows the close.
Trigger: ten new chains, and then tampering. Control: the answer has `Connection: close`.
"""

# Open: N2625
# Shows: by timing

import json
import time

from harness import CONTROL, get, harm, main, serve, wait_for


def body(cluster):
    token, got = cluster.tenant_with_traffic(), []

    def handle(request, sent):
        got.append(json.loads(sent)["type"])
        request.close_connection = True
        return b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n%s\r\n" % (b"Connection: close\r\n" * CONTROL)

    serve(cluster, handle, 9443)
    cluster.push_to(token, "https://127.0.0.1:9443/")
    time.sleep(3)
    for n in range(10):
        cluster.add_chain("a", f"c{n}", 1100 + n)
    harm()
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    saved = time.monotonic()
    wait_for(lambda: "tampering" in got, 55, "its push")
    took = time.monotonic() - saved
    return took > 8, f"expected the tampering within 5 s; it took {took:.1f} s"


main(body)
