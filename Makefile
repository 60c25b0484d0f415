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
