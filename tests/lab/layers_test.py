"""tools/check-includes, on small trees that each break one of its rules."""

import tempfile
import unittest
from pathlib import Path

from tests.harness.processes import ROOT, run

SOUND = {
    "src/CMakeLists.txt": "layer(base)\nlayer(io USES base)\nlayer(host USES io)\n",
    "src/host/host.cc": '#include "base/units.h"\n',
    "src/base/units_test.cc": '#include "sim/world.h"\n',
    "lab/CMakeLists.txt": "layer(sim USES host)\nlayer(trace)\n",
}


class Layers(unittest.TestCase):
    def check(self, changes):
        with tempfile.TemporaryDirectory() as root:
            for name, text in (SOUND | changes).items():
                Path(root, name).parent.mkdir(parents=True, exist_ok=True)
                Path(root, name).write_text(text)
            done = run(ROOT / "tools/check-includes", root, check=False)
        self.assertEqual(done.returncode != 0, done.stderr != "")
        return done.stderr

    def test_a_sound_tree_passes(self):
        self.assertEqual(self.check({}), "")

    def test_an_include_of_a_higher_layer_fails(self):
        self.assertIn("base does not use io", self.check({"src/base/units.h": '#include "io/loop.h"\n'}))

    def test_a_cycle_fails(self):
        layers = SOUND["src/CMakeLists.txt"].replace("layer(base)", "layer(base USES host)")
        self.assertIn("in a cycle", self.check({"src/CMakeLists.txt": layers}))

    def test_the_product_may_not_use_the_laboratory(self):
        layers = SOUND["src/CMakeLists.txt"].replace("USES io", "USES io trace")
        self.assertIn("src/host uses lab/trace", self.check({"src/CMakeLists.txt": layers}))


if __name__ == "__main__":
    unittest.main()
