"""Signing out in Firefox, whose address bar treats a tab's history unlike Chromium's.

Debian has no geckodriver, so this speaks Firefox's own Marionette protocol.
"""

import json
import os
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from scripted_gateway import CURRENT, Gateway, ago, page
from waiting import PATIENCE_S, wait_for

CHAINS = {"acme": "web", "zeta": "shop"}
SEARCH = "#chain=web&find=203.0.113.9"
HAS_A_VIEW = "return !!document.querySelector('#chain-body:not([hidden]), #chains a')"
PRESS_ENTER = """
const [done] = arguments;
gBrowser.addProgressListener({onLocationChange() { gBrowser.removeProgressListener(this); done(); }});
gURLBar.select();
gURLBar.handleCommand();"""

# Any free port, and a dead proxy for all but loopback, so that Firefox calls nobody.
PREFERENCES = {
    "marionette.port": 0,
    "network.proxy.type": 1,
    "network.proxy.socks": "127.0.0.1",
    "network.proxy.socks_port": 9,
    "network.proxy.socks5_remote_dns": True,
    "network.proxy.failover_direct": False,
    "network.proxy.allow_bypass": False,
    "network.dns.disabled": True,
}


def answer(path: str, query: dict[str, str], token: str) -> Any:
    chain = {"id": 1, "name": CHAINS[token], "tenant": token, "functions": [], "freshness": CURRENT, "latest": {}}
    chains = [chain] if query.get("name", chain["name"]) == chain["name"] else []
    return page(chains=chains, incidents=[], verdicts=[], time=ago(0), all_tenants=False)


class Firefox(unittest.TestCase):
    def setUp(self) -> None:
        self.url = Gateway(self, answer).url
        profile = Path(self.enterContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        (profile / "user.js").write_text("".join(f'user_pref("{k}", {json.dumps(v)});' for k, v in PREFERENCES.items()))
        command = ["firefox-esr", "--headless", "--marionette", "--profile", str(profile)]
        environment = os.environ | {"HOME": str(profile), "MOZ_REMOTE_ALLOW_SYSTEM_ACCESS": "1"}
        firefox = self.enterContext(subprocess.Popen(command, env=environment))
        self.addCleanup(firefox.kill)
        port = profile / "MarionetteActivePort"
        address = ("127.0.0.1", int(wait_for("Firefox", lambda: port.exists() and port.read_text())))
        self.link = self.enterContext(self.enterContext(socket.create_connection(address, PATIENCE_S)).makefile("rwb"))
        self.receive()
        self.call("WebDriver:NewSession")

    def receive(self) -> Any:
        return json.loads(self.link.read(int(b"".join(iter(lambda: self.link.read(1), b":")))))

    def call(self, command: str, **parameters: Any) -> Any:
        message = json.dumps([0, 0, command, parameters]).encode()
        self.link.write(b"%d:%s" % (len(message), message))
        self.link.flush()
        _, _, error, result = self.receive()
        self.assertIsNone(error)
        return result.get("value")

    def run_script(self, script: str) -> Any:
        return self.call("WebDriver:ExecuteScript", script=script, args=[])

    def all_shown(self) -> str:
        return str(self.run_script("return [location.href, document.title, document.body.innerText].join()"))

    def sign_in(self, token: str) -> None:
        wait_for("the form", lambda: "Sign in" in self.all_shown())
        self.run_script(f"document.getElementById('token').value = '{token}'; document.forms[0].requestSubmit()")
        wait_for("a view", lambda: self.run_script(HAS_A_VIEW) or "no such chain" in self.all_shown())

    def press_enter_in_the_address_bar(self) -> None:
        self.call("Marionette:SetContext", value="chrome")
        self.call("WebDriver:ExecuteAsyncScript", script=PRESS_ENTER, args=[])
        self.call("Marionette:SetContext", value="content")

    def test_nothing_of_a_tenants_stays_after_enter_in_the_address_bar(self) -> None:
        for moves_on in (False, True):
            with self.subTest(moves_on=moves_on):
                self.call("WebDriver:Navigate", url=f"{self.url}/{SEARCH}")
                self.sign_in("acme")
                self.press_enter_in_the_address_bar()
                if moves_on:
                    time.sleep(1)  # As a person's hand takes.
                    self.run_script("location.hash = 'period=5m'")
                self.run_script("document.getElementById('sign-out').click()")
                self.sign_in("zeta")
                if moves_on:
                    self.call("WebDriver:Back")
                shown = self.all_shown()
                self.run_script("document.getElementById('sign-out').click()")
                self.assertNotRegex(shown, r"web|203\.0\.113\.9")


if __name__ == "__main__":
    unittest.main()
