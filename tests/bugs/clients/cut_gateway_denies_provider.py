"""A gateway that is out of touch with group 0 must not say that a tenant has no identity provider: it may be new.

Control: it is in touch, and does say so.
"""
# Fixed: N2628

import urllib.error
import urllib.request

from harness import API, CONTROL, main
from testbed.script import wait


def status_of_sign_in():
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{API[0]}/v1/sessions", b'{"tenant": "a"}', timeout=20
        )
    except urllib.error.HTTPError as refusal:
        return refusal.code


def body(cluster):
    cluster.add_tenant("a")
    if not CONTROL:
        cluster.kill("ledger-1")
    return not wait(lambda: status_of_sign_in() == (404 if CONTROL else 503), 20), status_of_sign_in()


main(body, ledgers=1, replicas=1, gateways=1)
