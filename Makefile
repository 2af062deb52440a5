# Each target installs the Debian packages that it is missing. See docs/reference/commands.md.

# A compiler needs up to about 1 GB.
JOBS ?= $(shell awk -v cores="$$(nproc)" '/MemTotal/ { gb = int($$2 / 1e6) + 1; print gb < cores ? gb : cores }' /proc/meminfo)
# A test's cluster keeps about four cores busy.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
export JOBS
# These need the programs of earlier releases.
UPGRADE_TESTS = $(patsubst %,tests/upgrade/test_%.py,upgrade old_keys older_release) $(wildcard tests/upgrade/test_released_*.py)

.PHONY: build tuned demo fuzz formats mutations releases test test-upgrade test-qgis test-guests lint sanitize dist deb clean compare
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

# A file's tests share a cluster, and so a worker. The long tests of faults share nothing.
test: build
	@scripts/install-packages test
	@ninja -C build -j $(JOBS)
	ctest --test-dir build -j $(JOBS) --output-on-failure
	/usr/bin/python3 -m pytest -n $(TEST_JOBS) --dist loadfile --ignore tests/failures/test_faults.py $(UPGRADE_TESTS:%=--ignore %)
	/usr/bin/python3 -m pytest -n $(TEST_JOBS) tests/failures/test_faults.py

# Builds earlier releases from the repository's history.
releases:
	@for version in 0.4.0 0.3.0 0.2.0; do scripts/build-release $$version || exit; done

# Upgrades clusters of those under load.
test-upgrade: build releases
	@scripts/install-packages test
	/usr/bin/python3 -m pytest -n $(TEST_JOBS) $(UPGRADE_TESTS)

# Debian 12's QGIS cannot edit, so this takes conda-forge's: about 3 GB.
test-qgis: export QGIS_PREFIX_PATH ?= $(CURDIR)/.cache/qgis
test-qgis: build
	@scripts/install-packages test
	test -d $(QGIS_PREFIX_PATH) || micromamba create -q -y -p $(QGIS_PREFIX_PATH) -c conda-forge qgis=3.44
	/usr/bin/python3 -m pytest tests/gis_clients/test_api_qgis.py tests/gis_clients/test_open_qgis.py tests/gis_clients/test_open_real_qgis.py tests/gis_clients/test_qgis_indexes.py tests/gis_clients/test_profiles.py tests/offline

# Emulated machines that lose power, links and time. It needs root.
test-guests: export GUEST_IMAGE = $(CURDIR)/.cache/guest
test-guests: build
	@scripts/install-packages test
	@scripts/guest-image $(GUEST_IMAGE)
	unshare --net /usr/bin/python3 -m pytest tests/failures/test_guests.py

lint: build
	@scripts/install-packages lint test
	@scripts/lint

sanitize:
	@scripts/install-packages build lint test
	cmake --preset sanitize --log-level=warning
	@ninja -C build-sanitize -j $(JOBS)
	ctest --test-dir build-sanitize -j $(JOBS) --output-on-failure --label-exclude long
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
