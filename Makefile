BUILD ?= build
SANITIZED := $(BUILD)-sanitized
THREADS := $(BUILD)-threads
FUZZED := $(BUILD)-fuzz
FUZZ_SECONDS ?= 60
# With a base folder, all checkouts on a machine share their compiled objects.
CMAKE := cmake -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER=clang++-19 \
               "-DCMAKE_CXX_COMPILER_LAUNCHER=env;CCACHE_BASEDIR=$(CURDIR);CCACHE_NOHASHDIR=1;ccache"
NINJA := ninja $(if $(JOBS),-j$(JOBS))

.PHONY: all demo demo-vm bench-live live-programs deb clean format lint fingerprints
.PHONY: test test-quick test-all soak test-kernels test-page-idle test-debian test-debian-etcd upgrade-test audit campaign tsan fuzz
.PHONY: test-programs sanitized threads releases guest kernels packages guest-packages test-packages kernel-packages

all: $(BUILD)/build.ninja
	$(NINJA) -C $(BUILD) tierswap tierswap-lab

# The flag matters only without root, and nothing but these guests writes into their RAM.
demo: all
	$(BUILD)/tierswap bench workloads/demo.toml --may-lose-pinned-stores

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

# ONLY="cli_test Journal" runs only the jobs whose names contain one of those words.
test: test-programs
	@BUILD=$(BUILD) tools/run-tests $(ONLY)

# For use before each merge.
test-quick: test-programs
	@BUILD=$(BUILD) tools/run-tests --quick $(ONLY)

# Runs each test of processes that ONLY names ten times, while its client and its daemons are stopped at random.
soak: test-programs
	@BUILD=$(BUILD) tools/run-tests --soak $(ONLY)

# Also the jobs that are too slow for every change.
test-all: test-programs
	@BUILD=$(BUILD) tools/run-tests --all $(ONLY)

test-kernels: test-programs kernels releases
	@BUILD=$(BUILD) tools/run-tests --kernels $(ONLY)

# Debian's kernels cannot track by accessed bits, so this compiles one that can: see journal/2690.
test-page-idle: test-programs $(BUILD)/page-idle/initrd
	python3 -m tests.kernels.boot page-idle --processors=2 -- $(BUILD)/unit_tests \
	  '--gtest_filter=PageUse*:PagerTest.*:HugePageTest.*:PinnedStore*'
	python3 -m tests.kernels.boot page-idle -- $(BUILD)/unit_tests '--gtest_filter=AccessedBitsOfKvm.*'
	python3 -m tests.kernels.boot page-idle -- python3 -m unittest tests.kernels.under_kvm

test-programs: $(BUILD)/build.ninja guest test-packages
	$(NINJA) -C $(BUILD) tierswap tierswap-lab unit_tests live-programs

# tools/run-tests makes these three, if a chosen job needs them.
sanitized: $(SANITIZED)/build.ninja
	$(NINJA) -C $(SANITIZED) tierswap tierswap-lab unit_tests fuzzers

threads: $(THREADS)/build.ninja
	$(NINJA) -C $(THREADS) tierswap

releases:
	tools/build-revision $(BUILD) 0.4.0
	tools/build-revision $(BUILD) 0.3.0
	tools/build-revision $(BUILD) 0.2.0
	tools/build-revision $(BUILD) 0.1.0

# Upgrades under load, to this build from each release. The Git revision FROM takes the place of the last one.
upgrade-test: all releases guest test-packages
	earlier=$(if $(FROM),$$(tools/build-revision $(BUILD) $(FROM))) && TIERSWAP=$(abspath $(BUILD))/tierswap TIERSWAP_EARLIER=$$earlier \
	  python3 -m unittest -v tests.operations.last_release_test

audit: all test-packages
	TIERSWAP=$(abspath $(BUILD))/tierswap python3 -m tests.audit.run $(ONLY)

# The fixed scenes, and then random faults for each of SEEDS. OPTIONS are those of tests/campaign/run.py.
campaign: all releases test-packages
	export TIERSWAP=$(abspath $(BUILD))/tierswap; python3 -m tests.campaign.run --scenes --jobs 3; scenes=$$?; \
	  python3 -m tests.campaign.run --seeds $(or $(SEEDS),1..6) --jobs 3 $(OPTIONS) && exit $$scenes

tsan: $(THREADS)/build.ninja
	$(NINJA) -C $(THREADS) tierswap tierswap-lab unit_tests
	tools/find-races $(THREADS)

fuzz: $(FUZZED)/build.ninja
	$(NINJA) -C $(FUZZED) fuzzers
	tools/fuzz $(FUZZED) $(FUZZ_SECONDS) $(ONLY)

deb: all
	@tools/install-packages packaging/packages.txt
	packaging/make-deb $(BUILD)

# The packages for Debian 12 or 13, in $(BUILD)-debian12 or 13. Those for another version than this machine's
# are built in a system of that version, which needs root.
THIS_DEBIAN := $(shell . /etc/os-release && echo $$VERSION_ID)
deb-$(THIS_DEBIAN): deb
	install -D -t $(BUILD)-debian$(THIS_DEBIAN) $(BUILD)/tierswap*+deb$(THIS_DEBIAN)_*.deb
deb-%: $(BUILD)-debian%/root
	tools/in-debian $< make BUILD=$(<D) JOBS=$(JOBS) deb

# Installs each version's package in an emulated machine, and takes etcd's members from one version to the other.
test-debian: test-debian-12 test-debian-13 test-debian-etcd
test-debian-%: deb-% $(BUILD)-debian%/machine
	tools/in-debian $(BUILD)-debian$*/machine sh -c 'apt-get -q update && apt-get -qy --no-install-recommends satisfy "$$0"' \
	  "$$(dpkg-deb --field $$(ls -t $(BUILD)-debian$*/tierswap_*.deb | head -1) Depends)"
	rm $(BUILD)-debian$*/machine/usr/sbin/policy-rc.d
	DEBIAN_FOLDER=$(BUILD)-debian$* TIERSWAP=$(abspath $(BUILD))/tierswap python3 -m unittest -v tests.debian.installed
test-debian-etcd: all test-packages $(BUILD)-debian12/machine $(BUILD)-debian13/machine
	TIERSWAP=$(abspath $(BUILD))/tierswap python3 -m unittest -v tests.debian.etcd_upgrade

# The tests of etcd's members and of hypervisors, or the modules that ONLY names, with that version's etcd, QEMU and libvirt.
# Earlier releases cannot be built on Debian 13.
OF_PROGRAMS := $(subst /,.,$(basename $(filter-out %/member_upgrade_test.py,$(wildcard tests/etcd/*_test.py tests/hypervisors/*_test.py))))
test-in-debian-%: $(BUILD)-debian%/root
	tools/in-debian $< make BUILD=$(<D) JOBS=$(JOBS) all guest test-packages
	echo $(or $(ONLY),$(OF_PROGRAMS)) | TIERSWAP=$(abspath $(<D))/tierswap tools/in-debian $< xargs -n 1 -P 4 python3 -m unittest

.PRECIOUS: $(BUILD)-debian%/root $(BUILD)-debian%/machine
$(BUILD)-debian%/root:
	tools/make-debian-root $* $@ make mount
$(BUILD)-debian%/machine:
	tools/make-debian-root $* $@ $$(grep -v '^#' tests/debian/packages.txt)

format: test-packages
	find src lab -name '*.h' -o -name '*.cc' | xargs clang-format-19 -i
	tools/lint-python --format

# The checks on Python and on the documents, which take seconds.
lint: test-packages
	tools/lint-python
	tools/check-links

# Records the formats of a version that has just been raised. UNRELEASED=1 also replaces those of
# a version that no release has had. See docs/formats.md.
fingerprints: $(BUILD)/build.ninja
	$(NINJA) -C $(BUILD) unit_tests
	FINGERPRINTS=$(if $(UNRELEASED),replace,add) $(BUILD)/unit_tests --gtest_filter='Formats.*'

clean:
	rm -rf $(BUILD) $(SANITIZED) $(THREADS) $(FUZZED) $(BUILD)-debian*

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

$(FUZZED)/build.ninja: | test-packages
	$(CMAKE) -B $(FUZZED) -DSANITIZE=address,undefined,fuzzer-no-link

# A small Linux guest from Debian's packages, for the tests of real VMs.
guest: $(BUILD)/guest/initrd
$(BUILD)/guest/initrd: $(wildcard tests/guest/*) | guest-packages
	tests/guest/build.sh $(@D)

# Debian's stock kernels, by the metapackage that names the newest of each series.
KERNEL_6.1 := linux-image-amd64
KERNEL_6.12 := linux-image-6.12-amd64
kernels: $(BUILD)/kernels/6.1/initrd $(BUILD)/kernels/6.12/initrd
$(BUILD)/kernels/%/initrd: tests/kernels/build.sh tests/kernels/init | guest kernel-packages
	tests/kernels/build.sh $(KERNEL_$*) $(BUILD)/guest/busybox $(@D)
$(BUILD)/page-idle/initrd: $(addprefix tests/kernels/,build-with-page-idle.sh page_idle.config init) | guest kernel-packages
	@tools/install-packages tests/kernels/page-idle-packages.txt
	tests/kernels/build-with-page-idle.sh $(BUILD)/guest/busybox $(@D)

kernel-packages: test-packages
	@tools/install-packages tests/kernels/packages.txt
