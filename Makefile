# The front door to the CMake build. Each target first installs the Debian packages that it lacks.

# A compiler can take about 1.5 GB, so memory limits the jobs as well as cores do.
JOBS ?= $(shell awk -v cores="$$(nproc)" \
  '/^MemAvailable/ { fit = int($$2 / 1500000); print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo)

# In halves of a core. tests/CMakeLists.txt says how many each test takes.
TEST_JOBS ?= $(shell echo $$(( $$(nproc) * 2 )))

# Checkouts in different folders share what they have compiled.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1

.PHONY: all configure golden demo promtool check lint format package pilot drill clean fuzz fuzz-programs \
  test test-programs test-most test-hooks test-unskipped test-package test-kernel \
  sanitize sanitize-programs sanitize-logic sanitize-sockets sanitize-hooks
.NOTPARALLEL:

all: configure
	cmake --build build -j $(JOBS) --target chainwitness chainwitness-lab chainwitness-next

configure:
	@tools/install-packages build
	@test -f build/build.ninja || cmake --preset release

# After a change of format that is meant: src/base/README.md.
golden: configure
	cmake --build build -j $(JOBS) --target editions_tests
	CW_WRITE_GOLDEN=1 build/editions_tests

demo: all
	build/chainwitness-lab demo

# Installing promtool, rsyslog or OVN would start a server, so their packages are only unpacked.
export PATH := $(PATH):$(CURDIR)/build/unpacked/usr/bin
promtool: configure
	@command -v promtool >/dev/null || \
	  (cd build && apt-get -qq download prometheus && dpkg-deb --extract prometheus_*.deb unpacked && rm prometheus_*.deb)

build/unpacked/usr/sbin/rsyslogd: | configure
	@cd build && apt-get -qq download rsyslog rsyslog-openssl && \
	  for package in rsyslog*.deb; do dpkg-deb --extract $$package unpacked && rm $$package; done

build/unpacked/usr/bin/ovn-northd: | configure
	@cd build && apt-get -qq download ovn-central ovn-host ovn-common && \
	  for package in ovn-*.deb; do dpkg-deb --extract $$package unpacked && rm $$package; done

build/oidc/node_modules/oidc-provider: | configure
	@command -v npm >/dev/null || tools/install-packages javascript
	npm install --prefix build/oidc --silent --ignore-scripts oidc-provider@8.8.1

test-programs: configure promtool build/unpacked/usr/sbin/rsyslogd build/oidc/node_modules/oidc-provider
	@tools/install-packages test
	cmake --build build -j $(JOBS)

# The tests of the kernel's hooks have a pass in which no two tests share a CPU. The scripts that need their own cores
# join it. Each pass leaves a report of its name. `make -k` goes on after one that fails.
CTEST = tools/check-disk && ctest --output-on-failure --timeout 600 --output-junit $@.xml
KERNEL_PASS = -L '^kernel$$' -j $(shell nproc)
test: test-most test-hooks

test-most: test-programs
	$(CTEST) --test-dir build -j $(TEST_JOBS) -LE '^(bugs_apart|kernel)$$'

test-hooks: test-programs
	$(CTEST) --test-dir build -L '^(bugs_apart|kernel)$$' -j $(shell nproc)

# Before a commit: the tests that start no cluster, and the linters on what has not been pushed.
check: SINCE ?= $(shell git merge-base HEAD '@{upstream}' 2>/dev/null || echo HEAD)
check: test-programs lint
	$(CTEST) --test-dir build -j $(TEST_JOBS) -E '^RestartModel\.' \
	  -LE '^(access|bugs|bugs_apart|cli|faults|kernel|live|scripts|setup)$$'
	$(CTEST) --test-dir build $(KERNEL_PASS)

# For a release. A test that this machine had to skip fails it.
test-unskipped: test
	tools/check-skips build/test-most.xml build/test-hooks.xml

# The tests of the product's libraries, under AddressSanitizer and UndefinedBehaviorSanitizer. The spin model
# runs none of their code.
UNITS := $(filter-out cli,$(filter $(notdir $(wildcard src/*)),$(notdir $(wildcard tests/*)))) fuzz verdicts
REAL_TIME_UNITS := access gateway net os setup tapd
any_of = ^($(subst $() ,|,$(1)))$$
SANITIZED = $(CTEST) --test-dir build-sanitize -j $(TEST_JOBS) --timeout 1500
sanitize: sanitize-logic sanitize-sockets sanitize-hooks

sanitize-programs: promtool
	@tools/install-packages test
	cmake --preset sanitize
	cmake --build build-sanitize -j $(JOBS) --target chainwitness $(UNITS:%=%_tests)

sanitize-logic: sanitize-programs
	$(SANITIZED) -L '$(call any_of,$(filter-out $(REAL_TIME_UNITS) kernel,$(UNITS)))' -E '^RestartModel\.'

# Those on real sockets and clocks, in passes of their own.
sanitize-sockets: sanitize-programs
	$(SANITIZED) -L '$(call any_of,$(REAL_TIME_UNITS))'

sanitize-hooks: sanitize-programs
	$(CTEST) --test-dir build-sanitize $(KERNEL_PASS)

fuzz-programs:
	@tools/install-packages build fuzz
	cmake --preset fuzz
	cmake --build build-fuzz -j $(JOBS) --target fuzzer

# `make fuzz FUZZ=-runs=0` runs only the seeds.
fuzz: fuzz-programs
	tools/fuzz $(FUZZ)

# `make lint SINCE=COMMIT` gives clang-tidy only the files that have changed since.
lint:
	@tools/install-packages build
	@tools/install-packages lint
	@command -v npx >/dev/null || tools/install-packages javascript
	cmake --preset lint
	cmake --build build-lint -j $(JOBS) --target cw_proto
	tools/lint $(JOBS) $(SINCE)

format:
	@tools/install-packages lint
	find src lab tests -name '*.cc' -o -name '*.h' | xargs clang-format-19 -i

package: all
	@tools/install-packages package
	cd build && cpack
	cmake --build build --target chainwitness-launcher
	packaging/archive/make.sh build

# Needs root. Runs the package's units under systemd, in an emulated machine.
test-package: package
	@tools/install-packages machine
	tests/package/boot.sh "$$(ls -t build/chainwitness_*.deb | head -n 1)" build-machine

# Runs the kernel programs' tests on Debian 12's own kernel, in an emulated machine.
test-kernel: configure
	@tools/install-packages test
	@tools/install-packages machine
	cmake --build build -j $(JOBS) --target kernel_tests
	tests/kernel/on_debian_kernel.sh build-machine/bare build/kernel_tests

# Needs root. Runs the scenarios of providers' networks.
pilot: all build/unpacked/usr/bin/ovn-northd
	@tools/install-packages test
	@tests/pilot/run.sh build/chainwitness

# Shows every alert rule firing, and clearing, in a real Prometheus.
drill: all promtool
	$(if $(filter 0,$(shell id -u)),,unshare --map-root-user) build/chainwitness-lab faults --drill

clean:
	rm -rf build build-lint build-sanitize build-fuzz build-machine
