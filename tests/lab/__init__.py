"""The benchmarks, the simulator, the models and the project's own tools."""
