BUILD ?= build
SANITIZED := $(BUILD)-sanitized
THREADS := $(BUILD)-threads
RACE_CHECKED := $(BUILD)-tsan
FUZZED := $(BUILD)-fuzz
FUZZ_SECONDS ?= 60
# With a base folder, all checkouts on a machine share their compiled objects.
CMAKE := cmake -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER=clang++-19 \
               "-DCMAKE_CXX_COMPILER_LAUNCHER=env;CCACHE_BASEDIR=$(CURDIR);CCACHE_NOHASHDIR=1;ccache"
NINJA := ninja $(if $(JOBS),-j$(JOBS))

.PHONY: all demo demo-vm bench-live live-programs test upgrade-test audit campaign tsan fuzz format lint fingerprints deb clean guest packages guest-packages test-packages

all: $(BUILD)/build.ninja
	$(NINJA) -C $(BUILD) tierswap tierswap-lab

demo: all
	$(BUILD)/tierswap bench workloads/demo.toml

demo-vm: all guest
	TIERSWAP=$(abspath $(BUILD))/tierswap python3 -m unittest -k through_faults tests.hypervisors.real_vm_test

# OPTIONS are those of lab/live/bench-live, such as OPTIONS="--programs redis".
bench-live: all live-programs
	lab/live/bench-live --tierswap $(BUILD)/tierswap --live-programs $(BUILD)/live $(OPTIONS)

# Debian's Redis is one program, which is the server unless its name says otherwise.
live-programs: $(BUILD)/build.ninja
	@tools/install-packages lab/live/packages.txt
	$(NINJA) -C $(BUILD) live-programs
	javac -d $(BUILD)/live lab/live/Cache.java
	ln -sf /usr/bin/redis-check-rdb $(BUILD)/live/redis-server

test: all guest $(SANITIZED)/build.ninja $(THREADS)/build.ninja
	$(NINJA) -C $(BUILD) unit_tests live-programs
	$(NINJA) -C $(SANITIZED) tierswap tierswap-lab unit_tests fuzzers
	$(NINJA) -C $(THREADS) tierswap
	@BUILD=$(BUILD) tools/run-tests $(ONLY)

# A rolling upgrade under load, to this build from that of the Git revision FROM.
upgrade-test: all test-packages
	rm -rf $(BUILD)/earlier && mkdir $(BUILD)/earlier
	git archive $(or $(FROM),$(error name a revision, as in FROM=HEAD~10)) | tar -x -C $(BUILD)/earlier
	$(MAKE) -C $(BUILD)/earlier BUILD=build
	TIERSWAP=$(abspath $(BUILD))/tierswap TIERSWAP_EARLIER=$(abspath $(BUILD))/earlier/build/tierswap \
	  python3 -m unittest -v tests.operations.upgrade_test.RollingRestart

audit: all test-packages
	TIERSWAP=$(abspath $(BUILD))/tierswap python3 -m tests.audit.run $(ONLY)

# The fixed scenes, and then random faults for each of SEEDS. OPTIONS are those of tests/campaign/run.py.
campaign: all test-packages
	export TIERSWAP=$(abspath $(BUILD))/tierswap; python3 -m tests.campaign.run --scenes --jobs 3; scenes=$$?; \
	  python3 -m tests.campaign.run --seeds $(or $(SEEDS),1..6) --jobs 3 $(OPTIONS) && exit $$scenes

tsan: $(RACE_CHECKED)/build.ninja
	$(NINJA) -C $(RACE_CHECKED) tierswap tierswap-lab unit_tests
	tools/find-races $(RACE_CHECKED)

fuzz: $(FUZZED)/build.ninja
	$(NINJA) -C $(FUZZED) fuzzers
	tools/fuzz $(FUZZED) $(FUZZ_SECONDS) $(ONLY)

deb: all
	@tools/install-packages packaging/packages.txt
	packaging/make-deb $(BUILD)

format: test-packages
	find src lab -name '*.h' -o -name '*.cc' | xargs clang-format-19 -i
	tools/lint-python --format

# The checks on Python alone, which take seconds.
lint: test-packages
	tools/lint-python

# Records the formats of a version that has just been raised. UNRELEASED=1 also replaces those of
# a version that no release has had. See docs/formats.md.
fingerprints: $(BUILD)/build.ninja
	$(NINJA) -C $(BUILD) unit_tests
	FINGERPRINTS=$(if $(UNRELEASED),replace,add) $(BUILD)/unit_tests --gtest_filter='Formats.*'

clean:
	rm -rf $(BUILD) $(SANITIZED) $(RACE_CHECKED) $(THREADS) $(FUZZED)

packages:
	@tools/install-packages packages.txt

guest-packages: packages
	@tools/install-packages tests/guest/packages.txt

test-packages: guest-packages
	@tools/install-packages packages-test.txt

$(BUILD)/build.ninja: | packages
	$(CMAKE) -B $(BUILD)

$(SANITIZED)/build.ninja: | test-packages
	$(CMAKE) -B $(SANITIZED) -DSANITIZE=address,undefined

$(THREADS)/build.ninja: | test-packages
	$(CMAKE) -B $(THREADS) -DSANITIZE=thread

$(RACE_CHECKED)/build.ninja: | test-packages
	$(CMAKE) -B $(RACE_CHECKED) -DSANITIZE=thread

$(FUZZED)/build.ninja: | test-packages
	$(CMAKE) -B $(FUZZED) -DSANITIZE=address,undefined,fuzzer-no-link

# A small Linux guest from Debian's packages, for the tests of real VMs.
guest: $(BUILD)/guest/initrd
$(BUILD)/guest/initrd: $(wildcard tests/guest/*) | guest-packages
	tests/guest/build.sh $(@D)
