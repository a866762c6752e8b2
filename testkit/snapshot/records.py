"""Finds every packed record, method, format version and key of etcd in the source."""

import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clang.cindex import Cursor, CursorKind, Diagnostic, Index, TranslationUnit, Type, TypeKind

from .rules import Snapshot

PACKS = re.compile(r"^ +(?:HARBOR_FIELDS\(|void msgpack_pack\(.*\{$)", re.MULTILINE)
METHOD = re.compile(r'\bkMethod =\s+"(.+?)"')
# The last two are for the few structs that pack themselves.
FIELD_LIST = re.compile(r"\b(?:HARBOR_FIELDS\(|use\(|PackFields\(packer, )(.*?)\);", re.DOTALL)
VERSION = re.compile(r"constexpr uint\d+_t (k\w*Version) = (\d+);")
ETCD_KEY = re.compile(r'"(harbor/[^"]+)"|"(\{\}[^"]+)", kViewPrefix')
RETIRED = re.compile(r"\bkRetiredMethods =(.*?);", re.DOTALL)
SCOPES = (CursorKind.NAMESPACE, CursorKind.STRUCT_DECL, CursorKind.CLASS_DECL,
          CursorKind.CLASS_TEMPLATE)


def parse(source: Path, files: list[Path]) -> TranslationUnit:
    text = "".join(f'#include "{file}"\n' for file in files)
    unit = Index.create().parse(
        "all.cc", ["-std=c++20", f"-I{source}", "-DMSGPACK_NO_BOOST", '-DHARBOR_VERSION=""'],
        [("all.cc", text)], TranslationUnit.PARSE_SKIP_FUNCTION_BODIES)
    errors = [str(one) for one in unit.diagnostics if one.severity >= Diagnostic.Error]
    if errors:
        raise RuntimeError("\n".join(errors))
    return unit


def structs_in(scope: Cursor, files: list[Path]) -> Iterator[Cursor]:
    for child in scope.get_children():
        # The file comes first, since the bindings do not know all kinds that libraries use.
        if child.location.file and Path(child.location.file.name) in files and child.kind in SCOPES:
            yield from structs_in(child, files)
            if child.kind != CursorKind.NAMESPACE:
                yield child


def name_of(cursor: Cursor) -> str:
    parent = cursor.semantic_parent
    if parent.kind == CursorKind.TRANSLATION_UNIT:
        return ""
    return "::".join(filter(None, [name_of(parent), cursor.spelling]))


def text_of(cursor: Cursor) -> str:
    start, end = cursor.extent.start, cursor.extent.end
    return Path(start.file.name).read_bytes()[start.offset:end.offset].decode()


def spell(written: Type, place: str, snapshot: Snapshot) -> str:
    """The type without its aliases. Adds the values that its enums and variants can have."""
    real = written.get_canonical()
    declared = real.get_declaration()
    if real.kind == TypeKind.ENUM:
        snapshot[f"enum {name_of(declared)}"] = spell(declared.enum_type, place, snapshot)
        for value in declared.get_children():
            if value.kind == CursorKind.ENUM_CONSTANT_DECL:
                snapshot.setdefault(f"enum {name_of(declared)} {value.enum_value}", value.spelling)
    elif real.kind != TypeKind.RECORD:
        return str(real.spelling)
    if declared.spelling in ("basic_string", "basic_string_view"):
        return "string"
    arguments = [real.get_template_argument_type(i)
                 for i in range(real.get_num_template_arguments())]
    parts = [spell(one, place, snapshot) if one.kind != TypeKind.INVALID
             else str(declared.get_template_argument_value(i))
             for i, one in enumerate(arguments)
             if not re.match(r"std::(allocator|less)<", one.spelling)]
    if declared.spelling == "variant":
        snapshot[f"enum {place}"] = "variant"
        snapshot.update({f"enum {place} {i}": part for i, part in enumerate(parts)})
        return place
    return f"{declared.spelling}<{', '.join(parts)}>" if parts else name_of(declared)


def add_record(struct: Cursor, members: dict[str, Cursor], snapshot: Snapshot) -> None:
    name = name_of(struct)
    if f"record {name}" in snapshot:
        raise RuntimeError(f"two records are named {name}; rename one")
    snapshot[f"record {name}"] = ""
    text = text_of(struct)
    for inner in members.values():
        if inner.kind in SCOPES:
            text = text.replace(text_of(inner), "")
    listed = ["", *FIELD_LIST.findall(text)][-1]
    for number, field in enumerate(re.findall(r"(?:self\.)?(\w+)[^,]*", listed)):
        member = members.get(field)
        is_stored = member is not None and member.kind == CursorKind.FIELD_DECL
        kind = spell(members[field].type, f"{name}::{field}", snapshot) if is_stored else "derived"
        snapshot[f"record {name} {number}"] = f"{kind} {field}"
    if "kMethod" in members:
        reply = spell(members["Reply"].underlying_typedef_type, f"{name}::Reply", snapshot)
        snapshot[f"method {METHOD.findall(text)[0]}"] = f"{name} -> {reply}"


def find_records(source: Path) -> Snapshot:
    """Fails if the text has a record or method that the parser did not lead to."""
    texts = {file: file.read_text() for file in sorted(source.rglob("*"))
             if file.suffix in (".h", ".cc") and not file.stem.endswith("_test")}
    packing = [file for file, text in texts.items() if PACKS.search(text)]
    groups = [[file for file in packing if file.suffix == ".h"],
              *([file] for file in packing if file.suffix == ".cc")]
    Index.create()  # Loads the library before there are threads.
    with ThreadPoolExecutor(4) as pool:
        units = list(pool.map(parse, [source] * len(groups), groups))

    snapshot: Snapshot = {}
    unseen = {file: len(PACKS.findall(texts[file])) for file in packing}
    for unit, files in zip(units, groups):
        for struct in structs_in(unit.cursor, files):
            members = {child.spelling: child for child in struct.get_children()}
            if "msgpack_pack" in members:
                add_record(struct, members, snapshot)
                unseen[Path(struct.location.file.name)] -= 1
    for file, text in texts.items():
        if unseen.get(file) or any(f"method {one}" not in snapshot for one in METHOD.findall(text)):
            raise RuntimeError(f"{file} has a record or method that the snapshot cannot find; "
                               "declare it outside functions, with fields of its own")
        snapshot.update({f"version {file.stem}.{name}": n for name, n in VERSION.findall(text)})
        snapshot.update({f"key {''.join(key)}": "" for key in ETCD_KEY.findall(text)})
        retired = re.findall(r'"(.+?)"', "".join(RETIRED.findall(text)))
        snapshot.update({f"retired {method}": "" for method in retired})
    return snapshot
