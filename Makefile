# Each target installs the Debian packages that it is missing. See docs/reference/commands.md.

# A compiler needs up to about 1 GB.
JOBS ?= $(shell awk -v cores="$$(nproc)" '/MemTotal/ { gb = int($$2 / 1e6) + 1; print gb < cores ? gb : cores }' /proc/meminfo)
# A test's cluster keeps about four cores busy.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
export JOBS
# Tests use the real QGIS only if QGIS_PREFIX_PATH is set.
QGIS = $(or $(QGIS_PREFIX_PATH),$(CURDIR)/.cache/qgis)
# These need the program of the release before.
UPGRADE_TESTS = tests/upgrade/test_upgrade.py

.PHONY: build tuned demo fuzz formats mutations releases qgis lint dist deb clean compare
.PHONY: test test-programs test-units test-clusters test-faults test-upgrade test-qgis test-guests
.PHONY: sanitize sanitized sanitize-units sanitize-clusters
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
test: test-units test-clusters test-faults

test-programs: build
	@scripts/install-packages test
	@ninja -C build -j $(JOBS)

test-units: test-programs
	ctest --test-dir build -j $(JOBS) --output-on-failure

# A file's tests share a cluster, and so a worker.
test-clusters: test-programs
	/usr/bin/python3 -m pytest -n $(TEST_JOBS) --dist loadfile --ignore tests/failures/test_faults.py $(UPGRADE_TESTS:%=--ignore %)

# These are long, and share nothing.
test-faults: test-programs
	/usr/bin/python3 -m pytest -n $(TEST_JOBS) tests/failures/test_faults.py

# Builds the release before from the repository's history.
releases:
	@scripts/build-release 0.5.0

# Upgrades clusters of it under load.
test-upgrade: build releases
	@scripts/install-packages test
	/usr/bin/python3 -m pytest -n $(TEST_JOBS) $(UPGRADE_TESTS)

# Debian 12's QGIS cannot edit, so this takes conda-forge's: about 3 GB.
qgis:
	test -e $(QGIS)/bin/qgis || micromamba create -q -y -p $(QGIS) --override-channels -c conda-forge qgis=3.44

test-qgis: build qgis
	@scripts/install-packages test
	QGIS_PREFIX_PATH=$(QGIS) /usr/bin/python3 -m pytest -n $(TEST_JOBS) --dist loadfile tests/gis_clients tests/offline tests/bulk

# Emulated machines that lose power, links and time. It needs root.
test-guests: export GUEST_IMAGE = $(CURDIR)/.cache/guest
test-guests: build
	@scripts/install-packages test
	@scripts/guest-image $(GUEST_IMAGE)
	unshare --net /usr/bin/python3 -m pytest tests/failures/test_guests.py

lint: build
	@scripts/install-packages lint test
	@scripts/lint

sanitize: sanitize-units sanitize-clusters

sanitized:
	@scripts/install-packages build lint test
	cmake --preset sanitize --log-level=warning
	@ninja -C build-sanitize -j $(JOBS)

sanitize-units: sanitized
	ctest --test-dir build-sanitize -j $(JOBS) --output-on-failure --label-exclude long

sanitize-clusters: sanitized
	VARDE=$(CURDIR)/build-sanitize/bin/varde /usr/bin/python3 -m pytest -n $(TEST_JOBS) --dist loadfile \
	  $(patsubst %,tests/api/test_%.py,access api_changes api_errors api_items api_ogc) tests/upgrade/test_kept_data.py

fuzz:
	@scripts/install-packages build lint test
	@scripts/fuzz 60

# Records a change to the format that is not released yet.
formats: build
	@ninja -C build -j $(JOBS) varde-formats
	scripts/formats refresh

mutations:
	@scripts/install-packages build test
	@scripts/mutations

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
