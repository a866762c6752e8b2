# `recover` crashed when built without optimisation

**Found by** a model that built Harbor with `-O0`.

**Showed** A segmentation fault at the first `co_await` of `Recover`. Building only that file with `-O0` did not show it.

**Cause** Two headers each defined a `harbor::Salvage`. The linker keeps one copy of each template instance, so parts of `std::optional<Salvage>` came from the other type. At `-O2` those are inlined, which hid it. Three more names were each defined twice: `TreeShape`, `Folder` and `Echo`.

**Fix** Each type has its own name.

**Test** `test_no_two_types_have_one_name`.
