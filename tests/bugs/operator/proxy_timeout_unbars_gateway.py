#!/usr/bin/env python3
"""`node remove` of a gateway takes effect, but a reverse proxy loses the answer and says 504. The set-up folder's
commands must then send that machine no token. With --control the proxy says 503.
"""

# Fixed: N1091

from fleet import CONTROL, FRONT, main
from testbed.serving import forward, reply, serve

OTHER = "127.0.3.2"
REMOVE = "node remove gateway --gateway http://127.0.0.1:7999".split()


def scene(f):
    def proxy(request):
        answer = forward(request, OTHER)
        if request.command == "DELETE":
            return request.send_error(503 if CONTROL else 504)
        reply(request, *answer)

    def listen(request):
        heard.append(request.headers["Authorization"])
        request.send_error(503)

    f.nodes["other"] = dict(role="gateway", host=OTHER)
    f.boot()
    heard = []
    serve(("127.0.0.1", 7999), proxy)
    assert f.operator(*REMOVE, check=False).returncode == 2
    assert "no node" in f.operator(*REMOVE, check=False).said
    f.stop("gateway")
    serve((FRONT, 7602), listen)
    f.operator("status")
    told = f"Bearer {(f.setup / 'operator.token').read_text().strip()}" in heard
    return told, f"the removed gateway's address was sent the token: {told}"


main(scene)
