"""A gateway whose answers a check writes, for states that a real cluster is slow to reach or does not stay in.

It serves the page from web/, or from the folder in $WEB.
"""

import datetime
import json
import os
import time
import unittest
import urllib.parse
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from typing import Any, Callable

WEB = os.environ.get("WEB", str(Path(__file__).parents[2] / "web"))
CURRENT = {"behind": False, "age_ms": 1}
BEHIND = {"behind": True, "age_ms": None}


def ago(seconds: float) -> str:
    moment = datetime.datetime.fromtimestamp(time.time() - seconds, datetime.timezone.utc)
    return moment.strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def page(**members: Any) -> Any:
    return {"cursor": "0", "more": False, "expired": False, "freshness": CURRENT} | members


def status(elapsed_ms: int = 0, **members: Any) -> Any:
    return {"status": {"cursor": "0", "freshness": CURRENT, "elapsed_ms": elapsed_ms} | members}


def incident(number: int, kind: str = "modify", where: str = "fw>ids", **members: Any) -> Any:
    return {
        "id": f"1.{number}",
        "type": "drop" if kind == "drop" else "tampering",
        "chain": "web",
        "chain_id": 1,
        "first_time": ago(60),
        "last_time": ago(60),
        "severity": "critical",
        "settings_version": 1,
        "summary": f"number {number}",
        "findings": [{"kind": kind, "packets": 1, "where": where}],
    } | members


def verdict(sequence: int, outcome: str = "clean", **members: Any) -> Any:
    return {
        "chain": "web",
        "flow": "00c0ffee00c0ffee-0",
        "block": sequence,
        "sequence": sequence,
        "cursor": f"1.{sequence + 1}",
        "packets": 30,
        "first_time": ago(61),
        "last_time": ago(60),
        "settings_version": 1,
        "verdict": outcome,
        "range": [sequence, sequence],
        "findings": [],
        "policy_drops": 0,
        "policy_sends": 0,
    } | members


class Gateway:
    """`answer(path, query, token)` gives an object, the lines of a stream, or a status and its error.

    A request's body is in `query`.
    """

    def __init__(self, test: unittest.TestCase, answer: Callable[[str, dict[str, str], str], Any]):
        class Handler(SimpleHTTPRequestHandler):
            def __init__(self, *arguments: Any):
                super().__init__(*arguments, directory=WEB)

            def log_message(self, *_: Any) -> None:
                pass

            def do_PUT(self) -> None:
                self.do_GET(body=self.rfile.read(int(self.headers["Content-Length"])).decode())

            def do_GET(self, **more: str) -> None:
                target = urllib.parse.urlsplit(self.path)
                if not target.path.startswith("/v1/"):
                    return super().do_GET()
                token = self.headers["Authorization"].removeprefix("Bearer ")
                given = answer(target.path[4:], dict(urllib.parse.parse_qsl(target.query)) | more, token)
                code, given = (given[0], {"error": given[1]}) if isinstance(given, tuple) else (200, given)
                try:
                    self.send_response(code)
                    self.end_headers()
                    for line in [given] if isinstance(given, dict) else given:
                        self.wfile.write(json.dumps(line).encode() + b"\n")
                except OSError:
                    pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler, bind_and_activate=False)
        server.request_queue_size = 128
        server.server_bind()
        server.server_activate()
        Thread(target=server.serve_forever, daemon=True).start()
        test.addCleanup(server.server_close)
        test.addCleanup(server.shutdown)
        self.url = f"http://127.0.0.1:{server.server_port}"
