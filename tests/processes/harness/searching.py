"""Searches files for planted bytes, as they are and inside any zstd frame."""

import ctypes
import ctypes.util
import re

_ZSTD = ctypes.CDLL(ctypes.util.find_library("zstd"))
_ZSTD.ZSTD_createDStream.restype = ctypes.c_void_p
_FRAME_START = re.compile(re.escape(b"\x28\xb5\x2f\xfd"))
_MOST_BYTES = 4 << 20


class _Buffer(ctypes.Structure):
    _fields_ = [("bytes", ctypes.c_char_p), ("size", ctypes.c_size_t), ("used", ctypes.c_size_t)]


def _frames(contents):
    """As much of each as decompresses, since a copy of a coded stripe has only a part of one."""
    stream = ctypes.c_void_p(_ZSTD.ZSTD_createDStream())
    room = ctypes.create_string_buffer(_MOST_BYTES)
    for start in _FRAME_START.finditer(contents):
        frame = contents[start.start():start.start() + _MOST_BYTES]
        source = _Buffer(frame, len(frame), 0)
        target = _Buffer(ctypes.cast(room, ctypes.c_char_p), _MOST_BYTES, 0)
        _ZSTD.ZSTD_initDStream(stream)
        _ZSTD.ZSTD_decompressStream(stream, ctypes.byref(target), ctypes.byref(source))
        yield ctypes.string_at(room, target.used)
    _ZSTD.ZSTD_freeDStream(stream)


def files_with(needle, folder):
    """The paths below the folder whose files have it."""
    found = []
    for file in sorted(folder.rglob("*")):
        try:
            contents = file.read_bytes() if file.is_file() else b""
        except FileNotFoundError:
            continue
        if needle in contents or any(needle in frame for frame in _frames(contents)):
            found.append(str(file.relative_to(folder)))
    return found
