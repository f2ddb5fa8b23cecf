"""The cluster that live_test.cc has started for a check."""

import contextlib
import json
import os
import signal
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any, Iterator, Optional

from waiting import PATIENCE_S, wait_for

DATA = Path(os.environ["CHECK_DATA"])
PROGRAM = os.environ["CHECK_PROGRAM"]
TENANT = os.environ["CHECK_TENANT"]
TOKEN = (DATA / "tenants" / f"{TENANT}.token").read_text().strip()
OPERATOR_TOKEN = (DATA / "operator.token").read_text().strip()
URLS, PIDS = zip(*(gateway.split(",") for gateway in os.environ["CHECK_GATEWAYS"].split()))
ODD_NAME = '<img src=x onerror=alert(1)> & "é"/+'
CONNECTION = ("src_ip", "src_port", "dest_ip", "dest_port", "proto")


def send(method: str, target: str, body: Any = None, token: str = TOKEN) -> Any:
    """Returns the response, whatever its status."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(
        URLS[0] + target, data, {"Authorization": f"Bearer {token}"}, method=method
    )
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE_S)
    except urllib.error.HTTPError as refusal:
        return refusal


def get(target: str) -> Any:
    with send("GET", target) as response:
        return json.load(response)


def tampered(chain: str, kind: str) -> tuple[Any, Any]:
    """Waits for a verdict with a finding of this kind, and returns both."""

    def look() -> Optional[tuple[Any, Any]]:
        verdicts = get(f"/v1/chains/{chain}/verdicts?verdict=tampered").get("verdicts", [])
        return next(((v, f) for v in verdicts for f in v["findings"] if f["kind"] == kind), None)

    verdict, finding = wait_for(f"a {kind} on {chain}", look)
    return verdict, finding


@contextlib.contextmanager
def paused(*gateways: int) -> Iterator[None]:
    for gateway in gateways:
        os.kill(int(PIDS[gateway]), signal.SIGSTOP)
    try:
        yield
    finally:
        for gateway in gateways:
            os.kill(int(PIDS[gateway]), signal.SIGCONT)
