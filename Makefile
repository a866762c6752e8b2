BUILD ?= build
SANITIZE ?=
PROFILE ?=
# The packages have the optimized program. `make deb PACKAGED=build` takes half of the time.
PACKAGED ?= build-optimized
FUZZ_SECONDS ?= 60
CORES := $(shell nproc)
GIB := $(shell awk '/^MemTotal/ { print int($$2 / 1048576) }' /proc/meminfo)
# Each end-to-end test runs some thirty processes, and gets two cores and 7 GiB. More than 16 would
# wait for the disk and for ports.
TEST_JOBS ?= $(shell printf '%s\n' $$(( ($(CORES) + 1) / 2 )) $$(( $(GIB) / 7 + 1 )) 16 | sort -n | head -1)
# `make check` lints what differs from this commit.
BASE ?= main
# Debian's Python, which sees Debian's packages.
PYTHON := /usr/bin/python3
CTEST = ctest --test-dir $(BUILD) --parallel $(CORES) --output-on-failure --timeout 900 --no-tests=error
CXX_FILES = $(shell find src testkit tests/simulated bench cmake -name '*.cc' -o -name '*.h')

# What the tests of real processes run.
PROCESS_PROGRAMS := harbor harbor_below format_samples
UNIT_TESTS = $(shell ctest --test-dir $(BUILD) --show-only --label-regex unit | awk '/Test +\#/ { print $$3 "_test" }')
# The unit tests of code that parses, packs or holds buffers by hand.
SANITIZED := base runtime erasure blocks stream state format commit execute sandbox resp

.PHONY: all check test sanitize demo lint format snapshot fuzz optimized deb bundle clean
.PHONY: test-units test-simulated test-processes programs process-programs compile-commands
.PHONY: lint-format lint-python lint-tidy previous-release
.PHONY: build-packages test-packages lint-packages optimize-packages
# Two runs of ninja in one folder would spoil each other's records.
.NOTPARALLEL:

all: $(BUILD)/build.ninja | build-packages
	ninja -C $(BUILD) harbor

programs: $(BUILD)/build.ninja | test-packages
	ninja -C $(BUILD)

process-programs: $(BUILD)/build.ninja tests/processes/clients/node_modules | test-packages
	ninja -C $(BUILD) $(PROCESS_PROGRAMS)

# The last release, for the test of rolling upgrades. A checkout without its commit skips that test.
previous-release: $(BUILD)/harbor_previous

$(BUILD)/harbor_previous: tests/processes/releases/previous-commit | build-packages
	if git cat-file -e $$(cat $<); then tools/build-release $$(cat $<) $@; fi

compile-commands: $(BUILD)/build.ninja
	ninja -C $(BUILD) build.ninja

# For daily work: the unit tests, 100 seeds, one disaster with real processes, the docs, and lint.
check: lint-format lint-python process-programs
	ninja -C $(BUILD) harbor_sim $(UNIT_TESTS)
	$(CTEST) --label-regex unit
	$(BUILD)/harbor_sim --count 100 --jobs $(CORES)
	HARBOR=$(BUILD)/harbor $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) --dist loadfile \
	  $(patsubst %,tests/processes/test_%.py,tutorial docs error_pages layers formats)
	{ git diff --name-only --merge-base $(BASE) && git ls-files --others --exclude-standard; } \
	  >$(BUILD)/changed.txt
	grep -E '\.(cc|h)$$' $(BUILD)/changed.txt | xargs -r tools/tidy.py --build $(BUILD) --jobs $(CORES)

test: test-units test-simulated test-processes

test-units: programs
	$(CTEST) --label-regex unit

test-simulated: programs
	$(CTEST) --label-exclude unit

test-processes: process-programs previous-release
	HARBOR=$(BUILD)/harbor $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) --dist loadfile --durations 10 \
	  tests/processes

sanitize: | test-packages
	$(MAKE) BUILD=build-asan SANITIZE=address,undefined build-asan/build.ninja
	ninja -C build-asan harbor_sim $(SANITIZED:%=%_test)
	ctest --test-dir build-asan --parallel $(CORES) --output-on-failure --timeout 900 \
	  --tests-regex "^($$(echo $(SANITIZED) | tr ' ' '|'))$$"
	build-asan/harbor_sim --seed 1001 --count 100 --jobs $(CORES)

demo: all
	$(PYTHON) tools/demo.py $(BUILD)/harbor

lint: lint-format lint-python lint-tidy

lint-format: | lint-packages
	@clang-format-19 --dry-run --Werror $(CXX_FILES)

lint-python: | lint-packages
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy .

lint-tidy: compile-commands | lint-packages
	tools/tidy.py --build $(BUILD) --jobs $(CORES)

format: | lint-packages
	@clang-format-19 -i $(CXX_FILES)

snapshot: $(BUILD)/build.ninja | test-packages
	ninja -C $(BUILD) format_samples
	$(PYTHON) -m testkit.snapshot $(BUILD)/format_samples

fuzz: | test-packages
	$(MAKE) BUILD=build-fuzz SANITIZE=address,undefined,fuzzer-no-link build-fuzz/build.ninja
	ninja -C build-fuzz fuzzers
	for fuzzer in build-fuzz/*_fuzz; do mkdir -p $$fuzzer.corpus && \
	  $$fuzzer -max_total_time=$(FUZZ_SECONDS) -artifact_prefix=$$fuzzer. $$fuzzer.corpus || exit 1; done

# Builds twice: to count what a training load runs, and then with those counts and ThinLTO. Ninja
# does not see that a profile has changed, so the second build starts afresh. See journal/pgo.md.
optimized: | optimize-packages
	$(MAKE) BUILD=build-training PROFILE=record all
	rm -rf build-training/counts build-optimized
	LLVM_PROFILE_FILE=$(CURDIR)/build-training/counts/%4m.profraw \
	  $(PYTHON) bench/train.py build-training/harbor
	llvm-profdata-19 merge --output build-training/harbor.profdata build-training/counts
	$(MAKE) BUILD=build-optimized PROFILE=$(CURDIR)/build-training/harbor.profdata all

deb bundle: $(if $(filter build-optimized,$(PACKAGED)),optimized,all)
	packaging/make-$@ $(PACKAGED) dist

clean:
	rm -rf build build-* dist

$(BUILD)/build.ninja: | build-packages
	cmake -S . -B $(BUILD) -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DHARBOR_SANITIZE=$(SANITIZE) -DHARBOR_PROFILE=$(PROFILE)

# Some builds of Node.js bring their own npm, and conflict with Debian's.
tests/processes/clients/node_modules: tests/processes/clients/package-lock.json | test-packages
	@command -v npm >/dev/null || tools/install-packages tools/packages/npm.txt
	npm ci --prefix tests/processes/clients --ignore-scripts --no-audit --no-fund

build-packages:
	@tools/install-packages tools/packages/build.txt

test-packages lint-packages optimize-packages: %-packages: | build-packages
	@tools/install-packages tools/packages/$*.txt
