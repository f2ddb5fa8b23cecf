"""Small HTTP servers, which stand for proxies and for machines that should hear nothing."""

import http.client
import http.server

from .script import thread


def serve(address, handle):
    """`handle` gets each GET and DELETE, one at a time."""

    class Handler(http.server.BaseHTTPRequestHandler):
        do_GET = do_DELETE = handle

        def log_message(self, *words):
            pass

    thread(http.server.HTTPServer(address, Handler).serve_forever)


def reply(request, status, body):
    request.send_response(status)
    request.send_header("Content-Length", str(len(body)))
    request.end_headers()
    request.wfile.write(body)


def forward(request, host, port=7602):
    """Returns the status and the body of that gateway's answer."""
    link = http.client.HTTPConnection(host, port, timeout=20)
    link.request(request.command, request.path, headers={"Authorization": request.headers["Authorization"]})
    answer = link.getresponse()
    return answer.status, answer.read()
