#!/usr/bin/env python3
"""Shows that the simulator catches bugs: plants each in a copy of the tree, and runs seeds."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[1]


class Edit(NamedTuple):
    path: str
    old: str
    new: str


BUGS: dict[str, list[Edit]] = {
    "commit-early": [
        Edit("storage/stream/holder_feeds.h", ">= stripe.needed;", ">= stripe.needed - 1;"),
    ],
    "quorum-is-k-plus-m": [
        Edit("storage/stream/holder_feeds.cc", "rule_.NeededAt(end_)", "rule_.NeededAt(0)"),
        Edit("storage/stream/extent_writer.cc", "Whole().count() >= needed", "needed > 0"),
    ],
    "late-block-counts": [
        Edit("storage/stream/holder_feeds.cc",
             "feed.synced = offset + size;", "feed.synced = end_;"),
    ],
    "sealed-with-a-late-holder": [
        Edit("storage/stream/extent_writer.cc", "const BlockSet whole = Whole();",
             "const BlockSet whole = feeds_.Having(0);"),
    ],
    "past-read-skips-patches": [
        Edit("cli/operate/past_key.cc", "ApplyPatch(value, row->second);", ""),
    ],
    "open-branch-loses-its-pin": [
        Edit("log/owner/lending.cc", "Unpinning{name, pin.kept_through + 1}", "Unpinning{name}"),
    ],
    "narrowed-unchecked": [
        Edit("storage/repair/narrower.cc", "intact[check->tag] = *check->result;",
             "intact[check->tag] = true;"),
    ],
    "one-absent-is-enough": [
        Edit("storage/stream/commit_rule.cc", "absent > slack()", "absent > 0"),
    ],
    "extra-block-is-rebuilt-as-another": [
        Edit("storage/repair/worker.cc", "extent.BlockAt(request", "(request"),
    ],
    "spare-is-ignored": [
        Edit(
            "log/takeover/search.cc",
            "if (stripes.size() > 1) {\n      // The writer had moved on",
            "if (false) {\n    //",
        ),
    ],
    "no-fence": [
        Edit("storage/blocks/store_appends.cc",
             "logs_[request.copy.log].fence = request.epoch;", ""),
    ],
    "no-duplicate-check": [
        Edit(
            "mirror/sink/sink.cc",
            "if (batch.chunk.last <= end) co_return Committer::Part{};",
            "batch.chunk.last += end + 1 - batch.chunk.first; batch.chunk.first = end + 1;",
        ),
    ],
    "read-skips-landers": [
        Edit("log/owner/open_log.cc", "co_await open_log_->landed.CatchUp();", ""),
    ],
    "revocation-leaves-grant-open": [
        Edit("log/owner/landed_entries.cc", "co_await CollectAll(Round::kLinearizable);", ""),
    ],
    "lander-frees-what-is-only-shown": [
        Edit("log/owner/grant_requests.cc", "? entries_.stored() : 0", "? entries_.last() : 0"),
    ],
    "heir-leaves-own-grant-open": [
        Edit("log/takeover/landed_tail.cc", ".close = state.grant.is_own()", ".close = false"),
    ],
    "heir-asks-one-stream": [
        Edit("log/takeover/landed_tail.cc", "pending() > 0)",
             "pending() > (state.grant.since.size() > 1 ? 1 : 0))"),
    ],
    "lander-confirms-after-closing": [
        Edit("log/landing/lander.cc", "if (hold_.IsOpen(piece.log",
             "if (true || hold_.IsOpen(piece.log"),
    ],
    "batch-frees-what-is-only-shown": [
        Edit("log/owner/own_grant.cc", ".stored = entries_.stored()", ".stored = entries_.last()"),
    ],
    "grant-ends-unstored": [
        Edit("log/owner/grant_requests.cc", "co_await entries_.Store();", ""),
        Edit("log/owner/grant_requests.cc", "stored() >= shown", "last() >= shown"),
    ],
    "receipt-of-an-ended-grant-counts": [
        Edit("log/owner/own_grant.cc", "in_use_ == under && ", "(void)under, "),
    ],
    "grant-opens-without-a-proof": [
        Edit("log/owner/grant_requests.cc", "!(co_await Try(proof_.Prove())).ok()",
             "(void)proof_, false"),
    ],
    "heir-collects-any-grant": [
        Edit("log/landing/landing_hold.cc", "piece.grant == request.grant && ", ""),
        Edit("log/landing/landing_hold.cc",
             "std::pair(piece.grant, piece.chunk.last) > std::pair(grant, stored)",
             "(void)grant, piece.chunk.last > stored"),
    ],
    "streams-loss-is-ignored": [
        Edit("log/takeover/landed_tail.cc", "mishaps.lost_in != Epoch{}", "false"),
    ],
    "streams-doubt-is-ignored": [
        Edit("log/takeover/landed_tail.cc", "mishaps.doubted_in != Epoch{}", "false"),
    ],
    "trim-above-watermark": [
        Edit("log/owner/trimmer.cc", "watermarks_.NeedsNoneThrough(peer.name)",
             "watermarks_.Of(peer.name).value_or(lowest)"),
    ],
    "unverified-rebuild": [
        Edit(
            "storage/stream/cell_reader.cc",
            "if (!layout_.FormatOf(block).Intact(",
            "if (priority_ != Priority::kRepair && !layout_.FormatOf(block).Intact(",
        ),
        Edit("storage/stream/cell_reader.cc", 'Fail(Fault::kCorrupt, "a decoded cell', '(void)("'),
        Edit("storage/stream/cell_reader.cc", 'Fail(Fault::kCorrupt, "a whole copy', '(void)("'),
        Edit("storage/repair/worker.cc", 'Fail(Fault::kCorrupt, "it is not the writer', '(void)("'),
    ],
    "acknowledge-before-sync": [
        Edit("core/runtime/synced_file.cc", "file->Sync();", ""),
    ],
    "restarted-holder-says-absent": [
        Edit("storage/stream/extent_judge.cc", "!answer->restarted && ", ""),
    ],
    "marks-are-ignored": [
        Edit("log/takeover/decision.cc", " && evidence.end >= evidence.mark", ""),
    ],
    "no-tail-rewrite": [
        Edit("log/takeover/opening_for_writes.cc", "else if (!found.last_stripes.empty())",
             "else if (false)"),
    ],
    "tail-not-kept-in-etcd": [
        Edit("log/takeover/search.cc", "end.last_payload = last.front().payload;", ""),
    ],
    "overlapped-stripes-are-not-rewritten": [
        Edit("log/takeover/last_segment.cc", "overlap = stripes[kept].overlap;", "overlap = 0;"),
    ],
    "any-block-proves-a-commit": [
        Edit("core/erasure/stripe.cc", "count + OverlapOf(*block)", "count"),
    ],
    "no-ownership-proof": [
        Edit("log/commit/ownership_proof.cc", "Try(Round());", "Try(Round());\nco_return;"),
    ],
    "expiry-by-wall-clock": [
        Edit("log/execute/executor_reads.cc", "co_await ReachTime(expiry_ms);", "(void)expiry_ms;"),
    ],
    "weakened-table": [
        Edit("log/directory/directory_files.cc", "part = FindWeakened()", "part = nullptr"),
    ],
    "drafts-are-garbage": [
        Edit("storage/repair/collector.cc", " || ids.IsDraft(copy)", ""),
    ],
    "extras-crowd-a-domain": [
        Edit("cluster/members/placement/placement.cc", "add(fitness, per_domain);",
             "add(fitness, optional ? count : per_domain);"),
    ],
    "crowded-domain-is-left": [
        Edit("storage/repair/ledger.cc", "beside >= most;", "beside > most;"),
    ],
}


@contextmanager
def planted(tree: Path, edits: list[Edit]) -> Iterator[None]:
    originals = {edit.path: (tree / "src" / edit.path).read_text() for edit in edits}
    for edit in edits:
        path = tree / "src" / edit.path
        text = path.read_text()
        if text.count(edit.old) != 1:
            sys.exit(f"src/{edit.path} should contain this exactly once: {edit.old}")
        path.write_text(text.replace(edit.old, edit.new))
    yield
    for name, text in originals.items():
        (tree / "src" / name).write_text(text)


def copy_tree(tree: Path) -> None:
    for folder in ("src", "testkit", "cmake"):
        shutil.copytree(ROOT / folder, tree / folder)
    shutil.copy(ROOT / "CMakeLists.txt", tree)


def first_failure(tree: Path, seeds: int, jobs: int) -> str | None:
    """Builds the tree's simulator, and gives the lowest seed that fails, with its reason."""
    subprocess.run(["ninja", "--quiet", f"-j{jobs}", "harbor_sim"], cwd=tree / "build", check=True)
    command = [f"{tree}/build/harbor_sim", f"--count={seeds}", f"--jobs={jobs}", "--max-failures=1"]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    failures = re.findall(r"^seed (\d+) FAILED: (.*)", output, re.MULTILINE)
    if not failures:
        return None
    return "seed {}: {}".format(*min(failures, key=lambda failure: int(failure[0])))


def try_bugs(tree: Path, names: list[str], seeds: int, jobs: int) -> bool:
    compilers = ["-DCMAKE_CXX_COMPILER=clang++-19", "-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"]
    configure = ["cmake", "-S", str(tree), "-B", str(tree / "build"), "-G", "Ninja", *compilers]
    subprocess.run(configure, check=True, stdout=subprocess.DEVNULL)
    if failure := first_failure(tree, seeds, jobs):
        sys.exit(f"With no bug planted: {failure}")
    all_caught = True
    for name in names:
        with planted(tree, BUGS[name]):
            failure = first_failure(tree, seeds, jobs)
        print(f"{name:30} {failure or 'NOT CAUGHT'}", flush=True)
        all_caught = all_caught and failure is not None
    return all_caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Bugs: " + ", ".join(BUGS))
    parser.add_argument("bugs", nargs="*", help="the bugs to plant, one at a time (default: all)")
    parser.add_argument("--seeds", type=int, default=3000, help="give up after this many")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--check", action="store_true", help="only check that the edits apply")
    arguments = parser.parse_args()
    names = arguments.bugs or list(BUGS)
    if unknown := set(names) - set(BUGS):
        parser.error(f"no such bug: {', '.join(sorted(unknown))}")
    with tempfile.TemporaryDirectory() as folder:
        tree = Path(folder)
        copy_tree(tree)
        if not arguments.check:
            return 0 if try_bugs(tree, names, arguments.seeds, arguments.jobs) else 1
        for name in names:
            with planted(tree, BUGS[name]):
                print(f"{name} applies")
        return 0


if __name__ == "__main__":
    sys.exit(main())
