"""Six windows show a chain of a healthy cluster. Once they have loaded, none may lose its reads again.

After a minute the streams take all six connections back. Control: five windows. Needs Chromium and selenium.
"""
# Fixed: N1040

import shutil
import time

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import CONTROL, main, wait_for
from page import FLAGS


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    options = webdriver.ChromeOptions()
    for flag in [*FLAGS.split(), "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]:
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as browser:

        def answer():
            return browser.execute_script("return document.querySelector('#answer')?.textContent ?? ''")

        for _ in range(5 if CONTROL else 6):
            browser.switch_to.new_window("window")
            browser.get("http://127.0.0.1:7602/#chain=web")
            browser.execute_script("sessionStorage.setItem('token', arguments[0])", token)
            browser.refresh()
        wait_for(lambda: "No packets" in answer(), 20, "the page's answer")
        time.sleep(10)
        longest, current_at, end = 0, time.monotonic(), time.monotonic() + 65
        while time.monotonic() < end and longest < 3:
            time.sleep(0.2)
            current_at = current_at if "behind" in answer() else time.monotonic()
            longest = max(longest, time.monotonic() - current_at)
    return longest >= 3, f"the answer was behind for at least {longest:.1f} s on end"


main(body, gateways=1)
