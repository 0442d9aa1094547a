# `make` builds build/tidemark, `make demo` runs the main job, `make test` runs every check, and
# `make check` the quick ones. docs/install.md lists the other targets.

PREFIX ?= /usr/local
JOBS ?= $(shell tools/job-count)
COMPILE_JOBS ?= $(JOBS)
# An end-to-end test runs several servers, and some need them to answer in time.
TEST_JOBS ?= $(shell echo $$((($(JOBS) + 1) / 2)))
# A fault script mostly waits, but twice as many keep one disk so busy that syncs take seconds.
FAULT_JOBS ?= $(JOBS)
# How many parts of `make test` run at once. On few cores they would starve each other's servers.
LANES ?= $(shell echo $$(($(JOBS) < 16 ? 1 : 4)))
LANE_JOBS = $(if $(filter 1,$(LANES)),$(JOBS),$(shell echo $$(($(JOBS) / 2))))
# Only Debian's Python sees Debian's Python packages.
PYTHON ?= /usr/bin/python3

BUILD_PACKAGES = g++ cmake ninja-build libboost1.81-dev libssl-dev libisal-dev libzstd-dev libfmt-dev \
  libspdlog-dev libcli11-dev libtomlplusplus-dev libsimdjson-dev libcsv-dev libsodium-dev
TEST_PACKAGES = git libgtest-dev libgmock-dev python3-pytest python3-pytest-xdist python3-redis redis-tools \
  python3-psycopg2 libxml2 \
  openssl chromium dpkg-dev e2fsprogs file fuse3 iproute2 libfaketime libfuse3-dev mount nftables pkgconf spin strace time \
  php-cli php-redis bindfs rsync xfsprogs btrfs-progs exfat-fuse exfatprogs gdb $(if $(shell command -v npm),,nodejs npm) \
  $(if $(shell command -v systemd-tmpfiles),,systemd)
# For promtool, etcd and PostgreSQL. Installing these would leave servers running.
UNPACKED = build/prometheus build/etcd-server build/etcd-client build/postgresql-15
# Some tests run the previous release, which is built from its commit if the clone has it.
PREVIOUS_COMMIT = d81a6e7c
PREVIOUS = $(if $(shell git rev-parse -q --verify '$(PREVIOUS_COMMIT)^{commit}'),build/release-0.5.0/build/tidemark)
LINT_PACKAGES = clang-19 clang-format-19 clang-tidy-19 clang-tools-19 black flake8 mypy shellcheck

files = $(wildcard $(shell git ls-files --cached --others --exclude-standard $(1) 2>/dev/null))
CXX_FILES = $(call files,'*.cpp' '*.h')
PYTHON_FILES = $(call files,'*.py')
TYPED_PYTHON_FILES = $(filter-out tests/%,$(PYTHON_FILES))
JS_FILES = $(call files,'*.js' '*.mjs')
SHELL_FILES = $(shell git grep --untracked -lE '^\#!.*\b(ba)?sh$$' -- ':!*.md' ':!*.py')
NODE_MODULES = $(patsubst %package-lock.json,%node_modules/.package-lock.json,$(call files,'*package-lock.json'))

# $(call configure,DIRECTORY,OPTIONS)
configure = cmake -S . -B $(1) -G Ninja --log-level=WARNING $(2)
# Compilers and linters take only the time that the servers of other parts leave.
YIELD = chrt --idle 0
build = $(YIELD) cmake --build $(1) --parallel $(COMPILE_JOBS)
# Sanitizers in g++ 12 cannot start under the address randomisation of recent kernels.
FIXED_ADDRESSES = $(shell setarch -R true 2>/dev/null && echo setarch -R)
CTEST = nice ctest --parallel $(COMPILE_JOBS) --output-on-failure --no-tests=error --timeout 900
PYTEST = env PATH="$(shell printf '$(CURDIR)/%s/usr/bin:' $(UNPACKED))$$PATH" $(PYTHON) -m pytest \
  --numprocesses $(TEST_JOBS) --dist loadgroup
# $(call lanes,TARGETS,BUILT) makes the targets side by side, and those in one pair of quotes in turn.
lanes = printf '%s\n' $(1) | xargs -P $(LANES) -L 1 \
  time --format '%C: %e s, with %U + %S s of processor time' $(MAKE) --no-print-directory --keep-going \
  $(addprefix --old-file=,test-tools programs $(2)) JOBS=$(JOBS) COMPILE_JOBS=$(LANE_JOBS)

.NOTPARALLEL:
.PHONY: all demo install package clean test check lint format check-format tidy lint-scripts test-build test-unit \
  test-e2e test-faults test-timed test-large test-asan test-tsan build-tools test-tools check-includes programs \
  test-optimised asan-build tsan-build step-timed step-e2e step-faults

all: build-tools
	$(call configure,build)
	$(call build,build) --target tidemark tidemark_library

demo: all
	build/tidemark bench demo

install: all
	cmake --install build --prefix $(PREFIX)

package: all
	@tools/install-packages dpkg-dev file
	cd build && cpack

clean:
	rm -rf build build-asan build-tsan

# The three large suites of real servers take turns, since the writes of one would stall the syncs of another.
# Compilers and C++ tests run beside them, at a lower priority.
test: programs $(UNPACKED)
	tools/repeat-failures $(MAKE) --no-print-directory --keep-going JOBS=$(JOBS) step-timed step-e2e step-faults

step-timed:
	$(call lanes,test-timed 'test-build $(PREVIOUS)' 'check-format lint-scripts')

step-e2e:
	$(call lanes,test-e2e asan-build tsan-build tidy,test-build $(PREVIOUS))

step-faults:
	$(call lanes,test-faults test-asan 'test-tsan test-optimised check-includes',test-build asan-build tsan-build $(PREVIOUS))

check: check-format lint-scripts test-unit $(UNPACKED)
	$(PYTEST) -m sanitized

lint: check-format lint-scripts tidy check-includes

format: test-tools
	@clang-format-19 -i $(CXX_FILES)
	@$(PYTHON) -m black --quiet $(PYTHON_FILES)
	@node_modules/.bin/prettier --log-level warn --write $(JS_FILES)

check-format: test-tools
	@clang-format-19 --dry-run --Werror $(CXX_FILES)
	@$(PYTHON) -m black --check $(PYTHON_FILES)
	@node_modules/.bin/prettier --check $(JS_FILES)

lint-scripts: test-tools
	@$(PYTHON) -m flake8 $(PYTHON_FILES)
	$(if $(TYPED_PYTHON_FILES),$(PYTHON) -m mypy $(TYPED_PYTHON_FILES))
	shellcheck $(SHELL_FILES)
	tools/check-names
	tools/check-layers
	@node_modules/.bin/eslint --max-warnings 0 $(JS_FILES)

tidy: test-build
	@$(YIELD) tools/tidy $(COMPILE_JOBS) $(filter %.cpp,$(CXX_FILES))

check-includes: test-tools
	@$(YIELD) tools/check-includes $(COMPILE_JOBS) $(filter %.cpp,$(CXX_FILES))

programs: test-tools
	$(call configure,build,-DTIDEMARK_TESTS=ON)
	$(call build,build) --target tidemark tidemark_library

test-build: programs
	$(call build,build)

# The simulated fleets run on one thread in virtual time, so test-asan makes the same runs with more checks.
test-optimised: CTEST += --label-exclude '^(sim|fleet)$$'
test-unit test-optimised: test-build
	$(CTEST) --test-dir build

test-e2e: test-build $(UNPACKED) $(PREVIOUS)
	$(PYTEST) --ignore tests/faults

test-faults: programs $(UNPACKED) $(PREVIOUS)
	$(PYTEST) --numprocesses $(FAULT_JOBS) -m 'not large and not timed' tests/faults

test-timed: programs $(UNPACKED)
	$(PYTEST) -m timed tests/faults

test-large: programs $(UNPACKED) build/guest
	$(PYTEST) --numprocesses 0 -m large tests/faults

# The kernel and shell of a virtual machine.
build/guest:
	@tools/install-packages qemu-system-x86 cpio
	mkdir -p $@.new && cd $@.new && \
	  apt-get -qq download busybox-static $$(apt-cache depends linux-image-amd64 | grep -om1 'linux-image-[0-9].*') && \
	  for package in *.deb; do dpkg-deb --extract $$package . && rm $$package || exit; done
	mv $@.new $@

build/release-%/build/tidemark:
	mkdir -p build/release-$* && git archive $(PREVIOUS_COMMIT) | tar -x -C build/release-$*
	sed -i '/^add_dependencies(tidemark tidemark-bench)/d' build/release-$*/src/cli/CMakeLists.txt
	cd build/release-$* && $(call configure,build,-DCMAKE_PROJECT_INCLUDE=$(CURDIR)/cmake/previous.cmake)
	$(call build,build/release-$*/build) --target tidemark

$(UNPACKED): build/%:
	mkdir -p build && cd build && apt-get -qq download $* && dpkg-deb --extract $*_*.deb $* && rm $*_*.deb

asan-build: SANITIZERS = address,undefined
tsan-build: SANITIZERS = thread
asan-build tsan-build: %-build: test-tools
	$(call configure,build-$*,-DTIDEMARK_TESTS=ON -DTIDEMARK_SANITIZE=$(SANITIZERS))
	$(call build,build-$*)

# Their default exit code is 1, which some tests expect.
test-asan: export ASAN_OPTIONS = exitcode=66
test-asan: export UBSAN_OPTIONS = exitcode=66:print_stacktrace=1
test-tsan: export TSAN_OPTIONS = suppressions=$(CURDIR)/tests/tsan.supp
# Noting whole stacks at each allocation, and giving memory back, take a tenth of the time and find nothing.
# A C++ test that is run by itself shows them whole.
test-asan: CTEST := env ASAN_OPTIONS=exitcode=66:malloc_context_size=6:allocator_release_to_os_interval_ms=-1 $(CTEST)
test-tsan: CTEST += -E '^($(shell sed '/^\#/d; s/\./\\./' tests/one-thread.txt | paste -sd '|'))'
test-asan test-tsan: test-%: %-build $(UNPACKED)
	$(FIXED_ADDRESSES) $(CTEST) --test-dir build-$*
	TIDEMARK_BINARY=build-$*/tidemark $(FIXED_ADDRESSES) $(PYTEST) -m sanitized

build-tools:
	@tools/install-packages $(BUILD_PACKAGES)

test-tools:
	@tools/install-packages $(BUILD_PACKAGES) $(TEST_PACKAGES) $(LINT_PACKAGES)
	@$(MAKE) --no-print-directory --silent node-modules

.PHONY: node-modules
node-modules: $(NODE_MODULES)

# npm writes this file last, so an install that failed is tried again.
$(NODE_MODULES): %node_modules/.package-lock.json: %package-lock.json
	cd ./$* && npm ci --no-audit --no-fund --ignore-scripts
