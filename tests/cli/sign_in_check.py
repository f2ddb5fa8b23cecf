"""Signs in to the page in Chromium, over HTTPS, at a real OpenID provider."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from urllib.parse import quote

from browser import Browser
from cluster import OPERATOR_TOKEN, PROGRAM, TENANT, TOKEN, URLS, send

sys.path.append(str(Path(__file__).parents[1] / "push"))
from receivers import make_certificate  # noqa: E402


def run(*words, token=TOKEN):
    reach = os.environ | {"CHAINWITNESS_GATEWAY": URLS[0], "CHAINWITNESS_TOKEN": token}
    done = subprocess.run([PROGRAM, *map(str, words)], env=reach, capture_output=True, text=True)
    return done.stdout + done.stderr


class SignIn(Browser):
    url = URLS[1]

    def start_provider(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        certificate = make_certificate(str(self.folder / "provider"))
        words = ["node", Path(__file__).with_name("provider.mjs"), Path(PROGRAM).with_name("oidc"), certificate]
        words += [self.folder / "user", f"{self.url}/?tenant={quote(TENANT, safe='')}"]
        self.provider = self.enterContext(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
        self.addCleanup(self.provider.kill)
        return next(line for line in self.provider.stdout if line.startswith("https")).strip()

    def sign_in(self, user):
        (self.folder / "user").write_text(user)
        self.browser.execute_cdp_cmd("Network.clearBrowserCookies", {})
        self.enter("tenant", TENANT)

    def test_only_granted_users_get_in_and_only_while_the_settings_stand(self):
        self.assertRegex(self.url, "^https:")
        self.resize(1000, 600)
        self.browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
        self.browser.get(self.url)
        setting = ["sign-in", "set", self.start_provider(), "page", "--secret-file", self.folder / "secret"]
        setting += ["--grant", "respond:groups=security", "admin:email=boss@example.org"]
        (self.folder / "secret").write_bytes(b"\xef\xbb\xbfa secret:+/%\r\n")
        self.sign_in("ann")
        self.see("#sign-in-error", "no tenant of that name")
        self.assertIn("does not allow", run(*setting))
        run("push", "allow", TENANT, "127.0.0.1", token=OPERATOR_TOKEN)
        self.assertIn("certificate", run(*setting))
        setting += ["--provider-ca", self.folder / "provider.crt"]
        self.assertIn("users now sign in", run(*setting))
        self.assertNotIn("a secret", run("sign-in", "show", "--json") + run("audit"))

        self.sign_in("unproven")
        self.see("#sign-in-error", "unproven is granted no access")
        self.picture("provider")
        self.visit("chain=calls")
        self.sign_in("ann")
        self.see("#chain-name", "calls")
        self.see("#freshness", "Current")
        self.assertNotIn("code", self.browser.current_url)
        token = self.browser.execute_script("return sessionStorage.getItem('token')")
        self.assertIn("user 'ann@example.org' has 'respond'", run("key", "list", token=token))
        self.assertIn("calls", run("chains", "--gateway", URLS[0], token=token))
        for at in range(0, len(token), 7):
            with send("GET", "/v1/chains", token=token[:at] + "01"[token[at] == "0"] + token[at + 1:]) as answer:
                self.assertEqual(answer.status, 401)
        with send("POST", "/v1/sessions", {"tenant": TENANT, "code": "made up", "secret": "x"}) as answer:
            self.assertIn("answered 400", json.load(answer)["error"])

        run(*setting)
        self.see("#sign-in-error", "not valid any more")
        self.browser.get(f"{self.url}/?tenant={TENANT}&code=stolen&state=guessed")
        self.see("#sign-in-error", "not begun in this tab")
        self.provider.kill()
        self.provider.wait()
        self.sign_in("ann")
        self.see("#sign-in-error", "cannot ask the provider")


if __name__ == "__main__":
    unittest.main()
