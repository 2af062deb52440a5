# Each target installs the Debian packages that it is missing. See docs/reference/commands.md.

# A compiler needs up to about 1 GB.
JOBS ?= $(shell awk -v cores="$$(nproc)" '/MemTotal/ { gb = int($$2 / 1e6) + 1; print gb < cores ? gb : cores }' /proc/meminfo)
# Two workers share three cores: see tests/scheduling.py.
TEST_JOBS ?= $(shell echo $$(( $(JOBS) < 3 ? 1 : $(JOBS) / 3 * 2 )))
export JOBS
PYTEST = /usr/bin/python3 -m pytest -n $(TEST_JOBS) --dist loadfile
CTEST = ctest -j $(JOBS) --output-on-failure --no-tests=error --test-dir
# Tests use the real QGIS only if QGIS_PREFIX_PATH is set.
QGIS = $(or $(QGIS_PREFIX_PATH),$(CURDIR)/.cache/qgis)
# These need the program of the release before.
UPGRADE_TESTS = tests/upgrade/test_upgrade.py

.PHONY: build tuned demo fuzz formats releases qgis qgis-plugin dist deb clean compare
.PHONY: quick tidy lint steady mutations mutation-programs test-packages test-programs check-packages
.PHONY: test test-simulated test-real-time test-clusters test-upgrade test-all-clusters test-qgis test-guests
.PHONY: sanitize sanitized sanitize-simulated sanitize-real-time sanitize-clusters
.NOTPARALLEL:

build: build/build.ninja
	@scripts/install-packages build
	@ninja -C build -j $(JOBS) varde

build/build.ninja:
	@scripts/install-packages build
	cmake --preset release --log-level=warning

tuned:
	@scripts/install-packages build tuned
	@scripts/build-tuned

demo: build
	@scripts/demo

# With --keep-going, a part that fails does not hide the others.
test: test-simulated test-real-time test-clusters

test-packages:
	@scripts/install-packages test

test-programs: build
	@scripts/install-packages test-programs
	@ninja -C build -j $(JOBS)

# Whether `demo` and `test` install all that they use.
check-packages: test-programs test-packages
	@scripts/check-packages.py

# The C++ tests and seeds whose results do not depend on the machine's speed.
test-simulated: test-programs
	$(CTEST) build --label-exclude real-time

test-real-time: test-programs test-packages
	$(CTEST) build --label-regex real-time

test-clusters: test-programs test-packages
	$(PYTEST) $(UPGRADE_TESTS:%=--ignore %)

# Those and test-upgrade, in one pool of workers.
test-all-clusters: test-programs test-packages releases
	$(PYTEST)

# Runs each test that is new or has changed since BASE ten times, crowded.
steady: test-programs test-packages
	@scripts/steady.py $(BASE:%=--base %)

# Builds the release before from the repository's history.
releases:
	@scripts/build-release 0.6.0

# Upgrades clusters of it under load.
test-upgrade: build releases test-packages
	$(PYTEST) $(UPGRADE_TESTS)

# Debian 12's QGIS cannot edit, so this takes conda-forge's: about 3 GB.
qgis:
	test -e $(QGIS)/bin/qgis || micromamba create -q -y -p $(QGIS) --override-channels -c conda-forge qgis=3.44

test-qgis: build qgis test-packages
	QGIS_PREFIX_PATH=$(QGIS) $(PYTEST) tests/gis_clients tests/qgis_plugin tests/offline tests/bulk

# Emulated machines that lose power, links and time. It needs root.
test-guests: export GUEST_IMAGE = $(CURDIR)/.cache/guest
test-guests: build test-packages
	@scripts/guest-image $(GUEST_IMAGE)
	unshare --net /usr/bin/python3 -m pytest tests/failures/test_guests.py

lint: quick tidy

# Every check that needs no build.
quick:
	@scripts/install-packages lint test
	@scripts/lint

tidy: build
	@scripts/install-packages lint
	@scripts/lint tidy

sanitize: sanitize-simulated sanitize-real-time sanitize-clusters

sanitized:
	@scripts/install-packages build lint
	cmake --preset sanitize --log-level=warning
	@ninja -C build-sanitize -j $(JOBS) varde short_tests

sanitize-simulated: sanitized
	$(CTEST) build-sanitize --label-exclude 'long|real-time'

sanitize-real-time: sanitized test-packages
	$(CTEST) build-sanitize --label-regex real-time

# These nodes are several times slower, so each worker has its three cores to itself.
sanitize-clusters: TEST_JOBS = $(shell echo $$(( $(JOBS) < 3 ? 1 : $(JOBS) / 3 )))
sanitize-clusters: sanitized test-packages
	VARDE=$(CURDIR)/build-sanitize/bin/varde $(PYTEST) \
	  $(patsubst %,tests/api/test_%.py,access api_changes api_errors api_items api_ogc) tests/upgrade/test_kept_data.py

fuzz:
	@scripts/install-packages build lint test
	@scripts/fuzz 60

# Records a change to the format that is not released yet.
formats: build
	@ninja -C build -j $(JOBS) varde-formats
	scripts/formats refresh

# Switches off each of the safety RULES, or else all.
mutations: mutation-programs
	@scripts/mutations $(RULES)

# CMake finds the files that have rules.
mutation-programs: build/build.ninja
	@scripts/install-packages build
	@cmake -B build --log-level=warning >/dev/null
	@ninja -C build -j $(JOBS) breakable-sim breakable-scripts

qgis-plugin:
	@scripts/build-qgis-plugin

dist: tuned
	@VARDE=build-tuned/bin/varde scripts/dist

deb: tuned
	@scripts/install-packages package
	@VARDE=build-tuned/bin/varde packaging/build-deb

clean:
	rm -rf build build-* dist

# Varde against PostGIS. For its options, see scripts/bench/compare.py --help.
compare:
	@scripts/install-packages build tuned bench
	@scripts/build-tuned
	@ninja -C build-tuned -j $(JOBS) postgis_bench
	@VARDE=build-tuned/bin/varde scripts/bench/compare.py $(OPTIONS)
