"""The manual's pages of errors agree with the messages in the source."""

import re

import pytest

from harness import ROOT

REFERENCE = ROOT / "docs/reference"
TOKEN = re.compile(r"""//.*|'(?:\\.|[^'\\\n])'|((?:"(?:\\.|[^"\\\n])*"\s*)+)""")


def code_of(folder):
    return "".join(file.read_text() for file in sorted((ROOT / folder).rglob("*"))
                   if file.suffix in (".cc", ".h") and not file.stem.endswith("_test"))


def strings_of(folder):
    """Adjacent literals are joined, as the compiler joins them."""
    return [re.sub(r'"\s+"', "", run.strip())[1:-1]
            for run in TOKEN.findall(code_of(folder)) if run]


def quoted(page, column):
    """What the page has in code font in the columns with that heading."""
    found = []
    for table in re.findall(r"(?:^\|.*\n)+", (REFERENCE / page).read_text(), re.MULTILINE):
        headings, _, *rows = ([cell.strip() for cell in line.split("|")]
                              for line in table.splitlines())
        if column in headings:
            for row in rows:
                found += re.findall(r"`([^`]+)`", row[headings.index(column)])
    return found


@pytest.mark.parametrize(
    "page", ["client-errors.md", "verb-errors.md", "status-warnings.md", "node-errors.md"])
def test_every_quoted_message_is_in_the_source(page):
    source = "\n".join(strings_of("src"))
    messages = quoted(page, "Message")
    assert len(messages) > 50
    assert [message for message in messages
            if not all(part.strip() in source for part in message.split("…"))] == []


def test_every_code_of_a_client_error_is_listed():
    strings = strings_of("src/front/resp")
    first_words = {match[1] for text in strings if (match := re.match(r"([A-Z]{3,}) \S", text))}
    no_codes = {"COUNT", "GROUP", "IDLE", "LIMIT", "MAXLEN", "RESP", "RETRYCOUNT", "TIME"}
    assert set(quoted("client-errors.md", "Code")) == first_words - no_codes


def test_every_topic_of_status_is_listed():
    topics = re.findall(r'Severity(?:::k\w+|Of\([\w.]+\)),\s*"([a-z-]+)"',
                        code_of("src/front/status"))
    assert set(quoted("status-warnings.md", "Topic")) == set(topics)
