"""The web page in Chromium. Needs Debian's python3-selenium, and so /usr/bin/python3."""

import contextlib
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

FLAGS = "--headless --disable-gpu --no-sandbox --no-first-run --disable-background-networking --no-proxy-server"


@contextlib.contextmanager
def signed_in(token, address="", port=7602):
    """Gives a function that reads the text of the page's first element that matches a selector."""
    options = webdriver.ChromeOptions()
    for flag in [*FLAGS.split(), "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]:
        options.add_argument(flag)
    browser = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
    try:
        browser.get(f"http://127.0.0.1:{port}/#{address}")
        browser.execute_script("sessionStorage.setItem('token', arguments[0])", token)
        browser.refresh()
        script = "return document.querySelector(arguments[0])?.textContent ?? ''"
        yield lambda selector: browser.execute_script(script, selector)
    finally:
        browser.quit()
