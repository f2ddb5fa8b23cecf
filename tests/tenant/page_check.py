"""Uses the web page in Chromium. With SCREENSHOTS set to a folder, it saves pictures there."""

import json
import os
import shutil
import unittest
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from cluster import CONNECTION, ODD_NAME, OPERATOR_TOKEN, TOKEN, URLS, paused, send, tampered, wait_for

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--window-size=1440,1330",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


class Page(unittest.TestCase):
    def setUp(self) -> None:
        options: Any = webdriver.ChromeOptions()
        for flag in FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        self.browser: Any = webdriver.Chrome(
            service=Service(shutil.which("chromedriver") or "chromedriver"), options=options
        )
        self.addCleanup(self.browser.quit)
        self.browser.get(URLS[0])

    # The page redraws often, so each of these looks and acts in one step.
    def texts(self, selector: str) -> list[str]:
        return list(
            self.browser.execute_script(
                "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)", selector
            )
        )

    def see(self, selector: str, text: str = "") -> None:
        wait_for(f"'{text}' in {selector}", lambda: any(text in found for found in self.texts(selector)))

    def press(self, selector: str, text: str = "") -> None:
        wait_for(
            f"'{text}' in {selector}",
            lambda: self.browser.execute_script(
                """
            const all = [...document.querySelectorAll(arguments[0])];
            const found = all.findLast((e) => e.textContent.includes(arguments[1]));
            for (const type of ['pointerdown', 'click']) found?.dispatchEvent(new PointerEvent(type));
            return found !== undefined;""",
                selector,
                text,
            ),
        )

    def submit(self, form: str, fields: dict[str, Any]) -> None:
        for name, value in fields.items():
            field = self.browser.find_element(By.CSS_SELECTOR, f"{form} [name={name}]")
            field.clear()
            field.send_keys(str(value))
        self.browser.find_element(By.CSS_SELECTOR, f"{form} button").click()

    def picture(self, name: str) -> None:
        if folder := os.environ.get("SCREENSHOTS"):
            self.browser.save_screenshot(f"{folder}/{name}.png")

    def check_sign_in(self) -> None:
        self.submit("#sign-in", {"token": "wrong"})
        self.see("#sign-in-error", "not valid")
        self.picture("sign-in")
        self.submit("#sign-in", {"token": TOKEN})
        self.see("#chain-name", "calls")
        self.see("#freshness", "Current")

    def check_tampering(self) -> None:
        self.see('#path .tampered[data-place="firewall>ids"]', "drop: 1")
        self.see('#path .tampered[data-place="dpi>exit"]', "inject: 1")
        self.assertEqual(len(self.texts("#path .tampered")), 2)
        self.see("#timeline .block.tampered")
        self.press("#incidents button", "drop 1")
        self.see("#block", "drop of 1 at firewall>ids")
        self.picture("tampered-block")

    def check_incident_filter(self) -> None:
        """The mark for the injection stays, though its incident is no longer listed."""
        choice: Any = Select
        choice(self.browser.find_element(By.ID, "incident-type")).select_by_value("settings_changed")
        wait_for("one incident", lambda: self.texts("#incidents .pill") == ["settings changed"])
        self.see('#path .tampered[data-place="dpi>exit"]', "inject: 1")
        choice(self.browser.find_element(By.ID, "incident-type")).select_by_value("")

    def check_old_times_have_their_date(self) -> None:
        self.browser.execute_script("window.now = Date.now; Date.now = () => window.now() + 86400e3")
        wait_for("dates", lambda: all(len(time) > len("23:59:59") for time in self.texts("#incidents time")))
        self.picture("tomorrow")
        self.browser.execute_script("Date.now = window.now")

    def check_search_and_plots(self) -> None:
        _, finding = tampered("calls", "drop")
        self.submit("#search", {"src_ip": "not an address"})
        self.see("#found .error", "src_ip")
        self.submit("#search", {name: finding[name] for name in CONNECTION})
        self.see("#found button", "drop of 1 at firewall>ids")

        def plotted() -> bool:
            if self.texts("#block .plot .curve") and "tampered" not in self.texts("#block .pill"):
                return True
            self.press("#timeline g:first-of-type .block:not(.tampered)")
            return False

        wait_for("a block's plots", plotted)
        self.see("#block", "a match needs")
        self.picture("chain")

    def check_other_chains(self) -> None:
        self.press("#chains button", "dns")
        self.see('#path .stop.tampered[data-place="ids"]', "reroute: 1")
        self.browser.set_window_size(500, 1500)
        self.picture("narrow")
        self.browser.set_window_size(1440, 1330)
        self.press("#chains button", ODD_NAME)
        self.see("#chain-name", ODD_NAME)
        self.see("#freshness", "Current")
        self.see("#incidents *")
        self.assertEqual(self.texts("#app img"), [])
        self.browser.find_element(By.ID, "chain-filter").send_keys("dn")
        wait_for("one chain", lambda: self.texts("#chains strong") == ["dns"])
        self.browser.find_element(By.ID, "chain-filter").clear()
        wait_for("all chains", lambda: len(self.texts("#chains strong")) == 3)

    def check_behind(self) -> None:
        with paused(0):
            self.see("#freshness", "Behind")
            wait_for("every chain behind", lambda: len(self.texts("#chains .behind")) == 3)
            self.picture("behind")
        self.see("#freshness", "Current")

    def check_too_many_chains_to_list(self) -> None:
        self.assertFalse(self.browser.find_element(By.ID, "tampered-chains").is_displayed())
        with send("GET", "/v1/operator/chains", token=OPERATOR_TOKEN) as answer:
            spec = next(c["spec"] for c in json.load(answer)["chains"] if c["spec"]["name"] == ODD_NAME)
        more = [spec | {"name": f"spare-{i}", "vni": 9000 + i} for i in range(200)]
        with send("POST", "/v1/operator/apply", {"chains": more}, OPERATOR_TOKEN) as answer:
            self.assertEqual(answer.status, 200)
        self.see("#chains-note", "There are more")
        self.see("#tampered-chains button", "dns")
        self.picture("many-chains")
        self.press("#tampered-chains button", "dns")
        wait_for("one chain", lambda: self.texts("#chains strong") == ["dns"])

    def test_a_tenants_visit(self) -> None:
        self.check_sign_in()
        self.check_tampering()
        self.check_search_and_plots()
        self.check_old_times_have_their_date()
        self.check_incident_filter()
        self.check_other_chains()
        self.check_behind()
        self.check_too_many_chains_to_list()
        loaded = self.browser.execute_script(
            "return performance.getEntriesByType('resource').map((e) => e.name)"
        )
        self.assertEqual([url for url in loaded if not url.startswith(URLS[0]) or TOKEN in url], [])
        self.assertEqual(
            [entry for entry in self.browser.get_log("browser") if entry["source"] != "network"], []
        )


if __name__ == "__main__":
    unittest.main()
