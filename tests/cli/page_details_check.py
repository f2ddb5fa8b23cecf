"""The web page's forms, filters and layout, in Chromium."""

import re
import time
import unittest

from page_claims_check import HARMED, Scripted
from scripted_gateway import incident, verdict
from waiting import wait_for

SEVERITIES = ["minor", "info", "warning", "critical"]

# On how many lines the first such text in that element is laid out.
LINES = """
const walk = document.createTreeWalker(document.querySelector(arguments[0]), NodeFilter.SHOW_TEXT);
while (!walk.nextNode().data.includes(arguments[1]));
const [range, at] = [new Range(), walk.currentNode.data.indexOf(arguments[1])];
range.setStart(walk.currentNode, at);
range.setEnd(walk.currentNode, at + arguments[1].length);
return new Set([...range.getClientRects()].filter(({width}) => width > 0).map(({top}) => top)).size;"""

OVERLAP = """
const range = new Range();
range.selectNodeContents(document.querySelector('main h1'));
const [a, b] = [range, document.getElementById('freshness')].map((each) => each.getBoundingClientRect());
return a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;"""


class Details(Scripted):
    may_acknowledge = True

    def answer(self, path, query, token):
        if query.get("ip") == "192.0.2.99":
            return 400, "not an address"
        if not all("1970" < query[end] < "2262" for end in ("since", "until") if ":" in query.get(end, "")):
            return 400, "not a time"
        if query.get("ip") == "192.0.2.98" and query["verdict"] == "clean":
            self.asked_at = time.time()
            time.sleep(2.5)
        answer = super().answer(path, query, token)
        if path == "chains" and not self.stalled:
            answer["may_acknowledge"] = self.may_acknowledge
        if path == "incidents" and not self.stalled:
            wanted = SEVERITIES[SEVERITIES.index(query.get("severity", "minor")):]
            answer["incidents"] = [each for each in answer["incidents"] if each["severity"] in wanted]
        return answer

    def test_h1211_the_unacknowledged_include_the_slight(self):
        self.incidents = [incident(1), incident(2, "drop", severity="info")]
        self.visit("chain=web&type=open")
        self.see("#incidents", "That is all")
        self.assertEqual(len(self.texts("#incidents a")), 2)

    def test_h1211_a_read_key_is_offered_no_form(self):
        self.incidents, self.may_acknowledge = [incident(1)], False
        self.visit("chain=web&incident=1.1")
        self.see("#acknowledgement")
        self.assertEqual(self.texts("#acknowledgement button"), [])

    def test_h1211_a_note_outlasts_a_look_at_a_block(self):
        self.incidents = [incident(1, start="1.0", end="1.9")]
        self.verdicts = [verdict(1, "tampered", findings=self.incidents[0]["findings"])]
        self.visit("chain=web&incident=1.1")
        self.see("#incident-note")
        self.browser.find_element("id", "incident-note").send_keys("half a th")
        self.press("#detail a.row")
        wait_for("the block", lambda: not self.texts("#incident-note"))
        self.browser.back()
        self.see("#incident-note")
        self.assertEqual(self.browser.find_element("id", "incident-note").get_property("value"), "half a th")

    def test_h1211_h1220_a_narrow_screen_shows_all(self):
        ends = {"proto": "UDP", "src_port": 50601, "dest_ip": "2001:db8::1", "dest_port": 53}
        self.incidents = [incident(1)]
        self.incidents[0]["findings"][0] |= ends | {"src_ip": "2001:db8:aaaa:bbbb:cccc:dddd:eeee:ffff"}
        self.visit("chain=web")
        self.see("#incidents a", "50601")
        for width in range(280, 400, 10):
            self.resize(width, 700)
            self.assertEqual(self.browser.execute_script(LINES, "#incidents", "50601"), 1, width)
        self.resize(320, 700)
        self.picture("narrow")
        self.visit("")
        self.see("#chains a")
        self.stalled = True
        self.see("#freshness.warn")
        self.assertFalse(self.browser.execute_script(OVERLAP))

    def test_h1220_a_standing_takes_one_line(self):
        self.chains[0]["recent"] = {"packets": 10_000, "unverifiable": 9_000, "coverage": 0.1}
        self.resize(1280, 800)
        self.see("#chains .pill", "Unconfirmed")
        self.assertEqual(self.browser.execute_script(LINES, "#chains", "Unconfirmed"), 1)

    def test_h1220_a_refused_search_promises_no_more(self):
        self.visit("chain=web&find=192.0.2.99")
        self.see(HARMED, "Cannot search")
        self.assertNotIn("There may be more", self.texts(HARMED)[0])

    def test_h1220_any_set_time_is_answered(self):
        self.visit("chain=web&from=1960-01-02T00:00:00Z&to=1960-01-03T00:00:00Z")
        self.see("#answer h2", "1960")
        self.visit("chain=web&to=2999-01-02T00:00:00Z")
        self.see("#answer h2", "2999")

    def test_n2621_a_link_past_a_selector_or_a_mirror_is_marked(self):
        self.chains[0]["functions"][1:] = [{"name": "ids", "mirror": True}, {"name": "ips", "select": ["tcp"]}]
        self.incidents = [incident(1, where="fw>exit"), incident(2, "inject", where="tagger>exit")]
        self.visit("chain=web")
        self.see("#path .marks", "1 altered")
        self.assertRegex(self.texts("#path p")[0], "^On an earlier path: 1 packet injected[^;]*$")

    def test_n2632_a_slow_search_is_dated_by_when_it_was_asked(self):
        self.browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "UTC"})
        self.visit("chain=web&find=192.0.2.98&verdict=clean")
        self.browser.refresh()
        self.see("[data-outcomes=clean]", "as of")
        hour, minute, second = map(int, re.findall(r"(\d\d):(\d\d):(\d\d)", self.texts("[data-outcomes=clean]")[0])[0])
        self.assertLess((self.asked_at - (hour * 3600 + minute * 60 + second)) % 86400, 3600)

    def test_a_stall_is_explained(self):
        self.incidents = [incident(1, type="stalled", severity="warning", start="1.0", end="1.0")]
        del self.incidents[0]["findings"]
        self.visit("chain=web&type=open")
        self.press("#incidents a", "Stalled")
        self.see("#detail h2", "Verdicts stopped coming")


if __name__ == "__main__":
    unittest.main()
