"""After the run: asks a site for every write that was ever sent, whatever its outcome."""

import time
from pathlib import Path

from . import events
from .lanes import Refused, read_lane
from .resp import Client, Site

ITEMS_PER_READ = 200


def read_back(site: Site, path: Path, patience: float) -> None:
    ids: dict[str, list[str]] = {}
    for event in events.load(path):
        if isinstance(event, events.Write):
            ids.setdefault(event.lane, []).append(event.id)
    client = Client(site)
    reads = [read_patiently(client, lane, sent[at:at + ITEMS_PER_READ], patience)
             for lane, sent in ids.items() for at in range(0, len(sent), ITEMS_PER_READ)]
    record = events.Recording(path, "a")
    for read in reads:
        record.add(read)


def read_patiently(client: Client, lane: str, ids: list[str], patience: float) -> events.Read:
    deadline = time.monotonic() + patience
    while True:
        try:
            return read_lane(client, lane, ids, final=True)
        except (OSError, Refused) as error:
            if time.monotonic() > deadline:
                raise Refused(f"{client.site.name} cannot read {lane}: {error}") from error
            time.sleep(0.2)
