#!/usr/bin/env python3
"""`node remove` of a gateway takes effect, but a reverse proxy loses the answer and says 504. The set-up folder's
commands must then send that machine no token. With --control the proxy says 503.
"""

# Fixed: N1091

import http.client
import http.server
import threading

from fleet import CONTROL, FRONT, main

OTHER = "127.0.3.2"
REMOVE = "node remove gateway --gateway http://127.0.0.1:7999".split()


def serve(address, handle):
    class Handler(http.server.BaseHTTPRequestHandler):
        do_GET = do_DELETE = handle

        def log_message(self, *words):
            pass

    threading.Thread(target=http.server.HTTPServer(address, Handler).serve_forever, daemon=True).start()


def scene(f):
    def proxy(request):
        link = http.client.HTTPConnection(OTHER, 7602, timeout=20)
        link.request(request.command, request.path, headers={"Authorization": request.headers["Authorization"]})
        answer = link.getresponse()
        body = answer.read()
        if request.command == "DELETE":
            return request.send_error(503 if CONTROL else 504)
        request.send_response(answer.status)
        request.send_header("Content-Length", str(len(body)))
        request.end_headers()
        request.wfile.write(body)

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
