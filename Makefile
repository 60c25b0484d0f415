BUILD ?= build
CMAKE := cmake -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER=clang++-19 \
               -DCMAKE_CXX_COMPILER_LAUNCHER=ccache

.PHONY: all test format

all: $(BUILD)/build.ninja
	ninja -C $(BUILD) tierswap

$(BUILD)/build.ninja:
	$(CMAKE) -B $(BUILD)

test: all
	ninja -C $(BUILD) unit_tests
	$(BUILD)/unit_tests

format:
	find src -name '*.h' -o -name '*.cc' | xargs clang-format-19 -i

# A small Linux guest from Debian's packages, for the tests of real VMs.
.PHONY: guest demo-vm
guest: $(BUILD)/guest/initrd
$(BUILD)/guest/initrd: $(wildcard tests/guest/*)
	tests/guest/build.sh $(@D)

demo-vm: all guest
	cd tests && TIERSWAP=$(abspath $(BUILD))/tierswap python3 -m unittest -k through_faults real_vm_test
