BUILD ?= build
SANITIZE ?=
FUZZ_SECONDS ?= 60
CORES := $(shell nproc)
# Each end-to-end test runs some thirty processes.
TEST_JOBS ?= $(shell echo $$(( ($(CORES) + 3) / 4 )))
# Debian's Python, which sees Debian's packages.
PYTHON := /usr/bin/python3
CXX_FILES = $(shell find src testkit tests/simulated bench cmake -name '*.cc' -o -name '*.h')

# The unit tests of code that parses, packs or holds buffers by hand.
SANITIZED := base runtime erasure blocks stream state format commit execute sandbox resp

.PHONY: all programs test sanitize demo lint format snapshot fuzz deb bundle clean
.PHONY: build-packages test-packages lint-packages

all: $(BUILD)/build.ninja | build-packages
	ninja -C $(BUILD) harbor

programs: $(BUILD)/build.ninja tests/processes/clients/node_modules | test-packages
	ninja -C $(BUILD)

test: programs
	ctest --test-dir $(BUILD) --parallel $(CORES) --output-on-failure --timeout 900
	HARBOR=$(BUILD)/harbor $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) --dist loadfile --durations 10

sanitize: | test-packages
	$(MAKE) BUILD=build-asan SANITIZE=address,undefined build-asan/build.ninja
	ninja -C build-asan harbor_sim $(SANITIZED:%=%_test)
	ctest --test-dir build-asan --parallel $(CORES) --output-on-failure --timeout 900 \
	  --tests-regex "^($$(echo $(SANITIZED) | tr ' ' '|'))$$"
	build-asan/harbor_sim --seed 1001 --count 100 --jobs $(CORES)

demo: all
	$(PYTHON) tools/demo.py $(BUILD)/harbor

lint: $(BUILD)/build.ninja | lint-packages
	@clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy .
	ninja -C $(BUILD) build.ninja
	run-clang-tidy-19 -quiet -p $(BUILD) -j $(CORES) '^$(CURDIR)/(src|testkit|tests|bench)/'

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

deb: all
	packaging/make-deb $(BUILD) dist

bundle: all
	packaging/make-bundle $(BUILD) dist

clean:
	rm -rf build build-* dist

$(BUILD)/build.ninja: | build-packages
	cmake -S . -B $(BUILD) -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DHARBOR_SANITIZE=$(SANITIZE)

# Some builds of Node.js bring their own npm, and conflict with Debian's.
tests/processes/clients/node_modules: tests/processes/clients/package-lock.json | test-packages
	@command -v npm >/dev/null || tools/install-packages tools/packages/npm.txt
	npm ci --prefix tests/processes/clients --ignore-scripts --no-audit --no-fund

build-packages:
	@tools/install-packages tools/packages/build.txt

test-packages lint-packages: %-packages: | build-packages
	@tools/install-packages tools/packages/$*.txt
