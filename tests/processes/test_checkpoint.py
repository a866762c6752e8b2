import os
from pathlib import Path

from harness.rollback import answer_to

MIB = 1 << 20


def test_a_checkpoint_ends_though_its_compaction_cannot_read_a_table(init_site):
    site = init_site("east", "--role", "primary", "--code", "3x", "--nodes", 3, "--logs", 1)
    site.start_all().client().pipeline([("SET", f"key{i}", os.urandom(1000)) for i in range(3000)])
    site.run("checkpoint")
    nodes = site.processes("node")
    for node in nodes:
        site.kill(node["name"])
    for node in nodes:
        table = max(Path(node["data_dir"]).rglob("*.table"), key=os.path.getsize)
        with table.open("r+b") as copy:
            copy.seek(MIB)
            copy.write(os.urandom(100))
        site.start(node)
    for key in ("key0", "key999"):
        answer_to(site, "SET", key, os.urandom(2 * MIB))
    assert "Checkpointed" in site.run("checkpoint", expect=None).stdout
