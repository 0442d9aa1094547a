"""A ship's contacts carry 1.5 MB each. Between them both nodes restart, and other keys change. The ship must
have a scan of 4 MB, which does not pack, within eight contacts. CONTROL=1 leaves out the restarts.
"""
import os

from long_value import ship_fetches

ship_fetches(os.urandom(4_000_000), most_contacts=8)
