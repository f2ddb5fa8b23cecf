"""Uses the web page in Chromium, on a real cluster."""

import json
import unittest
from typing import Any

from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from browser import Browser
from cluster import ODD_NAME, OPERATOR_TOKEN, TENANT, TOKEN, URLS, get, paused, send, tampered, wait_for


def operate(method: str, path: str, body: Any = None) -> Any:
    """Returns the answer, or None if it is refused."""
    with send(method, f"/v1/operator/{path}", body, OPERATOR_TOKEN) as answer:
        return json.load(answer) if answer.status == 200 else None


def spec_of(name: str) -> Any:
    specs = [chain["spec"] for chain in operate("GET", "chains")["chains"]]
    return next(spec for spec in specs if spec["name"] == name)


def typed(finding: Any) -> str:
    return "{proto} {src_ip}:{src_port} > {dest_ip}:{dest_port}".format(**finding).lower()


class Page(Browser):
    url = URLS[0]

    def check_sign_in(self) -> None:
        self.resize(1440, 1330)
        self.enter("token", "wrong é")
        self.see("#sign-in-error", "not valid")
        self.picture("sign-in")
        self.enter("token", TOKEN)
        self.see("#freshness", "Current")

    def check_tampered_chains_come_first_of_300(self) -> None:
        more = [spec_of(ODD_NAME) | {"name": f"Spare {i}", "vni": 9000 + i} for i in range(297)]
        self.assertTrue(operate("POST", "apply", {"chains": more}))
        self.see("#answer h2", "2 of 300 chains were harmed in the last hour")
        self.assertEqual(self.texts("#chains strong")[:2], ["calls", "dns"])
        self.picture("overview")
        self.enter("chain-filter", "  150 SPARE ")
        wait_for("one chain", lambda: self.texts("#chains strong") == ["Spare 150"])
        self.press("#chains a")
        self.see("#answer h2", "No packets in the last hour")
        self.browser.refresh()
        self.see("#chain-name", "Spare 150")
        self.see("#lately", "no packets")
        self.assertEqual(self.texts("#path .bad"), [])

    def check_incidents_are_paged(self) -> None:
        self.visit("type=settings_changed")
        self.see("#incidents .more", "the newest 20 incidents")
        self.press("#incidents button", "Show older")
        self.see("#incidents .more", "the newest 40 incidents")
        self.assertEqual(len(set(self.texts("#incidents strong"))), 40)

    def check_where_when_and_what_to_do(self) -> None:
        self.visit("chain=calls")
        self.see('#path .bad[data-place="firewall>ids"]', "1 dropped")
        self.see('#path .bad[data-place="dpi>exit"]', "1 injected")
        self.assertEqual(len(self.texts("#path .bad")), 2)
        self.see("#path-period", "in the last hour")
        self.see("#answer .advice", "What to do")
        self.assertRegex(self.texts("#incidents time")[0], r"\d\d:\d\d:\d\d [A-Z]")
        self.picture("chain")
        self.choose("incident-type", "settings_changed")
        wait_for("one incident", lambda: self.texts("#incidents .pill") == ["Settings"])
        self.see('#path .bad[data-place="dpi>exit"]', "1 injected")
        self.visit("chain=calls&from=2020-01-01T00:00:00Z&to=2020-01-02T00:00:00Z")
        self.see("#incidents", "None in the time from Jan")
        wait_for("no marks", lambda: self.texts("#path .bad") == [])
        self.visit("chain=dns")
        self.see('#path .stop.bad[data-place="ids"]', "1 rerouted")

    def check_links_to_an_incident_and_a_block(self) -> None:
        self.visit("chain=calls&type=drop")
        self.press("#incidents a", "1 packet dropped or late between firewall and ids")
        self.browser.refresh()
        self.press("#detail a.row", "1 packet dropped")
        self.browser.refresh()
        self.see("#detail-title", "A block of calls")
        self.see("#detail dl", "1 packet dropped or late between firewall and ids")
        self.picture("block")
        self.key(Keys.ESCAPE)
        wait_for("no panel", lambda: "block=" not in self.browser.current_url)

    def check_the_keyboard_reaches_blocks(self) -> None:
        def plotted() -> bool:
            self.visit("chain=dns")
            self.see("#timeline a")
            self.browser.execute_script("document.querySelector('#range button').focus()")
            self.key(Keys.TAB)
            self.assertTrue(self.focused("#timeline a"))
            self.key(Keys.ARROW_LEFT)
            chosen = self.browser.switch_to.active_element
            sequence = chosen.get_attribute("data-key")
            later = int(sequence) + 5
            wait_for("newer verdicts", lambda: get("/v1/chains?name=dns")["chains"][0]["verdicts"] > later)
            self.assertEqual(self.browser.switch_to.active_element, chosen)
            self.key(Keys.ENTER)
            self.see("#detail details")
            self.assertTrue(self.browser.current_url.endswith(f".{sequence}"))
            wait_for("the timing", lambda: "Waiting" not in self.texts("#detail details")[0])
            found = bool(self.texts("#detail .curve"))
            self.key(Keys.ESCAPE)
            wait_for("the focus back", lambda: self.focused("#timeline a"))
            self.browser.execute_script("document.activeElement.blur()")
            return found

        wait_for("a block's plots", plotted)

    def check_search(self) -> None:
        harmed, others = "[data-outcomes=tampered]", "[data-outcomes^=clean]"
        self.visit("chain=calls")
        self.enter("find", "not an address")
        self.see("#found .warn", "“not” is not an address")
        _, finding = tampered("calls", "drop")
        self.enter("find", "{src_ip}:{src_port}".format(**finding))
        self.see(f"{harmed} a", "1 packet dropped")

        # However many newer blocks there are, the tampered one shows, and the list says that it is cut.
        self.enter("find", "")
        self.see(f"{harmed} a", "1 packet dropped")
        self.see(f"{others} .more", "10 blocks so far")
        self.press(f"{others} button", "Show older")
        wait_for("another page", lambda: len(self.texts(f"{others} a")) > 10)

        altered = get("/v1/chains/dns/verdicts?verdict=tampered")["verdicts"]
        finding = max((verdict["findings"] for verdict in altered), key=len)[2]
        self.visit("chain=dns")
        self.enter("find", typed(finding))
        self.browser.refresh()
        self.see(f"{harmed} p", "That is all: 1 block")
        alone = r"^UDP {src_ip}:{src_port} → \S+, block".format(**finding)
        self.assertRegex(self.texts(f"{harmed} .detail")[0], alone)
        self.enter("find", typed(finding | {"src_ip": "203.0.113.9"}))
        self.see(harmed, "No finding names it")
        self.see(f"{others} .pooled", "cannot say whether it crossed this chain")
        self.assertEqual([text for text in self.texts("#found a") if "→" in text], [])
        self.picture("search")

    def check_the_monthly_report(self) -> None:
        self.visit("chain=calls")
        self.press("#report-form button")
        self.see("#report h3", "packets were checked in full")
        self.see("#report", "the month is not over")
        self.see("#report .pill", "critical")
        self.assertTrue(self.browser.find_elements(By.CSS_SELECTOR, "#report circle.bad"))
        self.see("#report a[download^='calls-'][href^='blob:']", "Save the signed report")
        self.browser.execute_script("document.getElementById('report-form').scrollIntoView()")
        self.picture("report")

    def check_a_phone(self) -> None:
        self.resize(390, 844)
        self.visit("")
        self.see("#incidents a")
        self.picture("phone-overview")
        self.press("#chains a", "calls")
        self.see("#path .bad")
        self.picture("phone-chain")
        self.press("#incidents a", "injected")
        self.see("#detail h2", "injected")
        place = self.browser.execute_script(
            "return document.querySelector('#detail h2').getBoundingClientRect()"
        )
        self.assertTrue(0 <= place["top"] < 400 and 0 <= place["left"] < place["right"] <= 390)
        self.picture("phone-incident")
        self.resize(1440, 1330)
        self.enter("incident-note", ODD_NAME)
        self.see("#acknowledgement p", ODD_NAME)
        self.assertEqual(self.texts("#detail img"), [])
        self.see("#incidents a", "Acknowledged")
        self.picture("acknowledged")
        self.press("#acknowledgement button")  # H1203: a second tap, with nothing typed.

        def is_added() -> bool:
            self.enter("incident-note", "a later note")
            return "a later note" in self.texts("#acknowledgement")[0]

        wait_for("a second note", is_added)
        self.assertIn(ODD_NAME, self.texts("#acknowledgement")[0])

    def check_the_provider_acknowledges_only_for_itself(self) -> None:  # H1207
        name = get("/v1/incidents?chain=dns&type=tampering&unacknowledged=true")["incidents"][0]["id"]
        with send("PUT", f"/v1/incidents/{name}/acknowledgement", {"note": "planned"}, OPERATOR_TOKEN) as answer:
            self.assertEqual(answer.status, 200)
        self.visit(f"chain=dns&incident={name}")
        self.see("#acknowledgement p", "Noted by the operator")
        self.see("#acknowledgement button", "Acknowledge")
        self.assertEqual(get("/v1/audit")["entries"][-1]["action"], "acknowledge")

    def check_names_stay_text(self) -> None:
        self.visit("")
        self.enter("chain-filter", "onerror")
        self.press("#chains a", ODD_NAME)
        self.see("#freshness", "Current")
        self.see("#timeline", "No verdicts")
        self.assertEqual(self.texts("#chain-name"), [ODD_NAME])
        self.assertEqual(self.texts("main img"), [])

    def check_silence_is_not_told_as_nothing(self) -> None:
        self.visit("chain=calls&type=settings_changed")
        self.see("#incidents a")
        with paused(0):
            self.choose("incident-type", "drop")
            self.see("#freshness", "Behind")
            self.see("#incidents", "the gateway")
            self.assertNotIn("None", self.texts("#incidents")[0])
            self.visit("chain=dns")
            self.see("#chain-notice", "the gateway")
            self.assertNotRegex(self.texts("main")[0], "No verdicts|None|No tampering|Current")
            self.picture("behind")
        self.see("#freshness", "Current")

    def check_an_outage_keeps_the_token(self) -> None:
        self.browser.execute_cdp_cmd("Network.enable", {})
        self.browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/v1/*"]})
        self.browser.refresh()
        self.see("#chain-notice", "Trying again")
        self.browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": []})
        self.see("#freshness", "Current")

    def check_a_removed_chain_is_not_current(self) -> None:
        spec = spec_of("dns")
        self.assertTrue(operate("DELETE", f"chains/dns?tenant={TENANT}"))
        wait_for("the name to be free", lambda: operate("POST", "apply", {"chains": [spec]}))
        self.see("#chain-notice a", "Open the new chain")
        self.see("#freshness", "Removed")
        self.see("#path .bad")
        self.picture("removed")
        self.press("#chain-notice a")
        self.see("#freshness", "Current")
        self.assertEqual(self.texts("#chain-notice .advice"), [])

    def check_signing_out_leaves_nothing(self) -> None:
        self.enter("find", "203.0.113.9")
        self.see("#found section")
        self.press("#sign-out")
        self.see("#sign-in")
        self.assertNotRegex(self.browser.page_source + self.browser.current_url, r"203\.0\.113\.9|dns")
        self.enter("token", OPERATOR_TOKEN)
        self.see("#incidents strong", f"of {TENANT}")
        self.press("#chains a", "calls")
        self.see("#path .bad")
        self.assertEqual(self.browser.find_element(By.ID, "find").get_attribute("value"), "")

    def test_a_tenants_visit(self) -> None:
        self.check_sign_in()
        self.check_tampered_chains_come_first_of_300()
        self.check_incidents_are_paged()
        self.check_where_when_and_what_to_do()
        self.check_links_to_an_incident_and_a_block()
        self.check_the_keyboard_reaches_blocks()
        self.check_search()
        self.check_the_monthly_report()
        self.check_a_phone()
        self.check_the_provider_acknowledges_only_for_itself()
        self.check_names_stay_text()
        self.check_silence_is_not_told_as_nothing()
        self.check_an_outage_keeps_the_token()
        self.check_a_removed_chain_is_not_current()
        self.check_signing_out_leaves_nothing()
        loaded = self.browser.execute_script(
            "return performance.getEntriesByType('resource').map((e) => e.name)"
        )
        self.assertEqual([url for url in loaded if not url.startswith(URLS[0]) or TOKEN in url], [])
        self.assertEqual(
            [entry for entry in self.browser.get_log("browser") if entry["source"] != "network"], []
        )


if __name__ == "__main__":
    unittest.main()
