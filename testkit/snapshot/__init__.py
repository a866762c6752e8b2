"""A snapshot of all that Harbor stores or sends. See docs/internals/formats.md."""
