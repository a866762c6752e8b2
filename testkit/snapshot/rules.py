"""A snapshot as text, and the changes to it that the release before could not read."""

import re
from collections.abc import Iterator

# Each line's subject, such as "record Member 3", and what it is, such as "string link_address".
Snapshot = dict[str, str]

HEADING = ("# All that this release stores or sends. `make snapshot` writes it: "
           "see docs/internals/formats.md.")


def to_text(snapshot: Snapshot) -> str:
    def order(subject: str) -> list[str]:
        return [word.zfill(20) if word.isdigit() else word for word in subject.split()]

    lines = (" = ".join(filter(None, [key, snapshot[key]])) for key in sorted(snapshot, key=order))
    return "\n".join([HEADING, *lines, ""])


def from_text(text: str) -> Snapshot:
    lines = (line.partition(" = ") for line in text.splitlines() if not line.startswith("#"))
    return {subject: value for subject, _, value in lines}


def retired_parts(released: Snapshot, present: Snapshot) -> set[str]:
    """What may go: the methods that are declared as retired, and the types that they led to."""
    parts = {subject for subject in released if subject.startswith("retired ")}
    unseen = [subject.replace("retired", "method", 1) for subject in present
              if subject.startswith("retired ")]
    while unseen:
        subject = unseen.pop()
        if subject in parts or subject not in released:
            continue
        parts.add(subject)
        for name in re.findall(r"[\w:]+", released[subject]):
            # A type that stays must stay whole.
            if f"record {name}" not in present and f"enum {name}" not in present:
                unseen += [other for other in released if other.split()[:2] in
                           (["record", name], ["enum", name])]
    return parts


def breaks(released: Snapshot, present: Snapshot) -> Iterator[str]:
    """Why nodes of the two could not serve together."""
    may_go = retired_parts(released, present)
    for subject, value in released.items():
        if subject not in present:
            if subject not in may_go:
                yield f"{subject} is gone"
        elif present[subject] != value and subject != "ceiling":
            yield f"{subject} was `{value}`, and is `{present[subject]}`"

    ceiling = int(released["ceiling"])
    for subject in sorted(present.keys() - released.keys()):
        kind, value = subject.split()[0], present[subject]
        extends = subject.rpartition(" ")[0] in released
        if kind == "record" and extends and not value.startswith("Added<"):
            yield f"{subject} is new, so `{value}` must be an Added"
        elif kind == "enum" and extends and int(present["ceiling"]) <= ceiling:
            yield f"{subject} is new, so {value} needs a new level"
        elif kind == "effect" and int(value.split()[1]) <= ceiling:
            yield f"{subject} is new, so it needs a new level"
