import os
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import Writer, wait_until
from made_up_report import MadeUpNode, large_report


class Browser(webdriver.Chrome):
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        flags = ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update",
                 "disable-dev-shm-usage", "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                 "window-size=1440,1100"]
        for flag in flags + (["no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(f"--{flag}")
        options.accept_insecure_certs = True  # Each test cluster is its own authority.
        options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
        super().__init__(service=Service(shutil.which("chromedriver")), options=options)

    def texts(self, selector):
        return self.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((e) => e.innerText)", selector)

    def wait_for(self, selector, text):
        wait_until(lambda: text in " ".join(self.texts(selector)), f"{text!r} in {selector}")

    def overflows(self):
        return self.execute_script("const page = document.documentElement;"
                                   "return page.scrollWidth > page.clientWidth")


@pytest.fixture
def browser():
    with Browser() as started:
        yield started


def test_follows_a_live_pair_through_faults(browser, start_pair):
    pair = start_pair(primary=3, dr=15, link_rtt_ms=2)
    with Writer(pair.client("primary")) as writer:
        writer.wait_for_more()
        browser.get(f"http://{pair.process('primary-0')['http']}/")
        browser.wait_for("#verdict", "DR is current")
        browser.wait_for("#link-rate", "kbit/s sent")
        assert len(browser.texts("#nodes .tile.up")) == 3

        pair.link("--cut")
        browser.wait_for("#verdict", "DR is not current")
        browser.wait_for("#advice", "harbor peer remove")
        pair.link("--heal")
        browser.wait_for("#verdict", "DR is current")

    browser.get(f"http://{pair.process('dr-0')['http']}/")
    browser.wait_for("#verdict", "Following primary")
    pair.run("dr", "checkpoint")  # An open extent has a holder to spare; a table has none.
    pair.kill("dr-7")
    browser.wait_for("#nodes .tile.down", "dr-7")
    browser.wait_for("#stripes .row:not(.none)", "13 of 14")
    assert browser.get_log("browser") == []

    pair.kill("dr-0")
    browser.wait_for("#verdict", "This node does not answer")


def test_six_hundred_nodes_fit_a_screen_and_a_phone(browser):
    with MadeUpNode(lambda: large_report(down={41, 42})) as node:
        browser.get(node.url)
        browser.wait_for("#verdict", "2 logs unknown")
        assert len(browser.texts("#nodes .dot")) == 600
        assert browser.texts("#nodes .hurt b") == ["rack-2"]
        assert browser.texts("#figures strong")[:2] == ["unknown", "unknown"]
        assert browser.execute_script("return document.body.scrollHeight") < 1200
        assert not browser.overflows()
        browser.set_window_size(500, 900)
        assert not browser.overflows()
        assert browser.get_log("browser") == []


def test_names_stay_text(browser):
    markup = "<img id=planted src=x>"
    report = large_report(nodes=4, per_domain=1)
    report["cluster"] = report["nodes"][0]["name"] = report["logs"][0]["owner"] = markup
    report["advice"] = [{"severity": "note", "topic": "log", "problem": markup, "action": markup}]
    with MadeUpNode(lambda: report) as node:
        browser.get(node.url)
        for place in ["#cluster", "#nodes", "#logs", "#advice"]:
            browser.wait_for(place, markup)
        assert browser.texts("#planted") == []


def test_needs_a_password_over_tls_once_the_cluster_has_users(browser, start_pair):
    pair = start_pair(primary=3, dr=14, link_rtt_ms=2)
    config = pair.config("dr")
    config.write_text(config.read_text().replace("clients = false", "clients = true"))
    (pair.dir / "password").write_text("open-sesame\n")
    pair.run("dr", "user", "add", "--file", "viewer", "--access", "read-only",
             "--password-file", pair.dir / "password")
    pair.stop("dr-0")
    pair.start("dr-0")
    address = pair.process("dr-0")["http"]

    browser.get(f"https://{address}/healthz")
    browser.wait_for("body", "alive")
    anonymous = "return fetch('/api/status', {credentials: 'omit'}).then((reply) => reply.status)"
    assert browser.execute_script(anonymous) == 401
    browser.get(f"https://viewer:open-sesame@{address}/")
    browser.wait_for("#verdict", "DR is current")
