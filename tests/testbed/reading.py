"""Asking a node over HTTP, and summing up its answers."""

import collections
import datetime
import http.client
import time


def request(token, path, port=7602, body=None, timeout=60, host="127.0.0.1"):
    line = http.client.HTTPConnection(host, port, timeout=timeout)
    line.request("GET" if body is None else "POST", path, body, {"Authorization": f"Bearer {token}"})
    return line.getresponse()


def fetch(*arguments, **options):
    """Returns the status and the text, or 0 and the cause."""
    try:
        with request(*arguments, **options) as answer:
            return answer.status, answer.read().decode()
    except OSError as error:
        return 0, str(error)


def complete_verdicts(read_page):
    """All of a chain's, once its list is complete up to now. `read_page` returns that list's first page, or None."""
    asked = time.time()
    while time.time() < asked + 40:
        now, page = time.time(), read_page()
        if page and (age := page["freshness"]["age_ms"]) is not None and not page["more"] and now - age / 1000 > asked:
            return page["verdicts"]
        time.sleep(0.3)
    raise TimeoutError("the chain stayed behind")


def seconds(stamp):
    return datetime.datetime.fromisoformat(stamp).timestamp()


def findings(verdicts):
    found = collections.Counter()
    for finding in (finding for verdict in verdicts for finding in verdict.get("findings", [])):
        found[f"{finding['kind']} at {finding['where']}"] += finding["packets"]
    return dict(found)
