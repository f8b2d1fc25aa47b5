# Entry points for Debian 12. Each installs the packages that it needs.

PYTHON := /usr/bin/python3
# A test starts some forty processes, which mostly wait. Three test workers share eight cores.
TEST_WORKERS ?= $(shell echo $$(( (3 * $$(nproc) + 7) / 8 )))
PYTEST := $(PYTHON) -m pytest -q -n $(TEST_WORKERS)
CXX_FILES = $(shell find src lab tests benchmarks fuzz examples -name '*.cc' -o -name '*.h')
PYTHON_DIRECTORIES := lab tests tools benchmarks
SCENARIOS ?= real-night hard-disks disk-bound photos three-rack two-rack few-racks faults
SEED_COUNT ?= 3
LAB_JOBS ?= 1

.NOTPARALLEL:
.PHONY: build demo figures test test-release test-sanitize lint format package packages test-packages

build: packages
	cmake --preset release > /dev/null
	cmake --build build --target stripeline

demo: build
	$(PYTHON) -u tools/demo.py build/bin/stripeline

# The headline lab figures. Each of the LAB_JOBS runs at a time needs 10 cores and 45 GB of memory.
figures: build test-packages
	cmake --build build --target stripeline-lab-disk
	build/bin/stripeline-lab sweep $(SCENARIOS:%=scenarios/lab-%.toml) \
	    --fresh-seeds $(SEED_COUNT) --jobs $(LAB_JOBS) --directory build/figures

test: test-release test-sanitize

test-release: test-packages
	cmake --preset release > /dev/null
	cmake --build build
	ctest --test-dir build --output-on-failure -j $$(nproc)
	$(PYTEST)

# The unit tests, the main job and some simulated schedules, under ASan and UBSan.
test-sanitize: test-packages
	cmake --preset sanitize > /dev/null
	cmake --build build-sanitize
	ctest --test-dir build-sanitize --output-on-failure -j $$(nproc)
	STRIPELINE_BINARY_DIRECTORY=build-sanitize/bin STRIPELINE_SIMULATION_SEED_COUNT=30 $(PYTEST) \
	    tests/integration/test_main_job.py \
	    tests/simulation/test_simulation.py::test_fault_schedules_keep_every_invariant_and_converge

lint: test-packages
	clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m black --quiet --check --diff --line-length 100 $(PYTHON_DIRECTORIES)
	$(PYTHON) -m flake8 $(PYTHON_DIRECTORIES)
	$(PYTHON) -m mypy
	$(PYTHON) tools/check_layers.py
	$(PYTHON) tools/check_links.py
	cmake --preset release > /dev/null
	cmake --build build --target stripeline_proto
	printf '%s\n' $(filter %.cc,$(CXX_FILES)) | xargs -P $$(nproc) -n 1 clang-tidy-19 --quiet -p build

format: test-packages
	clang-format-19 -i $(CXX_FILES)
	$(PYTHON) -m black --quiet --line-length 100 $(PYTHON_DIRECTORIES)

package: build test-packages
	cd build && cpack

packages:
	tools/install_packages.sh packaging/build-packages.txt

test-packages:
	tools/install_packages.sh packaging/build-packages.txt packaging/test-packages.txt
