#!/usr/bin/env python3
"""`node remove` of a gateway takes effect, but its answer is lost, and the operator runs it again. The set-up folder's
commands must then send that machine no token. With --control the answer comes.

Before that, a removal that is refused must leave the folder's list as it was.
"""
# Fixed: N990

from fleet import CONTROL, FRONT, main
from testbed.serving import forward, reply, serve

OTHER = "127.0.3.2"
REMOVE = "node remove gateway --gateway http://127.0.0.1:7999".split()


def scene(f):
    def proxy(request):
        if request.command == "DELETE" and refuses:
            return request.send_error(409)
        answer = forward(request, OTHER)
        if request.command == "GET" or CONTROL:
            reply(request, *answer)

    def listen(request):
        heard.append(request.headers["Authorization"])
        request.send_error(503)

    f.nodes["other"] = dict(role="gateway", host=OTHER)
    f.boot()
    heard, refuses, listed = [], True, (f.setup / "gateways").read_text()
    serve(("127.0.0.1", 7999), proxy)
    assert "409" in f.operator(*REMOVE, check=False).said
    kept = (f.setup / "gateways").read_text() == listed
    f.init()
    kept &= (f.setup / "gateways").read_text() == listed

    refuses = False
    assert (f.operator(*REMOVE, check=False).returncode == 0) == CONTROL
    again = f.operator(*REMOVE, check=False)
    assert "no node" in again.said, again.said
    f.stop("gateway")
    serve((FRONT, 7602), listen)
    f.operator("status")
    f.init()
    f.operator("status")
    told = f"Bearer {(f.setup / 'operator.token').read_text().strip()}" in heard
    return told or not kept, f"the removed gateway's address was sent the token: {told}; a refusal kept it: {kept}"


main(scene)
