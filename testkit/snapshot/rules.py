"""A snapshot as text, and the changes to it that the release before could not read."""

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


def breaks(released: Snapshot, present: Snapshot) -> Iterator[str]:
    """Why nodes of the two could not serve together."""
    for subject, value in released.items():
        if subject not in present:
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
