"""A primary takes a commit on a copy of the folder that holds its directories, and the original is renamed
back. It must not serve without that commit. CONTROL=1 makes no copy, and it must serve.
"""
import os

from faults import own_mounts

own_mounts()
from originals import comes_back
from rig import TMP, Node, finish

os.mkdir(folder := f"{TMP}/folder")
wrong = comes_back(Node("along", folder).init().primary(), {folder: f"{folder}.kept"})
finish(not wrong, f"wrong reply: {wrong}")
