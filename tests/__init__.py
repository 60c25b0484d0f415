"""Tests of whole processes, in a folder for each subject. Run one from the project's root:

    python3 -m unittest -v tests.swap_disks.nbd_test
"""
