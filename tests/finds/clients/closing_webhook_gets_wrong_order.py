"""A quick webhook that takes one request a connection gets incidents out of order.

Promise (push.md): each arrives "in the order of `GET /v1/incidents`", unless the receiver is too slow for 5 s.
Trigger: the answers have `Connection: close`. Four incidents wait while it is down. Control: it keeps the connection.
"""

# Open: N2683
# Shows: by timing

import json
import time

from harness import CONTROL, answer_of, get, harm, main, read_all, serve, wait_for


def body(cluster):
    token, got, up = cluster.tenant_with_traffic(), [], []

    def handle(request, sent):
        if not up:
            return answer_of(status=503)
        got.append(json.loads(sent))
        request.close_connection = not CONTROL
        return b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n%s\r\n" % (b"" if CONTROL else b"Connection: close\r\n")

    def order(incidents):
        mine = (each for each in incidents if each["type"] == "tampering" or each["chain"] != "web")
        return list(dict.fromkeys(each["chain"] for each in mine))

    serve(cluster, handle, 9443)
    cluster.push_to(token, "https://127.0.0.1:9443/")
    time.sleep(4)
    for n in range(3):
        cluster.add_chain("a", f"c{n}", 1100 + n)
    time.sleep(3)
    harm()
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 20, "the incident")
    time.sleep(3)
    up.append(True)
    wait_for(lambda: len(order(got)) == 4, 30, "the pushes")
    listed = order(read_all(token, "/v1/incidents", "incidents"))
    return order(got) != listed, f"expected the incidents of {listed}; got {order(got)}"


main(body, gateways=1)
